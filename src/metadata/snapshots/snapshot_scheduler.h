#pragma once

#include "metadata/snapshots/expiry_planner.h"
#include "metadata/snapshots/snapshot_auditor.h"
#include "metadata/snapshots/snapshot_lifecycle.h"

namespace epochfs {

// Creates and expires the snapshots of the schedule. It never deletes a manual snapshot, or one of
// an interval that the schedule no longer has.
class SnapshotScheduler {
 public:
  SnapshotScheduler(const ShardContext& shard, SnapshotRegistry& registry,
                    SnapshotLifecycle& lifecycle, SnapshotAuditor& auditor)
      : shard_(shard), registry_(registry), lifecycle_(lifecycle), auditor_(auditor) {}

  // Runs until it is cancelled.
  Task<> Run();
  void AddProblems(pb::ShardReport& report) const;

 private:
  Task<> RunCreations();
  Task<Status> CreateIfDue(const std::string& interval);
  Task<> WaitForRules();
  Task<> DeleteExpiredSnapshots();
  Task<> FreeSpaceIfFull();
  // Returns the snapshots that may expire on a full pool, in ascending order.
  std::vector<uint64_t> ListExpirableIds() const;
  // Returns the listed snapshots of `interval`, oldest first.
  std::vector<pb::Snapshot> ListScheduledSnapshots(const std::string& interval) const;
  Task<> DeleteSnapshot(std::string name, std::string_view reason);

  const ShardContext& shard_;
  SnapshotRegistry& registry_;
  SnapshotLifecycle& lifecycle_;
  SnapshotAuditor& auditor_;
  ExpiryPlanner expiry_planner_{shard_};
  Status creation_status_;  // Of the last pass over the rules.
  TimePoint next_space_check_time_ = TimePoint::min();
};

}  // namespace epochfs
