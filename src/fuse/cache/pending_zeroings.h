#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "fuse/caller/calling_thread.h"

namespace epochfs::fuse {

// The replies that may change one inode's cached size, and that their threads may not have applied.
//
// Such a thread stores the size, then waits for the lock of the page at that offset, and zeroes the
// rest of it. By then the page can have a later append, and be in a pipe. That is harmless until
// the kernel is told a larger size. See journal/bugs/zeros-in-spliced-pages.md.
class PendingZeroings {
 public:
  // Call directly before the reply with `size`, which is within a page, to a visible thread. It
  // `is_exposed` if a larger size may follow unseen.
  void AddReply(CallingThread& request, uint64_t size, bool is_exposed);
  // Call before the kernel is told `size` in any way.
  void RecordSize(uint64_t size);

  // The other methods are for the reply to a page read, whose data lies in [offset, end_offset).
  // Returns false, without a suspension, if no thread can zero any of it below the cached size.
  // Otherwise it waits, and the read must be repeated. Fails if a thread waits for this read.
  Task<Result<bool>> WaitForThreads(CallerContext& context, uint64_t offset, uint64_t end_offset);
  // Returns the offsets whose pages must be dropped before the cached size exceeds them.
  std::vector<uint64_t> ListOffsets(uint64_t offset, uint64_t end_offset) const;

 private:
  struct Reply {
    bool MayZero(uint64_t offset, uint64_t end_offset) const;

    std::shared_ptr<ThreadRecord> thread;
    uint64_t request_count = 0;  // Of `thread`.
    uint64_t size = 0;
    bool is_exposed = false;
    std::optional<Duration> start_cpu_time;
  };
  enum class Progress : uint8_t { kRunning, kUninterruptible, kEnded };

  static Progress ReadProgress(CallerInspector& inspector, Reply& reply);
  // For a `reply` whose progress is kUninterruptible. Returns whether its thread waits for a page
  // in order to zero it, and removes the reply if the thread is past that.
  Task<bool> IsWaitingToZero(CallerContext& context, Reply reply);

  std::vector<Reply> replies_;  // At most one for each thread.
};

}  // namespace epochfs::fuse
