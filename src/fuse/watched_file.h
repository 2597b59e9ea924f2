#pragma once

#include <functional>
#include <optional>

#include "client/client.h"
#include "fuse/page_dropper.h"
#include "fuse/page_watch.h"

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
    std::function<FileHandle()> get_writable_handle;
  };

  explicit WatchedFile(Context context) : context_(std::move(context)) {}

  // Between these, the mount has its InternalFile. Without it, no page is referenced.
  void StartOpen();
  void Close();

  // Is false for every range while the file is not open.
  bool MayBeCached(PageRange range) const { return file_ && file_->MayBeCached(range); }
  // Starts concurrent writebacks of the dirty ones among `pages`, and waits until those are
  // referenced.
  Task<> StartWriteback(PageSet pages);
  // `add_pages` is PageWatch's function for a load or for a writeback.
  Task<> WatchPages(decltype(&PageWatch::AddLoadedPages) add_pages, uint64_t offset, Bytes data);

  // Includes the merges in progress.
  PageWatch::ChangedPages FindLateStores(PageRange range);
  // Writes the late stores of the dropped pages in `range` to the file. A failure discards them.
  Task<Status> MergeLateStores(PageRange range);

 private:
  Task<> WaitUntilOpen();
  Task<> AttachReferences(PageWatch::RecordKey key, uint64_t offset, size_t length);
  Task<Status> WriteLateStores(PageRange range, std::vector<LateStore> stores) const;

  Context context_;
  PageDropper::InternalFilePointer file_;
  std::optional<TimePoint> open_deadline_;  // Set from StartOpen to Close.
  Semaphore running_references_{UINT32_MAX};
  PageSet merging_pages_;
  TaskScope open_task_;
};

}  // namespace epochfs::fuse
