// Decides whether a shard has space for a change. Performs no I/O.
// journal/space-admission.md explains why these rules keep the journal writable.
#pragma once

#include <cstdint>

#include "base/result.h"
#include "proto/feed_record.pb.h"

namespace epochfs {

// The first four are in the order of refusal. Removals and completions are bounded by what was
// admitted earlier.
enum class ChangeKind : uint8_t {
  kRepeatable,   // A client can make any number of these, such as creations or renames.
  kNameRemoval,  // Removes a name or an extended attribute.
  kDataRemoval,  // Deletes file data.
  kCompletion,   // Commits acknowledged writes, or an operation that another shard has decided.
  // Replaces a value and has no record, such as a lock. Only compaction of the journal bounds
  // these.
  kOverwrite,
  // Starts a copy that frees file data, and has no record. It can fail and be repeated, so the
  // journal limit applies.
  kReclamation,
  // Frees few or no bytes of a file, so only the file's byte count bounds these.
  kSmallDataRemoval,
  // The same, but it also adds an extent, so it needs space for a larger checkpoint.
  kGrowingRemoval,
  // Has no record, and no request depends on it. Reads cause these, so they take no reserve.
  kOptional,
};

ChangeKind ClassifyChange(const pb::FeedRecord& record);
// Returns whether such changes share the budget for records above the feed limit.
constexpr bool IsSmallRemoval(ChangeKind kind) {
  return kind == ChangeKind::kSmallDataRemoval || kind == ChangeKind::kGrowingRemoval;
}

struct SpaceState {
  bool is_metadata_pool_full = false;
  bool is_feed_pool_full = false;
  // The journal since the last checkpoint, or the unarchived records, fill the shard's reservation.
  bool is_journal_at_limit = false;
  bool is_feed_at_limit = false;
  // Storage answered the latest attempt with kNoSpace.
  bool is_checkpoint_refused = false;
  bool is_archive_refused = false;
  // A node is full, and the journal has grown by its quota since the last attempt to shorten it.
  bool is_compaction_overdue = false;
  // Small data removals have added records of the feed limit's size above that limit.
  bool is_small_removal_budget_spent = false;
};

enum class Admission : uint8_t { kAdmit, kWaitForCheckpoint, kWaitForArchive };

// Fails with kNoSpace. A change never waits for a write that storage has refused.
Result<Admission> DecideAdmission(ChangeKind kind, const SpaceState& state);

}  // namespace epochfs
