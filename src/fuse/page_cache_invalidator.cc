#include "fuse/page_cache_invalidator.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kPollInterval = 1s;

}  // namespace

Task<Status> PageCacheInvalidator::WatchFile(FileHandle file, InodeId inode) {
  if (pollers_.contains(file)) co_return {};
  CO_ASSIGN_OR_RETURN(pb::Attributes attributes, co_await client_.GetAttributes(inode));
  CO_RETURN_IF_ERROR(client_.GetInodeId(file));  // The caller may have been killed meanwhile.
  if (const auto [entry, is_new] = pollers_.try_emplace(file); is_new) {
    entry->second.Spawn(PollFile(std::move(attributes)));
  }
  co_return {};
}

Task<> PageCacheInvalidator::Stop() {
  is_stopped_ = true;
  co_await invalidations_.Join();
}

Task<> PageCacheInvalidator::PollFile(pb::Attributes cached_attributes) {
  const InodeId inode{cached_attributes.inode()};
  while (true) {
    co_await runtime_.Sleep(kPollInterval);
    co_await invalidations_.Join();
    const Result<pb::Attributes> attributes = co_await client_.GetAttributes(inode);
    if (is_stopped_) co_return;
    if (!attributes || (attributes->content_version() == cached_attributes.content_version() &&
                        attributes->mtime_ns() == cached_attributes.mtime_ns())) {
      continue;
    }
    cached_attributes = *attributes;
    invalidations_.Spawn(runtime_.RunOnWorker([this, inode] { session_.InvalidatePages(inode); }));
  }
}

}  // namespace epochfs::fuse
