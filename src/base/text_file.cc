#include "base/text_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <tuple>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace epochfs {
namespace {

constexpr size_t kMaxTextFileSize = 16 * kMiB;

// Returns false, with errno set, on failure.
bool WriteContent(const FileDescriptor& file, std::string_view content) {
  while (!content.empty()) {
    const ssize_t written_size = write(file.get(), content.data(), content.size());
    if (written_size < 0) return false;
    content.remove_prefix(written_size);
  }
  return true;
}

// Gives `file` the owner and group of the file at `path`, if the caller may, and returns the
// permission that only this group had to read it. A third user's file in a shared directory is
// ignored, so that nobody obtains a key by creating its path.
mode_t CopyOwner(const std::string& path, const FileDescriptor& file) {
  const std::string parent_path = std::filesystem::path(path).replace_filename(".");
  struct stat previous{};
  struct stat parent{};
  if (lstat(path.c_str(), &previous) != 0 || stat(parent_path.c_str(), &parent) != 0) return 0;
  const bool is_shared_directory = (parent.st_mode & (S_IWGRP | S_IWOTH)) != 0;
  if (is_shared_directory && previous.st_uid != geteuid() && previous.st_uid != parent.st_uid)
    return 0;
  if (fchown(file.get(), previous.st_uid, previous.st_gid) != 0) return 0;
  return (previous.st_mode & S_IROTH) == 0 ? previous.st_mode & S_IRGRP : 0;
}

}  // namespace

Status SyncParentDirectory(const std::string& path) {
  const std::string parent_path = std::filesystem::path(path).replace_filename(".");
  const FileDescriptor parent(open(parent_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!parent.is_valid() || fsync(parent.get()) != 0) return MakeSystemError(errno, parent_path);
  return {};
}

Result<std::string> ReadTextFile(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return MakeSystemError(errno, path);
  std::string content;
  std::array<char, 16 * kKiB> buffer;
  while (content.size() <= kMaxTextFileSize) {
    const ssize_t read_size = read(file.get(), buffer.data(), buffer.size());
    if (read_size < 0) return MakeSystemError(errno, path);
    if (read_size == 0) return content;
    content.append(buffer.data(), read_size);
  }
  return MakeError(ErrorCode::kFileTooLarge, "{}: larger than {} bytes", path, kMaxTextFileSize);
}

Status ReplaceTextFile(const std::string& path, std::string_view content, mode_t mode) {
  std::string temporary_path = path + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_valid()) return MakeSystemError(errno, path);
  mode |= CopyOwner(path, file);
  if (fchmod(file.get(), mode) != 0 || !WriteContent(file, content) || fsync(file.get()) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    const int error_number = errno;
    unlink(temporary_path.c_str());
    return MakeSystemError(error_number, path);
  }
  return SyncParentDirectory(path);
}

Status WriteOutputFile(const std::string& path, std::string_view content, mode_t mode) {
  struct stat attributes{};
  if (lstat(path.c_str(), &attributes) != 0 || S_ISREG(attributes.st_mode))
    return ReplaceTextFile(path, content, mode);
  // The kernel resolves the links, so that fs.protected_symlinks applies.
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_NOCTTY | O_CLOEXEC, mode));
  if (!file.is_valid() || fstat(file.get(), &attributes) != 0) return MakeSystemError(errno, path);
  // A standard output that was redirected to an unnamed file has no path to replace.
  if (S_ISREG(attributes.st_mode) && attributes.st_nlink > 0) {
    std::error_code error;
    const std::string target_path =
        std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.get()), error);
    if (error) return MakeSystemError(error.value(), path);
    return ReplaceTextFile(target_path, content, mode);
  }
  if (!WriteContent(file, content)) return MakeSystemError(errno, path);
  return {};
}

Status CreateDirectoryTree(const std::string& path) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : std::filesystem::path(path)) {
    prefix /= component;
    std::error_code error;
    if (std::filesystem::create_directory(prefix, error)) {
      RETURN_IF_ERROR(SyncParentDirectory(prefix));
    }
    if (error) return MakeSystemError(error.value(), prefix.string());
  }
  return {};
}

}  // namespace epochfs
