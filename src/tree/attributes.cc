#include "tree/attributes.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <map>
#include <ranges>

namespace epochfs::tree {
namespace {

using ExtendedAttributes = std::map<std::string, std::string>;

constexpr std::string_view kSecurityPrefix = "security.";

bool IsPortable(std::string_view name) {
  constexpr auto kPrefixes =
      std::to_array<std::string_view>({"user.", "trusted.", kSecurityPrefix, "system.posix_acl_"});
  return std::ranges::any_of(kPrefixes, [name](auto prefix) { return name.starts_with(prefix); });
}

// Returns whether a failed call lacked only a privilege that the caller is not expected to have.
bool IsDeniedToOrdinaryUser() { return errno == EPERM && geteuid() != 0; }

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
    // The host's security module labels new files, and refuses the label's removal.
    const bool is_label = name.starts_with(kSecurityPrefix) && name != "security.capability";
    if (expected.contains(name) || is_label) continue;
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
    RETURN_IF_ERROR(CheckSystemCall(result, action));
  }
  return true;
}

Status CopyOwner(const struct stat& source, const std::string& path) {
  constexpr auto kUnchangedOwner = static_cast<uid_t>(-1);
  if (chown(path.c_str(), source.st_uid, source.st_gid) == 0) return {};
  if (IsDeniedToOrdinaryUser() &&
      (chown(path.c_str(), kUnchangedOwner, source.st_gid) == 0 || IsDeniedToOrdinaryUser())) {
    return {};
  }
  return MakeSystemError(errno, "cannot set the owner");
}

Result<struct stat> ReadStatus(const HostFile& copy) {
  struct stat status = {};
  RETURN_IF_ERROR(
      CheckSystemCall(fstat(copy.descriptor.get(), &status), "cannot read the copy's attributes"));
  return status;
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

  mode_t mode = expected.st_mode & ALLPERMS;
  if (current.st_uid != expected.st_uid) mode &= ~S_ISUID;
  if (current.st_gid != expected.st_gid) mode &= ~S_ISGID;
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

bool MayHaveDefaultAcl(const HostFile& directory) {
  const std::string path = directory.GetStablePath();
  return getxattr(path.c_str(), "system.posix_acl_default", nullptr, 0) >= 0 ||
         (errno != ENODATA && errno != EOPNOTSUPP);
}

bool HaveEqualTimes(const timespec& first, const timespec& second) {
  return first.tv_sec == second.tv_sec && first.tv_nsec == second.tv_nsec;
}

}  // namespace epochfs::tree
