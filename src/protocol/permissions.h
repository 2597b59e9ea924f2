// POSIX permission checks, made by shards and, for cached state, by clients.
#pragma once

#include "base/result.h"
#include "proto/metadata.pb.h"

namespace epochfs {

bool IsGroupMember(const pb::Credentials& credentials, uint32_t gid);

// Returns whether the caller is root, or root in a user namespace that maps `uid` and `gid`.
bool IsPrivileged(const pb::Credentials& credentials, uint32_t uid, uint32_t gid);
// Returns whether the caller is the owner, root, or root in a user namespace that maps the owner.
bool HasOwnerRights(const pb::Credentials& credentials, const pb::Attributes& attributes);

// Fails with kAccessDenied unless the mode and the ACL allow `access_mask` (R_OK, W_OK and X_OK).
Status CheckAccess(const pb::Credentials& credentials, const pb::Attributes& attributes,
                   uint32_t access_mask);

// Returns the bits of `mode` that an unprivileged write clears.
uint32_t GetSetIdBits(uint32_t mode);

// Returns whether `changes` count as a write: they need write access and set the mtime.
inline bool HasContentChange(const pb::AttributeChanges& changes) {
  return changes.has_size() || changes.hole_length() != 0;
}

}  // namespace epochfs
