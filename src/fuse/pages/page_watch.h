#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <list>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/ids.h"
#include "fuse/pages/page_gate.h"

namespace epochfs::fuse {

using PagesByInode = absl::flat_hash_map<InodeId, PageSet>;

// A change of one page after the kernel dropped it from its file.
struct LateStore {
  // Copies the changed bytes to `content`, which starts at `content_offset` of the file. A byte
  // that no longer has its old value was written after the drop, and stays. Returns whether
  // `content` has changed.
  bool ApplyTo(std::string& content, uint64_t content_offset) const;

  uint64_t offset = 0;
  std::string old_content;
  std::string new_content;
};

// Finds late stores. It does no I/O itself. See journal/pinned-pages.md.
//
// Direct I/O pins the pages of its buffer and fills them later, even if the kernel has dropped them
// meanwhile. Pinning makes a page dirty, so a writeback precedes that drop. This class therefore
// keeps a reference to each page that was recently written back, with the content that was written.
// Linux 6.12 can drop a page before its writeback arrives, so recently loaded pages have one too.
// A page is kept beyond the limits until a later scan has found it in no buffer of an active read.
class PageWatch {
 public:
  struct Limits {
    size_t max_record_size = 0;
    size_t max_record_count = 0;  // For each of the three sizes below.
    size_t max_loaded_size = 0;
    size_t max_filled_size = 0;
    // A dirty page is unfilled if its last bytes did not change, as when a read has yet to fill it.
    size_t max_unfilled_size = 0;
    // Each load compares all earlier pages at its offset, so only this many are kept.
    uint32_t max_reload_count = 0;
    size_t max_pinned_record_count = 0;  // Of those beyond the limits above.
  };
  // Returns the current content of referenced pages.
  using ContentReader = std::move_only_function<std::string() const>;
  // Returns false only if the kernel lacks a page in the range.
  using CacheProbe = std::function<bool(InodeId, PageRange)>;
  // The inode, the offset, and a number that increases with each record.
  using RecordKey = std::tuple<InodeId, uint64_t, uint64_t>;

  PageWatch(Limits limits, CacheProbe is_cached)
      : limits_(limits), is_cached_(std::move(is_cached)) {}

  bool empty() const { return index_.empty(); }
  // Increases with each call of AddWrittenPages.
  uint64_t version() const { return version_; }
  // The latest version whose pages were dropped and loaded again.
  uint64_t reloaded_version() const { return reloaded_version_; }

  // Call the first after the reply to a page read of a writable file, and the second at the arrival
  // of a writeback. `offset` is at a page boundary. Pass the result to AttachReferences.
  RecordKey AddLoadedPages(InodeId inode, uint64_t offset, std::string_view content);
  RecordKey AddWrittenPages(InodeId inode, uint64_t offset, std::string_view content);
  // The first `size` bytes of those pages were referenced at any time since then.
  void AttachReferences(const RecordKey& key, size_t size, ContentReader read_content);
  // Call before the kernel learns of a truncation, because it then zeroes the rest of the last
  // page.
  void RecordTruncation(InodeId inode, uint64_t size);

  // Call when the kernel has no page of `range`. Returns false if it had loaded one of them again
  // before a late store, so that a program may have used the outdated content.
  [[nodiscard]] bool RecordDrop(InodeId inode, PageRange range);
  // Call before the data of a page read is fetched. `range` must have no late store.
  void RecordLoad(InodeId inode, PageRange range);
  // Returns whether `range` has a dropped, unfilled page.
  bool ExpectsLateStore(InodeId inode, PageRange range);

  struct ChangedPages {
    PageSet dropped;
    PageSet reloaded;  // These need RecordDrop before TakeLateStores returns them.
  };
  ChangedPages FindLateStores(InodeId inode, PageRange range);
  // Returns each late store once.
  std::vector<LateStore> TakeLateStores(InodeId inode, PageRange range);
  // Ignores the late stores so far to `size` bytes at `offset`, because the current pages have
  // them.
  void IgnoreLateStores(InodeId inode, uint64_t offset, uint64_t size);

  // Increases with each record. Read it before a scan for active reads.
  uint64_t last_record_number() const { return record_count_; }
  // Reports the `buffers` that a scan has found, or nullopt if it is late, so that any page may be
  // in one. Before the first call, no page needs a scan.
  void RecordScan(uint64_t last_record_number, std::optional<PagesByInode> buffers);
  // Returns whether a page beyond the limits is newer than the last scan.
  bool NeedsScan() const { return needs_scan_; }
  void RequestScan() { needs_scan_ = true; }
  bool HasPinnedPages() const { return !pinned_queue_.records.empty(); }
  // Returns whether new references should wait for the scan in progress.
  bool IsOverloaded() const { return index_.size() > 4 * limits_.max_record_count; }
  // Removes a record beyond max_pinned_record_count, and returns it. Its read may then be lost.
  std::optional<std::pair<InodeId, PageRange>> RemoveExcessPinnedPages();
  // Removes the oldest pages beyond the limits. Stops at those with a late store, and returns them.
  std::optional<std::pair<InodeId, PageRange>> RemoveExcessPages();
  void RemovePages(InodeId inode, PageRange range);

 private:
  enum class State : uint8_t {
    kCached,    // As far as is known, so any change is an ordinary store.
    kDropped,   // The kernel has no page at this offset.
    kReloaded,  // The kernel may have another page at this offset.
  };
  struct Page {
    PageRange range;
    // As of the last writeback or late store that was taken. Empty before the first writeback.
    std::string content;
    State state = State::kCached;
    bool is_unfilled = false;
    uint32_t reload_count = 0;  // While it is 0, a writeback at this offset is of this page.
  };
  struct Queue;
  struct Record {
    InodeId inode;
    PageRange range;
    uint64_t number = 0;
    uint64_t version = 0;  // Of the last writeback of any of its pages.
    Queue* queue = nullptr;
    ContentReader read_content;  // Null before AttachReferences.
    std::vector<Page> pages;     // Those that are still watched.
  };
  struct Queue {
    std::list<Record> records;  // The oldest is first.
    size_t size = 0;
    size_t max_size = 0;
  };
  using RecordIterator = std::list<Record>::iterator;
  using ChangeVisitor = absl::FunctionRef<void(Page&, std::string_view new_content)>;

  // Returns whether the fingerprint of the page's last bytes has changed.
  bool UpdateFingerprint(InodeId inode, uint64_t offset, std::string_view content);
  RecordKey AddRecord(InodeId inode, std::vector<Page> pages, Queue& queue);
  std::vector<RecordIterator> FindRecords(InodeId inode, PageRange range) const;
  void VisitPages(InodeId inode, PageRange range, absl::FunctionRef<void(Page&)> visit);
  // Visits the pages in `range` that have a late store.
  void VisitChanges(Record& record, PageRange range, ChangeVisitor visit);
  void RemovePagesIf(InodeId inode, PageRange range, absl::FunctionRef<bool(Page&)> predicate);
  void RemovePagesIf(RecordIterator record, PageRange range,
                     absl::FunctionRef<bool(Page&)> predicate);
  bool IsInReadBuffer(InodeId inode, PageRange range) const;
  static void MoveRecord(RecordIterator record, Queue& queue);
  void RemoveRecord(RecordIterator record);

  Limits limits_;
  CacheProbe is_cached_;
  uint64_t version_ = 0;
  uint64_t reloaded_version_ = 0;
  uint64_t record_count_ = 0;
  Queue loaded_queue_{.max_size = limits_.max_loaded_size};
  Queue filled_queue_{.max_size = limits_.max_filled_size};
  Queue unfilled_queue_{.max_size = limits_.max_unfilled_size};  // Each has an unfilled page.
  Queue pinned_queue_;  // Beyond the limits, but in read_buffers_.
  uint64_t scanned_record_number_ = UINT64_MAX;
  std::optional<PagesByInode> read_buffers_ = PagesByInode();
  bool needs_scan_ = false;
  absl::btree_map<RecordKey, RecordIterator> index_;
  // A direct-mapped table. A collision only puts a record in the wrong queue.
  std::vector<uint32_t> fingerprints_;
};

}  // namespace epochfs::fuse
