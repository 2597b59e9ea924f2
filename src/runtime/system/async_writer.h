#pragma once

#include <linux/aio_abi.h>

#include <functional>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "runtime/system_runtime.h"

namespace epochfs {

// Submits synced direct writes from the event loop, with Linux AIO, which saves the wake-ups of a
// worker thread. See journal/disk-io.md.
//
// A submission may wait for the file system's journal, because ext4 updates the file's mtime in
// spite of RWF_NOWAIT. It also waits for the sync if the device has already finished the write.
class AsyncWriter {
 public:
  enum class Method : uint8_t {
    // One request. The kernel syncs on the core that handles the disk's interrupt.
    kSyncedWrite,
    // A write and then a sync, which runs on the caller's core. That is faster if the caller polls,
    // and otherwise costs another wake-up.
    kWriteThenSync,
    // For tmpfs, which has no device to wait for: the submission itself copies the data.
    kInMemory,
  };

  explicit AsyncWriter(SystemRuntime& runtime) : runtime_(runtime) {}
  AsyncWriter(const AsyncWriter&) = delete;
  // Waits for the submitted writes.
  ~AsyncWriter();

  // Returns kSyncedWrite if the file system of `file_descriptor` is known to write and sync
  // asynchronously, kInMemory for tmpfs, and otherwise nullopt.
  static std::optional<Method> FindDefaultMethod(int file_descriptor);

  // Returns 0 once `data` is durable, or the errno value of a failed write or sync. Returns nullopt
  // if the kernel cannot write all of it without blocking: the caller must then write it again.
  // `file_descriptor` has O_DIRECT, and stays open until the task ends or is cancelled.
  Task<std::optional<int>> TryWriteAndSync(int file_descriptor, uint64_t offset, BytesList data,
                                           Method method);

 private:
  struct PendingRequest {
    BytesList data;  // The device reads it even after the task is cancelled.
    std::move_only_function<void(int64_t result)> on_completion;
  };

  void CreateContext();
  // Fills in the buffers and the completion of `request`. Has the result of TryWriteAndSync.
  Task<std::optional<int>> TryRunRequest(iocb request, BytesList data);
  bool SubmitRequest(iocb request, const BytesList& data);
  Task<> ReceiveCompletions();

  SystemRuntime& runtime_;
  // Created by the first write, because contexts are limited per machine. 0 if that failed.
  std::optional<aio_context_t> context_;
  FileDescriptor completion_event_;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, PendingRequest> pending_requests_;  // By request id.
  TaskScope tasks_;
};

}  // namespace epochfs
