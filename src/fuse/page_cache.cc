#include "fuse/page_cache.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_set.h>
#include <fcntl.h>

#include <csignal>
#include <optional>

namespace epochfs::fuse {
namespace {

constexpr Duration kPollInterval = 1s;
// An outage must not keep the mount from stopping.
constexpr Duration kStopTimeout = 10s;

using ContentVersion = std::pair<uint64_t, int64_t>;  // With the mtime of uncommitted writes.

ContentVersion GetContentVersion(const pb::Attributes& attributes) {
  return {attributes.content_version(), attributes.mtime_ns()};
}

bool IsReadable(int open_flags) { return (open_flags & O_ACCMODE) != O_WRONLY; }

Task<> WaitForEvent(std::shared_ptr<Event> event) { co_await event->Wait(); }

}  // namespace

class PageCache::File final : public PageGate::Backend, public std::enable_shared_from_this<File> {
 public:
  File(PageCache& cache, InodeId inode) : cache(cache), inode(inode) { cache.files_[inode] = this; }
  File(const File&) = delete;
  ~File() override { cache.files_.erase(inode); }

  // The handles of an evicted instance, which can write nothing back, precede all others.
  bool NeedsGrant() const {
    return !mappable_handles.empty() && cache.client_.GetInodeId(*mappable_handles.rbegin());
  }
  bool IsGrantMissing() const override {
    return NeedsGrant() && (cache.is_stopped_ || !cache.client_.HasPageGrant(inode));
  }
  Task<Status> AcquireGrant() override {
    if (cache.is_stopped_) co_return MakeError(ErrorCode::kIo, "the mount is stopping");
    co_return co_await cache.client_.AcquirePageGrant(*mappable_handles.rbegin());
  }
  Task<> DropPages(PageSet pages) override {
    return cache.dropper_.DropPages(inode, std::move(pages));
  }
  Task<> WaitForInodeLock() override { return cache.dropper_.WaitForInodeLock(inode); }
  Task<> ReceiveQueuedRequests() override { return cache.dropper_.ReceiveQueuedRequests(inode); }

  Task<> EvictFrom(uint64_t offset) {
    co_await gate.BeginChange(PageSet(GetPageRange(offset)));
    gate.EndChange();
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
    const Result<pb::Attributes> attributes = co_await cache.client_.GetAttributes(
        inode, gate.has_pages() ? Freshness::kWithMappedStores : Freshness::kExact);
    if (!attributes) co_return;  // The error concerns no caller.
    co_await cache.kernel_sizes_.FollowGrowth(ToInteger(inode), attributes->size(),
                                              /*should_drop_pages=*/true);
    if (!NeedsGrant() && page_version && *page_version != GetContentVersion(*attributes)) {
      page_version = GetContentVersion(*attributes);
      co_await EvictFrom(0);
    }
  }

  PageCache& cache;
  const InodeId inode;
  PageGate gate{cache.runtime_, *this};
  absl::btree_set<FileHandle> mappable_handles;  // Those with O_RDWR.
  uint32_t reader_count = 0;
  bool has_read_pages = false;
  bool has_logged_loss = false;
  std::optional<ContentVersion> page_version;  // No cached page is older.
  Timer poll_timer;
};

PageCache::PageCache(Runtime& runtime, Client& client, PageDropper& dropper,
                     KernelSizes& kernel_sizes)
    : runtime_(runtime), client_(client), dropper_(dropper), kernel_sizes_(kernel_sizes) {
  client_.SetPageReleaseHandler([this](InodeId inode) { return StartRelease(inode); });
}

PageCache::~PageCache() { client_.SetPageReleaseHandler(nullptr); }

void PageCache::RecordOpen(InodeId inode, FileHandle handle, int open_flags) {
  FilePointer file = FindFile(inode);
  if (!file) file = std::make_shared<File>(*this, inode);
  if ((open_flags & O_ACCMODE) == O_RDWR) file->mappable_handles.insert(handle);
  if (IsReadable(open_flags) && ++file->reader_count == 1) file->SchedulePoll();
  open_files_[handle] = std::move(file);
}

void PageCache::RecordClose(FileHandle handle, int open_flags) {
  const FilePointer file = std::move(open_files_.extract(handle).mapped());
  if (file->mappable_handles.erase(handle) != 0) processes_.RecordClose(handle);
  if (IsReadable(open_flags)) --file->reader_count;
}

bool PageCache::MayHavePages(InodeId inode) const {
  const FilePointer file = FindFile(inode);
  return file && file->has_read_pages;
}

Task<Status> PageCache::AdmitRead(FileHandle handle, uint64_t offset, uint64_t length,
                                  pid_t thread_id) {
  const FilePointer file = open_files_.at(handle);
  file->has_read_pages = true;
  if (file->mappable_handles.contains(handle)) processes_.RecordPageRead(handle, thread_id);
  CO_RETURN_IF_ERROR(co_await file->gate.AdmitRead(GetPageRange(offset, length)));
  client_.RecordPageRead(file->inode, length);
  if (!file->page_version) {
    CO_ASSIGN_OR_RETURN(const auto attributes, co_await client_.GetAttributes(file->inode));
    if (!file->page_version) file->page_version = GetContentVersion(attributes);
  }
  co_return {};
}

PageCache::Guard PageCache::BeginWriteback(FileHandle handle, uint64_t offset, uint64_t length) {
  const FilePointer file = open_files_.at(handle);
  const PageRange range = GetPageRange(offset, length);
  ++writeback_count_;
  file->gate.BeginWriteback(range);
  return {nullptr, [file, range](void*) { file->gate.EndWriteback(range); }};
}

Task<> PageCache::WriteBackFrom(FileHandle handle, uint64_t offset) {
  const FilePointer file = open_files_.at(handle);
  if (!file->mappable_handles.empty()) co_await file->EvictFrom(offset);
}

// munmap and exit report no error, and many programs ignore that of close.
Task<Status> PageCache::WriteBack(FileHandle handle, uint64_t offset, Bytes data) {
  const FilePointer file = open_files_.at(handle);
  const Status status = co_await client_.WriteBackPages(handle, offset, std::move(data));
  if (status) co_return {};
  if (!std::exchange(file->has_logged_loss, true)) {
    LOG(kError, "sending SIGBUS for the lost stores at offset={} of inode={}: {}", offset,
        file->inode, status.error().message);
  }
  for (const FileHandle mappable_handle : file->mappable_handles) {
    processes_.SendSignal(mappable_handle, SIGBUS);
  }
  co_return status;
}

Task<Result<PageCache::Guard>> PageCache::BeginChange(FileHandle handle, uint64_t offset,
                                                      uint64_t length) {
  const auto entry = open_files_.find(handle);
  if (entry == open_files_.end()) {  // The caller was killed.
    co_return MakeError(ErrorCode::kBadDescriptor, "handle={} is not open", handle);
  }
  const FilePointer file = entry->second;
  PageSet pages(GetPageRange(0));
  if (file->has_read_pages) {
    CO_ASSIGN_OR_RETURN(const auto attributes, co_await client_.GetAttributes(file->inode));
    pages = PageSet(GetPageRange(offset, length)) + GetPageRange(attributes.size());
  }
  co_await file->gate.BeginChange(std::move(pages));
  co_return Guard(nullptr, [file](void*) { file->gate.EndChange(); });
}

Task<> PageCache::Stop() {
  is_stopped_ = true;
  TaskScope releases;
  for (const auto& [inode, file] : files_) {
    if (!file->mappable_handles.empty()) releases.Spawn(StartRelease(inode));
  }
  co_await RunUntil(releases.Join(), runtime_.Sleep(kStopTimeout));
}

PageCache::FilePointer PageCache::FindFile(InodeId inode) const {
  const auto entry = files_.find(inode);
  return entry == files_.end() ? nullptr : entry->second->shared_from_this();
}

Task<> PageCache::StartRelease(InodeId inode) {
  const auto released = std::make_shared<Event>();
  tasks_.Spawn([file = FindFile(inode), released]() -> Task<> {
    const absl::Cleanup notify_client = [&] { released->Set(); };  // Also at the unmount.
    if (file) co_await file->gate.ReleasePages();
  });
  return WaitForEvent(released);
}

}  // namespace epochfs::fuse
