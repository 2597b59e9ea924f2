#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "metadata/files/file_compactor.h"

namespace epochfs {

// Removes a range with too many extents for one transaction. The truncation or hole stays atomic:
// it hides the rows as the file's removed_range, and they are deleted in the background.
class ExtentPurger {
 public:
  ExtentPurger(const ShardContext& shard, InodeTable& inodes, DeletionQueue& deletions,
               FileCompactor& compactor)
      : shard_(shard), inodes_(inodes), deletions_(deletions), compactor_(compactor) {}

  // If [begin_offset, end_offset) has many extents, hides those that lie wholly inside it, and
  // subtracts them from allocated_bytes. Fails with kRetry until they are counted, and while an
  // earlier range is hidden; with kNoSpace if that range's undo rows do not fit. Call it before any
  // other change of `inode`.
  Status HideLargeRange(Transaction& transaction, pb::StoredInode& inode, uint64_t begin_offset,
                        uint64_t end_offset);
  // Fails with kRetry while `extent` overlaps the removed_range of `content`.
  static Status CheckInsertable(Runtime& runtime, Transaction& transaction,
                                const pb::FileContent& content, const pb::Extent& extent);

  // Runs until it is cancelled.
  Task<> Run();

 private:
  // The inode, its content_version and the range.
  using CountKey = std::tuple<InodeId, uint64_t, uint64_t, uint64_t>;
  // The extents wholly inside the range that have been counted so far.
  struct PartialCount {
    std::optional<uint64_t> begin_offset;
    uint64_t end_offset = 0;
    uint64_t byte_count = 0;
  };

  // Deletes the first hidden rows.
  Status PurgePage(Transaction& transaction, InodeId inode_id);

  const ShardContext& shard_;
  InodeTable& inodes_;
  DeletionQueue& deletions_;
  FileCompactor& compactor_;
  // Only a cache, so a transaction that is retried may change it.
  absl::btree_map<CountKey, PartialCount> counts_;
  absl::btree_set<InodeId> pending_ids_;
  // The pending files whose last page was refused for lack of space.
  absl::btree_set<InodeId> refused_ids_;
  Condition file_added_;
};

}  // namespace epochfs
