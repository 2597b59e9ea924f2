#include "protocol/permissions.h"

#include <linux/posix_acl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "protocol/acl.h"

namespace epochfs {
namespace {

bool ContainsId(const google::protobuf::RepeatedPtrField<pb::IdRange>& ranges, uint32_t id) {
  return std::ranges::any_of(
      ranges, [id](const pb::IdRange& range) { return id - range.first_id() < range.count(); });
}

bool AllowsAccess(uint32_t permissions, uint32_t access_mask) {
  return (access_mask & ~(permissions & S_IRWXO)) == 0;
}

// For a caller who is not the owner. One entry must allow all of `access_mask`.
bool IsAllowedByAcl(const pb::Credentials& credentials, const pb::Attributes& attributes,
                    uint32_t access_mask) {
  const uint32_t acl_mask = attributes.mode() >> 3;
  bool has_matching_group = false;
  for (const uint64_t packed_entry : attributes.access_acl()) {
    const AclEntry entry = UnpackAclEntry(packed_entry);
    const bool is_allowed = AllowsAccess(entry.permissions & acl_mask, access_mask);
    if (entry.tag == ACL_USER) {
      if (entry.id == credentials.uid()) return is_allowed;
    } else if (IsGroupMember(credentials, entry.tag == ACL_GROUP ? entry.id : attributes.gid())) {
      if (is_allowed) return true;
      has_matching_group = true;
    }
  }
  return !has_matching_group && AllowsAccess(attributes.mode(), access_mask);
}

bool IsAccessAllowed(const pb::Credentials& credentials, const pb::Attributes& attributes,
                     uint32_t access_mask) {
  const uint32_t mode = attributes.mode();
  if (IsPrivileged(credentials, attributes.uid(), attributes.gid())) {
    const bool is_executable = S_ISDIR(mode) || (mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
    return AllowsAccess(R_OK | W_OK | (is_executable ? X_OK : 0), access_mask);
  }
  if (credentials.uid() == attributes.uid()) return AllowsAccess(mode >> 6, access_mask);
  // Linux ignores an ACL whose mask is empty.
  if (!attributes.access_acl().empty() && (mode & S_IRWXG) != 0)
    return IsAllowedByAcl(credentials, attributes, access_mask);
  return AllowsAccess(IsGroupMember(credentials, attributes.gid()) ? mode >> 3 : mode, access_mask);
}

}  // namespace

bool IsGroupMember(const pb::Credentials& credentials, uint32_t gid) {
  const auto& gids = credentials.supplementary_gids();
  return credentials.gid() == gid || std::ranges::find(gids, gid) != gids.end();
}

bool IsPrivileged(const pb::Credentials& credentials, uint32_t uid, uint32_t gid) {
  return credentials.uid() == 0 ||
         (ContainsId(credentials.mapped_uids(), uid) && ContainsId(credentials.mapped_gids(), gid));
}

pb::Credentials MakePrivilegedCredentials(uint32_t uid) {
  pb::Credentials credentials;
  credentials.set_uid(uid);
  credentials.add_mapped_uids()->set_count(UINT32_MAX);
  credentials.add_mapped_gids()->set_count(UINT32_MAX);
  return credentials;
}

bool HasOwnerRights(const pb::Credentials& credentials, const pb::Attributes& attributes) {
  return credentials.uid() == 0 || credentials.uid() == attributes.uid() ||
         ContainsId(credentials.mapped_uids(), attributes.uid());
}

Status CheckAccess(const pb::Credentials& credentials, const pb::Attributes& attributes,
                   uint32_t access_mask) {
  if (IsAccessAllowed(credentials, attributes, access_mask)) return {};
  return MakeError(ErrorCode::kAccessDenied,
                   "uid={} lacks access_mask={} on inode={} with mode={:o} uid={} gid={}",
                   credentials.uid(), access_mask, attributes.inode(), attributes.mode(),
                   attributes.uid(), attributes.gid());
}

bool MayKeepSetgid(const pb::Credentials& caller, const pb::Attributes& attributes) {
  return IsPrivileged(caller, attributes.uid(), attributes.gid()) ||
         IsGroupMember(caller, attributes.gid());
}

uint32_t GetModeWithoutPrivileges(const pb::Credentials& caller, const pb::Attributes& attributes) {
  uint32_t mode = attributes.mode();
  if (S_ISDIR(mode)) return mode;
  if ((mode & S_IXGRP) != 0 || !MayKeepSetgid(caller, attributes)) mode &= ~S_ISGID;
  return mode & ~S_ISUID;
}

bool HasPrivilegesToRemove(const pb::Credentials& writer, const pb::Attributes& file) {
  return MayHaveFileCapabilities(file) ||
         (writer.uid() != 0 && GetModeWithoutPrivileges(writer, file) != file.mode());
}

uint32_t GetSetIdBits(uint32_t mode) {
  if (!S_ISREG(mode)) return 0;
  return mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
}

void ApplyAttributeChanges(const pb::Credentials& caller, const pb::AttributeChanges& changes,
                           int64_t time_ns, pb::Attributes& attributes) {
  if (changes.has_uid() || changes.has_gid() || changes.should_clear_set_id_bits() ||
      (HasContentChange(changes) && caller.uid() != 0)) {
    attributes.set_mode(GetModeWithoutPrivileges(caller, attributes));
  }
  if (changes.has_uid()) attributes.set_uid(changes.uid());
  if (changes.has_gid()) attributes.set_gid(changes.gid());
  if (changes.has_mode()) {
    uint32_t permissions = changes.mode() & ALLPERMS;
    if (!MayKeepSetgid(caller, attributes)) permissions &= ~S_ISGID;
    attributes.set_mode((attributes.mode() & S_IFMT) | permissions);
  }
  if (changes.has_is_excluded_from_snapshots())
    attributes.set_is_excluded_from_snapshots(changes.is_excluded_from_snapshots());
  if (changes.is_atime_now()) attributes.set_atime_ns(time_ns);
  if (changes.is_mtime_now() || HasContentChange(changes)) attributes.set_mtime_ns(time_ns);
  if (changes.has_atime_ns()) attributes.set_atime_ns(changes.atime_ns());
  if (changes.has_mtime_ns()) attributes.set_mtime_ns(changes.mtime_ns());
  if (attributes.split_count() > 0 && (changes.has_mtime_ns() || changes.is_mtime_now()))
    attributes.set_mtime_change_ns(time_ns);
  attributes.set_ctime_ns(time_ns);
}

}  // namespace epochfs
