#include "bench/backends/posix_file_system.h"

#include <dirent.h>
#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>

#include <cerrno>
#include <filesystem>

#include "base/file_descriptor.h"

namespace epochfs::bench {
namespace {

// Converts the return value of the system call `call_name` on `path`.
Status CheckCall(int64_t return_value, std::string_view call_name, const std::string& path) {
  if (return_value >= 0) return {};
  const int error_number = errno;
  return MakeSystemError(error_number, fmt::format("{} {}", call_name, path));
}

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Task<Status> Write(uint64_t offset, Bytes data) override {
    for (size_t index = 0; index < data.size();) {
      const ssize_t written_size =
          pwrite(descriptor_.get(), data.data() + index, data.size() - index, offset + index);
      CO_RETURN_IF_ERROR(CheckCall(written_size, "write", path_));
      index += written_size;
    }
    co_return {};
  }

  Task<Result<BytesList>> Read(uint64_t offset, size_t length) override {
    // Freeing a large buffer unmaps it, which interrupts every core that runs a calling thread.
    thread_local MutableBytes buffer;
    if (buffer.size() < length) buffer = MutableBytes(length);
    const ssize_t read_size = pread(descriptor_.get(), buffer.data(), length, offset);
    CO_RETURN_IF_ERROR(CheckCall(read_size, "read", path_));
    co_return BytesList{buffer.Share().Slice(0, read_size)};
  }

  Task<Status> Sync() override { co_return CheckCall(fsync(descriptor_.get()), "fsync", path_); }

  Task<Status> Close() override {
    co_return CheckCall(close(descriptor_.Release()), "close", path_);
  }

 private:
  FileDescriptor descriptor_;
  std::string path_;
};

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(FileDescriptor root) : root_(std::move(root)) {}

  Task<Result<std::unique_ptr<File>>> CreateFile(const std::string& path) override {
    co_return OpenFile(path, O_WRONLY | O_CREAT | O_EXCL);
  }

  Task<Result<std::unique_ptr<File>>> OpenFileForReading(const std::string& path) override {
    co_return OpenFile(path, O_RDONLY);
  }

  Task<Result<uint64_t>> GetSize(const std::string& path) override {
    struct stat attributes{};
    CO_RETURN_IF_ERROR(CheckCall(fstatat(root_.get(), path.c_str(), &attributes, 0), "stat", path));
    co_return attributes.st_size;
  }

  Task<Status> Rename(const std::string& old_path, const std::string& new_path) override {
    co_return CheckCall(renameat(root_.get(), old_path.c_str(), root_.get(), new_path.c_str()),
                        "rename", old_path);
  }

  Task<Status> RemoveFile(const std::string& path) override {
    co_return CheckCall(unlinkat(root_.get(), path.c_str(), 0), "unlink", path);
  }

  Task<Status> MakeDirectory(const std::string& path) override {
    co_return CheckCall(mkdirat(root_.get(), path.c_str(), 0755), "mkdir", path);
  }

  Task<Status> ListDirectory(const std::string& path, const NameVisitor& visit_name) override {
    CO_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenDescriptor(path, O_RDONLY | O_DIRECTORY));
    const std::unique_ptr<DIR, int (*)(DIR*)> directory(fdopendir(descriptor.get()), closedir);
    CO_RETURN_IF_ERROR(CheckCall(directory ? 0 : -1, "opendir", path));
    descriptor.Release();
    while (true) {
      errno = 0;
      const dirent* const entry = readdir(directory.get());
      if (entry == nullptr) co_return CheckCall(-errno, "readdir", path);
      const std::string_view name = entry->d_name;
      if (name != "." && name != "..") visit_name(name);
    }
  }

  Task<Status> RemoveDirectory(const std::string& path) override {
    co_return CheckCall(unlinkat(root_.get(), path.c_str(), AT_REMOVEDIR), "rmdir", path);
  }

 private:
  Result<FileDescriptor> OpenDescriptor(const std::string& path, int flags) const {
    FileDescriptor descriptor(openat(root_.get(), path.c_str(), flags | O_CLOEXEC, 0644));
    RETURN_IF_ERROR(CheckCall(descriptor.get(), "open", path));
    return descriptor;
  }

  Result<std::unique_ptr<File>> OpenFile(const std::string& path, int flags) const {
    ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenDescriptor(path, flags));
    return std::make_unique<PosixFile>(std::move(descriptor), path);
  }

  FileDescriptor root_;
};

}  // namespace

Result<std::unique_ptr<FileSystem>> OpenPosixFileSystem(const std::string& root_path) {
  FileDescriptor root(open(root_path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  RETURN_IF_ERROR(CheckCall(root.get(), "open", root_path));
  return std::make_unique<PosixFileSystem>(std::move(root));
}

Result<std::string> GetFileSystemType(const std::string& path) {
  std::error_code error;
  const std::string canonical_path = std::filesystem::canonical(path, error) / "";
  if (error) return MakeSystemError(error.value(), path);
  const std::unique_ptr<FILE, int (*)(FILE*)> mounts(setmntent("/proc/self/mounts", "r"),
                                                     endmntent);
  if (!mounts) return MakeSystemError(errno, "/proc/self/mounts");
  std::string type;
  size_t longest_match_length = 0;
  while (const mntent* const mount = getmntent(mounts.get())) {
    const std::string mount_point = std::filesystem::path(mount->mnt_dir) / "";
    if (canonical_path.starts_with(mount_point) && mount_point.size() >= longest_match_length) {
      longest_match_length = mount_point.size();
      type = mount->mnt_type;
    }
  }
  return type;
}

}  // namespace epochfs::bench
