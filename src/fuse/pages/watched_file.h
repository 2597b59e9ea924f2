#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <optional>

#include "client/client.h"
#include "fuse/pages/page_dropper.h"
#include "fuse/pages/page_watch.h"

namespace epochfs::fuse {

// The I/O behind PageWatch for one file: it references the pages, and writes their late stores.
class WatchedFile {
 public:
  struct Context {
    Runtime& runtime;
    Client& client;
    PageDropper& dropper;
    PageWatch& watch;
    PageGate& gate;
    InodeId inode;
    KernelNode node = 0;
    bool should_reference_loads = false;
    std::function<FileHandle()> get_writable_handle;
    std::function<Task<>()> wait_for_watch_capacity;
  };

  explicit WatchedFile(Context context) : context_(std::move(context)) {}

  // Between these, the mount has its InternalFile. Without it, no page is referenced.
  // `thread_id` has the file open or mapped, or is 0.
  void StartOpen(pid_t thread_id);
  // Returns the error of the last StartOpen, which a later one then repeats.
  Task<Status> CheckOpen();
  void Close();

  // Is false for every range while the file is not open.
  bool MayBeCached(PageRange range) const { return file_ && file_->MayBeCached(range); }
  // Call after a failed read of the InternalFile, such as its readahead. The kernel would load the
  // pages that it leaves one at a time.
  void DiscardEmptyPages(PageRange range) const {
    if (file_) context_.dropper.StartDiscard(file_, range);
  }
  // Starts concurrent writebacks of the dirty ones among `pages`, and waits until those are
  // referenced.
  Task<> StartWriteback(PageSet pages);
  // See InternalFile::FinishWriteback.
  Task<> FinishWriteback() const;
  // Call after the reply to a page read, or at the arrival of a writeback.
  Task<> WatchPages(uint64_t offset, Bytes data, bool is_writeback);

  // Includes the merges in progress.
  PageWatch::ChangedPages FindLateStores(PageRange range);
  // Writes the late stores of the dropped pages in `range` to the file. A failure discards them.
  Task<Status> MergeLateStores(PageRange range);

 private:
  Task<> WaitUntilOpen();
  Task<> WatchPart(uint64_t offset, Bytes data, bool is_writeback);
  Task<Status> WriteLateStores(PageRange range, std::vector<LateStore> stores) const;

  Context context_;
  PageDropper::InternalFilePointer file_;
  std::optional<TimePoint> open_deadline_;  // Set from StartOpen to Close.
  Status open_status_;
  uint64_t part_count_ = 0;
  absl::btree_set<uint64_t> running_parts_;  // The numbers of the unfinished calls of WatchPart.
  Condition part_ended_;
  PageSet merging_pages_;
  TaskScope open_task_;
};

}  // namespace epochfs::fuse
