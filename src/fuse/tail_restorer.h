#pragma once

#include <sys/types.h>

#include <deque>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "fuse/page_gate.h"

namespace epochfs::fuse {

// Keeps the kernel's late zeroing of a page's tail out of one file.
//
// A thread whose reply has changed the cached size zeroes the last page after that size, and then
// drops the page. If it has to wait for a read of that page, the read can bring a later write, and
// a store before the drop gets the zeros written back. See journal/zeroing-after-a-size-reply.md.
class TailRestorer {
 public:
  // Call before each reply with the file's size.
  void RecordSizeReply(pid_t thread_id, uint64_t size);
  // Call directly before the reply to a read of `length` bytes into the page cache.
  void RecordLoad(uint64_t offset, uint64_t length, const BytesList& data);
  // Returns the `data` of a writeback, with the file's content in place of each zero in such a
  // tail.
  Bytes RestoreTails(uint64_t offset, Bytes data);
  // Returns the pages with such a tail, as of the last of those two calls.
  PageSet GetAffectedPages() const;

 private:
  struct SizeReply {
    bool MayBeZeroing();
    // Returns whether the thread has certainly dropped the page, if it had to.
    bool HasFinished() const;

    pid_t thread_id = 0;
    uint64_t size = 0;
    // The thread's, at a reply that may lower the cached size, or when it last waited for a read.
    std::optional<Duration> start_cpu_time;
    std::string tail;  // The content from `size` on. Empty unless the thread may zero it.
  };

  std::deque<SizeReply> replies_;   // The last one of each recent thread.
  uint64_t loaded_end_offset_ = 0;  // The size of the file, as far as the loads have shown it.
};

}  // namespace epochfs::fuse
