#include "fuse/file_attribute_cache.h"

#include <absl/hash/hash.h>

namespace epochfs::fuse {
namespace {

constexpr Duration kInvalidationRetryDelay = 1ms;

// The version does not cover this client's uncommitted writes.
size_t HashAttributes(const pb::Attributes& attributes) {
  return absl::HashOf(attributes.version(), attributes.link_count(), attributes.size(),
                      attributes.allocated_bytes(), attributes.mtime_ns(), attributes.ctime_ns());
}

}  // namespace

Task<bool> FileAttributeCache::PrepareReply(const pb::Attributes& attributes, bool is_granted,
                                            pid_t thread_id,
                                            absl::FunctionRef<bool()> is_stat_or_open) {
  const InodeId inode{attributes.inode()};
  File& file = files_[inode];
  const size_t attributes_hash = HashAttributes(attributes);
  const size_t previous_hash = std::exchange(file.attributes_hash, attributes_hash);
  const bool is_different = previous_hash != 0 && previous_hash != attributes_hash;
  file.has_changed |= is_different && file.was_cacheable;
  file.is_used |= file.creating_thread == thread_id;
  // The kernel marks attributes valid before it stores them, so a reply with a timeout must not
  // change them. A file with several names may also be changed through its other node id.
  const bool is_stable = is_granted && !is_different && !file.has_changed && file.open_count == 0 &&
                         attributes.link_count() == 1;
  if (is_stable && file.lookup_count == 0 && is_stat_or_open()) file.creating_thread = thread_id;
  if (is_stable && (file.is_used || file.creating_thread == thread_id)) {
    file.was_cacheable = file.is_cached = true;
    co_return true;
  }
  if (file.has_changed || !file.is_used) {
    while (!TryInvalidate(inode)) co_await runtime_.Sleep(kInvalidationRetryDelay);
  }
  co_return false;
}

void FileAttributeCache::InvalidateAttributes(InodeId inode) { TryInvalidate(inode); }

void FileAttributeCache::ForgetLookups(InodeId inode, uint64_t lookup_count) {
  const auto entry = files_.find(inode);
  if (entry == files_.end()) return;
  entry->second.lookup_count -= lookup_count;
  EraseIfUnused(inode);
}

void FileAttributeCache::RecordOpen(InodeId inode) {
  ++files_[inode].open_count;
  TryInvalidate(inode);
}

void FileAttributeCache::RecordClose(InodeId inode) {
  --files_.at(inode).open_count;
  RecordUse(inode);
  EraseIfUnused(inode);
}

void FileAttributeCache::RecordUse(InodeId inode) {
  if (const auto entry = files_.find(inode); entry != files_.end()) entry->second.is_used = true;
}

bool FileAttributeCache::TryInvalidate(InodeId inode) {
  const auto entry = files_.find(inode);
  if (entry == files_.end() || !entry->second.is_cached) return true;
  entry->second.is_cached = !session_.InvalidateAttributes(ToInteger(inode));
  return !entry->second.is_cached;
}

void FileAttributeCache::EraseIfUnused(InodeId inode) {
  const auto entry = files_.find(inode);
  if (entry->second.lookup_count == 0 && entry->second.open_count == 0) files_.erase(entry);
}

}  // namespace epochfs::fuse
