#pragma once

#include "metadata/snapshots/snapshot_registry.h"

namespace epochfs {

// See pb::FindSnapshotsResponse::lease_ns.
inline constexpr Duration kSnapshotListLease = 1s;

// Creates and deletes snapshots on the authority's shard. Each continues if its caller is
// cancelled, and a successor deletes what a failover has left pending.
class SnapshotLifecycle {
 public:
  SnapshotLifecycle(const ShardContext& shard, SnapshotRegistry& registry)
      : shard_(shard), registry_(registry) {}

  // Call it once the registry is loaded.
  void Start();

  // `stored` has only a name, a request_token and possibly a schedule_interval. Repeats failed
  // attempts for about a minute, and then fails with kBusy. See pb::CreateSnapshotRequest.
  Task<Result<pb::Snapshot>> CreateSnapshot(pb::StoredSnapshot stored);
  // Unlists a snapshot and starts its deletion. See pb::DeleteSnapshotRequest.
  Task<Status> DeleteSnapshot(std::string name, uint64_t request_token);

 private:
  struct Creation {
    uint64_t request_token = 0;
    Result<pb::Snapshot> result;
    Event finished;
  };

  Task<Result<pb::Snapshot>> RunCreation(pb::StoredSnapshot stored);
  Task<Status> AddPendingSnapshot(pb::StoredSnapshot& stored);
  Task<Status> CompleteSnapshot(pb::StoredSnapshot& stored);
  Task<> WaitUntilRemoved(uint64_t snapshot_id);
  Status MarkDeleting(Transaction& transaction, pb::StoredSnapshot stored);
  // Deletes the cuts and the record of a snapshot that is pending or being deleted.
  Task<> RunDeletion(uint64_t snapshot_id);
  Task<Status> TryDeletion(uint64_t snapshot_id);

  const ShardContext& shard_;
  SnapshotRegistry& registry_;
  absl::btree_map<std::string, std::shared_ptr<Creation>> creations_;  // By name.
  Semaphore creation_mutex_{1};
  uint64_t failed_snapshot_id_ = 0;  // Of the last failed attempt.
  TaskScope tasks_;
};

}  // namespace epochfs
