#pragma once

#include "metadata/files/deletion_queue.h"
#include "metadata/versions/cut_table.h"
#include "metadata/versions/retained_segments.h"

namespace epochfs {

// Passes retained segments to the snapshot before the one that lists them, or deletes them.
Status PassRetainedSegments(Transaction& transaction, DeletionQueue& deletions,
                            std::span<const RetainedSegment> segments);

// Empties the deleted cuts of a shard. It passes each undo row and each retained segment to the
// previous snapshot if that needs it, and deletes the others.
//
// It always works on the oldest deleted cut. So between that and the previous live one, no cut
// lists an undo row, and the previous one needs a row unless it lists one for the same key.
class CutPurger {
 public:
  CutPurger(const ShardContext& shard, CutTable& cuts, DeletionQueue& deletions)
      : shard_(shard), cuts_(cuts), deletions_(deletions) {}

  // Runs until it is cancelled.
  Task<> Run();

 private:
  // Skipping the processed rows keeps a scan from reading their tombstones.
  struct Cursor {
    uint64_t snapshot_id = 0;
    std::string segment_key;
    std::string list_key;
  };

  Status PurgeBatch(Transaction& transaction);
  // Returns whether the cut still listed a key.
  Result<bool> PassUndoRows(Transaction& transaction, Cursor& cursor);

  const ShardContext& shard_;
  CutTable& cuts_;
  DeletionQueue& deletions_;
  Cursor cursor_;
};

}  // namespace epochfs
