// The methods of FaultInjector that make storage nodes fail while replica groups move.
#include "simulation/fault_injector.h"
#include "support/assertions.h"
#include "support/client_files.h"

namespace epochfs {
namespace {

constexpr size_t kMaxFailureCount = 2;
constexpr Duration kMoveTimeout = 90s;  // Exceeds the repair delay.
// Together they fill over a fifth of each node, so rebalancing moves them to an added node.
constexpr int kFillerCount = 48;
constexpr size_t kFillerSize = kMiB;

bool AreAllGroupsAvailable(const ClusterMap& map) {
  return std::ranges::all_of(kAllPools, [&](PoolId pool_id) {
    return std::ranges::all_of(map.groups(pool_id), [&](const ReplicaGroup& group) {
      return map.CountAvailableReplicas(group) > 0;
    });
  });
}

}  // namespace

Task<> FaultInjector::InjectFailuresDuringMove() {
  static constexpr auto kFaults = std::to_array<Fault>({
      {"fault.failures_during_drain", &FaultInjector::FailDuringDrain},
      {"fault.failures_during_replacement", &FaultInjector::FailDuringReplacement},
      {"fault.failures_during_rebalancing", &FaultInjector::FailDuringRebalancing},
      {"fault.failure_during_repair", &FaultInjector::FailDuringRepair},
  });
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
  healthy_epoch_ = cluster_.map().epoch();
  if (GetNodeQuota() <= kFillableQuota && random_.DrawInteger(2) == 0) {
    co_await FailDuringRebalancing();
  } else {
    co_await InjectRandomFault(kFaults);
  }
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
}

Task<> FaultInjector::FailDuringDrain() {
  const SimulatedProcess& node = DrawElement(nodes_);
  const auto drain_and_cancel = [&]() -> Task<> {
    CO_ASSERT_OK(co_await ChangeNode(node, pb::ChangeNodeRequest::DRAIN));
    co_await SleepRandomDuration();
    CO_ASSERT_OK(co_await ChangeNode(node, pb::ChangeNodeRequest::ADD));
  };
  co_await FailNodesDuring(drain_and_cancel());
}

Task<> FaultInjector::FailDuringReplacement() {
  SimulatedProcess& old_node = DrawElement(nodes_);
  const auto add_and_drain = [&]() -> Task<> {
    AddStorageNode();
    CO_ASSERT_OK(co_await ChangeNode(old_node, pb::ChangeNodeRequest::DRAIN));
  };
  co_await FailNodesDuring(add_and_drain());
  co_await RemoveDrainedNode(old_node);
}

// With a larger quota than kFillableQuota, the added node only gets new groups.
Task<> FaultInjector::FailDuringRebalancing() {
  Client& client = DrawElement(clients_);
  std::vector<std::string> paths;
  for (int count = 0; count < kFillerCount && GetNodeQuota() <= kFillableQuota; ++count) {
    has_limited_space_ = true;
    paths.push_back(fmt::format("/filler-{}", random_.DrawInteger(UINT64_MAX)));
    // Another fault may evict the client or fill the pool.
    std::ignore = co_await WriteFile(client, paths.back(), std::string(kFillerSize, 'x'));
  }
  const auto add_node = [&]() -> Task<> {
    AddStorageNode();
    co_return;
  };
  co_await FailNodesDuring(add_node());
  for (const std::string& path : paths) {
    while (HasErrorCode(co_await UnlinkPath(client, path), ErrorCode::kIo))
      co_await simulator_.driver().Sleep(100ms);
  }
}

Task<> FaultInjector::FailDuringRepair() {
  SimulatedProcess& node = DrawElement(nodes_);
  const auto stop_node = [&]() -> Task<> {
    node.CutPower();
    co_return;
  };
  co_await FailNodesDuring(stop_node(), {&node});
}

Task<> FaultInjector::FailNodesDuring(Task<> change, std::vector<SimulatedProcess*> failed_nodes) {
  const ClusterMap& map = cluster_.map();
  const std::vector<SimulatedProcess*> initial_nodes = nodes_;
  // Such a snapshot may pass the disk check.
  SimulatedProcess& stale_node = DrawElement(nodes_);
  const SimulatedDisk::Snapshot snapshot = stale_node.disk().TakeSnapshot();

  TaskScope tasks;
  tasks.Spawn(std::move(change));
  // Otherwise the moves begin before the map shows the failures.
  std::vector<SimulatedProcess*> candidates = initial_nodes;
  if (!failed_nodes.empty() || random_.DrawInteger(3) != 0) candidates = co_await WaitForMove();
  while (failed_nodes.size() < kMaxFailureCount) {
    SimulatedProcess& node = DrawElement(candidates);
    if (std::ranges::count(failed_nodes, &node) > 0) continue;
    failed_nodes.push_back(&node);
    node.CutPower();
    if (random_.DrawInteger(2) == 0) continue;
    node.disk().RestoreSnapshot(&node == &stale_node ? snapshot : SimulatedDisk::Snapshot());
    if (random_.DrawInteger(2) == 0) node.Restart();
  }

  const auto are_failures_in_map = [&] {
    return std::ranges::none_of(failed_nodes, [&](const SimulatedProcess* process) {
      const pb::NodeInfo* node = map.FindNodeByName(process->name());
      return !process->is_running() && node != nullptr && node->is_up();
    });
  };
  // A transient fault can be a third failure, after which a group may wait for the first two.
  const auto has_third_failure = [&] {
    return std::ranges::any_of(nodes_, [&](const SimulatedProcess* process) {
      const pb::NodeInfo* node = map.FindNodeByName(process->name());
      if (node == nullptr || std::ranges::count(failed_nodes, process) > 0) return false;
      const bool is_added = std::ranges::count(initial_nodes, process) == 0;
      return is_added ? node->starts_size() > 1 : Epoch{node->start_epoch()} > healthy_epoch_;
    });
  };
  EXPECT_TRUE(co_await simulator_.WaitUntil(
      [&] { return (are_failures_in_map() && AreAllGroupsAvailable(map)) || has_third_failure(); },
      3min));
  if (!has_third_failure()) simulator_.driver().ReachTracePoint("fault.availability_checked");
  if (random_.DrawInteger(4) == 0) co_await simulator_.driver().Sleep(kMoveTimeout);
  co_await RestartServersAfterDelay();
  co_await tasks.Join();
}

Task<std::vector<SimulatedProcess*>> FaultInjector::WaitForMove() {
  std::vector<SimulatedProcess*> processes;
  const MapFollower::Subscription subscription =
      cluster_.follower().Subscribe([&](const MapChange& change) {
        for (const GroupId group_id : change.group_ids) {
          const ReplicaGroup* group = cluster_.map().FindGroup(group_id);
          if (group == nullptr || group->former_node_ids == GroupMembers(group->member_count()))
            continue;
          processes.clear();
          for (const auto& [node_id, node] : cluster_.map().nodes()) {
            if (group->HasMember(node_id) || group->HasFormerMember(node_id))
              processes.push_back(&cluster_.GetProcess(node_id));
          }
        }
      });
  const bool has_moved =
      co_await simulator_.WaitUntil([&] { return !processes.empty(); }, kMoveTimeout);
  co_return has_moved ? processes : nodes_;
}

}  // namespace epochfs
