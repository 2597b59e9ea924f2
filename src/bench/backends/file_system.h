// The file system calls that the workloads make, so that they run unchanged on every back end.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/task.h"

namespace epochfs {
class Client;
}  // namespace epochfs

namespace epochfs::bench {

// An open file. Destroying it closes it and ignores an error.
class File {
 public:
  virtual ~File() = default;
  virtual Task<Status> Write(uint64_t offset, Bytes data) = 0;
  // The result has no bytes only at the end of the file. It may change at this thread's next Read.
  virtual Task<Result<BytesList>> Read(uint64_t offset, size_t length) = 0;
  virtual Task<Status> Sync() = 0;
  virtual Task<Status> Close() = 0;
};

// One client's view. Paths are relative to the root of the file system.
class FileSystem {
 public:
  using NameVisitor = std::function<void(std::string_view)>;

  virtual ~FileSystem() = default;
  // Creates a file for writing. Fails if it exists.
  virtual Task<Result<std::unique_ptr<File>>> CreateFile(const std::string& path) = 0;
  virtual Task<Result<std::unique_ptr<File>>> OpenFileForReading(const std::string& path) = 0;
  // A lookup: stat.
  virtual Task<Result<uint64_t>> GetSize(const std::string& path) = 0;
  virtual Task<Status> Rename(const std::string& old_path, const std::string& new_path) = 0;
  virtual Task<Status> RemoveFile(const std::string& path) = 0;
  virtual Task<Status> MakeDirectory(const std::string& path) = 0;
  // Passes each name except "." and ".." to `visit_name`.
  virtual Task<Status> ListDirectory(const std::string& path, const NameVisitor& visit_name) = 0;
  virtual Task<Status> RemoveDirectory(const std::string& path) = 0;
  // Returns nullptr for a mount.
  virtual Client* GetLibraryClient() { return nullptr; }
};

// Returns the file system that one entry of --mounts names. It must be thread-safe, and its tasks
// must block instead of suspending.
using MountOpener = Result<std::unique_ptr<FileSystem>> (*)(const std::string& path);

}  // namespace epochfs::bench
