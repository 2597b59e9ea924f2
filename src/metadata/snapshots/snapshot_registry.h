#pragma once

#include <absl/container/btree_map.h>

#include "proto/snapshot_cut.pb.h"
#include "shard/shard_context.h"

namespace epochfs {

// Whether clients may read the snapshot, and it owns its name.
inline bool IsListed(const pb::Snapshot& snapshot) {
  return snapshot.state() == pb::Snapshot::COMPLETE || snapshot.state() == pb::Snapshot::DAMAGED;
}

// The authority's journaled snapshots and settings, with a copy in memory. A change takes effect in
// that copy when its transaction commits, so exposing the copy needs DependOnEarlierWrites.
class SnapshotRegistry {
 public:
  using Snapshots = absl::btree_map<uint64_t, pb::StoredSnapshot>;  // By id.

  Task<Status> Load(ShardStore& store);

  const Snapshots& snapshots() const { return snapshots_; }
  const pb::SnapshotSettings& settings() const { return settings_; }
  uint64_t change_count() const { return change_count_; }
  // These return nullptr if there is none. A pointer is valid until the next change.
  const pb::StoredSnapshot* FindSnapshot(uint64_t snapshot_id) const;
  const pb::StoredSnapshot* FindListedSnapshot(std::string_view name) const;
  // Returns the first free slot after the last one in use. Fails with kNoSpace.
  Result<uint32_t> ChooseSlot() const;

  void StoreSnapshot(Transaction& transaction, pb::StoredSnapshot stored);
  void RemoveSnapshot(Transaction& transaction, uint64_t snapshot_id);
  void StoreSettings(Transaction& transaction, pb::SnapshotSettings settings);
  // Returns after the next change of a snapshot or of the settings.
  Condition::Awaiter WaitForChange() { return changed_.Wait(); }

 private:
  void RecordChange();

  Snapshots snapshots_;
  pb::SnapshotSettings settings_;
  uint32_t last_slot_ = 0;
  uint64_t change_count_ = 0;
  Condition changed_;
};

}  // namespace epochfs
