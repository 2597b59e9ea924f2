#include "map/server/health.h"

#include <fmt/format.h>

#include "base/size.h"
#include "map/health_problem.h"
#include "map/server/placement/placement_rules.h"
#include "map/server/placement/stray_replicas.h"

namespace epochfs {
namespace {

constexpr double kNearlyFullRatio = 0.75;

class ProblemList {
 public:
  void AddWarning(pb::HealthProblem::Code code, std::string message, std::string resolution) {
    Add(MakeHealthWarning(code, std::move(message), std::move(resolution)));
  }
  void AddError(pb::HealthProblem::Code code, std::string message, std::string resolution) {
    AddWarning(code, std::move(message), std::move(resolution));
    problems_.back().set_is_error(true);
  }
  void Add(const pb::HealthProblem& problem) { problems_.push_back(problem); }
  std::vector<pb::HealthProblem> TakeProblems() { return std::move(problems_); }

 private:
  std::vector<pb::HealthProblem> problems_;
};

std::string DescribeStartCommands(std::string_view name) {
  return fmt::format("`epochfs cluster start DIR {0}` or `systemctl start epochfs@{0}`", name);
}

bool IsNearlyFull(uint64_t used_bytes, uint64_t quota_bytes) {
  return quota_bytes > 0 &&
         static_cast<double>(used_bytes) >= kNearlyFullRatio * static_cast<double>(quota_bytes);
}

// Reports the replicas that the map counts, but that their node knows to be deficient.
void CheckReplicas(const std::string& node_name, const pb::StorageReport& report,
                   ProblemList& problems) {
  const auto add_warning = [&](pb::HealthProblem::Code code, std::string_view finding) {
    problems.AddWarning(
        code, fmt::format("storage node {} {}", node_name, finding),
        "they are copied from other replicas; if this persists, run `epochfs fsck`");
  };
  if (report.damaged_segment_count() > 0) {
    add_warning(pb::HealthProblem::SEGMENTS_DAMAGED,
                fmt::format("has {} damaged segments", report.damaged_segment_count()));
  } else if (report.has_unlocated_damage()) {
    add_warning(pb::HealthProblem::SEGMENTS_DAMAGED, "is scrubbing its disk for damaged records");
  }
  if (report.has_different_content()) {
    problems.AddWarning(
        pb::HealthProblem::SEGMENTS_DAMAGED,
        fmt::format("storage node {} and another member have replicas with different content",
                    node_name),
        "`epochfs fsck` names the files and nodes; restart the node that has another cluster's "
        "disk with an empty one");
  }
  if (report.incomplete_group_count() > 0) {
    add_warning(pb::HealthProblem::GROUPS_DEGRADED,
                fmt::format("lacks records in {} replica groups", report.incomplete_group_count()));
  }
}

// Reports a server that sends heartbeats but has not answered at its address. Returns whether it
// did.
template <typename ServerInfo>
bool CheckAddress(const ServerInfo& server, std::string_view role,
                  pb::HealthProblem::Code down_code, const FailureDetector& detector,
                  ProblemList& problems) {
  const InstanceId instance_id{server.instance_id()};
  if (detector.MayHaveExited(instance_id)) return false;
  const bool is_unreachable = detector.IsUnreachable(instance_id);
  if (!is_unreachable && !(server.is_up() && detector.IsAddressUnverified(instance_id)))
    return false;
  problems.AddWarning(
      is_unreachable ? down_code : pb::HealthProblem::REPORTS_MISSING,
      fmt::format("{} {} sends heartbeats, but does not answer at address={}", role, server.name(),
                  server.address()),
      "if this persists, check its `address` in epochfs.toml and its host's firewall");
  return true;
}

void CheckNodes(const ClusterMap& map, const ServerMonitor& monitor, ProblemList& problems) {
  const UsageTracker& usage = monitor.usage();
  if (!usage.HasAllReports(map)) {
    problems.AddWarning(pb::HealthProblem::REPORTS_MISSING,
                        "not every storage node has reported to this map leader yet",
                        "wait a few seconds");
  }
  for (const auto& [node_id, node] : map.nodes()) {
    const std::string& name = node.name();
    const uint64_t used_bytes = usage.GetReport(node_id).used_bytes();
    if (monitor.detector().IsDiskHung(InstanceId{node.instance_id()})) {
      problems.AddWarning(
          pb::HealthProblem::DISK_HUNG,
          fmt::format("storage node {} is down: a disk operation has been pending for over {} s",
                      name, kDiskHangTimeout / 1s),
          fmt::format("read its host's kernel log; if the disk has failed: `epochfs node lost {}`",
                      name));
      continue;
    }
    if (CheckAddress(node, "storage node", pb::HealthProblem::NODE_DOWN, monitor.detector(),
                     problems))
      continue;
    const uint64_t capacity_bytes = used_bytes + usage.GetReport(node_id).available_bytes();
    if (node.membership() != pb::NodeInfo::IN && map.CountGroupsNeedingNode(node_id) == 0) {
      continue;  // Its data has three replicas elsewhere.
    }
    if (!node.is_up()) {
      problems.AddWarning(pb::HealthProblem::NODE_DOWN,
                          fmt::format("storage node {} is down", name),
                          fmt::format("{}; if its disk is gone: `epochfs node lost {}`",
                                      DescribeStart(name), name));
    } else if (node.membership() == pb::NodeInfo::DRAINING) {
      problems.AddWarning(
          pb::HealthProblem::NODE_DRAINING,
          fmt::format("storage node {} is draining; {} groups remain", name,
                      map.CountGroupsNeedingNode(node_id)),
          fmt::format("wait, then `epochfs node remove {0}`; to cancel: `epochfs node add {0}`",
                      name));
    } else if (node.is_full() || IsNearlyFull(used_bytes, capacity_bytes)) {
      problems.AddWarning(
          node.is_full() ? pb::HealthProblem::NODE_FULL : pb::HealthProblem::NODE_NEARLY_FULL,
          fmt::format("storage node {} is {}full: {} of {}; file data cannot use the part that is "
                      "reserved for repair, metadata and compaction",
                      name, node.is_full() ? "" : "nearly ", FormatSize(used_bytes),
                      FormatSize(capacity_bytes)),
          fmt::format("check that no other data fills its disk; then delete files, or {}",
                      kAddStorageAdvice));
    }
    CheckReplicas(name, usage.GetReport(node_id), problems);
  }
}

void CheckLatencies(const ClusterMap& map, const ServerMonitor& monitor, ProblemList& problems) {
  const auto describe_slowness = [](const Slowness& slowness) {
    return fmt::format("take {:.1f} ms; the median of its peers is {:.1f} ms",
                       slowness.latency / 1.0ms, slowness.median_latency / 1.0ms);
  };
  const auto check_server = [&](std::string_view role, const auto& server,
                                const SlownessDetector& slow_disks, std::string_view replacement) {
    const InstanceId instance_id{server.instance_id()};
    if (!server.is_up()) return;
    if (const auto slowness = slow_disks.FindSlowness(instance_id)) {
      problems.AddWarning(pb::HealthProblem::DISK_SLOW,
                          fmt::format("{} {} is slow: its disk operations {}", role, server.name(),
                                      describe_slowness(*slowness)),
                          fmt::format("check its disk; to replace it: {}", replacement));
    }
    if (const auto slowness = monitor.slow_servers().FindSlowness(instance_id)) {
      problems.AddWarning(pb::HealthProblem::SERVER_SLOW,
                          fmt::format("{} {} is slow: its heartbeats {}", role, server.name(),
                                      describe_slowness(*slowness)),
                          "check its host's CPU load, steal time and network");
    }
  };
  for (const auto& [name, server] : map.metadata_servers()) {
    check_server("metadata server", server, monitor.slow_metadata_disks(),
                 "restart the server with an empty one");
  }
  for (const auto& [node_id, node] : map.nodes()) {
    check_server("storage node", node, monitor.slow_disks(),
                 fmt::format("`epochfs node drain {}`", node.name()));
  }
}

// Checks either the coded groups or the others.
void CheckGroups(const ClusterMap& map, bool is_coded, ProblemList& problems) {
  const char* const unavailable_state = is_coded ? "coded groups have too few trusted members"
                                                 : "replica groups have no trusted member";
  size_t degraded_count = 0;
  size_t unavailable_count = 0;
  absl::btree_set<std::string> awaited_names;
  absl::btree_set<std::string> damaged_names;  // One member of each unrecoverable group.
  map.ForEachGroup([&](const ReplicaGroup& group) {
    if (group.is_coded() != is_coded) return;
    const size_t replica_count = map.CountAvailableReplicas(group);
    if (replica_count == group.member_count()) return;
    const bool is_readable =
        (is_coded ? map.CountReadableFragments(group) : replica_count) >= group.min_source_count();
    ++(is_readable ? degraded_count : unavailable_count);
    bool needs_acceptance = !map.IsGroupRecoverable(group);
    for (const NodeId node_id :
         absl::btree_set<NodeId>(group.node_ids.begin(), group.node_ids.end())) {
      const pb::NodeInfo& node = *map.FindNode(node_id);
      if (node.is_up() && std::exchange(needs_acceptance, false)) damaged_names.insert(node.name());
    }
    if (is_readable) return;
    if (AreAllMembersLost(map, group)) {
      damaged_names.insert(map.FindNode(std::ranges::min(group.node_ids))->name());
    }
    for (const pb::NodeInfo* node : ListAwaitedNodes(map, group))
      awaited_names.insert(node->name());
  });
  if (degraded_count > 0 && is_coded) {
    problems.AddWarning(pb::HealthProblem::GROUPS_DEGRADED,
                        fmt::format("{} coded groups lack a current member", degraded_count),
                        fmt::format("wait with `epochfs status --wait`: repair is automatic while "
                                    "a further failure domain has "
                                    "space, and starts at once after `epochfs node lost NAME`; if "
                                    "fewer domains remain than a group has members, {}",
                                    kAddStorageAdvice));
  } else if (degraded_count > 0) {
    problems.AddWarning(
        pb::HealthProblem::GROUPS_DEGRADED,
        fmt::format("{} replica groups have fewer than three current replicas", degraded_count),
        "wait with `epochfs status --wait`: repair is automatic while three failure domains have "
        "space");
  }
  if (awaited_names.empty() && !damaged_names.empty()) {
    problems.AddError(
        pb::HealthProblem::GROUPS_UNAVAILABLE,
        fmt::format("{} {}, and their disks failed the check or are lost", unavailable_count,
                    unavailable_state),
        fmt::format("check that the nodes have their latest data directories; then `epochfs node "
                    "accept-loss {}`, and `epochfs fsck`",
                    fmt::join(damaged_names, "`, `epochfs node accept-loss ")));
  } else if (unavailable_count > 0) {
    problems.AddError(
        pb::HealthProblem::GROUPS_UNAVAILABLE,
        fmt::format("{} {} that {} up", unavailable_count, unavailable_state,
                    is_coded ? "are" : "is"),
        awaited_names.empty()
            ? "wait for the members to catch up; if this persists, run `epochfs fsck`"
            : fmt::format("start {}; for each one whose disk is gone: `epochfs node lost NAME`",
                          fmt::join(awaited_names, ", ")));
  }
}

void CheckHolders(const ClusterMap& map, ProblemList& problems) {
  const std::vector<std::string> names = ListAbsentHolders(map);
  if (names.empty()) return;
  problems.AddError(
      pb::HealthProblem::GROUPS_UNAVAILABLE,
      "after the forced restore, storage nodes that are down may have the only replicas of a group",
      fmt::format("start {}; for each one whose disk is gone: `epochfs node lost NAME`",
                  fmt::join(names, ", ")));
}

void CheckFailureDomains(const ClusterMap& map, ProblemList& problems) {
  size_t group_count = 0;
  absl::btree_set<std::string> domains;
  map.ForEachGroup([&](const ReplicaGroup& group) {
    for (size_t index = 0; index < group.member_count(); ++index) {
      if (!SharesFailureDomain(map, group, index)) continue;
      ++group_count;
      domains.insert(map.FindNode(group.node_ids[index])->failure_domain());
      break;
    }
  });
  if (group_count == 0) return;
  problems.AddWarning(
      pb::HealthProblem::GROUPS_DEGRADED,
      fmt::format("{} replica groups have several members in one failure domain: {}", group_count,
                  fmt::join(domains, ", ")),
      "wait with `epochfs status --wait`: they move while three failure domains have space");
}

// Returns the nodes of the pool whose return may give it space.
std::vector<std::string_view> ListDownNodes(const ClusterMap& map, PoolId pool_id) {
  std::vector<std::string_view> names;
  for (const pb::NodeInfo* node : map.ListPoolNodes(pool_id)) {
    if (!node->is_up() && !node->is_lost() && node->membership() != pb::NodeInfo::DRAINING)
      names.push_back(node->name());
  }
  return names;
}

void CheckPools(const ClusterMap& map, const UsageTracker& usage, ProblemList& problems) {
  for (const PoolId pool_id : kAllPools) {
    const pb::PoolInfo& pool = map.pool(pool_id);
    const std::string_view name = GetPoolName(pool_id);
    const uint64_t used_bytes = usage.GetPoolBytes(pool_id);
    const bool is_near_quota = IsNearlyFull(used_bytes, pool.quota_bytes());
    if (const auto down_names = ListDownNodes(map, pool_id);
        pool.is_full() && !is_near_quota && !down_names.empty()) {
      problems.AddWarning(pb::HealthProblem::POOL_FULL,
                          fmt::format("pool {} is full at {}, without the nodes that are down: {}",
                                      name, FormatSize(used_bytes), fmt::join(down_names, ", ")),
                          fmt::format("start them, delete files, or {}", kAddStorageAdvice));
    } else if (pool.is_full() || is_near_quota) {
      problems.AddWarning(
          pool.is_full() ? pb::HealthProblem::POOL_FULL : pb::HealthProblem::POOL_NEARLY_FULL,
          fmt::format("pool {} is {}full at {}", name, pool.is_full() ? "" : "nearly ",
                      FormatSize(used_bytes)),
          fmt::format("{}, or {}",
                      pool_id == PoolId::kFeed ? "let the consumers of `epochfs feed list` catch up"
                                               : "delete files",
                      is_near_quota ? fmt::format("`epochfs pool set-quota {} SIZE`", name)
                                    : std::string(kAddStorageAdvice)));
    }
    const bool is_writable = std::ranges::any_of(
        map.groups(pool_id), [&](const ReplicaGroup& group) { return map.IsGroupWritable(group); });
    if (!is_writable && !pool.is_full()) {
      problems.AddError(
          pb::HealthProblem::POOL_UNWRITABLE,
          fmt::format("pool {} has no writable replica group", name),
          "start storage nodes in three failure domains: " + DescribeStartCommands("NAME"));
    }
  }
}

void CheckShards(const ClusterMap& map, const ServerMonitor& monitor, ProblemList& problems) {
  const ShardAssigner& assigner = monitor.shard_assigner();
  for (const auto& [name, server] : map.metadata_servers()) {
    if (CheckAddress(server, "metadata server", pb::HealthProblem::METADATA_SERVER_DOWN,
                     monitor.detector(), problems) ||
        server.is_up())
      continue;
    problems.AddWarning(
        pb::HealthProblem::METADATA_SERVER_DOWN, fmt::format("metadata server {} is down", name),
        fmt::format("{}; to remove it: `epochfs node remove {}`", DescribeStart(name), name));
  }
  for (const pb::HealthProblem& problem : assigner.serving().ListProblems()) problems.Add(problem);
  for (const pb::ShardAssignment& shard : map.shards()) {
    const auto server = map.metadata_servers().find(shard.active().name());
    const pb::ShardReport* report = assigner.serving().FindActiveReport(shard);
    if (server == map.metadata_servers().end() || !server->second.is_up()) {
      problems.AddError(pb::HealthProblem::SHARD_UNASSIGNED,
                        fmt::format("shard {} has no running server", shard.shard_id()),
                        "start a metadata server: " + DescribeStartCommands("NAME"));
    } else if (report == nullptr || !report->is_ready()) {
      problems.AddError(
          pb::HealthProblem::SHARD_RECOVERING,
          fmt::format("shard {} is recovering on {}", shard.shard_id(), server->first),
          "wait; if this persists, read that server's log");
    } else {
      for (const pb::HealthProblem& problem : report->problems()) problems.Add(problem);
      if (const Duration stall = GetShardStall(*report); stall >= kStallLimit) {
        problems.AddWarning(
            pb::HealthProblem::SHARD_STALLED,
            fmt::format("shard {} has waited {} s for its {} on {}", shard.shard_id(), stall / 1s,
                        report->journal_stall_ms() * 1ms == stall ? "journal" : "checkpoint",
                        server->first),
            "resolve the other problems; if there are none, read that server's log");
      }
      if (assigner.IsStandbyCatchingUp(shard)) {
        problems.AddWarning(
            pb::HealthProblem::STANDBY_CATCHING_UP,
            fmt::format("the standby of shard {} is catching up on {}", shard.shard_id(),
                        shard.standby().name()),
            fmt::format("before you stop {}: `epochfs status --wait`", shard.active().name()));
      }
    }
  }
}

}  // namespace

std::string DescribeStart(std::string_view name) {
  return "start it: " + DescribeStartCommands(name);
}

std::vector<pb::HealthProblem> FindHealthProblems(const ClusterMap& map,
                                                  const std::string& halt_reason,
                                                  const ServerMonitor& monitor) {
  ProblemList problems;
  if (!halt_reason.empty()) {
    problems.AddError(pb::HealthProblem::ETCD_STATE_LOST, "etcd has lost state: " + halt_reason,
                      "with the storage nodes running: `epochfs map restore`");
  } else {
    CheckShards(map, monitor, problems);
    CheckPools(map, monitor.usage(), problems);
    for (const bool is_coded : {false, true}) CheckGroups(map, is_coded, problems);
    CheckHolders(map, problems);
    CheckFailureDomains(map, problems);
    CheckNodes(map, monitor, problems);
    CheckLatencies(map, monitor, problems);
    for (const pb::HealthProblem& problem : monitor.ListHeartbeatProblems()) problems.Add(problem);
  }
  return problems.TakeProblems();
}

}  // namespace epochfs
