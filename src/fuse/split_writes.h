#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/bytes.h"
#include "base/result.h"
#include "base/units.h"
#include "client/client_types.h"
#include "runtime/sync.h"
#include "runtime/system/worker_pool.h"

namespace epochfs::fuse {

class Request;
struct SystemCall;

// Makes a call atomic that the kernel splits into several write requests.
//
// The first request applies the data of the whole call, which it reads from the caller's memory,
// and the others are only acknowledged. A call that cannot be read is applied request by request.
// See journal/split-writes.md.
class SplitWrites {
 public:
  static constexpr uint64_t kMaxCallSize = 256 * kMiB;

  struct WriteData {
    Bytes data;  // Empty if an earlier request has applied it.
    Semaphore::Permit memory;
  };

  explicit SplitWrites(WorkerPool& memory_readers);

  // Returns what the request with `data` must write at `offset`.
  Task<Result<WriteData>> PrepareWrite(Request& request, InodeId inode, FileHandle file,
                                       uint64_t offset, Bytes data);
  // After an error, the kernel sends no further request of that call.
  void RecordFailure(FileHandle file, pid_t thread_id);
  void RecordClose(FileHandle file) { files_.erase(file); }

 private:
  // The part of a call that the kernel has yet to send.
  struct Remainder {
    std::optional<size_t> call_hash;  // Unset for an unreadable call.
    uint64_t offset = 0;
    std::optional<uint64_t> size;  // Unset if it is unknown.
    bool is_applied = false;
  };
  struct FileState {
    absl::flat_hash_map<pid_t, Remainder> remainders;
    bool lacks_remainders = false;  // There were too many, so any request may continue a call.
  };

  // Returns nullopt if the request starts a call, or else whether it is already applied.
  std::optional<bool> ContinueCall(FileHandle file, pid_t thread_id, const SystemCall& call,
                                   uint64_t offset, size_t size);
  void RecordRemainder(FileHandle file, pid_t thread_id, const SystemCall& call,
                       Remainder remainder);
  bool MayBeSplit(const SystemCall& call, size_t request_size) const;

  WorkerPool& memory_readers_;
  uint64_t max_request_page_count_;
  Semaphore memory_{2 * kMaxCallSize};
  absl::flat_hash_map<FileHandle, FileState> files_;
};

}  // namespace epochfs::fuse
