// POSIX permission checks, made by shards and, for cached state, by clients.
#pragma once

#include "base/result.h"
#include "proto/metadata.pb.h"

namespace epochfs {

bool IsGroupMember(const pb::Credentials& credentials, uint32_t gid);

// Fails with kAccessDenied unless the mode allows `access_mask` (R_OK, W_OK and X_OK bits).
Status CheckAccess(const pb::Credentials& credentials, const pb::Attributes& attributes,
                   uint32_t access_mask);

// Returns the bits of `mode` that an unprivileged write clears.
uint32_t GetSetIdBits(uint32_t mode);

// Returns whether `changes` count as a write: they need write access and set the mtime.
inline bool HasContentChange(const pb::AttributeChanges& changes) {
  return changes.has_size() || changes.hole_length() != 0;
}

}  // namespace epochfs
