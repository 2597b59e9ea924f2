// Decides whether a server's data directory belongs to the map's cluster, and whether it is the
// copy that the server last ran with. Performs no I/O. ClusterIdFile::Load and DiskIdentity::Load
// have already refused the disks of other keys and of other nodes.
#pragma once

#include <optional>
#include <string_view>

#include "map/cluster_map.h"
#include "proto/map_state.pb.h"
#include "proto/storage_disk.pb.h"

namespace epochfs {

enum class DiskOrigin : uint8_t {
  // The disk has the map's history.
  kOwn,
  kClone,             // A clone of the cluster has used it, or it is older than the listed starts.
  kMapIsOutdated,     // The map has lost its last start, and has no start that it lacks.
  kOmittedByRestore,  // It has later records than the copy that `map restore` took.
  // It has another history, or none.
  kAdoptable,      // It has nothing that could be another cluster's data.
  kUnlisted,       // It has records, and neither it nor the map has a history id to compare.
  kOtherHistory,   // It has the state of another history.
  kMapIsReplaced,  // The map is the wrong one, because etcd has lost its state.
};

enum class DiskAge : uint8_t {
  kCurrent,   // The node last ran with it, or is new.
  kNewStore,  // Its identity file is current, but its store has another id, as after a reindexing.
  kOutdated,  // It is empty, an old copy or damaged.
};

struct StorageDiskEvidence {
  std::string_view node_name;
  std::optional<uint64_t> history_id;  // Absent if it is new or from a release before 0.2.0.
  pb::DiskIdentity identity;
  uint64_t store_disk_id = 0;
  bool has_records = false;
  bool has_adoption_marker = false;
};

struct DiskAssessment {
  DiskOrigin origin = DiskOrigin::kOwn;
  DiskAge age = DiskAge::kCurrent;
  Epoch restore_source_epoch{};  // For kOmittedByRestore.

  bool HasHistoryOfMap() const { return origin < DiskOrigin::kAdoptable; }
};

DiskAssessment AssessStorageDisk(const StorageDiskEvidence& disk, const ClusterMap& map);

// A metadata server's replicas are checked against the journals, so this concerns only its stored
// epoch and summary. Returns kClone, kOtherHistory, or kOwn if the epoch is evidence against `map`.
DiskOrigin AssessMetadataDisk(std::optional<uint64_t> history_id, const pb::MapSummary& summary,
                              const ClusterMap& map);

// Returns whether `map_start` is neither the disk's last start nor an earlier one of its node. If
// etcd has only lost commits, its map has no such start.
bool IsForeignStart(const pb::DiskIdentity& identity, const pb::NodeStart& map_start);

// Its upper half is the boot count, so it also increases when the disk is replaced.
uint64_t GetProgressMark(const pb::DiskIdentity& identity);

}  // namespace epochfs
