#pragma once

#include <linux/aio_abi.h>

#include <functional>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "runtime/system_runtime.h"

namespace epochfs {

// Submits synced direct overwrites from the event loop, with Linux AIO. The kernel then syncs on
// the core that handles the disk's interrupt, which saves the wake-ups of a worker thread. See
// journal/disk-io.md.
//
// A submission may wait for the file system's journal, because ext4 updates the file's mtime in
// spite of RWF_NOWAIT. It also waits for the sync if the device has already finished the write.
class AsyncWriter {
 public:
  enum class Medium : uint8_t {
    kDevice,  // With a file system that is known to write and sync asynchronously.
    kMemory,  // tmpfs, which has no device to wait for: the submission itself copies the data.
  };

  explicit AsyncWriter(SystemRuntime& runtime) : runtime_(runtime) {}
  AsyncWriter(const AsyncWriter&) = delete;
  // Waits for the submitted writes.
  ~AsyncWriter();

  // Returns nullopt if this class does not support the file system of `file_descriptor`.
  static std::optional<Medium> FindMedium(int file_descriptor);

  // Returns 0 once `data` is durable, or the errno value of a failed write or sync. Returns nullopt
  // if the kernel cannot write all of it without blocking: the caller must then write it again.
  // `file_descriptor` has O_DIRECT, and may be closed once the task has started.
  Task<std::optional<int>> TryWriteAndSync(int file_descriptor, uint64_t offset, BytesList data,
                                           Medium medium = Medium::kDevice);

 private:
  struct PendingWrite {
    BytesList data;  // The device reads it even after the task is cancelled.
    std::move_only_function<void(int64_t result)> on_completion;
  };

  void CreateContext();
  bool SubmitWrite(int file_descriptor, uint64_t offset, const BytesList& data, Medium medium,
                   uint64_t write_id);
  Task<> ReceiveCompletions();
  Task<> ReceiveMemoryCompletions();
  void ReapCompletions();

  SystemRuntime& runtime_;
  // Created by the first write, because contexts are limited per machine. 0 if that failed.
  std::optional<aio_context_t> context_;
  FileDescriptor completion_event_;
  uint64_t last_write_id_ = 0;
  std::map<uint64_t, PendingWrite> pending_writes_;  // By write id.
  Condition memory_write_submitted_;
  TaskScope tasks_;
};

}  // namespace epochfs
