#pragma once

#include "shard/server/standby_tracker.h"
#include "shard/store/space_budget.h"

namespace epochfs {

// Replaces the end of a journal with its net effect, during one series of failed checkpoints.
// Sessions, locks and feed acknowledgements are never refused, but they keep overwriting the same
// keys. So the journal's size then depends on their current state, and not on their number.
// See journal/space-admission.md.
class JournalCompactor {
 public:
  JournalCompactor(const ShardWriter& writer, JournalManifest& manifest, SpaceBudget& space,
                   StandbyTracker& standby);

  bool IsDue();
  // Frees only finished segments. Commits the manifest, so no checkpoint upload may be in progress.
  Task<> CompactJournal();

 private:
  uint64_t GetChunkSize();
  // Writes the batch for the journal from begin_offset_ to its current end.
  Task<Result<pb::CompactedRange>> WriteRange();

  const ShardWriter& writer_;
  JournalManifest& manifest_;
  SpaceBudget& space_;
  StandbyTracker& standby_;
  uint64_t begin_offset_;  // Of the next range.
  // The journal's end and size after the latest attempt, and the size of the batch that it wrote.
  uint64_t end_offset_;
  uint64_t end_sequence_;
  uint64_t journal_bytes_;
  size_t extent_count_;
  uint64_t batch_size_ = 0;
};

}  // namespace epochfs
