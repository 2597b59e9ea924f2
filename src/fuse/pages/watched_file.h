#pragma once

#include <absl/container/btree_set.h>

#include <functional>

#include "client/client.h"
#include "fuse/pages/kernel_channel.h"
#include "fuse/pages/page_watch.h"

namespace epochfs::fuse {

// The I/O behind PageWatch for one file: it references the pages, and writes their late stores.
class WatchedFile {
 public:
  struct Context {
    Client& client;
    PageWatch& watch;
    PageGate& gate;
    InodeId inode;
    const std::shared_ptr<HiddenInode>& hidden_inode;
    bool should_reference_loads = false;
    std::function<FileHandle()> get_writable_handle;
    std::function<Task<Semaphore::Permit>()> acquire_writeback_permit;
  };

  explicit WatchedFile(Context context) : context_(std::move(context)) {}

  // Starts concurrent writebacks of the dirty ones among `pages`, and waits until those are
  // referenced.
  Task<> StartWriteback(PageSet pages);
  // Call after the reply to a page read, or at the arrival of a writeback.
  Task<> WatchPages(uint64_t offset, Bytes data, bool is_writeback);

  // Includes the merges in progress.
  PageWatch::ChangedPages FindLateStores(PageRange range);
  // Writes the late stores of the dropped pages in `range` to the file. A failure discards them.
  Task<Status> MergeLateStores(PageRange range);

 private:
  Task<> WatchPart(uint64_t offset, Bytes data, bool is_writeback);
  Task<Status> WriteLateStores(PageRange range, std::vector<LateStore> stores) const;

  Context context_;
  uint64_t part_count_ = 0;
  absl::btree_set<uint64_t> running_parts_;  // The numbers of the unfinished calls of WatchPart.
  Condition part_ended_;
  PageSet merging_pages_;
};

}  // namespace epochfs::fuse
