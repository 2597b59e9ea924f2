#include "fuse/cache_invalidator.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kPollInterval = 1s;

}  // namespace

Task<Status> CacheInvalidator::WatchFile(FileHandle file, InodeId inode) {
  if (pollers_.contains(file)) co_return {};
  CO_ASSIGN_OR_RETURN(pb::Attributes attributes, co_await client_.GetAttributes(inode));
  CO_RETURN_IF_ERROR(client_.GetInodeId(file));  // The caller may have been killed meanwhile.
  if (const auto [entry, is_new] = pollers_.try_emplace(file); is_new) {
    entry->second.Spawn(PollFile(std::move(attributes)));
  }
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

Task<> CacheInvalidator::PollFile(pb::Attributes cached_attributes) {
  const InodeId inode{cached_attributes.inode()};
  while (true) {
    co_await runtime_.Sleep(kPollInterval);
    co_await page_invalidations_.Join();
    const Result<pb::Attributes> attributes = co_await client_.GetAttributes(inode);
    if (is_stopped_) co_return;
    if (!attributes || (attributes->content_version() == cached_attributes.content_version() &&
                        attributes->mtime_ns() == cached_attributes.mtime_ns())) {
      continue;
    }
    cached_attributes = *attributes;
    page_invalidations_.Spawn(
        runtime_.RunOnWorker([this, inode] { session_.InvalidatePages(inode); }));
  }
}

}  // namespace epochfs::fuse
