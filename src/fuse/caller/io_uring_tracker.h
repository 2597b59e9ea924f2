// The I/O-free state of io_uring_guard.cc.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <sys/types.h>
#include <sys/uio.h>

#include <cstdint>

#include "base/generational_map.h"
#include "client/client_types.h"

namespace epochfs::fuse {

// The offset of an io_uring submission that uses the file position.
inline constexpr uint64_t kFilePositionOffset = UINT64_MAX;

// How the kernel runs io_uring calls on a direct_io file. The defaults are the worst case.
struct IoUringBehavior {
  bool advances_offset = false;         // Without O_DIRECT.
  bool advances_direct_offset = false;  // With O_DIRECT.
  bool polls_before_call = false;       // Unless the file has O_NONBLOCK.
};

// One read or write request. The kernel splits a large call into several.
struct Transfer {
  FileHandle file{};
  int open_flags = 0;
  bool is_write = false;
  uint64_t offset = 0;

  // Returns whether this may be the first request of a call with these arguments.
  bool MayStartAt(uint64_t call_offset, int call_flags) const {
    return call_offset == offset ||
           (is_write && ((open_flags & O_APPEND) != 0 || (call_flags & RWF_APPEND) != 0));
  }
};

// Finds the requests that may come from an io_uring call whose offset the kernel does not advance,
// and among them the retries, with which io_uring transfers the rest of a short call.
class IoUringTracker {
 public:
  explicit IoUringTracker(IoUringBehavior behavior = {}) : behavior_(behavior) {}

  // Returns whether to report the file as ready. Otherwise the caller must send a wakeup, after
  // which io_uring polls again directly before its retry, and so identifies it.
  bool RecordPoll(FileHandle file, pid_t thread_id, uint32_t events);
  // Call for each inspected transfer of io_uring. Returns whether it is a retry.
  bool RecordTransfer(const Transfer& transfer, pid_t thread_id, bool is_worker);
  void RecordClose(FileHandle file) { polled_files_.erase(file); }

  // Returns false if `transfer` is correct whatever its caller is doing.
  bool NeedsInspection(const Transfer& transfer) const;

 private:
  // A thread's last transfer.
  struct ThreadState {
    FileHandle file{};
    bool is_write = false;
    bool is_worker = false;
    bool is_retry_next = false;
  };

  IoUringBehavior behavior_;
  absl::flat_hash_set<FileHandle> polled_files_;
  GenerationalMap<pid_t, ThreadState, 14'000> threads_;
};

}  // namespace epochfs::fuse
