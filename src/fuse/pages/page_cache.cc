#include "fuse/pages/page_cache.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_set.h>
#include <fcntl.h>

#include <csignal>
#include <optional>

#include "fuse/caller/caller.h"
#include "fuse/ops/open_flags.h"
#include "fuse/pages/tail_restorer.h"
#include "fuse/pages/watched_file.h"
#include "map/map_follower.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kPollInterval = 1s;
// An outage must not keep the mount from stopping.
constexpr Duration kStopTimeout = 10s;
// Writebacks wait for a scan of /proc, and a revocation for those. The scan continues afterwards.
constexpr Duration kMappingScanTimeout = 4s;
// A blocked scan, or a blocked read of an evicted node, must not block opens.
constexpr Duration kEvictedReleaseTimeout = 10s;
constexpr Duration kBulkWritebackInterval = 50ms;
constexpr Duration kMinThreadPollInterval = 10us;
constexpr Duration kMaxThreadPollInterval = 200ms;
constexpr uint64_t kMaxMergeSize = kMiB;

using ContentVersion = std::pair<uint64_t, int64_t>;  // With the mtime of uncommitted writes.

ContentVersion GetContentVersion(const pb::Attributes& attributes) {
  return {attributes.content_version(), attributes.mtime_ns()};
}

// Each record takes a descriptor.
PageWatch::Limits GetWatchLimits() {
  return {.max_record_size = PageReferences::kMaxSize,
          .max_record_count = std::min<size_t>(sysconf(_SC_OPEN_MAX) / 8, 2048),
          .max_loaded_size = 32 * kMiB,
          .max_filled_size = 16 * kMiB,
          .max_unfilled_size = 64 * kMiB,
          .max_reload_count = 64,
          .max_pinned_record_count = static_cast<size_t>(sysconf(_SC_OPEN_MAX)) / 4};
}

Task<> WaitForEvent(std::shared_ptr<Event> event) { co_await event->Wait(); }
Task<> WaitForCondition(Condition& condition) { co_await condition.Wait(); }

}  // namespace

class PageCache::File final : public PageGate::Backend, public std::enable_shared_from_this<File> {
 public:
  File(PageCache& cache, KernelNode node) : cache(cache), node(node) { cache.files_[inode] = this; }
  File(const File&) = delete;
  ~File() override {
    if (IsCurrent()) cache.files_.erase(inode);
    if (evicted_entry) cache.evicted_files_.erase(*evicted_entry);
  }

  // Is false after an eviction. The watch and the page grant then belong to another object.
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
  bool NeedsWatch() const { return cache.features_.supports_shared_mappings && NeedsGrant(); }
  bool IsGrantMissing() const override {
    return NeedsGrant() && (cache.is_stopped_ || !cache.client_.HasPageGrant(inode));
  }
  bool HasGrant() const override { return cache.client_.HasZeroingGrant(inode); }
  Task<Status> AcquireGrant() override {
    if (cache.is_stopped_) co_return MakeError(ErrorCode::kIo, "the mount is stopping");
    co_return co_await cache.client_.AcquirePageGrant(GetMappableHandle());
  }
  // An invalidation waits for one durable write per dirty page, which could outlast the time limit
  // of a revocation. A bulk writeback sends large writes concurrently.
  Task<> DropPages(PageSet pages) override {
    co_await watched_file.StartWriteback(pages);
    co_await RunUntil(cache.dropper_.DropPages(node, pages), RepeatBulkWriteback(pages));
  }
  Task<> RepeatBulkWriteback(PageSet pages) {
    while (true) {
      co_await cache.runtime_.Sleep(kBulkWritebackInterval);
      co_await watched_file.StartWriteback(pages);
    }
  }
  Task<> WaitForInodeLock() override {
    if (!mappable_handles.empty())
      co_await cache.dropper_.WaitForInodeLock(node);  // Otherwise no writeback can be deferred.
  }
  Task<> WaitForZeroedPages() override {
    return cache.kernel_sizes_.WaitForChangingThread(node, ChangeReply::Stage::kPagesZeroed);
  }
  Task<> ReceiveQueuedRequests() override { return cache.dropper_.ReceiveQueuedRequests(node); }

  Task<> ReceiveRequestsOfThread(pid_t thread_id) {
    for (Duration delay = kMinThreadPollInterval;
         delay < kMaxThreadPollInterval && !IsBlockedOrExited(thread_id); delay *= 2) {
      co_await cache.runtime_.Sleep(delay);
    }
    co_await ReceiveQueuedRequests();
  }

  Task<> EvictFrom(uint64_t offset) {
    co_await gate.BeginChange(PageSet(GetPageRange(offset)));
    gate.EndChange();
  }

  // The watch would take the zeroing of a tail for a late store.
  Task<> WatchPages(uint64_t offset, Bytes data, bool is_writeback) {
    const PageSet pages =
        PageSet(GetPageRange(offset, data.size())) - tail_restorer.GetAffectedPages();
    TaskScope ranges;
    for (const PageRange& range : pages) {
      const uint64_t start_offset = std::max(offset, range.lower());
      ranges.Spawn(watched_file.WatchPages(
          start_offset, data.Slice(start_offset - offset, range.upper() - start_offset),
          is_writeback));
    }
    co_await ranges.Join();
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
    co_await cache.dropper_.FindMappingProcesses(inode, [this](pid_t process_id) {
      if (possible_mappers && !possible_mappers->contains(process_id)) return;
      kill(process_id, SIGBUS);
      if (!mappable_handles.empty())  // For the later failures, which start no scan.
        cache.processes_.RecordPageRead(GetMappableHandle(), process_id);
    });
  }

  // /proc does not tell the mappings of an evicted node from those of the current one. So call this
  // before the thread's process, or a later child, can map the latter.
  Task<> PrepareNewMapping(pid_t thread_id) {
    if (!possible_mappers) {
      const auto wait_for_signals = [this]() -> Task<> {
        co_await cache.evicted_releases_.WaitForEnd(ToInteger(inode), ToInteger(inode));
        co_await cache.mapping_scans_.WaitForEnd(ToInteger(inode), ToInteger(inode));
      };
      co_await RunUntil(wait_for_signals(), cache.runtime_.Sleep(kEvictedReleaseTimeout));
    }
    if (has_failed_writeback && !cache.mapping_scans_.Contains(ToInteger(inode))) co_return;
    if (!possible_mappers) {
      const std::vector<pid_t> process_ids = co_await cache.dropper_.ListProcesses();
      if (!possible_mappers) possible_mappers.emplace(process_ids.begin(), process_ids.end());
    }
    const pid_t process_id = ReadProcessId(thread_id);
    if (possible_mappers->contains(process_id) &&
        !co_await cache.dropper_.MayHaveWritableMapping(thread_id, inode)) {
      possible_mappers->erase(process_id);
    }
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

  // Costs no request while the client has a read grant.
  Task<> FollowChanges() {
    std::ignore = co_await cache.MergeLateStores(inode);
    const Result<pb::Attributes> attributes = co_await cache.client_.GetAttributes(
        inode, gate.has_pages() ? Freshness::kWithMappedStores : Freshness::kExact);
    if (!attributes) co_return;  // The error concerns no caller.
    co_await cache.kernel_sizes_.FollowGrowth(node, attributes->size(),
                                              /*should_drop_pages=*/true);
    co_await EvictOtherVersions(GetContentVersion(*attributes));
  }

  Task<> EvictOtherVersions(ContentVersion version) {
    if (NeedsGrant() || !page_version || *page_version == version) co_return;
    co_await EvictFrom(0);
    page_version = version;
  }

  PageCache& cache;
  const KernelNode node;
  const InodeId inode = node.inode();
  PageGate gate{cache.runtime_, *this};
  absl::btree_set<FileHandle> mappable_handles;  // Those with O_RDWR.
  WatchedFile watched_file{
      {.runtime = cache.runtime_,
       .client = cache.client_,
       .dropper = cache.dropper_,
       .watch = cache.watch_,
       .gate = gate,
       .inode = inode,
       .node = node,
       .should_reference_loads = cache.features_.drops_pages_during_writeback,
       .get_writable_handle = [this] { return GetMappableHandle(); },
       .wait_for_watch_capacity = [this] { return cache.WaitForWatchCapacity(); }}};
  TailRestorer tail_restorer{cache.kernel_sizes_.refresher(), inode};
  PendingOperations writebacks;  // Those of the kernel.
  uint64_t writeback_count = 0;  // The last key of `writebacks`.
  uint32_t reader_count = 0;
  bool has_read_pages = false;
  bool has_logged_loss = false;
  bool has_failed_writeback = false;  // Since the last successful one.
  TimePoint scan_deadline;
  std::optional<std::multimap<InodeId, File*>::iterator> evicted_entry;
  // The processes that may have mapped an evicted node. All may have until PrepareNewMapping.
  std::optional<absl::flat_hash_set<pid_t>> possible_mappers;
  std::optional<ContentVersion> page_version;  // No cached page is older.
  Timer poll_timer;
};

PageCache::PageCache(Runtime& runtime, Client& client, PageDropper& dropper,
                     KernelSizes& kernel_sizes)
    : runtime_(runtime),
      client_(client),
      dropper_(dropper),
      kernel_sizes_(kernel_sizes),
      watch_(GetWatchLimits(), [this](InodeId inode, PageRange range) {
        const FilePointer file = FindFile(inode);
        return file && file->watched_file.MayBeCached(range);
      }) {
  watch_.RecordScan(/*last_record_number=*/0, PagesByInode());
  client_.SetPageReleaseHandler([this](InodeId inode) { return StartRelease(inode); });
}

PageCache::~PageCache() { client_.SetPageReleaseHandler(nullptr); }

Task<> PageCache::PrepareOpen(InodeId inode, int open_flags, pid_t thread_id) {
  if ((open_flags & O_ACCMODE) != O_RDWR || !evicted_files_.contains(inode)) co_return;
  std::vector<FilePointer> files;
  for (auto [entry, end] = evicted_files_.equal_range(inode); entry != end; ++entry)
    files.push_back(entry->second->shared_from_this());
  TaskScope preparations;
  for (const FilePointer& file : files) preparations.Spawn(file->PrepareNewMapping(thread_id));
  co_await preparations.Join();
}

void PageCache::RecordOpen(KernelNode node, FileHandle handle, int open_flags) {
  FilePointer file = FindFile(node.inode());
  // An operation can keep the file of another node after its last close.
  if (!file || file->node.id != node.id) file = std::make_shared<File>(*this, node);
  if ((open_flags & O_ACCMODE) == O_RDWR) file->mappable_handles.insert(handle);
  if (IsReadable(open_flags) && ++file->reader_count == 1) file->SchedulePoll();
  open_files_[handle] = std::move(file);
}

Task<> PageCache::PrepareClose(FileHandle handle) {
  const FilePointer file = open_files_.at(handle);
  if (!file->IsCurrent() || file->mappable_handles.size() != 1 ||
      file->GetMappableHandle() != handle)
    co_return;
  file->watched_file.Close();  // No writable mapping is left, so every change is a late store.
  std::ignore = co_await MergeLateStores(file->inode);
}

void PageCache::RecordClose(FileHandle handle, int open_flags) {
  const FilePointer file = std::move(open_files_.extract(handle).mapped());
  if (file->mappable_handles.erase(handle) != 0) processes_.RecordClose(handle);
  if (file->has_read_pages && file->mappable_handles.empty()) {
    if (file->IsCurrent()) watch_.RemovePages(file->inode, GetPageRange(0));
    file->watched_file.Close();
  }
  if (IsReadable(open_flags)) --file->reader_count;
}

void PageCache::RecordEviction() {
  std::vector<FilePointer> files;
  for (const auto& [inode, file] : files_) {
    if (!file->has_read_pages) continue;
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
    if (!file->mappable_handles.empty())
      file->evicted_entry = evicted_files_.emplace(file->inode, file.get());
    tasks_.Spawn([this, file]() -> Task<> {
      PendingOperations::Guard release;
      if (file->evicted_entry) release = evicted_releases_.Begin(ToInteger(file->inode));
      co_await file->gate.ReleasePages();
    });
  }
}

bool PageCache::MayHavePages(InodeId inode) const {
  const FilePointer file = FindFile(inode);
  return file && file->has_read_pages;
}

bool PageCache::MayGetStores(InodeId inode) const {
  const FilePointer file = FindFile(inode);
  return file && file->NeedsGrant();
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
    if (!pages.reloaded.empty()) co_await file->gate.DropOutdatedPages(pages.reloaded);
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

Task<Result<BytesList>> PageCache::ReadPages(FileHandle handle, uint64_t offset, uint64_t length,
                                             ThreadRecord& thread, Condition& truncated) {
  const FilePointer file = open_files_.at(handle);
  const PageRange range = GetPageRange(offset, length);
  CO_RETURN_IF_ERROR(file->CheckNotEvicted());
  file->has_read_pages = true;
  if (file->mappable_handles.contains(handle))
    processes_.RecordPageRead(handle, thread.thread_id());
  if (file->NeedsWatch()) file->watched_file.StartOpen(thread.thread_id());
  std::ignore = file->RecordDrop(range);
  // Any other read is of one page, and its thread waits for it.
  const auto is_readahead = [&, read_count = ++thread.page_read_count] {
    return std::cmp_greater(length, getpagesize()) ||
           (thread.thread_id() != 0 && thread.page_read_count != read_count);
  };
  if (!is_readahead() && thread.thread_id() != 0 && watch_.ExpectsLateStore(file->inode, range))
    co_await file->ReceiveRequestsOfThread(thread.thread_id());
  if (file->NeedsGrant())
    CO_RETURN_IF_ERROR(co_await CheckStoresAllowed(*file, handle, thread.thread_id()));
  const std::optional<Status> admission =
      co_await RunUntil(file->gate.AdmitRead(range), WaitForCondition(truncated));
  if (!admission)
    co_return MakeError(ErrorCode::kNoSuchOffset, "offset={} has been truncated", offset);
  CO_RETURN_IF_ERROR(*admission);
  if (file->NeedsGrant() && client_.NeedsPageReservation(file->inode))
    CO_RETURN_IF_ERROR(co_await client_.ReserveForPageRead(file->GetMappableHandle()));
  CO_RETURN_IF_ERROR(file->CheckNotEvicted());
  while (!file->watched_file.FindLateStores(range).dropped.empty())
    CO_RETURN_IF_ERROR(co_await file->MergeDroppedPages(range));
  // After a failed readahead, the kernel reads each page when it is used.
  if (is_readahead() && watch_.ExpectsLateStore(file->inode, range)) {
    co_return MakeError(ErrorCode::kWouldBlock, "a page near offset={} may be pinned", offset);
  }
  watch_.RecordLoad(file->inode, range);
  client_.RecordPageRead(file->inode, length);
  if (!file->page_version) {
    CO_ASSIGN_OR_RETURN(const auto attributes, co_await client_.GetOpenFileAttributes(handle));
    if (!file->page_version) file->page_version = GetContentVersion(attributes);
  }
  CO_RETURN_IF_ERROR(co_await kernel_sizes_.PreparePageRead(file->node, handle, offset, length));
  co_return co_await client_.Read(handle, offset, length);
}

// Another process can store to a page that this admits. On a full pool, that uses the reserve.
Task<Status> PageCache::CheckStoresAllowed(File& file, FileHandle handle, pid_t thread_id) {
  if (!file.mappable_handles.contains(handle)) co_return {};
  Status status = co_await file.watched_file.CheckOpen();
  const ClusterMap& map = client_.map_follower().map();
  if (map.pool(PoolId::kData).is_full() || map.pool(PoolId::kFeed).is_full())
    status = MakeError(ErrorCode::kNoSpace, "the pool is too full to map inode={}", file.inode);
  if (status || !co_await dropper_.MayHaveWritableMapping(thread_id, file.inode)) co_return {};
  co_return status;
}

void PageCache::RecordSizeReply(InodeId inode, uint64_t size, pid_t thread_id) {
  if (const FilePointer file = FindFile(inode))
    file->tail_restorer.RecordSizeReply(thread_id, size);
}

void PageCache::PreparePagesReply(InodeId inode, uint64_t offset, uint64_t length,
                                  const BytesList& data) {
  const FilePointer file = FindFile(inode);
  if (file && file->NeedsGrant()) file->tail_restorer.RecordLoad(offset, length, data);
}

void PageCache::RecordLoadedPages(InodeId inode, uint64_t offset, const BytesList& data) {
  const FilePointer file = FindFile(inode);
  if (!file || !file->NeedsWatch()) return;
  tasks_.Spawn([file, offset, content = Concatenate(data)] {
    return file->WatchPages(offset, content, /*is_writeback=*/false);
  });
}

void PageCache::RecordMissingPages(KernelNode node, uint64_t offset, uint64_t length) {
  const FilePointer file = FindFile(node.inode());
  if (!file || file->node.id != node.id) return;
  std::ignore = file->RecordDrop(GetPageRange(offset, length));
  file->watched_file.DiscardEmptyPages(GetPageRange(offset, length));
}

PageCache::Guard PageCache::BeginWriteback(FileHandle handle, uint64_t offset, uint64_t length) {
  const FilePointer file = open_files_.at(handle);
  const PageRange range = GetPageRange(offset, length);
  file->gate.BeginWriteback(range);
  PendingOperations::Guard writeback = file->writebacks.Begin(++file->writeback_count);
  return {nullptr, [file, range, writeback = std::move(writeback)](void*) mutable {
            writeback.reset();
            file->gate.EndWriteback(range);
          }};
}

Task<> PageCache::WriteBackFrom(FileHandle handle, uint64_t offset) {
  const FilePointer file = open_files_.at(handle);
  std::ignore = co_await MergeLateStores(file->inode, offset);
  if (!file->mappable_handles.empty()) co_await file->EvictFrom(offset);
}

Task<> PageCache::WriteBackStores(InodeId inode) {
  const FilePointer file = FindFile(inode);
  if (!file || !file->has_read_pages || !file->NeedsGrant()) co_return;
  std::ignore = co_await MergeLateStores(inode);
  // The first pass skips a dirty page whose earlier writeback is in progress.
  for (int pass_index = 0; pass_index < 2; ++pass_index) {
    co_await file->watched_file.StartWriteback(PageSet(GetPageRange(0)));
    co_await file->writebacks.WaitForEnd(0, file->writeback_count);
  }
}

Task<> PageCache::PrepareUnlock(InodeId inode) {
  co_await WriteBackStores(inode);
  // On a congested mount, the kernel has skipped those writebacks or still queues them.
  const FilePointer file = FindFile(inode);
  if (file && file->NeedsGrant()) co_await file->watched_file.FinishWriteback();
}

Task<Status> PageCache::WriteBack(FileHandle handle, uint64_t offset, Bytes data) {
  const FilePointer file = open_files_.at(handle);
  if (!file->IsCurrent())
    co_return co_await file->SignalFailedWriteback(offset, file->CheckNotEvicted());
  if (file->NeedsWatch()) file->watched_file.StartOpen(/*thread_id=*/0);
  Bytes restored_data = file->tail_restorer.RestoreTails(offset, data);
  TaskScope watch_task;
  watch_task.Spawn(file->WatchPages(offset, data, /*is_writeback=*/true));
  const Status status = co_await client_.WriteBackPages(handle, offset, std::move(restored_data));
  co_await watch_task.Join();
  if (!status) co_return co_await file->SignalFailedWriteback(offset, status);
  file->has_failed_writeback = false;
  co_return {};
}

Task<Result<PageCache::Guard>> PageCache::BeginChange(FileHandle handle, uint64_t offset,
                                                      uint64_t length) {
  const auto entry = open_files_.find(handle);
  if (entry == open_files_.end()) {  // The caller was killed.
    co_return MakeError(ErrorCode::kBadDescriptor, "handle={} is not open", handle);
  }
  const FilePointer file = entry->second;
  CO_RETURN_IF_ERROR(file->CheckNotEvicted());
  PageSet pages(GetPageRange(0));
  if (file->has_read_pages) {
    CO_RETURN_IF_ERROR(co_await MergeLateStores(file->inode, offset, length));
    CO_ASSIGN_OR_RETURN(const auto attributes, co_await client_.GetAttributes(file->inode));
    pages = PageSet(GetPageRange(offset, length)) + GetPageRange(attributes.size());
  }
  co_await file->gate.BeginChange(std::move(pages));
  co_return Guard(nullptr, [file](void*) { file->gate.EndChange(); });
}

Task<> PageCache::DropOutdatedPages(InodeId inode) {
  const FilePointer file = FindFile(inode);
  if (!file || !file->has_read_pages || client_.HasPageGrant(inode)) co_return;
  if (file->gate.has_pages() || !file->NeedsGrant())
    co_await StartRelease(inode, /*ends_grant=*/false);
}

Task<PageCache::Guard> PageCache::RetainGrantForHole(InodeId inode, FileHandle handle,
                                                     uint64_t offset, uint64_t length) {
  const bool has_partial_page = (offset | length) % getpagesize() != 0;
  return RetainGrant(FindFile(inode), has_partial_page ? handle : FileHandle{},
                     /*is_truncation=*/false);
}

Task<PageCache::Guard> PageCache::RetainGrantForTruncation(InodeId inode, uint64_t size) {
  const FilePointer file = FindFile(inode);
  const bool needs_grant = file && kernel_sizes_.MayExceedSize(file->node, size) &&
                           (file->has_read_pages || size % getpagesize() != 0);
  return RetainGrant(file, needs_grant ? file->GetMappableHandle() : FileHandle{},
                     /*is_truncation=*/true);
}

Task<PageCache::Guard> PageCache::RetainGrant(FilePointer file, FileHandle handle,
                                              bool is_truncation) {
  if (!file) co_return nullptr;
  std::function<Task<Status>()> acquire_grant;
  if (handle != FileHandle{})
    acquire_grant = [=, this] {
      return client_.AcquirePageGrant(handle, PageGrantPurpose::kZeroing);
    };
  // A truncation defers the writebacks for which a release waits.
  const bool should_await_release = acquire_grant && !is_truncation;
  PendingOperations::Guard retention =
      co_await file->gate.RetainGrant(std::move(acquire_grant), should_await_release);
  if (!retention) co_return nullptr;
  co_return Guard(file.get(), [this, file, retention = std::move(retention)](void*) mutable {
    retention.reset();
    // The grant reserves quota for stores, which need a loaded page of a file with O_RDWR.
    if (!file->has_read_pages || !file->NeedsGrant()) client_.StartPageGrantRelease(file->inode);
  });
}

Task<bool> PageCache::MayHaveStoresAfterEnd(InodeId inode) {
  const FilePointer file = FindFile(inode);
  if (!file || !client_.HasPageGrant(inode)) co_return false;
  const auto attributes = co_await client_.GetAttributes(inode);
  co_return !attributes || (attributes->size() % getpagesize() != 0 &&
                            file->gate.MayHavePage(GetPageRange(attributes->size(), 1)));
}

Task<Status> PageCache::PrepareReadReply(InodeId inode) {
  const FilePointer file = FindFile(inode);
  if (file && file->NeedsGrant()) {
    co_await zeroings_.WaitForEnd(ToInteger(inode), ToInteger(inode));
    co_await kernel_sizes_.WaitForChangingThread(file->node);
  }
  if (!file || !file->has_read_pages || file->NeedsGrant()) co_return {};
  CO_ASSIGN_OR_RETURN(const auto attributes, co_await client_.GetAttributes(inode));
  co_await file->EvictOtherVersions(GetContentVersion(attributes));
  co_return {};
}

Task<> PageCache::Stop() {
  const TimePoint deadline = runtime_.GetDeadline(kStopTimeout);
  TaskScope writebacks;
  for (const auto& [inode, file] : files_) {
    writebacks.Spawn([this, inode]() -> Task<> { std::ignore = co_await MergeLateStores(inode); });
  }
  co_await RunUntil(writebacks.Join(), runtime_.Sleep(kStopTimeout));
  is_stopped_ = true;
  for (const auto& [inode, file] : files_) {
    if (!file->mappable_handles.empty()) writebacks.Spawn(StartRelease(inode));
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
                    co_await dropper_.ScanForActiveReads(processes_.GetProcessIds()));
  is_scanning_ = false;
  scan_ended_.NotifyAll();
}

Task<> PageCache::WaitForWatchCapacity() {
  if (!watch_.IsOverloaded()) co_return;
  StartTrim();
  if (is_scanning_) co_await scan_ended_.Wait();
}

PageCache::FilePointer PageCache::FindFile(InodeId inode) const {
  const auto entry = files_.find(inode);
  return entry == files_.end() ? nullptr : entry->second->shared_from_this();
}

Task<> PageCache::StartRelease(InodeId inode, bool ends_grant) {
  const auto released = std::make_shared<Event>();
  tasks_.Spawn([file = FindFile(inode), released, ends_grant]() -> Task<> {
    const absl::Cleanup notify_client = [&] { released->Set(); };  // Also at the unmount.
    if (!file) co_return;
    co_await (ends_grant ? file->gate.ReleasePages() : file->gate.DropOutdatedPages());
    // Otherwise a pending reply could zero another client's write in a reloaded page.
    co_await file->cache.kernel_sizes_.WaitForChangingThread(file->node);
  });
  return WaitForEvent(released);
}

}  // namespace epochfs::fuse
