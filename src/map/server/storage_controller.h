#pragma once

#include "map/server/failure_detector.h"
#include "map/server/map_editor.h"
#include "map/server/map_server_options.h"
#include "map/server/usage_tracker.h"
#include "runtime/runtime.h"

namespace epochfs {

// Keeps the nodes, groups and full flags of the map in line with heartbeats. Performs no I/O.
class StorageController {
 public:
  StorageController(Runtime& runtime, MapEditor& editor, const FailureDetector& detector,
                    MapServerOptions options)
      : runtime_(runtime), editor_(editor), detector_(detector), options_(std::move(options)) {}

  UsageTracker& usage() { return usage_; }
  const UsageTracker& usage() const { return usage_; }

  void HandleReport(NodeId node_id, const pb::StorageReport& report);
  // Call it after each tick of the detector.
  void Reconcile();

 private:
  void UpdateLiveness();
  // Ends the wait of writes for which only the nodes that are down have space.
  void FlagAwaitedNodesAsFull();
  void PlaceCodedGroups();
  void RecordProgressMarks();
  void RemoveGroupIfEmpty(GroupId group_id);

  Runtime& runtime_;
  MapEditor& editor_;
  const FailureDetector& detector_;
  MapServerOptions options_;
  UsageTracker usage_{editor_.map()};
  absl::btree_map<NodeId, Duration> repair_times_;        // Of nodes that are down and in.
  absl::btree_map<NodeId, Duration> space_deadlines_;     // Of down nodes for which writes wait.
  absl::btree_map<NodeId, Duration> coded_repair_times_;  // Of nodes that are down.
  std::optional<uint64_t> placed_edit_count_;
  Duration next_rebalancing_time_{};
  Duration next_coded_placement_time_{};
  Duration next_progress_mark_time_{};
};

}  // namespace epochfs
