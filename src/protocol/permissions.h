// POSIX permission checks, made by shards and, for cached state, by clients.
#pragma once

#include "base/result.h"
#include "proto/inode.pb.h"

namespace epochfs {

bool IsGroupMember(const pb::Credentials& credentials, uint32_t gid);

// Fails with kAccessDenied unless the mode allows `access_mask` (R_OK, W_OK and X_OK bits).
Status CheckAccess(const pb::Credentials& credentials, const pb::Attributes& attributes,
                   uint32_t access_mask);

}  // namespace epochfs
