#include "map/server/shard_assigner.h"

#include "base/log.h"
#include "base/metrics.h"

namespace epochfs {
namespace {

// How long an unassigned shard waits for a server of its own before it shares one.
constexpr Duration kStartupGrace = 3s;
constexpr Duration kJournalStallTimeout = 10s;
constexpr Duration kStallExclusion = 2min;
constexpr Duration kMinSlowMoveInterval = 10min;
constexpr int kRoleCountTolerance = 1;

const Counter kAssignmentCount("epochfs_map_shard_takeovers_total",
                               "Assignments of a shard to a new writer.");

void SetRole(const pb::MetadataServerInfo& server, pb::ShardAssignment::Server& role) {
  role.set_name(server.name());
  role.set_address(server.address());
  role.set_instance_id(server.instance_id());
}

}  // namespace

Status ShardAssigner::StartServer(const pb::StartMetadataServerRequest& request,
                                  InstanceId instance_id) {
  const ClusterMap::MetadataServers& servers = editor_.map().metadata_servers();
  if (!servers.contains(request.name()) && servers.size() >= kMaxShardCount) {
    return MakeError(ErrorCode::kTooLarge, "the cluster has its limit of {} metadata servers",
                     kMaxShardCount);
  }
  Server& server = editor_.EditMetadataServer(request.name());
  editor_.Blocklist(InstanceId{server.instance_id()});
  reports_.erase(InstanceId{server.instance_id()});
  server.set_address(request.address());
  server.set_software_version(request.software_version());
  server.set_failure_domain(request.failure_domain().empty() ? request.name()
                                                             : request.failure_domain());
  server.set_instance_id(ToInteger(instance_id));
  server.set_is_up(true);
  for (const pb::ShardAssignment& shard : editor_.map().shards()) {
    if (shard.standby().name() == server.name()) SetStandby(shard, &server);
    if (shard.active().name() != server.name()) continue;
    // The restarted server may have to restore a checkpoint, so a ready standby is faster.
    const Server* standby = FindReadyStandby(shard);
    SetActive(shard, standby != nullptr ? *standby : server, "its server restarted");
  }
  return {};
}

Status ShardAssigner::RemoveServer(const std::string& name) {
  CountLoads();
  const Server& server = editor_.map().metadata_servers().at(name);
  if (server.is_up() || loads_[name].active_count > 0) {
    return MakeError(ErrorCode::kBusy,
                     "metadata server {} is up or has a shard; stop it and wait for the failover",
                     name);
  }
  editor_.Blocklist(InstanceId{server.instance_id()});
  reports_.erase(InstanceId{server.instance_id()});
  editor_.RemoveMetadataServer(name);
  return {};
}

void ShardAssigner::RestartWriters(std::string_view reason) {
  for (const pb::ShardAssignment& shard : editor_.map().shards()) {
    if (const Server* server = FindUpServer(shard.active())) SetActive(shard, *server, reason);
  }
}

void ShardAssigner::Reconcile() {
  UpdateLiveness();
  CountLoads();
  for (const pb::ShardAssignment& shard : editor_.map().shards()) ReconcileActive(shard);
  for (const pb::ShardAssignment& shard : editor_.map().shards()) ReconcileStandby(shard);
}

const pb::ShardReport* ShardAssigner::FindActiveReport(const pb::ShardAssignment& shard) const {
  return FindReport(shard.active().instance_id(), shard.shard_id(), shard.writer_instance_id());
}

bool ShardAssigner::IsStandbyCatchingUp(const pb::ShardAssignment& shard) const {
  const pb::ShardReport* report = FindReport(shard.standby().instance_id(), shard.shard_id(), 0);
  return FindUpServer(shard.standby()) != nullptr && (report == nullptr || !report->is_ready());
}

const pb::ShardReport* ShardAssigner::FindReport(uint64_t server_instance_id, uint32_t shard_id,
                                                 uint64_t writer_instance_id) const {
  const auto entry = reports_.find(InstanceId{server_instance_id});
  if (entry == reports_.end()) return nullptr;
  for (const pb::ShardReport& report : entry->second) {
    if (report.shard_id() == shard_id && report.writer_instance_id() == writer_instance_id) {
      return &report;
    }
  }
  return nullptr;
}

const ShardAssigner::Server* ShardAssigner::FindUpServer(
    const pb::ShardAssignment::Server& role) const {
  const ClusterMap::MetadataServers& servers = editor_.map().metadata_servers();
  const auto entry = servers.find(role.name());
  return entry != servers.end() && entry->second.is_up() ? &entry->second : nullptr;
}

const ShardAssigner::Server* ShardAssigner::FindReadyStandby(
    const pb::ShardAssignment& shard) const {
  const Server* standby = FindUpServer(shard.standby());
  return IsStable(standby) && !IsStandbyCatchingUp(shard) ? standby : nullptr;
}

ShardAssigner::Cost ShardAssigner::GetCost(const pb::ShardAssignment& shard, const Server& server) {
  const Server* active = FindUpServer(shard.active());
  const ServerLoad load = loads_[server.name()];
  const int other_standby_count =
      load.standby_count - (shard.standby().name() == server.name() ? 1 : 0);
  return {.leaves_load_unbalanced = !WouldBalanceLoad(shard, server),
          .shares_failure_domain =
              active != nullptr && active->failure_domain() == server.failure_domain(),
          .active_count = active == nullptr ? load.active_count : 0,
          .role_count = load.active_count + other_standby_count};
}

const ShardAssigner::Server* ShardAssigner::ChooseServer(const pb::ShardAssignment& shard) {
  const Server* best = nullptr;
  Cost best_cost;
  for (const auto& [name, server] : editor_.map().metadata_servers()) {
    if (name == shard.active().name() ||
        detector_.GetLiveness(InstanceId{server.instance_id()}) != Liveness::kAlive) {
      continue;
    }
    if (const Cost cost = GetCost(shard, server); best == nullptr || cost < best_cost) {
      best = &server;
      best_cost = cost;
    }
  }
  return best;
}

bool ShardAssigner::WouldBalanceLoad(const pb::ShardAssignment& shard, const Server& server) {
  const bool should_leave_slow_server =
      IsSlow(shard.active().instance_id()) &&
      detector_.observed_time() >= next_slow_move_times_[shard.shard_id()];
  const int active_count =
      loads_[shard.active().name()].active_count + (should_leave_slow_server ? 1 : 0);
  const auto stall = stalls_.find(server.name());
  return loads_[server.name()].active_count + 1 < active_count && !IsSlow(server.instance_id()) &&
         (stall == stalls_.end() || detector_.observed_time() >= stall->second);
}

bool ShardAssigner::IsStable(const Server* server) const {
  return server != nullptr && detector_.IsStable(InstanceId{server->instance_id()});
}

bool ShardAssigner::IsSlow(uint64_t server_instance_id) const {
  return slow_servers_.FindSlowness(InstanceId{server_instance_id}).has_value();
}

bool ShardAssigner::IsServerAtFaultForStall(const pb::ShardAssignment& shard) const {
  const pb::ShardReport* report = FindActiveReport(shard);
  if (report == nullptr || report->journal_stall_ms() * 1ms < kJournalStallTimeout ||
      editor_.map().ChooseWritableGroup(runtime_, PoolId::kMetadata) == nullptr) {
    return false;
  }
  // If the journals on all other servers stall too, storage is at fault and a failover is useless.
  bool has_stalled_peer = false;
  for (const pb::ShardAssignment& other : editor_.map().shards()) {
    const pb::ShardReport* other_report = FindActiveReport(other);
    if (other_report == nullptr || other.active().name() == shard.active().name()) continue;
    if (other_report->journal_stall_ms() * 1ms < kJournalStallTimeout / 2) return true;
    has_stalled_peer = true;
  }
  return !has_stalled_peer;
}

void ShardAssigner::UpdateLiveness() {
  for (const auto& [name, server] : editor_.map().metadata_servers()) {
    const Liveness liveness = detector_.GetLiveness(InstanceId{server.instance_id()});
    const bool is_up = liveness == Liveness::kAlive;
    if (is_up) sharing_time_ = std::min(sharing_time_, detector_.observed_time() + kStartupGrace);
    if (liveness == Liveness::kUnknown || server.is_up() == is_up) continue;
    LOG(kInfo, "metadata server {} is {}", name, is_up ? "up" : "down");
    editor_.EditMetadataServer(name).set_is_up(is_up);
  }
}

void ShardAssigner::CountLoads() {
  loads_.clear();
  for (const pb::ShardAssignment& shard : editor_.map().shards()) {
    ++loads_[shard.active().name()].active_count;
    ++loads_[shard.standby().name()].standby_count;
  }
}

void ShardAssigner::ReconcileActive(const pb::ShardAssignment& shard) {
  if (shard.active().instance_id() == 0) {
    const Server* server = ChooseServer(shard);
    if (server != nullptr &&
        (loads_[server->name()].active_count == 0 || detector_.observed_time() >= sharing_time_)) {
      SetActive(shard, *server, "it had no server");
    }
    return;
  }
  // Another server reports the writer's instance id if that writer has called its RequestTakeover.
  if (const pb::ShardReport* report = FindActiveReport(shard);
      report != nullptr && !report->is_ready()) {
    for (const auto& [name, server] : editor_.map().metadata_servers()) {
      if (name != shard.active().name() && server.is_up() && IsStable(&server) &&
          FindReport(server.instance_id(), shard.shard_id(), shard.writer_instance_id()) !=
              nullptr) {
        SetActive(shard, server, "that server has its newest replica");
        return;
      }
    }
  }
  const bool is_down = FindUpServer(shard.active()) == nullptr;
  if (is_down || IsServerAtFaultForStall(shard)) {
    const Server* successor = FindUpServer(shard.standby());
    if (successor == nullptr) successor = ChooseServer(shard);
    if (!IsStable(successor)) return;
    runtime_.ReachTracePoint("map.shard_failover");
    if (!is_down) stalls_[shard.active().name()] = detector_.observed_time() + kStallExclusion;
    SetActive(shard, *successor, is_down ? "its server is down" : "its journal has stalled");
    return;
  }
  const Server* standby = FindReadyStandby(shard);
  const pb::ShardReport* report = FindActiveReport(shard);
  if (standby != nullptr && report != nullptr && report->is_ready() &&
      WouldBalanceLoad(shard, *standby)) {
    runtime_.ReachTracePoint("map.shard_moved");
    const bool is_slow = IsSlow(shard.active().instance_id());
    if (is_slow) {
      next_slow_move_times_[shard.shard_id()] = detector_.observed_time() + kMinSlowMoveInterval;
    }
    SetActive(shard, *standby, is_slow ? "its server is slow" : "that server has fewer shards");
  }
}

void ShardAssigner::ReconcileStandby(const pb::ShardAssignment& shard) {
  if (shard.active().instance_id() == 0) return;
  const Server* standby = FindUpServer(shard.standby());
  const Server* best = ChooseServer(shard);
  if (standby == nullptr) {
    if (best != nullptr || shard.standby().instance_id() != 0) SetStandby(shard, best);
    return;
  }
  // A new standby cannot catch up before the shard serves, and the current one may have the only
  // copy of batches that the storage nodes have lost.
  const pb::ShardReport* report = FindActiveReport(shard);
  if (report == nullptr || !report->is_ready()) return;
  // A new standby must restore a checkpoint, so a slightly smaller load is no reason for one.
  if (best == nullptr || FindUpServer(shard.active()) == nullptr) return;
  const Cost best_cost = GetCost(shard, *best);
  Cost cost = GetCost(shard, *standby);
  cost.role_count -= kRoleCountTolerance;
  if (best_cost < cost) SetStandby(shard, best);
}

void ShardAssigner::SetActive(const pb::ShardAssignment& shard, const Server& server,
                              std::string_view reason) {
  LOG(kInfo, "assigning shard={} to {} because {}", shard.shard_id(), server.name(), reason);
  kAssignmentCount.Increment();
  // The previous server has the shard's state on its disk, which makes it the best standby.
  if (shard.standby().name() == server.name()) SetStandby(shard, FindUpServer(shard.active()));
  editor_.Blocklist(InstanceId{shard.writer_instance_id()});
  pb::ShardAssignment& edited = editor_.EditShard(ShardId{shard.shard_id()});
  SetRole(server, *edited.mutable_active());
  edited.set_writer_instance_id(ToInteger(editor_.AllocateInstanceId()));
  edited.set_takeover_epoch(editor_.next_epoch());
  CountLoads();
}

void ShardAssigner::SetStandby(const pb::ShardAssignment& shard, const Server* server) {
  pb::ShardAssignment& edited = editor_.EditShard(ShardId{shard.shard_id()});
  edited.clear_standby();
  if (server != nullptr) SetRole(*server, *edited.mutable_standby());
  CountLoads();
}

}  // namespace epochfs
