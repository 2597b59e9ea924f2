#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/bytes.h"
#include "fuse/cache/attribute_refresher.h"
#include "fuse/pages/page_gate.h"

namespace epochfs::fuse {

// Keeps the kernel's late zeroing of a page's tail out of one file.
//
// A refresh whose reply has changed the cached size zeroes the last page after that size, and then
// drops the page. If it has to wait for a read of that page, the read can bring a later write, and
// a store before the drop gets the zeros written back. See journal/zeroing-after-a-size-reply.md.
//
// This also replaces stores of zeros, so it acts only from that read until the end of that refresh.
// It ignores other processes' threads, whose current call it cannot know.
class TailRestorer {
 public:
  TailRestorer(const AttributeRefresher& refresher, InodeId inode)
      : refresher_(refresher), inode_(inode) {}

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
    pid_t thread_id = 0;
    uint64_t size = 0;
    bool was_blocked = false;  // In the zeroing, at a read of the page.
    std::string tail;          // The content from `size` on. Empty unless the thread may zero it.
  };

  void RemoveAppliedReplies();

  const AttributeRefresher& refresher_;
  const InodeId inode_;
  std::vector<SizeReply> replies_;  // The last one of each worker of `refresher_`.
};

}  // namespace epochfs::fuse
