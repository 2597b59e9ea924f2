#include "fuse/pages/page_cache.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_set.h>
#include <fcntl.h>

#include <csignal>
#include <optional>

#include "fuse/caller/caller_inspector.h"
#include "fuse/caller/descriptor_limit.h"
#include "fuse/caller/open_flags.h"
#include "fuse/pages/loss_reporter.h"
#include "fuse/pages/watched_file.h"
#include "map/map_follower.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kPollInterval = 1s;
// A shard leaves each session this many read grants. With more open files, each poll can be a
// query whose grant recalls another file's, so the files without pages share a fixed rate.
constexpr size_t kMaxUnthrottledFileCount = 256;
constexpr Duration kThrottledPollInterval = 250ms;
// An outage must not keep the mount from stopping.
constexpr Duration kStopTimeout = 10s;
// Writebacks wait for a scan of /proc, and a revocation for those. The scan continues afterwards.
constexpr Duration kMappingScanTimeout = 4s;
constexpr Duration kSmallFileOpenTimeout = 1s;
constexpr Duration kBulkWritebackInterval = 50ms;
constexpr Duration kMinThreadPollInterval = 10us;
constexpr Duration kMaxThreadPollInterval = 200ms;
constexpr uint64_t kMaxMergeSize = kMiB;

// Each record takes a descriptor, and can keep one of its hidden inode. So these take at most 5/8
// of the limit.
PageWatch::Limits GetWatchLimits() {
  return {.max_record_size = HiddenInode::kMaxReferenceSize,
          .max_record_count = std::min<size_t>(GetDescriptorLimit() / 16, 2048),
          .max_loaded_size = 32 * kMiB,
          .max_filled_size = 16 * kMiB,
          .max_unfilled_size = 64 * kMiB,
          .max_reload_count = 64,
          .max_pinned_record_count = GetDescriptorLimit() / 8};
}

Task<> WaitForEvent(std::shared_ptr<Event> event) { co_await event->Wait(); }

}  // namespace

class PageCache::File final : public std::enable_shared_from_this<File> {
 public:
  class VisibleBackend final : public PageGate::Backend {
   public:
    explicit VisibleBackend(File& file) : file_(file) {}

    bool MayLoad(PageRange range) const override {
      return file_.MayUsePages() && !(file_.NeedsGrant() && file_.hidden_gate.MayHavePage(range));
    }
    Task<Status> PrepareLoad(PageRange range) override {
      if (!file_.MayUsePages()) co_return co_await file_.WaitForTruncations();
      co_await file_.hidden_gate.ReleasePages(PageSet(range));
      co_return {};
    }
    Task<> DropPages(PageSet pages) override {
      return file_.cache.kernel_.DropVisiblePages(file_.node, std::move(pages));
    }

   private:
    File& file_;
  };

  class HiddenBackend final : public PageGate::Backend {
   public:
    explicit HiddenBackend(File& file) : file_(file) {}

    bool MayLoad(PageRange range) const override {
      return file_.MayUsePages() &&
             (!file_.NeedsGrant() || (HasGrant() && !file_.visible_gate.MayHavePage(range)));
    }
    Task<Status> PrepareLoad(PageRange range) override {
      if (!file_.MayUsePages()) co_return co_await file_.WaitForTruncations();
      if (file_.cache.is_stopped_) co_return MakeError(ErrorCode::kIo, "the mount is stopping");
      if (!HasGrant())
        co_return co_await file_.cache.client_.AcquirePageGrant(file_.GetMappableHandle());
      co_await file_.visible_gate.ReleasePages(PageSet(range));
      co_return {};
    }
    // An invalidation waits for one durable write per dirty page, which could outlast the time
    // limit of a revocation. A bulk writeback sends large writes concurrently.
    Task<> DropPages(PageSet pages) override {
      if (file_.mappable_handles.empty()) co_return co_await file_.hidden_inode->DropPages(pages);
      co_await file_.watched_file.StartWriteback(pages);
      co_await RunUntil(file_.hidden_inode->DropPages(pages), RepeatBulkWriteback(pages));
    }
    // Linux 6.12 defers writebacks in a part of fsync. That holds the inode lock, also while it
    // waits for its request, which follows that part and can wait for the caller.
    Task<> WaitForDeferredWritebacks() override {
      if (!file_.mappable_handles.empty())
        co_await RunUntil(file_.hidden_inode->WaitForInodeLock(), WaitForSyncRequest());
    }
    Task<> ReceiveQueuedRequests() override { return file_.hidden_inode->ReceiveQueuedRequests(); }

   private:
    bool HasGrant() const {
      return !file_.cache.is_stopped_ && file_.cache.client_.HasPageGrant(file_.inode);
    }
    Task<> RepeatBulkWriteback(PageSet pages) {
      while (true) {
        co_await file_.cache.runtime_.Sleep(kBulkWritebackInterval);
        co_await file_.watched_file.StartWriteback(pages);
      }
    }
    Task<> WaitForSyncRequest() {
      while (file_.sync_count == 0) co_await file_.sync_started.Wait();
    }

    File& file_;
  };

  File(PageCache& cache, KernelNode node) : cache(cache), node(node) { cache.files_[inode] = this; }
  File(const File&) = delete;

  // Is false after an eviction or the last close. The watch and the page grant may then belong to
  // another object.
  bool IsCurrent() const {
    const auto entry = cache.files_.find(inode);
    return entry != cache.files_.end() && entry->second == this;
  }
  Status CheckNotEvicted() const {
    if (IsCurrent()) return {};
    return MakeError(ErrorCode::kIo, "the pages of inode={} belong to an evicted instance", inode);
  }
  FileHandle GetMappableHandle() const {
    return mappable_handles.empty() ? FileHandle{} : *mappable_handles.rbegin();
  }
  bool NeedsGrant() const { return !mappable_handles.empty() && IsCurrent(); }
  bool HasPages() const { return visible_gate.has_pages() || hidden_gate.has_pages(); }
  // Returns whether a page may be cached while another client changes the file.
  bool HasSharedPages() const {
    return visible_gate.has_pages() || (may_have_shared_hidden_pages && hidden_gate.has_pages());
  }
  // A truncation that started before the open holds neither gate.
  bool MayUsePages() const { return IsCurrent() && !cache.truncations_.Contains(ToInteger(inode)); }
  Task<Status> WaitForTruncations() {
    CO_RETURN_IF_ERROR(CheckNotEvicted());
    co_await cache.truncations_.WaitForEnd(ToInteger(inode), ToInteger(inode));
    co_return {};
  }

  Task<> ReleaseHiddenPages() { return hidden_gate.ReleasePages(); }
  Task<> DropVisiblePages() { return visible_gate.DropOutdatedPages(); }
  Task<> DropAllPages() {
    TaskScope visible_drop;
    visible_drop.Spawn(DropVisiblePages());
    co_await hidden_gate.DropOutdatedPages();
    co_await visible_drop.Join();
  }
  // After a failed write, a grant ends before its pages are gone.
  Task<> DropSharedPages() {
    const bool has_only_granted_pages =
        !may_have_shared_hidden_pages && cache.client_.HasPageGrant(inode);
    return has_only_granted_pages ? DropVisiblePages() : DropAllPages();
  }

  // Call within an admitted read, before reading its data.
  Task<Status> RecordPageVersion(FileHandle handle) {
    if (page_version) co_return {};
    CO_ASSIGN_OR_RETURN(const auto attributes,
                        co_await cache.client_.GetOpenFileAttributes(handle));
    if (!page_version) page_version = GetContentVersion(attributes);
    co_return {};
  }

  void RecordPadding(uint64_t offset) {
    if (offset % getpagesize() != 0) padding_offsets.insert(offset);
  }
  void RemovePaddings(PageRange range) {
    padding_offsets.erase(padding_offsets.lower_bound(range.lower()),
                          padding_offsets.lower_bound(range.upper()));
  }

  Task<> ReceiveRequestsOfThread(pid_t thread_id) {
    for (Duration delay = kMinThreadPollInterval;
         delay < kMaxThreadPollInterval &&
         GetProcInspector().ReadState(thread_id) == ThreadState::kRunning;
         delay *= 2) {
      co_await cache.runtime_.Sleep(delay);
    }
    co_await hidden_inode->ReceiveQueuedRequests();
  }

  Task<> WatchPages(uint64_t offset, Bytes data, bool is_writeback) {
    co_await watched_file.WatchPages(offset, std::move(data), is_writeback);
    cache.StartTrim();
  }

  Task<Status> MergeDroppedPages(PageRange range) {
    co_return SignalFailure(range.lower(), co_await watched_file.MergeLateStores(range));
  }

  Status RecordDrop(PageRange range) {
    if (cache.watch_.RecordDrop(inode, range)) return {};
    return SignalFailure(
        range.lower(),
        MakeError(ErrorCode::kIo, "a page was loaded again before a direct read into it ended"));
  }

  // munmap and exit report no error, and many programs ignore that of close.
  Status SignalFailure(uint64_t offset, Status status) {
    if (status) return {};
    ++failure_count;
    last_failure = status;
    if (!std::exchange(has_logged_loss, true)) {
      LOG(kError, "sending SIGBUS for the lost stores at offset={} of inode={}: {}", offset, inode,
          status.error().message);
    }
    for (const FileHandle handle : mappable_handles) cache.processes_.SendSignal(handle, SIGBUS);
    return status;
  }

  // A process can store to pages that another has loaded, such as its parent.
  Task<Status> SignalFailedWriteback(uint64_t offset, Status status) {
    std::ignore = SignalFailure(offset, status);
    if (!std::exchange(has_failed_writeback, true)) {
      scan_deadline = cache.runtime_.GetDeadline(kMappingScanTimeout);
      cache.tasks_.Spawn([file = shared_from_this()] { return file->SignalMappingProcesses(); });
    }
    if (const Duration timeout = scan_deadline - cache.runtime_.GetTime(); timeout > 0s) {
      co_await RunUntil(cache.mapping_scans_.WaitForEnd(ToInteger(inode), ToInteger(inode)),
                        cache.runtime_.Sleep(timeout));
    }
    co_return status;
  }

  Task<> SignalMappingProcesses() {
    const PendingOperations::Guard scan = cache.mapping_scans_.Begin(ToInteger(inode));
    co_await cache.scanner_.FindMappingProcesses(node, [this](ProcessIdentity process) {
      process.SendSignal(SIGBUS);
      if (!mappable_handles.empty())  // For the later failures, which start no scan.
        cache.processes_.RecordPageRead(GetMappableHandle(), process.process_id);
    });
  }

  // Call before each reply with pages, and then at least once a second while there are any.
  void FollowLease(uint64_t end_offset = 0) {
    const TimePoint now = cache.runtime_.GetTime();
    lease_expiry = std::max(lease_expiry, cache.client_.GetLeaseExpiry(inode));
    const bool is_expired = lease_expiry <= now;
    if (!lease) lease = cache.leases_.AddLease(node, hidden_inode ? hidden_inode->node_id() : 0);
    PageLeaseTable::Renew(lease, is_expired ? kPollInterval : lease_expiry - now, end_offset,
                          !mappable_handles.empty());
    if (lease_timer.is_armed()) return;
    const TimePoint deadline =
        std::min(now + kPollInterval, is_expired ? TimePoint::max() : lease_expiry);
    cache.runtime_.StartTimer(lease_timer, deadline, [this] {
      if (!HasPages()) return lease.reset();
      FollowLease();
      if (lease_expiry > cache.runtime_.GetTime() || std::exchange(is_dropping_expired_pages, true))
        return;
      cache.tasks_.Spawn([file = shared_from_this()]() -> Task<> {
        co_await file->DropAllPages();
        file->is_dropping_expired_pages = false;
      });
    });
  }

  void SchedulePoll() {
    cache.runtime_.StartTimer(poll_timer, cache.runtime_.GetDeadline(kPollInterval), [this] {
      if (reader_count == 0) return;
      cache.tasks_.Spawn([file = shared_from_this()]() -> Task<> {
        co_await file->FollowChanges();
        file->SchedulePoll();
      });
    });
  }

  // A change updates the kernel's size before it returns, so without pages a poll only finds the
  // growth by a call that has not returned.
  bool IsPollThrottled() const {
    const size_t file_count = cache.files_.size();
    return !HasPages() && file_count > kMaxUnthrottledFileCount &&
           cache.runtime_.GetTime() - last_poll_time <
               static_cast<int64_t>(file_count) * kThrottledPollInterval;
  }

  // Costs no request while the client has a read grant.
  Task<> FollowChanges() {
    std::ignore = co_await cache.MergeLateStores(inode);
    if (IsPollThrottled()) co_return;
    last_poll_time = cache.runtime_.GetTime();
    const Result<pb::Attributes> attributes = co_await cache.client_.GetAttributes(
        inode, HasSharedPages() ? Freshness::kWithMappedStores : Freshness::kExact);
    if (!attributes) co_return;  // The error concerns no caller.
    co_await cache.size_observer_(node, attributes->size());
    co_await EvictOtherVersions(GetContentVersion(*attributes));
  }

  Task<> EvictOtherVersions(ContentVersion version) {
    if (!page_version || *page_version == version) co_return;
    co_await visible_gate.EvictPages(PageSet(GetPageRange(0)));
    if (may_have_shared_hidden_pages) co_await hidden_gate.EvictPages(PageSet(GetPageRange(0)));
    page_version = version;
  }

  PageCache& cache;
  const KernelNode node;
  const InodeId inode = node.inode();
  std::shared_ptr<HiddenInode> hidden_inode;  // Null without passthrough.
  VisibleBackend visible_backend{*this};
  HiddenBackend hidden_backend{*this};
  PageGate visible_gate{cache.runtime_, visible_backend};
  PageGate hidden_gate{cache.runtime_, hidden_backend};
  absl::btree_set<FileHandle> mappable_handles;  // Those with O_RDWR and a hidden inode.
  WatchedFile watched_file{
      {.client = cache.client_,
       .watch = cache.watch_,
       .gate = hidden_gate,
       .inode = inode,
       .hidden_inode = hidden_inode,
       .should_reference_loads = cache.should_reference_loads_,
       .get_writable_handle = [this] { return GetMappableHandle(); },
       .acquire_writeback_permit = [this] { return cache.AcquireWritebackPermit(); }}};
  LossReporter loss_reporter{cache.runtime_, cache.client_, inode};
  PendingOperations reads;
  uint64_t read_count = 0;  // The last key of `reads`.
  // An open without O_LARGEFILE lowers the hidden inode's size, so the file must not grow
  // meanwhile. Each of these waits for the earlier ones of the other kind.
  PendingOperations small_opens;
  PendingOperations changes;
  uint64_t operation_count = 0;  // The last key of those two.
  uint32_t open_count = 0;
  uint32_t reader_count = 0;
  uint32_t sync_count = 0;  // The fsync requests of the hidden inode that are in progress.
  Condition sync_started;
  bool has_read_visible_pages = false;
  bool has_read_hidden_pages = false;
  bool had_mappable_handle = false;
  bool may_have_shared_hidden_pages = true;  // False while all were loaded under a page grant.
  bool has_logged_loss = false;
  bool has_failed_writeback = false;  // Since the last successful one.
  uint64_t failure_count = 0;         // The calls of SignalFailure with an error.
  Status last_failure;
  TimePoint scan_deadline;
  TimePoint last_poll_time = cache.runtime_.GetTime();
  // The ends of the file at which a hidden page was loaded, and has zeros after them.
  absl::btree_set<uint64_t> padding_offsets;
  uint64_t size_reply_count = 0;  // The calls of PrepareSizeReply.
  uint64_t last_reply_size = 0;
  std::optional<ContentVersion> page_version;  // No shared page is older.
  Timer poll_timer;
  TimePoint lease_expiry;
  PageLeaseTable::Lease lease;  // Null without pages.
  Timer lease_timer;
  bool is_dropping_expired_pages = false;
};

PageCache::PageCache(Runtime& runtime, Client& client, KernelChannel& kernel,
                     MappingScanner& scanner, PageLeaseTable& leases, SizeObserver size_observer)
    : runtime_(runtime),
      client_(client),
      kernel_(kernel),
      scanner_(scanner),
      leases_(leases),
      size_observer_(std::move(size_observer)),
      watch_(GetWatchLimits(), [this](InodeId inode, PageRange range) {
        const FilePointer file = FindFile(inode);
        return file && file->hidden_inode && file->hidden_inode->MayBeCached(range);
      }) {
  watch_.RecordScan(/*last_record_number=*/0, PagesByInode());
  client_.SetPageReleaseHandler(
      [this](InodeId inode) { return StartEviction(inode, &File::ReleaseHiddenPages); });
}

PageCache::~PageCache() { client_.SetPageReleaseHandler(nullptr); }

void PageCache::RecordOpen(KernelNode node, FileHandle handle, int open_flags) {
  FilePointer file = FindFile(node.inode());
  if (!file) file = std::make_shared<File>(*this, node);
  ++file->open_count;
  ++open_nodes_[node.id].open_count;
  if (IsReadable(open_flags) && ++file->reader_count == 1) file->SchedulePoll();
  open_files_[handle] = {
      .file = file, .open_flags = open_flags, .reported_failure_count = file->failure_count};
}

Task<Result<int>> PageCache::PrepareOpenReply(FileHandle handle, pid_t thread_id) {
  const FilePointer file = open_files_.at(handle).file;
  const uint64_t node_id = file->node.id;
  co_await evicted_releases_.WaitForEnd(node_id, node_id);  // They share the pages.
  if (retained_pages_.Contains(file->inode)) co_await ReuseRetainedPages(handle);
  if (!open_nodes_.at(node_id).hidden_inode) {
    CO_ASSIGN_OR_RETURN(const auto hidden_inode, co_await kernel_.CreateHiddenInode());
    if (!hidden_inode) co_return 0;
    if (!open_nodes_.at(node_id).hidden_inode) SetHiddenInode(*file, hidden_inode);
  }
  file->hidden_inode = open_nodes_.at(node_id).hidden_inode;
  if ((open_files_.at(handle).open_flags & O_ACCMODE) == O_RDWR) {
    file->mappable_handles.insert(handle);
    file->had_mappable_handle = true;
    if (file->may_have_shared_hidden_pages) {
      co_await file->hidden_gate.DropOutdatedPages();
      file->may_have_shared_hidden_pages = false;
    }
  }
  if (!SupportsLargeFiles(open_files_.at(handle).open_flags)) {
    PendingOperations::Guard small_open = file->small_opens.Begin(++file->operation_count);
    co_await file->changes.WaitForEnd(0, file->operation_count);
    CO_ASSIGN_OR_RETURN(const auto attributes, co_await client_.GetOpenFileAttributes(handle));
    if (attributes.size() >
        (file->has_read_hidden_pages ? HiddenInode::GetSmallFileLimit() : INT32_MAX)) {
      co_return MakeError(ErrorCode::kFileTooLarge, "size={} needs O_LARGEFILE", attributes.size());
    }
    CO_ASSIGN_OR_RETURN(Guard size_limit, co_await file->hidden_inode->LimitSize());
    open_files_.at(handle).size_limit =
        std::make_shared<std::pair<PendingOperations::Guard, Guard>>(std::move(small_open),
                                                                     std::move(size_limit));
  }
  open_files_.at(handle).opening_thread_id = thread_id;
  opening_threads_[thread_id] = handle;
  co_return file->hidden_inode->backing_id();
}

// The read grant excludes other clients' streams, whose writes and stores change no version yet.
// The file is open, so each later change drops the pages.
Task<> PageCache::ReuseRetainedPages(FileHandle handle) {
  const FilePointer file = open_files_.at(handle).file;
  const Result<pb::Attributes> attributes = co_await client_.GetOpenFileAttributes(handle);
  std::optional<RetainedPages::Entry> entry = retained_pages_.Extract(file->inode);
  if (!entry || !attributes || entry->version != GetContentVersion(*attributes) ||
      !client_.HasReadGrant(*attributes) || !file->MayUsePages() ||
      IsWritable(open_files_.at(handle).open_flags) || open_nodes_.at(file->node.id).hidden_inode) {
    co_return;
  }
  SetHiddenInode(*file, std::move(entry->hidden_inode));
  file->hidden_gate.RecordCachedPages(entry->pages);
  file->has_read_hidden_pages = true;
  file->page_version = entry->version;
  file->RecordPadding(attributes->size());
  file->FollowLease(boost::icl::upper(entry->pages));
}

void PageCache::SetHiddenInode(File& file, std::shared_ptr<HiddenInode> hidden_inode) {
  inodes_by_hidden_node_[hidden_inode->node_id()] = file.inode;
  file.hidden_inode = open_nodes_.at(file.node.id).hidden_inode = std::move(hidden_inode);
}

std::optional<FileHandle> PageCache::RecordHiddenOpen(uint64_t node_id, pid_t thread_id) {
  const auto entry = opening_threads_.extract(thread_id);
  if (!entry) return std::nullopt;
  OpenFile& open_file = open_files_.at(entry.mapped());
  if (open_file.file->hidden_inode->node_id() != node_id) return std::nullopt;
  open_file.size_limit.reset();
  open_file.is_hidden_file_open = true;
  return entry.mapped();
}

void PageCache::RecordVisibleRelease(FileHandle handle, std::function<void()> close_file) {
  if (open_files_.at(handle).is_hidden_file_open) {
    pending_closes_[handle] = std::move(close_file);
  } else {
    close_file();
  }
}

void PageCache::RecordHiddenRelease(FileHandle handle) {
  open_files_.at(handle).is_hidden_file_open = false;
  if (const auto entry = pending_closes_.extract(handle)) entry.mapped()();
}

Task<> PageCache::PrepareClose(FileHandle handle) {
  const FilePointer file = open_files_.at(handle).file;
  if (!file->IsCurrent() || file->mappable_handles.size() != 1 ||
      file->GetMappableHandle() != handle)
    co_return;
  // No writable mapping is left, so every change is a late store.
  file->hidden_inode->CloseDescriptor();
  std::ignore = co_await MergeLateStores(file->inode);
}

void PageCache::RecordClose(FileHandle handle) {
  const OpenFile open_file = std::move(open_files_.extract(handle).mapped());
  File& file = *open_file.file;
  const auto opening = opening_threads_.find(open_file.opening_thread_id);
  if (opening != opening_threads_.end() && opening->second == handle)
    opening_threads_.erase(opening);
  if (file.mappable_handles.erase(handle) != 0) {
    processes_.RecordClose(handle);
    if (file.mappable_handles.empty()) {
      if (file.IsCurrent()) watch_.RemovePages(file.inode, GetPageRange(0));
      file.hidden_inode->CloseDescriptor();
      file.may_have_shared_hidden_pages = true;
    }
  }
  if (IsReadable(open_file.open_flags)) --file.reader_count;
  if (--file.open_count == 0 && file.IsCurrent()) {
    files_.erase(file.inode);
    // A writable page can have a store that is no content, such as one beyond the end.
    if (file.hidden_gate.has_pages() && file.page_version && !file.had_mappable_handle) {
      retained_pages_.Store(file.inode, {.hidden_inode = file.hidden_inode,
                                         .pages = file.hidden_gate.cached_pages(),
                                         .version = *file.page_version});
    }
  }
  if (--open_nodes_.at(file.node.id).open_count > 0) return;
  if (const auto hidden_inode = open_nodes_.extract(file.node.id).mapped().hidden_inode)
    inodes_by_hidden_node_.erase(hidden_inode->node_id());
}

void PageCache::RecordEviction(const Guard& guard) {
  retained_pages_.Clear();
  std::vector<FilePointer> files;
  for (const auto& [inode, file] : files_) {
    if (!file->has_read_hidden_pages && !file->has_read_visible_pages) continue;
    files.push_back(file->shared_from_this());
    const PageWatch::ChangedPages pages = file->watched_file.FindLateStores(GetPageRange(0));
    if (!pages.dropped.empty() || !pages.reloaded.empty()) {
      std::ignore = file->SignalFailure(
          0, MakeError(ErrorCode::kIo, "an eviction preceded the writeback of a direct read"));
    }
    watch_.RemovePages(inode, GetPageRange(0));
  }
  files_.clear();
  for (const FilePointer& file : files) {
    tasks_.Spawn([this, file, guard]() -> Task<> {
      const PendingOperations::Guard release = evicted_releases_.Begin(file->node.id);
      co_await file->DropAllPages();
    });
  }
}

bool PageCache::HasHiddenInode(InodeId inode) const {
  const FilePointer file = FindFile(inode);
  return file && file->hidden_inode;
}

bool PageCache::MayHaveVisiblePages(InodeId inode) const {
  const FilePointer file = FindFile(inode);
  return file && file->has_read_visible_pages;
}

bool PageCache::MayHaveOlderPages(InodeId inode, ContentVersion version) const {
  const FilePointer file = FindFile(inode);
  return file && file->HasSharedPages() && file->page_version.value_or(version) != version;
}

Task<Status> PageCache::MergeLateStores(InodeId inode, uint64_t offset, uint64_t length) {
  const FilePointer file = has_watched_pages() ? FindFile(inode) : nullptr;
  Status status;
  while (file && file->IsCurrent() && status) {
    const PageWatch::ChangedPages pages =
        file->watched_file.FindLateStores(GetPageRange(offset, length));
    if (pages.dropped.empty() && pages.reloaded.empty()) break;
    const auto record_failure = [&](const Status& result) {
      if (!result) status = result;
    };
    if (!pages.reloaded.empty()) co_await file->hidden_gate.DropOutdatedPages(pages.reloaded);
    for (const PageRange& range : pages.reloaded) record_failure(file->RecordDrop(range));
    const PageSet changed_pages = pages.dropped + pages.reloaded;
    for (const PageRange& range : changed_pages) {
      for (uint64_t start = range.lower(); start < range.upper(); start += kMaxMergeSize) {
        record_failure(co_await file->MergeDroppedPages(
            PageRange(start, std::min(start + kMaxMergeSize, range.upper()))));
      }
    }
  }
  co_return status;
}

Task<Result<BytesList>> PageCache::ReadVisiblePages(FileHandle handle, uint64_t offset,
                                                    uint64_t length, PageGate::DataReader read_data,
                                                    absl::FunctionRef<bool()> is_answered) {
  const FilePointer file = open_files_.at(handle).file;
  const PageRange range = GetPageRange(offset, length);
  const PendingOperations::Guard read = file->reads.Begin(++file->read_count);
  file->visible_gate.RecordMissingPages(range);
  CO_RETURN_IF_ERROR(file->CheckNotEvicted());
  file->has_read_visible_pages = true;
  CO_RETURN_IF_ERROR(co_await MergeLateStores(file->inode, offset, length));
  const auto read_version_and_data = [&]() -> Task<Result<BytesList>> {
    CO_RETURN_IF_ERROR(co_await file->RecordPageVersion(handle));
    Result<BytesList> data = co_await read_data();
    file->FollowLease(range.upper());
    co_return data;
  };
  co_return co_await file->visible_gate.LoadPages(range, read_version_and_data, is_answered);
}

Task<Result<BytesList>> PageCache::ReadHiddenPages(FileHandle handle, uint64_t offset,
                                                   uint64_t length, ThreadRecord& thread,
                                                   absl::FunctionRef<bool()> is_answered) {
  const FilePointer file = open_files_.at(handle).file;
  const PageRange range = GetPageRange(offset, length);
  const PendingOperations::Guard read = file->reads.Begin(++file->read_count);
  file->hidden_inode->MarkAsUsed();
  file->hidden_gate.RecordMissingPages(range);
  file->RemovePaddings(range);
  CO_RETURN_IF_ERROR(file->CheckNotEvicted());
  file->has_read_hidden_pages = true;
  if (file->mappable_handles.contains(handle))
    processes_.RecordPageRead(handle, thread.thread_id());
  std::ignore = file->RecordDrop(range);
  // Any other read is of one page, and its thread waits for it.
  const auto is_readahead = [&, read_count = ++thread.page_read_count] {
    return std::cmp_greater(length, getpagesize()) ||
           (thread.thread_id() != 0 && thread.page_read_count != read_count);
  };
  if (!is_readahead() && thread.thread_id() != 0 && watch_.ExpectsLateStore(file->inode, range))
    co_await file->ReceiveRequestsOfThread(thread.thread_id());
  if (file->NeedsGrant()) {
    CO_RETURN_IF_ERROR(co_await CheckStoresAllowed(*file, handle, thread.thread_id()));
  }
  const auto has_late_stores = [&] {
    return !file->watched_file.FindLateStores(range).dropped.empty();
  };
  // The kernel would take a short reply for the inode's size. After a failed readahead, it reads
  // each page when it is used.
  const auto check_end = [&](uint64_t end_offset) -> Status {
    if (end_offset > range.upper() - getpagesize()) return {};
    return MakeError(ErrorCode::kNoSuchOffset, "offset={} is beyond the end", range.upper() - 1);
  };
  const auto read_data = [&]() -> Task<Result<BytesList>> {
    if (file->NeedsGrant()) {
      CO_RETURN_IF_ERROR(co_await file->hidden_inode->OpenDescriptor());
      CO_ASSIGN_OR_RETURN(const auto attributes, co_await client_.GetOpenFileAttributes(handle));
      CO_RETURN_IF_ERROR(check_end(attributes.size()));
    }
    if (has_late_stores()) co_return MakeError(ErrorCode::kRetry, "a merge must come first");
    if (is_readahead() && watch_.ExpectsLateStore(file->inode, range))
      co_return MakeError(ErrorCode::kWouldBlock, "a page near offset={} may be pinned", offset);
    watch_.RecordLoad(file->inode, range);
    client_.RecordPageRead(file->inode, length);
    CO_RETURN_IF_ERROR(co_await file->RecordPageVersion(handle));
    const uint64_t size_reply_count = file->size_reply_count;
    CO_ASSIGN_OR_RETURN(BytesList data, co_await client_.Read(handle, offset, length));
    const size_t size = GetTotalSize(data);
    if (size < length && size_reply_count != file->size_reply_count &&
        offset + size < file->last_reply_size) {
      co_return MakeError(ErrorCode::kRetry, "a stat has returned size={}", file->last_reply_size);
    }
    CO_RETURN_IF_ERROR(check_end(offset + size));
    file->RecordPadding(offset + size);
    file->FollowLease(range.upper());
    if (size < length) data.push_back(Bytes::FromString(std::string(length - size, '\0')));
    co_return data;
  };
  while (true) {
    while (has_late_stores()) CO_RETURN_IF_ERROR(co_await file->MergeDroppedPages(range));
    Result<BytesList> data = co_await file->hidden_gate.LoadPages(range, read_data, is_answered);
    if (!HasErrorCode(data, ErrorCode::kRetry)) co_return data;
    if (!is_answered()) file->hidden_gate.RecordMissingPages(range);
  }
}

// Another process can store to a page that this admits. On a full pool, that uses the reserve.
Task<Status> PageCache::CheckStoresAllowed(File& file, FileHandle handle, pid_t thread_id) {
  const ClusterMap& map = client_.map_follower().map();
  if (!file.mappable_handles.contains(handle) ||
      (!map.pool(PoolId::kData).is_full() && !map.pool(PoolId::kFeed).is_full()) ||
      !co_await scanner_.MayHaveWritableMapping(thread_id, file.inode)) {
    co_return {};
  }
  co_return MakeError(ErrorCode::kNoSpace, "the pool is too full to map inode={}", file.inode);
}

Task<> PageCache::WaitForPageReads(InodeId inode) {
  if (const FilePointer file = FindFile(inode))
    co_await file->reads.WaitForEnd(0, file->read_count);
}

void PageCache::RecordLoadedPages(FileHandle handle, uint64_t offset, const BytesList& data) {
  const FilePointer file = open_files_.at(handle).file;
  if (!file->NeedsGrant()) return;
  tasks_.Spawn([file, offset, content = Concatenate(data)] {
    return file->WatchPages(offset, content, /*is_writeback=*/false);
  });
}

void PageCache::RecordMissingPages(uint64_t hidden_node_id, uint64_t offset, uint64_t length) {
  const auto entry = inodes_by_hidden_node_.find(hidden_node_id);
  const FilePointer file =
      entry == inodes_by_hidden_node_.end() ? nullptr : FindFile(entry->second);
  if (!file || !file->hidden_inode || file->hidden_inode->node_id() != hidden_node_id) return;
  std::ignore = file->RecordDrop(GetPageRange(offset, length));
  // The kernel would load the empty pages of a failed readahead one at a time.
  file->hidden_inode->StartDiscardOfUnusedPages(GetPageRange(offset, length));
}

Task<> PageCache::WriteBack(FileHandle handle, uint64_t offset, Bytes data,
                            absl::FunctionRef<void(const Status&)> reply) {
  const FilePointer file = open_files_.at(handle).file;
  const PageRange range = GetPageRange(offset, data.size());
  file->hidden_gate.BeginWriteback(range);
  Status status = file->CheckNotEvicted();
  if (status) {
    TaskScope watch_task;
    watch_task.Spawn(file->WatchPages(offset, data, /*is_writeback=*/true));
    status = co_await client_.WriteBackPages(handle, offset, data);
    co_await watch_task.Join();
    // No signal reaches a process that has unmapped the file or is exiting.
    if (!status) co_await file->loss_reporter.ReportLostStores(handle, offset, data);
  }
  if (status) {
    file->has_failed_writeback = false;
  } else {
    status = co_await file->SignalFailedWriteback(offset, status);
  }
  reply(status);
  file->hidden_gate.EndWriteback(range);
}

Task<Status> PageCache::SyncHiddenFile(FileHandle handle) {
  const FilePointer file = open_files_.at(handle).file;
  CO_RETURN_IF_ERROR(file->CheckNotEvicted());
  ++file->sync_count;
  const absl::Cleanup end_sync = [&] { --file->sync_count; };
  file->sync_started.NotifyAll();
  co_return co_await MergeLateStores(file->inode);
}

Task<Status> PageCache::WriteBackStores(InodeId inode, uint64_t offset, uint64_t length) {
  const FilePointer file = FindFile(inode);
  if (!file || !file->NeedsGrant()) co_return {};
  const PageRange range = GetPageRange(offset, length);
  if (file->hidden_gate.MayHavePage(range)) co_await file->hidden_inode->WriteBackStores(range);
  co_return co_await MergeLateStores(inode, offset, length);
}

Task<Status> PageCache::SyncFile(FileHandle handle) {
  const FilePointer file = open_files_.at(handle).file;
  if (file->mappable_handles.empty()) co_return {};
  if (file->IsCurrent()) {
    std::ignore = co_await WriteBackStores(file->inode);
  } else {
    co_await evicted_releases_.WaitForEnd(file->node.id, file->node.id);
  }
  const auto entry = open_files_.find(handle);
  const bool is_reported =
      entry == open_files_.end() || std::exchange(entry->second.reported_failure_count,
                                                  file->failure_count) == file->failure_count;
  co_return is_reported ? Status() : file->last_failure;
}

Task<Result<PageCache::Guard>> PageCache::BeginChange(FileHandle handle, uint64_t offset,
                                                      uint64_t length) {
  const auto entry = open_files_.find(handle);
  if (entry == open_files_.end()) {  // The caller was killed.
    co_return MakeError(ErrorCode::kBadDescriptor, "handle={} is not open", handle);
  }
  CO_RETURN_IF_ERROR(entry->second.file->CheckNotEvicted());
  co_return co_await BeginChange(entry->second.file, offset, length);
}

Task<Result<PageCache::Guard>> PageCache::BeginChange(FilePointer file, uint64_t offset,
                                                      uint64_t length) {
  PendingOperations::Guard operation = file->changes.Begin(++file->operation_count);
  co_await file->small_opens.WaitForEnd(0, file->operation_count);
  if (has_watched_pages())
    CO_RETURN_IF_ERROR(co_await MergeLateStores(file->inode, offset, length));
  struct Change {
    FilePointer file;
    PendingOperations::Guard operation;
    PageGate::Change hidden_change;
    PageGate::Change visible_change;
  };
  const auto change = std::make_shared<Change>(file, std::move(operation));
  change->hidden_change = co_await file->hidden_gate.BeginChange();
  change->visible_change = co_await file->visible_gate.BeginChange();
  if (file->HasPages()) {
    CO_ASSIGN_OR_RETURN(const auto attributes, co_await client_.GetAttributes(file->inode));
    const PageSet pages = PageSet(GetPageRange(offset, length)) + GetPageRange(attributes.size());
    co_await file->hidden_gate.EvictPages(pages);
    co_await file->visible_gate.EvictPages(pages);
  }
  co_return change;
}

Task<Result<PageCache::Guard>> PageCache::BeginTruncation(InodeId inode, uint64_t size) {
  Guard change;
  // The file can be closed and opened again meanwhile.
  for (FilePointer file; FindFile(inode) && FindFile(inode) != file;) {
    file = FindFile(inode);
    CO_ASSIGN_OR_RETURN(change, co_await BeginChange(file, size, INT64_MAX));
  }
  co_return std::make_shared<std::pair<Guard, PendingOperations::Guard>>(
      std::move(change), truncations_.Begin(ToInteger(inode)));
}

Task<> PageCache::WaitForChange(InodeId inode) {
  if (const FilePointer file = FindFile(inode)) co_await file->visible_gate.WaitForChange();
}

Task<> PageCache::DropOutdatedPages(InodeId inode) {
  return StartEviction(inode, &File::DropSharedPages);
}

Task<> PageCache::DropVisiblePages(InodeId inode) {
  return StartEviction(inode, &File::DropVisiblePages);
}

Task<Status> PageCache::PrepareReadReply(InodeId inode) {
  const FilePointer file = FindFile(inode);
  if (!file) co_return {};
  if (!file->HasSharedPages()) {
    if (!file->HasPages()) file->page_version.reset();
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const auto attributes, co_await client_.GetAttributes(inode));
  co_await file->EvictOtherVersions(GetContentVersion(attributes));
  co_return {};
}

// The open may wait for the client that has extended the file, hence the timeout.
Task<> PageCache::WaitForSmallFileOpens(InodeId inode, uint64_t size) {
  const FilePointer file = FindFile(inode);
  if (!file || size <= HiddenInode::GetSmallFileLimit()) co_return;
  co_await RunUntil(file->small_opens.WaitForEnd(0, file->operation_count),
                    runtime_.Sleep(kSmallFileOpenTimeout));
}

// Under a page grant, no other client can extend the file.
Task<> PageCache::PrepareSizeReply(InodeId inode, uint64_t size) {
  const FilePointer file = FindFile(inode);
  if (!file) co_return;
  co_await WaitForSmallFileOpens(inode, size);
  ++file->size_reply_count;
  file->last_reply_size = size;
  while (file->may_have_shared_hidden_pages && !file->padding_offsets.empty() &&
         *file->padding_offsets.begin() < size) {
    const PageRange page = GetPageRange(*file->padding_offsets.begin(), 1);
    co_await file->hidden_gate.EvictPages(PageSet(page));
    file->RemovePaddings(page);
  }
}

Task<> PageCache::Stop() {
  if (is_stopped_) co_return;
  const TimePoint deadline = runtime_.GetDeadline(kStopTimeout);
  TaskScope writebacks;
  for (const auto& [inode, file] : files_) {
    writebacks.Spawn([this, inode]() -> Task<> { std::ignore = co_await MergeLateStores(inode); });
  }
  co_await RunUntil(writebacks.Join(), runtime_.Sleep(kStopTimeout));
  is_stopped_ = true;
  for (const auto& [inode, file] : files_) {
    if (!file->mappable_handles.empty())
      writebacks.Spawn(StartEviction(inode, &File::ReleaseHiddenPages));
  }
  co_await RunUntil(writebacks.Join(), runtime_.Sleep(deadline - runtime_.GetTime()));
}

void PageCache::StartTrim() {
  if (!std::exchange(is_trimming_watch_, true)) tasks_.Spawn(TrimWatch());
}

Task<> PageCache::TrimWatch() {
  while (true) {
    while (const auto pages = watch_.RemoveExcessPages()) {
      const auto [inode, range] = *pages;
      std::ignore = co_await MergeLateStores(inode, range.lower(), boost::icl::length(range));
    }
    while (const auto pages = watch_.RemoveExcessPinnedPages()) {
      const FilePointer file = FindFile(pages->first);
      if (!file) continue;
      std::ignore = file->SignalFailure(
          pages->second.lower(),
          MakeError(ErrorCode::kIo, "watching the direct reads needs a higher RLIMIT_NOFILE"));
    }
    if (!watch_.NeedsScan()) break;
    co_await ScanForActiveReads();
  }
  is_trimming_watch_ = false;
  if (!watch_.HasPinnedPages() || scan_timer_.is_armed()) co_return;
  runtime_.StartTimer(scan_timer_, runtime_.GetDeadline(kPollInterval), [this] {
    watch_.RequestScan();
    StartTrim();
  });
}

Task<> PageCache::ScanForActiveReads() {
  is_scanning_ = true;
  const uint64_t last_record_number = watch_.last_record_number();
  watch_.RecordScan(last_record_number,
                    co_await scanner_.ScanForActiveReads(processes_.GetProcessIds()));
  is_scanning_ = false;
  scan_ended_.NotifyAll();
}

Task<Semaphore::Permit> PageCache::AcquireWritebackPermit() {
  Semaphore::Permit permit = co_await writeback_permits_.Acquire();
  if (watch_.IsOverloaded()) {
    StartTrim();
    if (is_scanning_) co_await scan_ended_.Wait();
  }
  co_return permit;
}

PageCache::FilePointer PageCache::FindFile(InodeId inode) const {
  const auto entry = files_.find(inode);
  return entry == files_.end() ? nullptr : entry->second->shared_from_this();
}

Task<> PageCache::StartEviction(InodeId inode, Task<> (File::*evict)()) {
  const auto evicted = std::make_shared<Event>();
  tasks_.Spawn([file = FindFile(inode), evicted, evict]() -> Task<> {
    const absl::Cleanup notify_client = [&] { evicted->Set(); };  // Also at the unmount.
    if (file) co_await (*file.*evict)();
  });
  return WaitForEvent(evicted);
}

}  // namespace epochfs::fuse
