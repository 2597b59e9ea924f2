#include "map/disk_assessment.h"

#include <algorithm>

namespace epochfs {
namespace {

bool ListsStart(const auto& starts, const pb::NodeStart& start) {
  return std::ranges::count(starts, start.start_id(), &pb::NodeStart::start_id) > 0;
}

// An entry with the start id 0 stands for the starts that a restore has lost.
bool MayContainStart(const auto& starts, const pb::NodeStart& start) {
  const auto next =
      std::ranges::upper_bound(starts, start.boot_count(), {}, &pb::NodeStart::boot_count);
  return starts.empty() || (next != starts.begin() && std::prev(next)->start_id() == 0) ||
         ListsStart(starts, start);
}

// Returns whether `node` lacks the disk's last start, and no restore explains that.
bool HasUnlistedStart(const pb::DiskIdentity& identity, const pb::NodeInfo& node) {
  if (!identity.has_start() || ListsStart(node.starts(), identity.start())) return false;
  // A start that a restore has lost follows the last one before it that the map has kept.
  const pb::NodeStart* previous_start = nullptr;
  for (const pb::NodeStart& map_start : node.starts()) {
    if (map_start.start_id() != 0 && map_start.boot_count() < identity.start().boot_count())
      previous_start = &map_start;
  }
  return !MayContainStart(node.starts(), identity.start()) ||
         (previous_start != nullptr && IsForeignStart(identity, *previous_start));
}

// A clone of the cluster has the same history id, and other content in segments with the same ids.
// Only a start that the disk lacks is evidence of one. Epochs are none, because a leader with an
// outdated map may have passed the disk's.
DiskOrigin AssessUnlistedStart(const StorageDiskEvidence& disk, const pb::NodeInfo& node) {
  const bool may_map_be_outdated =
      node.boot_count() < disk.identity.start().boot_count() &&
      std::ranges::none_of(
          node.starts(),
          [&](const pb::NodeStart& start) {
            return start.boot_count() >= node.boot_count() && IsForeignStart(disk.identity, start);
          });
  // The marker is removed before the node waits for such a map, so it must take effect now.
  return may_map_be_outdated && !disk.has_adoption_marker ? DiskOrigin::kMapIsOutdated
                                                          : DiskOrigin::kClone;
}

// A restore cannot count a stopped node that no running server knows. If such a node joined, it
// would delete the only copies of the later state as orphans.
const pb::RestoreInfo* FindOmittingRestore(const StorageDiskEvidence& disk,
                                           const pb::NodeInfo* node, const ClusterMap& map) {
  if ((node != nullptr && !node->is_lost()) || !disk.has_records) return nullptr;
  const uint64_t epoch = disk.identity.epoch();
  for (const pb::RestoreInfo& restore : map.restores()) {
    if (!restore.is_forced() && restore.source_epoch() < epoch && epoch < restore.epoch() &&
        std::ranges::count(restore.node_names(), disk.node_name) == 0) {
      return &restore;
    }
  }
  return nullptr;
}

// A cluster from a release before 0.2.0 recognizes its disks by their ids, which are random.
bool HasHistoryOfMap(const StorageDiskEvidence& disk, const pb::NodeInfo* node,
                     const ClusterMap& map) {
  if (disk.history_id) return *disk.history_id == map.history_id();
  return node != nullptr &&
         (node->disk_id() == disk.identity.disk_id() || node->disk_id() == disk.store_disk_id);
}

DiskOrigin AssessOtherHistory(const StorageDiskEvidence& disk, const pb::NodeInfo* node,
                              const ClusterMap& map) {
  const Epoch epoch{disk.identity.epoch()};
  if (epoch != Epoch{} &&
      (!map.HasGroups() || (disk.history_id && node == nullptr && map.epoch() < epoch))) {
    return DiskOrigin::kMapIsReplaced;
  }
  if (!disk.has_records) return DiskOrigin::kAdoptable;
  return disk.history_id || map.history_id() != 0 ? DiskOrigin::kOtherHistory
                                                  : DiskOrigin::kUnlisted;
}

// The boot count exposes a copy from before the last start, and the progress mark a later copy.
DiskAge AssessAge(const StorageDiskEvidence& disk, const pb::NodeInfo* node) {
  if (node == nullptr) return DiskAge::kCurrent;
  if (disk.identity.disk_id() != node->disk_id() ||
      disk.identity.boot_count() < node->boot_count() ||
      GetProgressMark(disk.identity) < node->progress_mark()) {
    return DiskAge::kOutdated;
  }
  return disk.store_disk_id == node->disk_id() ? DiskAge::kCurrent : DiskAge::kNewStore;
}

// A map that has only lost commits has no other start of a node with the same boot count.
bool HasConflictingStart(const pb::MapSummary& summary, const ClusterMap& map) {
  for (const pb::NodeInfo& stored_node : summary.nodes()) {
    const pb::NodeInfo* node = map.FindNode(NodeId{stored_node.node_id()});
    if (node == nullptr) continue;
    for (const pb::NodeStart& start : stored_node.starts()) {
      const auto other =
          std::ranges::find(node->starts(), start.boot_count(), &pb::NodeStart::boot_count);
      if (other != node->starts().end() && other->start_id() != 0 && start.start_id() != 0 &&
          !ListsStart(node->starts(), start)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

DiskAssessment AssessStorageDisk(const StorageDiskEvidence& disk, const ClusterMap& map) {
  const pb::NodeInfo* node = map.FindNodeByName(disk.node_name);
  DiskAssessment assessment{.age = AssessAge(disk, node)};
  if (!HasHistoryOfMap(disk, node, map)) {
    assessment.origin = AssessOtherHistory(disk, node, map);
  } else if (node != nullptr && HasUnlistedStart(disk.identity, *node)) {
    assessment.origin = AssessUnlistedStart(disk, *node);
  } else if (const pb::RestoreInfo* restore = FindOmittingRestore(disk, node, map)) {
    assessment.origin = DiskOrigin::kOmittedByRestore;
    assessment.restore_source_epoch = Epoch{restore->source_epoch()};
  }
  return assessment;
}

DiskOrigin AssessMetadataDisk(std::optional<uint64_t> history_id, const pb::MapSummary& summary,
                              const ClusterMap& map) {
  if (summary.history_id() == map.history_id() && HasConflictingStart(summary, map))
    return DiskOrigin::kClone;
  // The epoch of another history is evidence of lost state only against a map without data.
  return history_id != map.history_id() && map.HasGroups() ? DiskOrigin::kOtherHistory
                                                           : DiskOrigin::kOwn;
}

bool IsForeignStart(const pb::DiskIdentity& identity, const pb::NodeStart& map_start) {
  return map_start.start_id() != 0 && !MayContainStart(identity.starts(), map_start) &&
         map_start.boot_count() >= identity.starts(0).boot_count();
}

uint64_t GetProgressMark(const pb::DiskIdentity& identity) {
  return std::max(identity.progress_mark(), identity.boot_count() << 32);
}

}  // namespace epochfs
