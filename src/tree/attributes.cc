#include "tree/attributes.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <limits>
#include <map>
#include <ranges>

namespace epochfs::tree {
namespace {

using ExtendedAttributes = std::map<std::string, std::string>;

constexpr std::string_view kSecurityPrefix = "security.";

bool IsPortable(std::string_view name) {
  constexpr auto kPrefixes =
      std::to_array<std::string_view>({"user.", "trusted.", kSecurityPrefix, "system.posix_acl_"});
  // XFS lists each ACL a second time, in its stored format. An EVM signature covers the inode
  // number.
  if (name.starts_with("trusted.SGI_") || name == "security.evm") return false;
  return std::ranges::any_of(kPrefixes, [name](auto prefix) { return name.starts_with(prefix); });
}

// The host's security module labels new files, and refuses the label's removal.
bool IsSecurityLabel(std::string_view name) {
  return name.starts_with(kSecurityPrefix) && name != "security.capability";
}

// Root of a user namespace that maps only some ids is an ordinary user of the host.
bool IsOrdinaryUser() {
  static const bool is_ordinary = [] {
    uid_t first_id = 0;
    uid_t first_outer_id = 0;
    uid_t id_count = 0;
    std::ifstream map("/proc/self/uid_map");
    return geteuid() != 0 || (map >> first_id >> first_outer_id >> id_count &&
                              id_count != std::numeric_limits<uid_t>::max());
  }();
  return is_ordinary;
}

// Returns whether a failed call lacked only a privilege that the caller is not expected to have.
// An id that its user namespace does not map gives EINVAL.
bool IsDeniedToOrdinaryUser() {
  const int error = errno;
  const bool is_denied = (error == EPERM || error == EINVAL) && IsOrdinaryUser();
  errno = error;
  return is_denied;
}

Result<ExtendedAttributes> ReadExtendedAttributes(const HostFile& file) {
  const std::string path = file.GetStablePath();
  static thread_local std::vector<char> buffer(std::max(XATTR_LIST_MAX, XATTR_SIZE_MAX));
  const ssize_t list_size = listxattr(path.c_str(), buffer.data(), buffer.size());
  if (list_size < 0 && errno == EOPNOTSUPP) return {};
  RETURN_IF_ERROR(CheckSystemCall(list_size, "cannot list the extended attributes"));
  const std::vector<std::string> names =
      absl::StrSplit(absl::string_view(buffer.data(), list_size), '\0', absl::SkipEmpty());
  ExtendedAttributes attributes;
  for (const std::string& name : names) {
    if (!IsPortable(name)) continue;
    const std::string action = fmt::format("cannot read the extended attribute {:?}", name);
    const ssize_t size = getxattr(path.c_str(), name.c_str(), buffer.data(), buffer.size());
    if (size < 0 && errno == ENODATA) continue;
    RETURN_IF_ERROR(CheckSystemCall(size, action));
    attributes.try_emplace(name, buffer.data(), size);
  }
  return attributes;
}

// Returns whether it has changed any.
Result<bool> CopyExtendedAttributes(const HostFile& source, const HostFile& destination,
                                    bool may_need_removal) {
  ASSIGN_OR_RETURN(const ExtendedAttributes expected, ReadExtendedAttributes(source));
  if (expected.empty() && !may_need_removal) return false;
  ASSIGN_OR_RETURN(const ExtendedAttributes current, ReadExtendedAttributes(destination));
  const std::string path = destination.GetStablePath();
  if (expected == current) return false;
  // A `user.` attribute requires write permission. The caller sets the final mode afterwards.
  if (const mode_t mode = destination.status.st_mode; geteuid() != 0 && (mode & S_IWUSR) == 0) {
    RETURN_IF_ERROR(
        CheckSystemCall(chmod(path.c_str(), mode | S_IWUSR), "cannot make the copy writable"));
  }
  for (const auto& [name, value] : current) {
    if (expected.contains(name) || IsSecurityLabel(name)) continue;
    const std::string action = fmt::format("cannot remove the extended attribute {:?}", name);
    RETURN_IF_ERROR(CheckSystemCall(removexattr(path.c_str(), name.c_str()), action));
  }
  // In this order, an ACL that removes the write permission follows the `user.` attributes.
  for (const auto& [name, value] : std::views::reverse(expected)) {
    if (const auto found = current.find(name); found != current.end() && found->second == value) {
      continue;
    }
    const std::string action = fmt::format("cannot set the extended attribute {:?}", name);
    const int result = setxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0);
    if (result < 0 && name.starts_with(kSecurityPrefix) && IsDeniedToOrdinaryUser()) continue;
    if (result < 0 && errno == ENOSPC) {  // Also the error for a limit of one inode.
      return MakeError(ErrorCode::kIo, "{} of {} bytes: the destination file has no space for it",
                       action, value.size());
    }
    RETURN_IF_ERROR(CheckSystemCall(result, action));
  }
  return true;
}

Status CopyOwner(const struct stat& source, const std::string& path) {
  constexpr auto kUnchangedId = static_cast<uid_t>(-1);
  for (const auto& [owner, group] :
       {std::pair(source.st_uid, source.st_gid), std::pair(kUnchangedId, source.st_gid),
        std::pair(source.st_uid, kUnchangedId)}) {
    if (chown(path.c_str(), owner, group) == 0) break;
    if (!IsDeniedToOrdinaryUser()) return MakeSystemError(errno, "cannot set the owner");
  }
  return {};
}

Result<struct stat> ReadStatus(const HostFile& copy) {
  struct stat status = {};
  RETURN_IF_ERROR(
      CheckSystemCall(fstat(copy.descriptor.get(), &status), "cannot read the copy's attributes"));
  return status;
}

mode_t GetModeOfCopy(const struct stat& source, const struct stat& copy) {
  mode_t mode = source.st_mode & ALLPERMS;
  if (copy.st_uid != source.st_uid) mode &= ~S_ISUID;
  if (copy.st_gid != source.st_gid) mode &= ~S_ISGID;
  return mode;
}

// Copies all attributes but the times. `current` has the owner and the mode of `destination`.
Status CopyPermissions(const HostFile& source, const HostFile& destination, struct stat current,
                       bool may_have_extended_attributes) {
  const std::string path = destination.GetStablePath();
  const struct stat& expected = source.status;
  // chown clears the setuid bit and the file capabilities, and an ACL changes the mode.
  const bool has_other_owner =
      current.st_uid != expected.st_uid || current.st_gid != expected.st_gid;
  if (has_other_owner) RETURN_IF_ERROR(CopyOwner(expected, path));
  ASSIGN_OR_RETURN(const bool has_changed,
                   CopyExtendedAttributes(source, destination, may_have_extended_attributes));
  if (has_other_owner || has_changed) {
    ASSIGN_OR_RETURN(current, ReadStatus(destination));
  }

  const mode_t mode = GetModeOfCopy(expected, current);
  if (S_ISLNK(expected.st_mode) || (current.st_mode & ALLPERMS) == mode) return {};
  return CheckSystemCall(chmod(path.c_str(), mode), "cannot set the mode");
}

Status CopyTimes(const HostFile& source, const HostFile& destination) {
  const std::array times = {source.status.st_atim, source.status.st_mtim};
  return CheckSystemCall(utimensat(AT_FDCWD, destination.GetStablePath().c_str(), times.data(), 0),
                         "cannot set the times");
}

}  // namespace

Status CopyAttributes(const HostFile& source, const HostFile& destination) {
  ASSIGN_OR_RETURN(const struct stat current, ReadStatus(destination));
  RETURN_IF_ERROR(
      CopyPermissions(source, destination, current, /*may_have_extended_attributes=*/true));
  if (HaveEqualTimes(current.st_mtim, source.status.st_mtim)) return {};
  return CopyTimes(source, destination);
}

Status CopyAttributesToNewFile(const HostFile& source, const HostFile& destination,
                               bool may_have_acl) {
  RETURN_IF_ERROR(CopyPermissions(source, destination, destination.status, may_have_acl));
  return CopyTimes(source, destination);
}

bool HasAttributesOfSource(const HostFile& source, const HostFile& destination) {
  const struct stat& expected = source.status;
  const struct stat& current = destination.status;
  const bool is_root = geteuid() == 0;
  const bool may_set_group =
      is_root || expected.st_gid == getegid() || group_member(expected.st_gid) != 0;
  if ((is_root && current.st_uid != expected.st_uid) ||
      (may_set_group && current.st_gid != expected.st_gid) ||
      (current.st_mode & ALLPERMS) != GetModeOfCopy(expected, current) ||
      !HaveEqualTimes(current.st_mtim, expected.st_mtim)) {
    return false;
  }
  const Result<ExtendedAttributes> expected_attributes = ReadExtendedAttributes(source);
  Result<ExtendedAttributes> attributes = ReadExtendedAttributes(destination);
  if (!expected_attributes || !attributes) return false;
  std::erase_if(*attributes, [&](const auto& attribute) {
    return IsSecurityLabel(attribute.first) && !expected_attributes->contains(attribute.first);
  });
  return *attributes == *expected_attributes;
}

bool MayHaveDefaultAcl(const HostFile& directory) {
  const std::string path = directory.GetStablePath();
  return getxattr(path.c_str(), "system.posix_acl_default", nullptr, 0) >= 0 ||
         (errno != ENODATA && errno != EOPNOTSUPP);
}

bool HaveEqualTimes(const timespec& first, const timespec& second) {
  return first.tv_sec == second.tv_sec && first.tv_nsec == second.tv_nsec;
}

}  // namespace epochfs::tree
