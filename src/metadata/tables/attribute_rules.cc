#include "metadata/tables/attribute_rules.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/ids.h"
#include "protocol/acl.h"
#include "protocol/directory_partition.h"
#include "protocol/limits.h"
#include "protocol/permissions.h"

namespace epochfs {
namespace {

constexpr uint64_t kDirectorySize = 4096;

void InitializeDirectory(pb::Attributes& attributes, uint32_t permissions, uint64_t parent) {
  attributes.set_mode(S_IFDIR | permissions);
  attributes.set_link_count(2);
  attributes.set_size(kDirectorySize);
  attributes.set_parent(parent);
}

Status ValidateSymlinkTarget(std::string_view target) {
  if (target.empty()) return MakeError(ErrorCode::kNotFound, "symlink_target is empty");
  if (target.size() > kMaxPathLength) {
    return MakeError(ErrorCode::kNameTooLong, "symlink_target has {} bytes; the limit is {}",
                     target.size(), kMaxPathLength);
  }
  if (target.contains('\0')) {
    return MakeError(ErrorCode::kInvalidArgument, "symlink_target={:?} contains NUL", target);
  }
  return {};
}

Status CheckAllocationRange(const pb::AttributeChanges& changes) {
  const pb::Allocation& allocation = changes.allocation();
  if (allocation.length() == 0 || changes.has_size()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "an allocation needs a positive length and no size; length={} has_size={}",
                     allocation.length(), changes.has_size());
  }
  if (allocation.offset() > kMaxFileSize ||
      allocation.length() > kMaxFileSize - allocation.offset()) {
    return MakeError(ErrorCode::kFileTooLarge, "offset={} and length={} exceed the limit of {}",
                     allocation.offset(), allocation.length(), kMaxFileSize);
  }
  return {};
}

Status CheckContentChange(const pb::Attributes& attributes, const pb::AttributeChanges& changes) {
  if (!S_ISREG(attributes.mode())) {
    return MakeError(
        S_ISDIR(attributes.mode()) ? ErrorCode::kIsDirectory : ErrorCode::kInvalidArgument,
        "cannot change the content of inode={} with mode={:o}", attributes.inode(),
        attributes.mode());
  }
  if (changes.size() > kMaxFileSize) {
    return MakeError(ErrorCode::kFileTooLarge, "size={} exceeds the limit of {}", changes.size(),
                     kMaxFileSize);
  }
  return changes.has_allocation() ? CheckAllocationRange(changes) : Status();
}

Status CheckOwnerChange(const pb::Credentials& caller, const pb::Attributes& attributes,
                        const pb::AttributeChanges& changes) {
  if (IsPrivileged(caller, attributes.uid(), attributes.gid()) &&
      IsPrivileged(caller, changes.has_uid() ? changes.uid() : attributes.uid(),
                   changes.has_gid() ? changes.gid() : attributes.gid())) {
    return {};
  }
  RETURN_IF_ERROR(CheckOwnerRights(caller, attributes));
  if (changes.has_uid() && changes.uid() != attributes.uid()) {
    return MakeError(ErrorCode::kNotPermitted, "only root may change the uid of inode={} to {}",
                     attributes.inode(), changes.uid());
  }
  if (changes.has_gid() && changes.gid() != attributes.gid() &&
      !IsGroupMember(caller, changes.gid())) {
    return MakeError(ErrorCode::kNotPermitted, "uid={} is not a member of gid={}", caller.uid(),
                     changes.gid());
  }
  return {};
}

Status CheckTimeChanges(const pb::Credentials& caller, const pb::Attributes& attributes,
                        const pb::AttributeChanges& changes) {
  if (changes.has_atime_ns() || changes.has_mtime_ns()) return CheckOwnerRights(caller, attributes);
  if (HasContentChange(changes)) return {};
  if (changes.is_atime_now() != changes.is_mtime_now()) return CheckOwnerRights(caller, attributes);
  if (!changes.is_mtime_now() || HasOwnerRights(caller, attributes)) return {};
  return CheckAccess(caller, attributes, W_OK);
}

}  // namespace

Status CheckOwnerRights(const pb::Credentials& caller, const pb::Attributes& attributes) {
  if (HasOwnerRights(caller, attributes)) return {};
  return MakeError(ErrorCode::kNotPermitted, "uid={} does not own inode={} with uid={}",
                   caller.uid(), attributes.inode(), attributes.uid());
}

Status CheckDirectoryAccess(const pb::Credentials& caller, const pb::Attributes& directory,
                            uint32_t access_mask) {
  if (!S_ISDIR(directory.mode())) {
    return MakeError(ErrorCode::kNotDirectory, "inode={} is not a directory", directory.inode());
  }
  return CheckAccess(caller, directory, access_mask);
}

pb::StoredInode MakeRootInode() {
  pb::StoredInode root;
  root.mutable_attributes()->set_inode(ToInteger(kRootInodeId));
  InitializeDirectory(*root.mutable_attributes(), S_ISVTX | ACCESSPERMS, ToInteger(kRootInodeId));
  return root;
}

Result<pb::StoredInode> MakeNewInode(const pb::CreateRequest& request,
                                     const pb::StoredInode& parent) {
  const pb::Credentials& caller = request.header().credentials();
  const uint32_t parent_setgid = parent.attributes().mode() & S_ISGID;
  pb::StoredInode inode;
  pb::Attributes& attributes = *inode.mutable_attributes();
  attributes.set_uid(caller.uid());
  attributes.set_gid(parent_setgid != 0 ? parent.attributes().gid() : caller.gid());
  attributes.set_link_count(1);
  uint32_t mode = request.mode() & (S_IFMT | ALLPERMS);
  if ((mode & S_IXGRP) != 0 && !MayKeepSetgid(caller, attributes)) mode &= ~S_ISGID;
  attributes.set_mode(mode);
  InheritAcl(parent.attributes(), caller.umask(), attributes);

  switch (mode & S_IFMT) {
    case S_IFREG:
    case S_IFIFO:
    case S_IFSOCK:
      return inode;
    case S_IFDIR:
      InitializeDirectory(attributes, (attributes.mode() & (S_ISVTX | ACCESSPERMS)) | parent_setgid,
                          ToInteger(GetDirectoryId(parent.attributes())));
      inode.set_depth(parent.depth() + 1);
      return inode;
    case S_IFLNK:
      RETURN_IF_ERROR(ValidateSymlinkTarget(request.symlink_target()));
      attributes.set_mode(S_IFLNK | ACCESSPERMS);
      attributes.set_size(request.symlink_target().size());
      inode.set_symlink_target(request.symlink_target());
      return inode;
    case S_IFCHR:
    case S_IFBLK:
      // Anyone may create the whiteout of overlayfs.
      if (caller.uid() != 0 && (S_ISBLK(mode) || request.device() != 0)) {
        return MakeError(ErrorCode::kNotPermitted, "uid={} may not create a device", caller.uid());
      }
      attributes.set_device(request.device());
      return inode;
    default:
      return MakeError(ErrorCode::kInvalidArgument, "mode={:o} has no valid file type", mode);
  }
}

void SetCreationTime(pb::Attributes& attributes, int64_t time_ns) {
  attributes.set_atime_ns(time_ns);
  attributes.set_mtime_ns(time_ns);
  attributes.set_ctime_ns(time_ns);
}

Status CheckAttributeChanges(const pb::Credentials& caller, const pb::Attributes& attributes,
                             const pb::AttributeChanges& changes, bool is_open_for_writing) {
  if (changes.has_is_excluded_from_snapshots()) {
    RETURN_IF_ERROR(CheckDirectoryAccess(caller, attributes, F_OK));
    RETURN_IF_ERROR(CheckOwnerRights(caller, attributes));
  }
  if (HasContentChange(changes)) {
    RETURN_IF_ERROR(CheckContentChange(attributes, changes));
    if (!is_open_for_writing) RETURN_IF_ERROR(CheckAccess(caller, attributes, W_OK));
  }
  if (changes.has_uid() || changes.has_gid()) {
    RETURN_IF_ERROR(CheckOwnerChange(caller, attributes, changes));
  }
  if (changes.should_clear_set_id_bits() &&
      GetModeWithoutPrivileges(caller, attributes) != attributes.mode()) {
    RETURN_IF_ERROR(CheckOwnerRights(caller, attributes));
  }
  if (changes.has_mode()) {
    if (S_ISLNK(attributes.mode())) {
      return MakeError(ErrorCode::kUnsupported, "cannot change the mode of symbolic link inode={}",
                       attributes.inode());
    }
    // The kernel clears the setuid and setgid bits with the credentials of the writer.
    const bool is_side_effect_of_write =
        (is_open_for_writing || HasContentChange(changes)) &&
        ((changes.mode() ^ GetModeWithoutPrivileges(caller, attributes)) & ALLPERMS) == 0;
    if (!is_side_effect_of_write) RETURN_IF_ERROR(CheckOwnerRights(caller, attributes));
  }
  return CheckTimeChanges(caller, attributes, changes);
}

Status ChangeAcl(const pb::SetXattrRequest& request, pb::Attributes& attributes) {
  const pb::Credentials& caller = request.header().credentials();
  RETURN_IF_ERROR(SetAcl(request.name(), request.value(), attributes));
  if (request.name() == kDefaultAclName && !S_ISDIR(attributes.mode())) {
    if (attributes.default_acl().empty()) return {};
    return MakeError(ErrorCode::kAccessDenied, "non-directory inode={} cannot have a default ACL",
                     attributes.inode());
  }
  if (request.name() == kAccessAclName && !request.value().empty() &&
      !MayKeepSetgid(caller, attributes)) {
    attributes.set_mode(attributes.mode() & ~S_ISGID);
  }
  return CheckOwnerRights(caller, attributes);
}

}  // namespace epochfs
