#pragma once

#include "map/map_history.h"
#include "map/server/leadership.h"
#include "map/server/map_service_state.h"

namespace epochfs {

// The layout of MapServiceState in etcd, under "epochfs/state/":
//   digest                 a checksum of all other entries, rewritten by every transaction
//   head                   pb::MapHeadRecord
//   manifest/<shard>       pb::ShardManifest
//   map/<epoch>/<chunk>    a snapshot for the first epoch, then one delta for each later epoch
// Each value ends with a checksum of its key and content. The digest also detects a missing or
// outdated entry, and damage to a value of an earlier release.
// A batch may need several transactions. The head is in the last one, which commits the epoch.
class StateStore {
 public:
  // A serialized copy of what has changed, so that the state may change during the write.
  struct Batch {
    pb::MapHeadRecord head;
    FeatureLevel feature_level = FeatureLevel::kLevel1;
    std::vector<std::pair<ShardId, std::string>> manifests;
    std::string map_record;  // The delta or snapshot of head.epoch, if that epoch is new.
    bool is_snapshot = false;
  };

  explicit StateStore(Leadership leadership) : leadership_(std::move(leadership)) {}

  // Reads the state and fills the empty `history`. Call it once, before Write.
  Task<Result<MapServiceState>> Load(MapHistory& history);
  // True once the stored deltas should be replaced with a snapshot.
  bool IsSnapshotDue() const;
  // A failure ends the term.
  Task<Status> Write(Batch batch);

 private:
  std::string ComputeDigest() const;
  Task<Status> CommitTransaction(ConsensusStore::Transaction transaction);

  Leadership leadership_;
  absl::btree_map<std::string, uint32_t> checksums_;  // Of each stored entry but the digest.
  // False while an earlier release can still become the leader, which would not update the digest.
  bool is_digest_stored_ = false;
  size_t delta_count_ = 0;
  size_t delta_bytes_ = 0;
  size_t uncompacted_bytes_ = 0;
};

// Raises the segment counter above every id in the manifests, which may be newer than the counters.
void RaiseSegmentCounter(MapServiceState& state);

}  // namespace epochfs
