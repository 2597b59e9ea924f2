#include "metadata/tables/listing_cache.h"

#include <absl/cleanup/cleanup.h>

#include <bit>

#include "base/metrics.h"
#include "metadata/tables/directory_table.h"
#include "protocol/directory_cookie.h"

namespace epochfs {
namespace {

// Cookies are uniform, so a block has half to all of this count. Crafted names reach the maximum.
constexpr size_t kTargetBlockEntryCount = 1024;
constexpr size_t kMaxBlockEntryCount = 4096;
// A block is rebuilt once its changes would add about a third to its size.
constexpr size_t kMaxChangeCount = 64;
// A response ends at the first of these. The last bounds the time on the event loop.
constexpr size_t kMaxResponseEntryCount = 32768;
constexpr size_t kMaxResponseSize = 1 * kMiB;
constexpr size_t kMaxScannedEntryCount = 8192;

const Counter kListedEntryCount("epochfs_metadata_listed_entries_total",
                                "Directory entries sent in compressed blocks.");
const Counter kListedBytes("epochfs_metadata_listed_bytes_total",
                           "Bytes of the compressed blocks sent in listings.");
const Counter kScannedEntryCount(
    "epochfs_metadata_listing_scanned_entries_total",
    "Directory entries read from the store to build compressed blocks.");

}  // namespace

uint64_t ListingCache::Block::GetMemorySize() const {
  constexpr uint64_t kOverheadBytes = 256;
  return kOverheadBytes + message.snapshot().capacity() + message.changes().capacity();
}

Status ListingCache::ReadBlocks(Transaction& transaction, InodeId directory, uint64_t entry_count,
                                uint64_t cookie, pb::ReadDirectoryResponse& response,
                                size_t max_entry_count) {
  if (max_entry_count == 0 || max_entry_count > kMaxResponseEntryCount)
    max_entry_count = kMaxResponseEntryCount;
  const absl::Cleanup enforce_budget = [this] { EvictLeastRecentlyUsed(); };
  size_t listed_count = 0;  // Excludes a block that starts before `cookie`.
  size_t scanned_count = 0;
  size_t response_size = 0;
  while (cookie < kMaxCookie) {
    Block* block = FindBlock(directory, cookie + 1);
    if (listed_count > 0 && (listed_count >= max_entry_count || response_size >= kMaxResponseSize ||
                             (block == nullptr && scanned_count >= kMaxScannedEntryCount))) {
      break;
    }
    if (block == nullptr) {
      ASSIGN_OR_RETURN(block, BuildBlock(transaction, directory, entry_count, cookie));
      scanned_count += block->entry_count;
    }
    recency_list_.MarkUsed(*block, block->GetMemorySize());
    *response.add_blocks() = block->message;
    response_size += block->message.snapshot().size() + block->message.changes().size();
    if (block->after_cookie == cookie) listed_count += block->entry_count;
    cookie = block->key.second;
  }
  response.set_is_end(cookie >= kMaxCookie);
  kListedEntryCount.Increment(static_cast<double>(listed_count));
  kListedBytes.Increment(static_cast<double>(response_size));
  return {};
}

void ListingCache::RecordChange(Transaction& transaction, InodeId directory,
                                const std::string& name, const pb::EntryTarget& previous,
                                const pb::EntryTarget& target) {
  const uint64_t cookie = ComputeCookie(name);
  if (FindBlock(directory, cookie) == nullptr) return;
  const int delta = (target.inode() != 0 ? 1 : 0) - (previous.inode() != 0 ? 1 : 0);
  transaction.OnCommit([this, directory, name, target, cookie, delta] {
    ApplyChange(directory, {name, InodeId{target.inode()}, target.file_type(), cookie}, delta);
  });
}

ListingCache::Block* ListingCache::FindBlock(InodeId directory, uint64_t cookie) {
  const auto found = blocks_.lower_bound({directory, cookie});
  if (found == blocks_.end() || found->first.first != directory) return nullptr;
  return found->second.after_cookie < cookie ? &found->second : nullptr;
}

// Changes the cache without OnCommit, so that a retry after a disk read keeps the earlier blocks.
// That is safe, because the body has no writes and the block is valid whatever its outcome.
Result<ListingCache::Block*> ListingCache::BuildBlock(Transaction& transaction, InodeId directory,
                                                      uint64_t entry_count, uint64_t after_cookie) {
  // Aligned ranges let one block be rebuilt without moving the boundaries of its neighbors.
  const uint64_t offset_mask = kMaxCookie >> std::bit_width(entry_count / kTargetBlockEntryCount);
  const uint64_t aligned_cookie = (after_cookie + 1) | offset_mask;
  ListingBlockBuilder builder;
  uint64_t last_cookie = 0;
  ASSIGN_OR_RETURN(const bool is_complete,
                   ScanEntries(
                       transaction, directory, after_cookie, kMaxBlockEntryCount,
                       [&](const EntryView& entry) {
                         builder.AddEntry(entry);
                         last_cookie = entry.cookie;
                       },
                       aligned_cookie));
  kScannedEntryCount.Increment(static_cast<double>(builder.entry_count()));

  const BlockKey key(directory, is_complete ? aligned_cookie : last_cookie);
  auto next = blocks_.upper_bound({directory, after_cookie});
  while (next != blocks_.end() && next->first.first == directory &&
         next->second.after_cookie < key.second) {
    EraseBlock((next++)->second);
  }
  Block& block = blocks_[key];
  block.key = key;
  block.after_cookie = after_cookie;
  block.entry_count = builder.entry_count();
  block.message = builder.Build();
  return &block;
}

void ListingCache::ApplyChange(InodeId directory, const EntryView& entry, int entry_count_delta) {
  Block* const block = FindBlock(directory, entry.cookie);
  if (block == nullptr) return;
  if (++block->change_count > kMaxChangeCount) {
    EraseBlock(*block);
    return;
  }
  AppendListingChange(entry, block->message);
  recency_list_.SetWeight(*block, block->GetMemorySize());
  block->entry_count += entry_count_delta;
  EvictLeastRecentlyUsed();
}

void ListingCache::EraseBlock(Block& block) {
  recency_list_.Remove(block);
  blocks_.erase(BlockKey(block.key));
}

void ListingCache::EvictLeastRecentlyUsed() {
  while (Block* const block = recency_list_.PopIfAbove(budget_bytes_)) EraseBlock(*block);
}

}  // namespace epochfs
