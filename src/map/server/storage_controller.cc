#include "map/server/storage_controller.h"

#include <ranges>

#include "base/log.h"
#include "map/accepted_loss.h"
#include "map/server/coding_policy.h"
#include "map/server/placement/coded_group_creation.h"
#include "map/server/placement/group_creation.h"
#include "map/server/placement/group_repair.h"
#include "map/server/placement/rebalancing.h"
#include "map/server/placement/stray_fragments.h"
#include "map/server/placement/stray_replicas.h"
#include "map/server/storage_membership.h"

namespace epochfs {
namespace {

// Lets usage reports reflect the previous change of the groups.
constexpr Duration kRebalancingDelay = 10s;
// The placement of coded groups also depends on reports and on time.
constexpr Duration kCodedPlacementInterval = 1s;
// A coded group that lacks one member waits this many repair delays, by default 15 minutes.
constexpr int kCodedRepairDelayFactor = 15;
// Each trusted member has a fragment of every stripe, so one report would prove a group empty.
constexpr size_t kMinEmptyReportCount = 2;
// Every client receives each changed node, so these bound the traffic of progress marks.
constexpr Duration kProgressMarkInterval = 30s;
constexpr size_t kMaxProgressMarkCount = 32;
// How long writes that have no other space wait for a node that is down. It covers a restart, and
// keeps the stall below 15 s together with the heartbeat timeout.
constexpr Duration kSpaceWaitTimeout = 8s;
// The same for a node that still sends heartbeats. Its fault took up to 10 s to detect.
constexpr Duration kFaultyNodeSpaceWaitTimeout = 2s;

}  // namespace

void StorageController::HandleReport(NodeId node_id, const pb::StorageReport& report) {
  const bool has_flag_changed =
      editor_.map().FindNode(node_id)->is_full() != report.is_full() ||
      usage_.GetReport(node_id).is_namespace_full() != report.is_namespace_full();
  usage_.RecordReport(node_id, report);
  ApplyStorageReport(editor_, node_id, report);
  AdoptStrayFragments(editor_, usage_, node_id);
  AdoptLateStrayReplicas(editor_, usage_, node_id);
  if (const auto entry = space_deadlines_.find(node_id); entry != space_deadlines_.end()) {
    entry->second =
        std::min(entry->second, detector_.observed_time() + kFaultyNodeSpaceWaitTimeout);
  }
  for (const auto& group : report.empty_groups()) RemoveGroupIfEmpty(GroupId{group.group_id()});
  if (has_flag_changed || usage_.IsFullFlagMissing(editor_.map())) usage_.UpdateFullFlags(editor_);
}

void StorageController::Reconcile() {
  UpdateLiveness();
  TryEndWaitForHolders(editor_, usage_);
  FlagAwaitedNodesAsFull();
  const Duration now = detector_.observed_time();
  const bool have_pool_nodes_changed = usage_.UpdateSsdSpaceFlag(editor_);
  if (have_pool_nodes_changed || placed_edit_count_ != editor_.topology_edit_count()) {
    placed_edit_count_ = editor_.topology_edit_count();
    next_rebalancing_time_ = now + kRebalancingDelay;
    next_coded_placement_time_ = now;
    usage_.RecountGroups();
    for (const PoolId pool_id : kAllPools) {
      const NodeList eligible_nodes = ListEligibleNodes(editor_.map(), pool_id);
      RepairGroups(runtime_, editor_, pool_id, eligible_nodes);
      CreateAndRetireGroups(runtime_, editor_, pool_id, eligible_nodes);
    }
  } else if (now >= next_rebalancing_time_) {
    next_rebalancing_time_ = now + kRebalancingDelay;
    RebalanceGroups(runtime_, editor_, usage_);
  }
  if (now >= next_coded_placement_time_) {
    next_coded_placement_time_ = now + kCodedPlacementInterval;
    PlaceCodedGroups();
  }
  usage_.UpdateFullFlags(editor_);
  if (now >= next_progress_mark_time_) {
    next_progress_mark_time_ = now + kProgressMarkInterval;
    RecordProgressMarks();
  }
}

void StorageController::PlaceCodedGroups() {
  const ClusterMap& map = editor_.map();
  if (map.pool(PoolId::kData).coding().is_enabled() || !map.coded_groups().empty()) {
    const Duration now = detector_.observed_time();
    absl::btree_set<NodeId> overdue_node_ids;
    for (const auto& [node_id, node] : map.nodes()) {
      const Duration repair_time = now + (kCodedRepairDelayFactor * options_.repair_delay);
      if (node.is_up()) {
        coded_repair_times_.erase(node_id);
      } else if (now >= coded_repair_times_.try_emplace(node_id, repair_time).first->second) {
        overdue_node_ids.insert(node_id);
      }
    }
    const NodeList eligible_nodes = ListEligibleNodes(map, PoolId::kData);
    RepairCodedGroups(runtime_, editor_, eligible_nodes, usage_, overdue_node_ids);
    CreateAndRetireCodedGroups(runtime_, editor_, eligible_nodes);
  }
  UpdateCodingPolicy(editor_, usage_);
}

void StorageController::RecordProgressMarks() {
  std::vector<std::pair<uint64_t, NodeId>> lags;
  for (const auto& [node_id, node] : editor_.map().nodes()) {
    const uint64_t mark = usage_.GetReport(node_id).progress_mark();
    if (mark >> 32 != node.boot_count()) continue;  // The report is from an earlier start.
    if (mark > node.progress_mark()) lags.emplace_back(mark - node.progress_mark(), node_id);
  }
  std::ranges::sort(lags, std::greater());
  lags.resize(std::min(lags.size(), kMaxProgressMarkCount));
  for (const auto& [lag, node_id] : lags)
    editor_.SetProgressMark(node_id, usage_.GetReport(node_id).progress_mark());
}

void StorageController::UpdateLiveness() {
  const Duration now = detector_.observed_time();
  for (const auto& [node_id, node] : editor_.map().nodes()) {
    const Liveness liveness = detector_.GetLiveness(InstanceId{node.instance_id()});
    if (liveness != Liveness::kUnknown) SetNodeUp(editor_, node_id, liveness == Liveness::kAlive);
    if (!node.is_up() && node.membership() != pb::NodeInfo::IN) usage_.RemoveReport(node_id);
    if (node.is_up() || node.membership() != pb::NodeInfo::IN) {
      repair_times_.erase(node_id);
    } else if (now >=
               repair_times_.try_emplace(node_id, now + options_.repair_delay).first->second) {
      LOG(kWarning, "repairing the groups of storage node {} on other nodes", node.name());
      editor_.EditNode(node_id).set_membership(pb::NodeInfo::OUT);
    }
  }
}

void StorageController::FlagAwaitedNodesAsFull() {
  const ClusterMap& map = editor_.map();
  const auto is_awaited = [](const pb::NodeInfo& node) { return !node.is_up() && !node.is_full(); };
  absl::erase_if(space_deadlines_, [&](const auto& entry) {
    const pb::NodeInfo* node = map.FindNode(entry.first);
    return node == nullptr || !is_awaited(*node);
  });
  if (std::ranges::none_of(std::views::values(map.nodes()), is_awaited) ||
      !AreRunningNodesFull(map)) {
    return;
  }
  const Duration now = detector_.observed_time();
  // No write waits for a node whose return would not give the pool space.
  const Duration timeout =
      CountFailureDomains(map, HasFileDataSpace) >= kReplicaCount ? kSpaceWaitTimeout : 0s;
  for (const auto& [node_id, node] : map.nodes()) {
    if (!is_awaited(node) ||
        now < space_deadlines_.try_emplace(node_id, now + timeout).first->second)
      continue;
    LOG(kWarning, "storage node {} counts as full until it is up, because the others lack space",
        node.name());
    editor_.EditNode(node_id).set_is_full(true);
  }
}

void StorageController::RemoveGroupIfEmpty(GroupId group_id) {
  const ReplicaGroup* group = editor_.map().FindGroup(group_id);
  if (group == nullptr || !group->is_retired) return;
  // A coded group may be wider than what is left of the cluster, so it cannot wait for a repair.
  if (group->is_coded() ? editor_.map().CountAvailableReplicas(*group) < kMinEmptyReportCount
                        : !group->AreAllMembersTrusted())
    return;
  // Files may still refer to its lost records.
  if (std::ranges::count(editor_.map().pool(GetPool(group_id)).accepted_losses(),
                         ToInteger(group_id), &pb::AcceptedLoss::group_id) > 0 ||
      MayHaveLostStripes(editor_.map(), group->group_id, 0)) {
    return;
  }
  const auto is_this_group = [&](const pb::GroupVersion& reported) {
    return reported.version() == group->version &&
           editor_.map().FindGroup(GroupId{reported.group_id()}) == group;
  };
  const bool is_empty = std::ranges::all_of(group->node_ids, [&](NodeId node_id) {
    const bool is_absent = group->is_coded() && !editor_.map().FindNode(node_id)->is_up();
    return is_absent ||
           std::ranges::any_of(usage_.GetReport(node_id).empty_groups(), is_this_group);
  });
  if (is_empty) editor_.RemoveGroup(group->group_id);
}

}  // namespace epochfs
