#include "tree/host_file.h"

#include <dirent.h>
#include <fcntl.h>

#include <cerrno>
#include <filesystem>
#include <memory>

namespace epochfs::tree {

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

Result<std::vector<DirectoryEntry>> ListDirectory(const HostFile& directory) {
  constexpr std::string_view kAction = "cannot list";
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(directory.GetStablePath().c_str()),
                                                   closedir);
  if (!stream) return MakeSystemError(errno, kAction);
  std::vector<DirectoryEntry> entries;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(stream.get());  // NOLINT(concurrency-mt-unsafe): own stream
    if (entry == nullptr && errno != 0) return MakeSystemError(errno, kAction);
    if (entry == nullptr) return entries;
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

}  // namespace epochfs::tree
