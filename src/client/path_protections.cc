#include "client/path_protections.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/text_file.h"
#include "protocol/permissions.h"

namespace epochfs {
namespace {

int ReadSetting(std::string_view name) {
  const auto text = ReadTextFile(fmt::format("/proc/sys/fs/protected_{}", name));
  int value = 0;
  return text && absl::SimpleAtoi(*text, &value) ? value : 0;
}

// Refuses another user's `entry` in a sticky directory that has one of `write_bits`, also to root.
Status CheckEntryOwner(const pb::Credentials& caller, const pb::Attributes& directory,
                       const pb::Attributes& entry, uint32_t write_bits) {
  if ((directory.mode() & S_ISVTX) == 0 || (directory.mode() & write_bits) == 0 ||
      entry.uid() == caller.uid() || entry.uid() == directory.uid()) {
    return {};
  }
  return MakeError(ErrorCode::kAccessDenied,
                   "fs.protected_{} refuses uid={} the inode={} of uid={} in a sticky directory",
                   S_ISLNK(entry.mode()) ? "symlinks" : "regular", caller.uid(), entry.inode(),
                   entry.uid());
}

}  // namespace

Status PathProtections::CheckMayLink(const pb::Credentials& caller,
                                     const pb::Attributes& file) const {
  const uint32_t mode = file.mode();
  const bool is_set_id =
      (mode & S_ISUID) != 0 || (mode & (S_ISGID | S_IXGRP)) == (S_ISGID | S_IXGRP);
  if (hardlinks == 0 || HasOwnerRights(caller, file) ||
      (S_ISREG(mode) && !is_set_id && CheckAccess(caller, file, R_OK | W_OK))) {
    return {};
  }
  return MakeError(ErrorCode::kNotPermitted,
                   "fs.protected_hardlinks refuses uid={} a link to inode={} with mode={:o} uid={}",
                   caller.uid(), file.inode(), mode, file.uid());
}

Status PathProtections::CheckMayFollow(const pb::Credentials& caller,
                                       const pb::Attributes& directory,
                                       const pb::Attributes& symlink) const {
  return CheckEntryOwner(caller, directory, symlink, symlinks == 0 ? 0 : S_IWOTH);
}

Status PathProtections::CheckMayOpenExisting(const pb::Credentials& caller,
                                             const pb::Attributes& directory,
                                             const pb::Attributes& file) const {
  return CheckEntryOwner(caller, directory, file,
                         (regular >= 1 ? S_IWOTH : 0) | (regular >= 2 ? S_IWGRP : 0));
}

PathProtections ReadHostPathProtections() {
  return {.hardlinks = ReadSetting("hardlinks"),
          .symlinks = ReadSetting("symlinks"),
          .regular = ReadSetting("regular")};
}

}  // namespace epochfs
