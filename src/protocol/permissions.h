// POSIX permission checks, made by shards and, for cached state, by clients.
#pragma once

#include "base/result.h"
#include "proto/metadata.pb.h"

namespace epochfs {

bool IsGroupMember(const pb::Credentials& credentials, uint32_t gid);

// Returns whether the caller is root, or root in a user namespace that maps `uid` and `gid`.
bool IsPrivileged(const pb::Credentials& credentials, uint32_t uid, uint32_t gid);
// Returns credentials of `uid` that pass every check of access, for a call that a kernel has
// allowed.
pb::Credentials MakePrivilegedCredentials(uint32_t uid);
// Returns whether the caller is the owner, root, or root in a user namespace that maps the owner.
bool HasOwnerRights(const pb::Credentials& credentials, const pb::Attributes& attributes);

// Fails with kAccessDenied unless the mode and the ACL allow `access_mask` (R_OK, W_OK and X_OK).
Status CheckAccess(const pb::Credentials& credentials, const pb::Attributes& attributes,
                   uint32_t access_mask);

inline constexpr std::string_view kFileCapabilitiesName = "security.capability";

inline bool MayHaveFileCapabilities(const pb::Attributes& attributes) {
  return attributes.has_is_capability_xattr_set() ? attributes.is_capability_xattr_set()
                                                  : attributes.xattr_count() > 0;
}

bool MayKeepSetgid(const pb::Credentials& caller, const pb::Attributes& attributes);
// Returns the mode after a change of the owner or content by `caller`.
uint32_t GetModeWithoutPrivileges(const pb::Credentials& caller, const pb::Attributes& attributes);

// Any write removes the file capabilities, and one by another user than root the set-ID bits too.
bool HasPrivilegesToRemove(const pb::Credentials& writer, const pb::Attributes& file);
// A request with a write_token and no changes does that before a write.
inline bool IsPrivilegeRemoval(const pb::SetAttributesRequest& request) {
  return !request.write_token().empty() && request.changes().ByteSizeLong() == 0;
}

// Returns the bits of `mode` that every unprivileged write clears.
uint32_t GetSetIdBits(uint32_t mode);

// Returns whether `changes` count as a write: they need write access and set the mtime.
inline bool HasContentChange(const pb::AttributeChanges& changes) {
  return changes.has_size() || changes.hole_length() != 0 || changes.has_allocation() ||
         changes.lost_length() != 0;
}

// Applies `changes` and their side effects on the mode and times, but leaves the size unchanged.
void ApplyAttributeChanges(const pb::Credentials& caller, const pb::AttributeChanges& changes,
                           int64_t time_ns, pb::Attributes& attributes);

inline bool IsChangeOfOpenFile(const pb::SetAttributesRequest& request) {
  return HasContentChange(request.changes()) && !request.write_token().empty();
}

}  // namespace epochfs
