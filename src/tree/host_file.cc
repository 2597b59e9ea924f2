#include "tree/host_file.h"

#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

#include "base/units.h"

namespace epochfs::tree {
namespace {

constexpr size_t kListingBufferSize = 32 * kKiB;

}  // namespace

std::string HostFile::GetStablePath() const {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

Status CheckSystemCall(ssize_t result, std::string_view action) {
  if (result < 0) return MakeSystemError(errno, action);
  return {};
}

Result<HostFile> OpenHostFile(const Location& location, int flags, std::string_view action,
                              mode_t mode) {
  HostFile file{.descriptor = FileDescriptor(openat(location.directory, location.name.c_str(),
                                                    flags | O_NOFOLLOW | O_CLOEXEC, mode))};
  RETURN_IF_ERROR(CheckSystemCall(file.descriptor.get(), action));
  // The creation has just given the kernel the attributes, so it need not ask the file system.
  const int sync_flag = (flags & O_EXCL) != 0 ? AT_STATX_DONT_SYNC : 0;
  RETURN_IF_ERROR(CheckSystemCall(
      fstatat(file.descriptor.get(), "", &file.status, AT_EMPTY_PATH | sync_flag), action));
  return file;
}

Result<RootPath> OpenRootPath(const std::string& path) {
  const std::filesystem::path trimmed_path = path.substr(0, path.find_last_not_of('/') + 1);
  std::string parent_path = trimmed_path.empty() ? "/" : trimmed_path.parent_path();
  if (parent_path.empty()) parent_path = ".";
  const std::string action = fmt::format("cannot open the directory of {:?}", path);
  RootPath root{.name = trimmed_path.empty() ? "." : trimmed_path.filename()};
  root.parent = FileDescriptor(open(parent_path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  RETURN_IF_ERROR(CheckSystemCall(root.parent.get(), action));
  if (!path.ends_with('/')) return root;
  const Result<HostFile> file = OpenHostFile(root.GetLocation(), O_PATH, action);
  if (file && !S_ISDIR(file->status.st_mode)) {
    return MakeError(ErrorCode::kNotDirectory, "{:?} ends with a slash, but is {}", path,
                     S_ISLNK(file->status.st_mode) ? "a symbolic link, which is never followed"
                                                   : "not a directory");
  }
  return root;
}

// Unlike opendir, this asks the file system for no attributes.
Result<std::vector<DirectoryEntry>> ListDirectory(const HostFile& directory) {
  constexpr std::string_view kAction = "cannot list";
  int descriptor = directory.descriptor.get();
  FileDescriptor readable_descriptor;
  if (lseek(descriptor, 0, SEEK_SET) < 0) {  // An O_PATH descriptor.
    readable_descriptor =
        FileDescriptor(open(directory.GetStablePath().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    descriptor = readable_descriptor.get();
    RETURN_IF_ERROR(CheckSystemCall(descriptor, kAction));
  }
  std::vector<DirectoryEntry> entries;
  std::vector<char> buffer(kListingBufferSize);
  while (true) {
    const ssize_t size = getdents64(descriptor, buffer.data(), buffer.size());
    if (size == 0 || (size < 0 && errno == ENOENT)) return entries;  // ENOENT: it was removed.
    RETURN_IF_ERROR(CheckSystemCall(size, kAction));
    for (ssize_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&buffer[offset]);
      offset += entry->d_reclen;
      const std::string name = entry->d_name;
      if (name == "." || name == "..") continue;
      bool is_directory = entry->d_type == DT_DIR;
      if (entry->d_type == DT_UNKNOWN) {
        const Result<HostFile> file = OpenHostFile(directory.GetChild(name), O_PATH, kAction);
        is_directory = file && S_ISDIR(file->status.st_mode);  // The visit reports any error.
      }
      entries.push_back({.name = name, .is_directory = is_directory});
    }
  }
}

}  // namespace epochfs::tree
