#include "fuse/cache_invalidator.h"

#include <absl/cleanup/cleanup.h>

namespace epochfs::fuse {
namespace {

constexpr Duration kPollInterval = 1s;

auto GetContentVersion(const pb::Attributes& attributes) {
  return std::pair(attributes.content_version(), attributes.mtime_ns());
}

}  // namespace

void CacheInvalidator::WatchFile(InodeId inode) {
  WatchedFile& file = watched_files_[inode];
  if (++file.open_count == 1) file.poller.Spawn(PollFile(inode, file.page_version));
}

void CacheInvalidator::UnwatchFile(InodeId inode) {
  if (--watched_files_.at(inode).open_count == 0) watched_files_.erase(inode);
}

Task<Status> CacheInvalidator::WatchPages(InodeId inode) {
  WatchFile(inode);  // The caller may be killed, and its file closed, during the request.
  const absl::Cleanup unwatch_file = [&] { UnwatchFile(inode); };
  WatchedFile& file = watched_files_.at(inode);
  file.may_have_pages = true;
  if (file.page_version) co_return {};
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes, co_await client_.GetAttributes(inode));
  if (!file.page_version) file.page_version = GetContentVersion(attributes);
  co_return {};
}

bool CacheInvalidator::MayHavePages(InodeId inode) const {
  const auto entry = watched_files_.find(inode);
  return entry != watched_files_.end() && entry->second.may_have_pages;
}

Task<> CacheInvalidator::DropPages(InodeId inode, uint64_t offset, uint64_t length) {
  if (is_stopped_ || !MayHavePages(inode)) co_return;
  const auto dropped = std::make_shared<Event>();
  notifications_.Spawn([=, this]() -> Task<> {
    co_await runtime_.RunOnWorker([=, this] { session_.InvalidatePages(inode, offset, length); });
    dropped->Set();
  });
  co_await RunUntil(dropped->Wait(), runtime_.Sleep(kWorkerDeadlockTimeout));
}

void CacheInvalidator::StartEntryInvalidation(KernelNode parent, std::string name) {
  if (is_stopped_) return;
  notifications_.Spawn(
      runtime_.RunOnWorker([this, parent, name] { session_.InvalidateEntry(parent, name); }));
}

Task<> CacheInvalidator::Stop() {
  is_stopped_ = true;
  co_await notifications_.Join();
}

Task<> CacheInvalidator::PollFile(InodeId inode, std::optional<ContentVersion>& page_version) {
  while (!is_stopped_) {
    co_await runtime_.Sleep(kPollInterval);
    const Result<pb::Attributes> attributes = co_await client_.GetAttributes(inode);
    if (!attributes) continue;  // The error concerns no caller.
    co_await kernel_sizes_.FollowGrowth(ToInteger(inode), attributes->size(),
                                        /*should_drop_pages=*/true);
    if (page_version && *page_version != GetContentVersion(*attributes)) {
      page_version = GetContentVersion(*attributes);
      co_await DropPages(inode);
    }
  }
}

}  // namespace epochfs::fuse
