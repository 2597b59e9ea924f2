#pragma once

#include "metadata/snapshots/snapshot_registry.h"

namespace epochfs {

// Compares the cuts of all shards with the registry, and totals the retained bytes. It deletes
// nothing: a snapshot that a rollback has removed from either side becomes damaged.
class SnapshotAuditor {
 public:
  SnapshotAuditor(const ShardContext& shard, SnapshotRegistry& registry)
      : shard_(shard), registry_(registry) {}

  // Runs until it is cancelled.
  Task<> Run();
  // Returns whether every shard answered.
  Task<bool> AuditShards();
  void AddProblems(pb::ShardReport& report) const;

  // Whether any audit since the takeover has reached every shard.
  bool has_totals() const { return has_totals_; }
  // As of the last audit.
  uint64_t GetRetainedBytes(uint64_t snapshot_id) const;
  uint64_t total_retained_bytes() const { return total_retained_bytes_; }
  bool has_unpurged_cut() const { return has_unpurged_cut_; }

 private:
  using ShardCuts = std::vector<Result<pb::ListCutsResponse>>;  // By shard.

  // Returns the first record that must change to agree with `shards`.
  std::optional<pb::StoredSnapshot> FindDamagedSnapshot(const ShardCuts& shards) const;
  std::optional<pb::StoredSnapshot> MakeRecoveredRecord(const pb::SnapshotCut& cut,
                                                        uint32_t shard_count) const;
  void UpdateTotals(const ShardCuts& shards);

  const ShardContext& shard_;
  SnapshotRegistry& registry_;
  absl::btree_map<uint64_t, uint64_t> retained_bytes_;  // By snapshot id.
  uint64_t total_retained_bytes_ = 0;
  bool has_unpurged_cut_ = false;
  bool has_totals_ = false;
};

}  // namespace epochfs
