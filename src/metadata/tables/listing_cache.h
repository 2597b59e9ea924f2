#pragma once

#include <map>

#include "base/recency_list.h"
#include "proto/cross_shard.pb.h"
#include "protocol/listing_block.h"
#include "shard/shard_store.h"

namespace epochfs {

// Keeps recently listed ranges of directories in their wire format, so that a repeated listing
// costs no work per entry although the directory changes. See journal/large-directories.md.
// Invariants:
//  - The blocks of a directory do not overlap.
//  - A block equals its range of the store after the last successful body, acknowledged or not.
class ListingCache {
 public:
  explicit ListingCache(uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Fills in `blocks` and `is_end`. They have an entry after `cookie` unless `is_end` is set.
  // The body must write nothing, and must have read the directory's inode, which has `entry_count`.
  // Every change of an entry writes that inode, so the outcome waits for all listed changes.
  Status ReadBlocks(Transaction& transaction, InodeId directory, uint64_t entry_count,
                    uint64_t cookie, pb::ReadDirectoryResponse& response,
                    size_t max_entry_count = 0);
  // Must accompany each StoreEntry. `previous` is the entry's target before the change.
  void RecordChange(Transaction& transaction, InodeId directory, const std::string& name,
                    const pb::EntryTarget& previous, const pb::EntryTarget& target);

  void set_budget_bytes(uint64_t budget_bytes) { budget_bytes_ = budget_bytes; }
  uint64_t size_bytes() const { return recency_list_.total_weight(); }

 private:
  using BlockKey = std::pair<InodeId, uint64_t>;  // The directory, and the range's last cookie.
  struct Block : RecencyListEntry {
    uint64_t GetMemorySize() const;

    BlockKey key;
    uint64_t after_cookie = 0;  // The range starts after it.
    size_t entry_count = 0;     // With the changes applied.
    size_t change_count = 0;
    pb::ListingBlock message;
  };

  // Returns the block whose range has `cookie`, or nullptr.
  Block* FindBlock(InodeId directory, uint64_t cookie);
  Result<Block*> BuildBlock(Transaction& transaction, InodeId directory, uint64_t entry_count,
                            uint64_t after_cookie);
  void ApplyChange(InodeId directory, const EntryView& entry, int entry_count_delta);
  void EraseBlock(Block& block);
  void EvictLeastRecentlyUsed();

  uint64_t budget_bytes_;
  std::map<BlockKey, Block> blocks_;
  RecencyList<Block> recency_list_;
};

}  // namespace epochfs
