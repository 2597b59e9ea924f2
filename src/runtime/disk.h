// A process's local disk. No call blocks the event loop. An operation whose task is cancelled may
// still take effect.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/key_value_store.h"
#include "runtime/latency_monitor.h"
#include "runtime/task.h"

namespace epochfs {

// The alignment of offsets, lengths and write buffers for a file opened with is_direct.
inline constexpr size_t kDiskBlockSize = 4096;

// Operations on one file may run concurrently and complete in any order. A crash keeps an
// arbitrary subset of the 512-byte sectors that were not synced.
class DiskFile {
 public:
  virtual ~DiskFile() = default;
  // The result is shorter than `length` only at the end of the file.
  virtual Task<Result<Bytes>> Read(uint64_t offset, size_t length) = 0;
  virtual Task<Status> Write(uint64_t offset, BytesList data) = 0;
  // Writes `data` and makes it durable in one operation.
  virtual Task<Status> WriteAndSync(uint64_t offset, BytesList data) = 0;
  // Makes completed writes durable. After a failure their content is undefined.
  virtual Task<Status> Sync() = 0;
  virtual Task<Result<uint64_t>> GetSize() = 0;
  // Returns the unused space of the file system that holds the file.
  virtual Result<uint64_t> GetFreeBytes() = 0;
  // Fails with kIo if the path that was opened no longer names this file.
  virtual Status CheckPath() = 0;
};

struct DiskFileOptions {
  bool should_create = false;      // Creates a missing file, with a durable directory entry.
  bool is_direct = false;          // Bypasses the page cache (O_DIRECT).
  bool is_latency_sampled = true;  // If false, Disk::monitor() sees only the file's stalls.
};

class Disk {
 public:
  virtual ~Disk() = default;
  virtual Task<Result<std::unique_ptr<DiskFile>>> OpenFile(std::string path,
                                                           DiskFileOptions options) = 0;
  // Reads a file of at most 16 MiB.
  virtual Task<Result<std::string>> ReadFile(std::string path) = 0;
  // Creates or replaces a small file, atomically and durably.
  virtual Task<Status> ReplaceFile(std::string path, std::string content) = 0;
  virtual Task<Status> CreateDirectories(std::string path) = 0;
  // Returns the entry names in ascending order.
  virtual Task<Result<std::vector<std::string>>> ListDirectory(std::string path) = 0;
  // Renames a file or a directory, atomically and durably.
  virtual Task<Status> Rename(std::string old_path, std::string new_path) = 0;
  // Removes a file or a directory tree. A missing path is no error.
  virtual Task<Status> RemoveAll(std::string path) = 0;
  // Opens the store in `directory`, which may hold the files of a checkpoint, or creates it.
  virtual Task<Result<std::unique_ptr<KeyValueStore>>> OpenKeyValueStore(
      std::string directory, KeyValueStoreOptions options) = 0;

  // Measures the reads, writes and syncs of the open files.
  LatencyMonitor& monitor() { return monitor_; }

 private:
  LatencyMonitor monitor_;
};

}  // namespace epochfs
