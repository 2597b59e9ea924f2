#include "map/server/shard_assigner.h"

#include "base/log.h"
#include "base/metrics.h"

namespace epochfs {
namespace {

// How long an unassigned shard waits for a server of its own before it shares one.
constexpr Duration kStartupGrace = 3s;
// How long a failover waits for a standby that is neither stable nor down. Any other successor has
// to restore a checkpoint. A standby that has failed with the active server is down well before.
constexpr Duration kMaxStandbyWait = kMetadataHeartbeatTiming.timeout;
constexpr Duration kMinSlowMoveInterval = 10min;
constexpr int kRoleCountTolerance = 1;

const Counter kAssignmentCount("epochfs_map_shard_takeovers_total",
                               "Assignments of a shard to a new writer.");

void SetRole(const pb::MetadataServerInfo& server, pb::ShardAssignment::Server& role) {
  role.set_name(server.name());
  role.set_address(server.address());
  role.set_instance_id(server.instance_id());
}

bool HasWritableGroup(const ClusterMap& map) {
  return std::ranges::any_of(map.groups(PoolId::kMetadata),
                             [&](const ReplicaGroup& group) { return map.IsGroupWritable(group); });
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
  serving_.RemoveInstance(InstanceId{server.instance_id()});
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
  serving_.RemoveInstance(InstanceId{server.instance_id()});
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
  serving_.Update(editor_.map(), HasWritableGroup(editor_.map()), detector_.observed_time());
  CountLoads();
  for (const pb::ShardAssignment& shard : editor_.map().shards()) ReconcileActive(shard);
  for (const pb::ShardAssignment& shard : editor_.map().shards()) ReconcileStandby(shard);
}

bool ShardAssigner::IsStandbyCatchingUp(const pb::ShardAssignment& shard) const {
  const pb::ShardReport* report =
      serving_.FindReport(shard.standby().instance_id(), shard.shard_id(), 0);
  return FindUpServer(shard.standby()) != nullptr && (report == nullptr || !report->is_ready());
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
  const bool is_ready = IsStable(standby) && !IsStandbyCatchingUp(shard) &&
                        serving_.GetFitness(standby->name()) < Fitness::kSuspect;
  return is_ready ? standby : nullptr;
}

bool ShardAssigner::SharesFailureDomain(const pb::ShardAssignment& shard,
                                        const Server& server) const {
  const ClusterMap::MetadataServers& servers = editor_.map().metadata_servers();
  const auto active = servers.find(shard.active().name());
  return active != servers.end() && active->second.failure_domain() == server.failure_domain();
}

ShardAssigner::Cost ShardAssigner::GetCost(const pb::ShardAssignment& shard, const Server& server,
                                           ShardRole role) {
  const ServerLoad load = loads_[server.name()];
  const bool is_standby = shard.standby().name() == server.name();
  const bool is_active_role = role == ShardRole::kActive;
  return {.fitness = serving_.GetFitness(server.name()),
          .needs_restore = is_active_role && !is_standby,
          .leaves_load_unbalanced = !is_active_role && !IsNeededForBalance(shard, server),
          .shares_failure_domain = SharesFailureDomain(shard, server),
          .is_slow = IsSlow(server.instance_id()),
          .active_count = is_active_role ? load.active_count : 0,
          .role_count = load.active_count + load.standby_count - (is_standby ? 1 : 0)};
}

const ShardAssigner::Server* ShardAssigner::ChooseServer(const pb::ShardAssignment& shard,
                                                         ShardRole role, bool should_be_stable) {
  const Server* best = nullptr;
  Cost best_cost;
  for (const auto& [name, server] : editor_.map().metadata_servers()) {
    if (name == shard.active().name() ||
        detector_.GetLiveness(InstanceId{server.instance_id()}) != Liveness::kAlive ||
        (should_be_stable && !IsStable(&server))) {
      continue;
    }
    if (const Cost cost = GetCost(shard, server, role); best == nullptr || cost < best_cost) {
      best = &server;
      best_cost = cost;
    }
  }
  return best;
}

bool ShardAssigner::IsNeededForBalance(const pb::ShardAssignment& shard, const Server& server) {
  if (!WouldBalanceLoad(shard, server)) return false;
  return !SharesFailureDomain(shard, server) ||
         std::ranges::none_of(editor_.map().shards(), [&](const pb::ShardAssignment& other) {
           return FindUpServer(other.active()) != nullptr && !SharesFailureDomain(other, server) &&
                  WouldBalanceLoad(other, server);
         });
}

bool ShardAssigner::WouldBalanceLoad(const pb::ShardAssignment& shard, const Server& server) {
  const bool should_leave_slow_server =
      IsSlow(shard.active().instance_id()) &&
      detector_.observed_time() >= shard_states_[shard.shard_id()].next_slow_move_time;
  const int active_count =
      loads_[shard.active().name()].active_count + (should_leave_slow_server ? 1 : 0);
  return loads_[server.name()].active_count + 1 < active_count && !IsSlow(server.instance_id()) &&
         serving_.GetFitness(server.name()) == Fitness::kHealthy;
}

bool ShardAssigner::IsStable(const Server* server) const {
  return server != nullptr && detector_.IsStable(InstanceId{server->instance_id()});
}

bool ShardAssigner::IsSlow(uint64_t server_instance_id) const {
  return slow_servers_.FindSlowness(InstanceId{server_instance_id}).has_value();
}

std::optional<Symptom> ShardAssigner::FindFault(const pb::ShardAssignment& shard) {
  const std::optional<Symptom> fault = serving_.FindFault(shard.active().name());
  // The cause of a stall may be in the shard, so the server's other shards stay.
  const pb::ShardReport* report = serving_.FindActiveReport(shard);
  if (fault == Symptom::kStalledShard &&
      (report == nullptr || GetShardStall(*report) < kStallLimit))
    return std::nullopt;
  if (IsPacketLoss(fault) &&
      shard_states_[shard.shard_id()].lossy_move_hold_down.IsRunning(detector_.observed_time())) {
    return std::nullopt;
  }
  return fault;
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
    const Server* server = ChooseServer(shard, ShardRole::kActive);
    if (server != nullptr &&
        (loads_[server->name()].active_count == 0 || detector_.observed_time() >= sharing_time_)) {
      SetActive(shard, *server, "it had no server");
    }
    return;
  }
  // Another server reports the writer's instance id if that writer has called its RequestTakeover.
  if (const pb::ShardReport* report = serving_.FindActiveReport(shard);
      report != nullptr && !report->is_ready()) {
    for (const auto& [name, server] : editor_.map().metadata_servers()) {
      if (name != shard.active().name() && server.is_up() && IsStable(&server) &&
          serving_.FindReport(server.instance_id(), shard.shard_id(), shard.writer_instance_id()) !=
              nullptr) {
        SetActive(shard, server, "that server has its newest replica");
        return;
      }
    }
  }
  const bool is_down = FindUpServer(shard.active()) == nullptr;
  if (const std::optional<Symptom> fault = FindFault(shard); is_down || fault) {
    FailOver(shard, fault);
    return;
  }
  shard_states_[shard.shard_id()].failure_time.reset();
  const Server* standby = FindReadyStandby(shard);
  const pb::ShardReport* report = serving_.FindActiveReport(shard);
  if (standby != nullptr && report != nullptr && report->is_ready() && serving_.has_all_reports() &&
      WouldBalanceLoad(shard, *standby)) {
    runtime_.ReachTracePoint("map.shard_moved");
    std::string reason = "that server has fewer shards";
    if (const auto slowness =
            slow_servers_.FindSlowness(InstanceId{shard.active().instance_id()})) {
      reason = fmt::format("its server is slow: {} has heartbeat_delay_ms={} median_ms={}",
                           shard.active().name(), slowness->latency / 1ms,
                           slowness->median_latency / 1ms);
      shard_states_[shard.shard_id()].next_slow_move_time =
          detector_.observed_time() + kMinSlowMoveInterval;
    }
    SetActive(shard, *standby, reason);
  }
}

void ShardAssigner::FailOver(const pb::ShardAssignment& shard, std::optional<Symptom> fault) {
  const Duration now = detector_.observed_time();
  ShardState& state = shard_states_[shard.shard_id()];
  if (!state.failure_time) state.failure_time = now;
  const Server* standby = FindUpServer(shard.standby());
  if (standby != nullptr && !IsStable(standby) && now < *state.failure_time + kMaxStandbyWait &&
      serving_.GetFitness(standby->name()) < Fitness::kSuspect) {
    return;
  }
  // A fault that has ended is no reason to restore a checkpoint, unless it may have been this one.
  const Server* successor = fault ? nullptr : FindReadyStandby(shard);
  if (successor == nullptr)
    successor = ChooseServer(shard, ShardRole::kActive, /*should_be_stable=*/true);
  // Any server is better than one that is down, but a faulty one may still serve in part.
  if (successor == nullptr ||
      (fault && serving_.GetFitness(successor->name()) >= Fitness::kSuspect))
    return;
  runtime_.ReachTracePoint("map.shard_failover");
  if (IsPacketLoss(fault)) state.lossy_move_hold_down.Restart(now);
  SetActive(shard, *successor,
            fault ? serving_.DescribeFault(shard.active().name(), *fault) : "its server is down");
}

void ShardAssigner::ReconcileStandby(const pb::ShardAssignment& shard) {
  if (shard.active().instance_id() == 0) return;
  const Server* standby = FindUpServer(shard.standby());
  const Server* best = ChooseServer(shard, ShardRole::kStandby);
  if (standby == nullptr) {
    if (best != nullptr || shard.standby().instance_id() != 0) SetStandby(shard, best);
    return;
  }
  // A new standby cannot catch up before the shard serves, and the current one may have the only
  // copy of batches that the storage nodes have lost.
  const pb::ShardReport* report = serving_.FindActiveReport(shard);
  if (report == nullptr || !report->is_ready()) return;
  if (!IsStable(best) || best == standby || FindUpServer(shard.active()) == nullptr) return;
  const Cost best_cost = GetCost(shard, *best, ShardRole::kStandby);
  if (best_cost.fitness >= Fitness::kSuspect || !serving_.has_all_reports()) return;
  // A new standby must restore a checkpoint, so a slightly smaller load is no reason for one, nor
  // is a suspicion or the stall of another shard.
  Cost cost = GetCost(shard, *standby, ShardRole::kStandby);
  cost.role_count -= kRoleCountTolerance;
  if (const auto fault = serving_.FindFault(standby->name());
      !fault || fault == Symptom::kStalledShard)
    cost.fitness = Fitness::kHealthy;
  Duration& next_slow_standby_time = shard_states_[shard.shard_id()].next_slow_standby_time;
  if (detector_.observed_time() < next_slow_standby_time) cost.is_slow = false;
  if (best_cost >= cost) return;
  if (cost.is_slow) next_slow_standby_time = detector_.observed_time() + kMinSlowMoveInterval;
  SetStandby(shard, best);
}

void ShardAssigner::SetActive(const pb::ShardAssignment& shard, const Server& server,
                              std::string_view reason) {
  LOG(kInfo, "assigning shard={} to {} because {}", shard.shard_id(), server.name(), reason);
  kAssignmentCount.Increment();
  shard_states_[shard.shard_id()].failure_time.reset();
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
