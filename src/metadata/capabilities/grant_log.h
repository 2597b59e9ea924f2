#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "metadata/capabilities/declared_ranges.h"
#include "metadata/capabilities/grant_holder.h"
#include "shard/shard_context.h"

namespace epochfs {

// Stores which session holds which cache grant, so that a successor waits for a dead client only if
// a change conflicts with that client's grants. No request waits for this log: until a grant is
// recorded, its holder uses it only while it knows that this writer has no successor. See
// journal/dead-client-after-a-failover.md.
//
// It also has the open files of mounts, which DeclaredRanges bounds until they are recorded.
//
// The stored grants include each one that has been recorded and not removed. Removed ones follow
// with a delay, so the log can only make a successor wait for too long.
class GrantLog {
 public:
  explicit GrantLog(const ShardContext& shard) : shard_(shard) {}

  // Finds the rows of earlier writers. Call it before AddGrant.
  Task<Status> Start();

  DeclaredRanges& declared_ranges() { return declared_ranges_; }

  void AddGrant(HeldGrant& grant);
  void RemoveGrant(HeldGrant& grant);
  bool HasUnrecordedGrants(const GrantHolder& holder) const {
    return holder.last_log_position > recorded_position_;
  }
  // Every grant that is older than the result is recorded.
  Duration GetUnrecordedAge() const;

  // Visits the grants that earlier writers have recorded, by ComputeGrantKeyHash.
  Task<Status> VisitInheritedGrants(absl::FunctionRef<void(InstanceId, uint64_t key_hash)> visitor);
  // Requires that no client uses those grants any more.
  void DeleteInheritedGrants();

 private:
  void ScheduleWrite();
  Task<> WriteChanges();
  Status WriteRows(Transaction& transaction);

  const ShardContext& shard_;
  std::map<uint64_t, LoggedGrantList> rows_;  // By id. The grants that are still held.
  absl::btree_set<uint64_t> outdated_row_ids_;
  std::vector<uint64_t> inherited_row_ids_;
  LoggedGrantList unwritten_grants_;
  size_t change_count_ = 0;  // Since the last write.
  // Each counts calls of AddGrant.
  uint64_t last_position_ = 0;
  uint64_t recorded_position_ = 0;
  // Of the first AddGrant after the last write, and after the last acknowledged one.
  std::optional<TimePoint> unwritten_time_;
  std::optional<TimePoint> unrecorded_time_;
  DeclaredRanges declared_ranges_{shard_, [this] { ScheduleWrite(); }};
  TaskScope writer_;
};

}  // namespace epochfs
