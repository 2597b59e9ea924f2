#include "fuse/cache_invalidator.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kPollInterval = 1s;

auto GetContentVersion(const pb::Attributes& attributes) {
  return std::pair(attributes.content_version(), attributes.mtime_ns());
}

}  // namespace

void CacheInvalidator::WatchFile(FileHandle file, KernelNode node) {
  WatchedFile& watched_file = watched_files_[file];
  watched_file.poller.Spawn(PollFile(node, watched_file.page_version));
}

Task<Status> CacheInvalidator::WatchPages(FileHandle file, InodeId inode) {
  // The caller may be killed, and its file closed, during the request.
  const auto is_version_missing = [&] {
    const auto entry = watched_files_.find(file);
    return entry != watched_files_.end() && !entry->second.page_version;
  };
  if (!is_version_missing()) co_return {};
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes, co_await client_.GetAttributes(inode));
  if (is_version_missing()) watched_files_.at(file).page_version = GetContentVersion(attributes);
  co_return {};
}

void CacheInvalidator::StartEntryInvalidation(KernelNode parent, std::string name) {
  if (is_stopped_) return;
  entry_invalidations_.Spawn(
      runtime_.RunOnWorker([this, parent, name] { session_.InvalidateEntry(parent, name); }));
}

Task<> CacheInvalidator::Stop() {
  is_stopped_ = true;
  co_await page_invalidations_.Join();
  co_await entry_invalidations_.Join();
}

Task<> CacheInvalidator::PollFile(KernelNode node, std::optional<ContentVersion>& page_version) {
  while (true) {
    co_await runtime_.Sleep(kPollInterval);
    co_await page_invalidations_.Join();
    const Result<pb::Attributes> attributes = co_await client_.GetAttributes(node.inode());
    if (is_stopped_) co_return;
    if (!attributes) continue;  // The error concerns no caller.
    if (page_version && *page_version != GetContentVersion(*attributes)) {
      page_version = GetContentVersion(*attributes);
      page_invalidations_.Spawn(
          runtime_.RunOnWorker([this, node] { session_.InvalidatePages(node.inode()); }));
    }
    co_await kernel_sizes_.FollowGrowth(node, attributes->size(), /*should_drop_pages=*/true);
  }
}

}  // namespace epochfs::fuse
