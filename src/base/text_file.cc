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
bool WriteAndSync(const FileDescriptor& file, std::string_view content) {
  while (!content.empty()) {
    const ssize_t written_size = write(file.get(), content.data(), content.size());
    if (written_size < 0) return false;
    content.remove_prefix(written_size);
  }
  return fsync(file.get()) == 0;
}

// Gives `file` the owner of the file at `path`, if the caller may. That user must own the directory
// too, so that nobody obtains a key by creating its path in a shared directory.
void CopyOwner(const std::string& path, const FileDescriptor& file) {
  const std::string parent_path = std::filesystem::path(path).replace_filename(".");
  struct stat previous{};
  struct stat parent{};
  if (lstat(path.c_str(), &previous) == 0 && previous.st_uid != geteuid() &&
      stat(parent_path.c_str(), &parent) == 0 && parent.st_uid == previous.st_uid) {
    std::ignore = fchown(file.get(), previous.st_uid, previous.st_gid);
  }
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
  CopyOwner(path, file);
  if (fchmod(file.get(), mode) != 0 || !WriteAndSync(file, content) ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    const int error_number = errno;
    unlink(temporary_path.c_str());
    return MakeSystemError(error_number, path);
  }
  return SyncParentDirectory(path);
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
