#include "map/disk_assessment.h"

#include <gtest/gtest.h>

#include <functional>

#include "map/map_summary.h"
#include "map/server/map_editor.h"
#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

using enum DiskAge;
using enum DiskOrigin;

constexpr uint64_t kHistoryId = 77;
constexpr uint64_t kDiskId = 88;
constexpr uint64_t kMapEpoch = 100;

void AddStart(auto& starts, uint64_t boot_count, uint64_t start_id) {
  pb::NodeStart& start = *starts.Add();
  start.set_boot_count(boot_count);
  start.set_start_id(start_id);
}

// Initially, the node has started twice with this disk, and the map has both starts.
struct Situation {
  Situation() {
    node.set_name("storage-0");
    node.set_disk_id(kDiskId);
    disk.identity.set_disk_id(kDiskId);
    disk.identity.set_epoch(kMapEpoch - 10);
    for (const uint64_t start_id : {11, 12}) {
      AddMapStart(start_id);
      AddDiskStart(start_id);
    }
  }

  void AddMapStart(uint64_t start_id) {
    node.set_boot_count(node.boot_count() + 1);
    AddStart(*node.mutable_starts(), node.boot_count(), start_id);
  }

  void AddDiskStart(uint64_t start_id) {
    disk.identity.set_boot_count(disk.identity.boot_count() + 1);
    AddStart(*disk.identity.mutable_starts(), disk.identity.boot_count(), start_id);
    *disk.identity.mutable_start() = *disk.identity.starts().rbegin();
  }

  // The restore's copy is older than the disk, and lacks the node.
  void AddOmittingRestore() {
    node.set_name("other");
    restore.emplace().set_source_epoch(kMapEpoch - 20);
    restore->set_epoch(kMapEpoch);
  }

  ClusterMap BuildMap() const {
    MapServiceState state;
    MapEditor editor(state);
    editor.SetHistoryId(map_history_id);
    editor.AddNode(node.name()).MergeFrom(node);
    editor.AddNode("storage-1");
    editor.AddNode("storage-2");
    if (has_groups) editor.AddGroup(PoolId::kMetadata, {NodeId{1}, NodeId{2}, NodeId{3}});
    pb::MapDelta delta = editor.TakeDelta();
    delta.set_epoch(kMapEpoch);
    if (restore) *delta.add_restores() = *restore;
    ClusterMap map;
    EXPECT_OK(map.ApplyDelta(delta));
    return map;
  }

  StorageDiskEvidence disk{.node_name = "storage-0",
                           .history_id = kHistoryId,
                           .store_disk_id = kDiskId,
                           .has_records = true};
  pb::NodeInfo node;
  uint64_t map_history_id = kHistoryId;
  bool has_groups = true;
  std::optional<pb::RestoreInfo> restore;
};

struct StorageCase {
  std::string description;
  DiskOrigin expected_origin;
  DiskAge expected_age;
  std::function<void(Situation&)> change;
};

void MakeMapLoseLastStart(Situation& situation) {
  situation.AddDiskStart(13);
  situation.disk.identity.set_epoch(kMapEpoch + 10);
}

void MakeDiskPredateHistoryIds(Situation& situation) {
  situation.disk.history_id.reset();
  situation.node.set_disk_id(kDiskId + 1);
}

std::vector<StorageCase> ListStorageCases() {
  return {
      {"unchanged", kOwn, kCurrent, [](Situation&) {}},
      {"empty disk", kAdoptable, kOutdated,
       [](Situation& it) { it.disk = {.node_name = "storage-0", .store_disk_id = 1}; }},
      {"new node", kAdoptable, kCurrent, [](Situation& it) { it.disk = {.node_name = "new"}; }},
      {"copy from before the last start", kOwn, kOutdated,
       [](Situation& it) { it.AddMapStart(13); }},
      {"copy from after the last start", kOwn, kOutdated,
       [](Situation& it) { it.node.set_progress_mark(GetProgressMark(it.disk.identity) + 1); }},
      {"crash after a failed check", kOwn, kOutdated,
       [](Situation& it) { it.disk.identity.set_disk_id(0); }},
      {"rebuilt index", kOwn, kNewStore, [](Situation& it) { ++it.disk.store_disk_id; }},

      {"started in a clone, and here too", kClone, kCurrent,
       [](Situation& it) {
         it.AddDiskStart(13);
         it.AddMapStart(23);
       }},
      {"started twice in a clone, and here before a restore", kClone, kCurrent,
       [](Situation& it) {
         it.AddDiskStart(13);
         it.AddDiskStart(14);
         it.AddMapStart(23);
         AddStart(*it.node.mutable_starts(), it.node.boot_count() + 1, 0);
       }},
      {"etcd has lost the last start, and passed its epoch", kMapIsOutdated, kCurrent,
       [](Situation& it) { it.AddDiskStart(13); }},
      {"started in a clone with a later epoch, and here too", kClone, kCurrent,
       [](Situation& it) {
         MakeMapLoseLastStart(it);
         it.AddMapStart(23);
       }},
      {"etcd has lost the last start", kMapIsOutdated, kCurrent, MakeMapLoseLastStart},
      {"the same with the marker", kClone, kCurrent,
       [](Situation& it) {
         MakeMapLoseLastStart(it);
         it.disk.has_adoption_marker = true;
       }},
      {"a restore has lost the last start", kOwn, kCurrent,
       [](Situation& it) {
         it.AddDiskStart(13);
         it.AddMapStart(0);
       }},

      {"omitted by a restore", kOmittedByRestore, kCurrent, &Situation::AddOmittingRestore},
      {"omitted by a forced restore", kOwn, kCurrent,
       [](Situation& it) {
         it.AddOmittingRestore();
         it.restore->set_is_forced(true);
       }},
      {"omitted by a restore, without records", kOwn, kCurrent,
       [](Situation& it) {
         it.AddOmittingRestore();
         it.disk.has_records = false;
       }},
      {"removed after a restore that had it", kOwn, kCurrent,
       [](Situation& it) {
         it.AddOmittingRestore();
         it.restore->add_node_names("storage-0");
       }},

      {"records of another history", kOtherHistory, kCurrent,
       [](Situation& it) { ++it.map_history_id; }},
      {"another history without records", kAdoptable, kCurrent,
       [](Situation& it) {
         ++it.map_history_id;
         it.disk.has_records = false;
       }},
      {"empty etcd", kMapIsReplaced, kCurrent,
       [](Situation& it) {
         ++it.map_history_id;
         it.has_groups = false;
       }},
      {"younger history without the node", kMapIsReplaced, kCurrent,
       [](Situation& it) {
         ++it.map_history_id;
         it.node.set_name("other");
         it.disk.identity.set_epoch(kMapEpoch + 10);
       }},

      {"before 0.2.0, listed", kOwn, kCurrent, [](Situation& it) { it.disk.history_id.reset(); }},
      {"before 0.2.0, in a later cluster", kOtherHistory, kOutdated, MakeDiskPredateHistoryIds},
      {"before 0.2.0, unlisted in a cluster of that time", kUnlisted, kOutdated,
       [](Situation& it) {
         MakeDiskPredateHistoryIds(it);
         it.map_history_id = 0;
       }},
  };
}

TEST(DiskAssessmentTest, StorageDisks) {
  for (const StorageCase& test_case : ListStorageCases()) {
    SCOPED_TRACE(test_case.description);
    Situation situation;
    test_case.change(situation);
    const DiskAssessment assessment = AssessStorageDisk(situation.disk, situation.BuildMap());
    EXPECT_EQ(assessment.origin, test_case.expected_origin);
    EXPECT_EQ(assessment.age, test_case.expected_age);
    EXPECT_EQ(assessment.restore_source_epoch,
              Epoch{assessment.origin == kOmittedByRestore ? kMapEpoch - 20 : 0});
  }
}

TEST(DiskAssessmentTest, MetadataDisks) {
  Situation stored;
  stored.AddMapStart(13);
  const pb::MapSummary summary = SummarizeMap(stored.BuildMap());
  const auto assess = [&](const Situation& current) {
    return AssessMetadataDisk(kHistoryId, summary, current.BuildMap());
  };
  EXPECT_EQ(assess(stored), kOwn);
  Situation current;
  EXPECT_EQ(assess(current), kOwn) << "etcd has lost the last start";
  current.AddMapStart(23);
  EXPECT_EQ(assess(current), kClone);
  ++current.map_history_id;
  EXPECT_EQ(assess(current), kOtherHistory);
  current.has_groups = false;
  EXPECT_EQ(assess(current), kOwn) << "the stored epoch must halt the service of an empty etcd";
}

}  // namespace
}  // namespace epochfs
