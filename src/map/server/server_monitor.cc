#include "map/server/server_monitor.h"

#include <absl/container/flat_hash_set.h>

#include "map/health_problem.h"
#include "map/server/placement/stray_replicas.h"
#include "map/server/storage_membership.h"

namespace epochfs {
namespace {

constexpr size_t kMaxStartRequestSize = kKiB;
constexpr Duration kNetworkFaultWindow = 1min;
// Longer than a server needs to find a new leader beside two silent map servers.
constexpr Duration kMinPartitionDuration = 5s;
// The further time in which other servers can show that the leader is at fault.
constexpr Duration kPartitionGrace = 2s;
// For a server that is down because of such a partition.
constexpr Duration kPartitionProbeInterval = 1s;
// Fewer affected failure domains are more likely at fault themselves than the leader is.
constexpr size_t kMinAffectedDomainCount = 2;
constexpr size_t kAffectedDomainDivisor = 3;
// In different failure domains, so that one of them survives the loss of any two hosts.
constexpr size_t kFallbackWitnessCount = 3;
// Above the heartbeat timeout of a metadata server, so that slowness alone fails no check.
constexpr Duration kAddressCheckTimeout = 2s;
// A node repeats that report every second.
constexpr Duration kMaxOtherHistoryReportAge = 30s;

constexpr HeartbeatTiming GetHeartbeatTiming(NodeId node_id) {
  return node_id == NodeId{} ? kMetadataHeartbeatTiming : kStorageHeartbeatTiming;
}

InstanceId GetMetadataInstanceId(const ClusterMap& map, const std::string& name) {
  const auto entry = map.metadata_servers().find(name);
  return InstanceId{entry == map.metadata_servers().end() ? 0 : entry->second.instance_id()};
}

}  // namespace

ServerMonitor::ServerMonitor(const RpcClient& rpc, Committer& committer, KeyService& keys,
                             const ServerOptions& server_options, const MapServerOptions& options,
                             const LeaderWatcher& watcher)
    : rpc_(rpc),
      committer_(committer),
      keys_(keys),
      editor_(committer.editor()),
      server_options_(server_options),
      watcher_(watcher),
      storage_controller_(rpc.runtime(), editor_, detector_, options),
      shard_assigner_(rpc.runtime(), editor_, detector_, slow_servers_) {}

template <typename Request>
Status ServerMonitor::ValidateStart(const Request& request, InstanceId instance_id,
                                    InstanceId previous_id) {
  if (request.name().empty() || request.address().empty() || instance_id == InstanceId{} ||
      request.ByteSizeLong() > kMaxStartRequestSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a start request needs an instance id, a name and an address, within {} bytes",
                     kMaxStartRequestSize);
  }
  RETURN_IF_ERROR(committer_.CheckNotBehind(Epoch{request.persisted_epoch()}));
  if (instance_id < previous_id || editor_.map().IsBlocklisted(instance_id)) {
    return MakeError(ErrorCode::kBlocklisted, "instance_id={} of {} has been superseded",
                     instance_id, request.name());
  }
  return {};
}

template <typename Info>
void ServerMonitor::AddServer(const Info& info, NodeId node_id) {
  const InstanceId instance_id{info.instance_id()};
  servers_[instance_id] = {.node_id = node_id,
                           .name = info.name(),
                           .address = info.address(),
                           .failure_domain = info.failure_domain()};
  detector_.Add(instance_id, GetHeartbeatTiming(node_id), info.failure_domain());
}

void ServerMonitor::RemoveServer(InstanceId instance_id) {
  servers_.erase(instance_id);
  detector_.Remove(instance_id);
  slow_disks_.Remove(instance_id);
  slow_metadata_disks_.Remove(instance_id);
  slow_servers_.Remove(instance_id);
}

Task<> ServerMonitor::Run() {
  for (const auto& [node_id, node] : editor_.map().nodes()) AddServer(node, node_id);
  for (const auto& [name, server] : editor_.map().metadata_servers()) AddServer(server, NodeId{});
  for (const auto& [id, server] : servers_) detector_.MarkInherited(id);
  ProbeLateServers();
  while (true) {
    const TimePoint sleep_start_time = rpc_.runtime().GetTime();
    co_await rpc_.runtime().Sleep(FailureDetector::kTickInterval);
    detector_.Tick(rpc_.runtime().GetTime() - sleep_start_time);
    ProbeLateServers();
    TrackMissingHeartbeats();
    for (const InstanceId id : detector_.TakeAddressesToCheck()) probes_.Spawn(CheckAddress(id));
    if (detector_.observed_time() % SlownessDetector::kWindowDuration == 0s) {
      slow_disks_.EndWindow();
      slow_metadata_disks_.EndWindow();
      slow_servers_.EndWindow();
    }
    Reconcile();
  }
}

Task<Result<pb::StartServerResponse>> ServerMonitor::HandleStorageStart(
    const CallContext& context, const pb::StartStorageNodeRequest& request) {
  const pb::NodeInfo* previous = editor_.map().FindNodeByName(request.name());
  const InstanceId previous_id{previous == nullptr ? 0 : previous->instance_id()};
  CO_RETURN_IF_ERROR(ValidateStart(request, context.instance_id, previous_id));
  keys_.ApplyStorageStart(request);
  if (!servers_.contains(context.instance_id)) {
    CO_ASSIGN_OR_RETURN(const NodeId node_id,
                        StartStorageNode(editor_, request, context.instance_id));
    RemoveServer(previous_id);
    AddServer(*editor_.map().FindNode(node_id), node_id);
    servers_.at(context.instance_id).is_starting = true;
    detector_.RecordHeartbeat(context.instance_id);
  }
  pb::StartServerResponse response;
  response.set_node_id(ToInteger(servers_.at(context.instance_id).node_id));
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  response.set_epoch(ToInteger(committer_.committed_map().epoch()));
  co_return response;
}

Task<Result<pb::StartServerResponse>> ServerMonitor::HandleMetadataStart(
    const CallContext& context, const pb::StartMetadataServerRequest& request) {
  const InstanceId previous_id = GetMetadataInstanceId(editor_.map(), request.name());
  CO_RETURN_IF_ERROR(ValidateStart(request, context.instance_id, previous_id));
  keys_.ApplyStoredRevocations(request.revocations());
  if (!servers_.contains(context.instance_id)) {
    CO_RETURN_IF_ERROR(shard_assigner_.StartServer(request, context.instance_id));
    RemoveServer(previous_id);
    AddServer(editor_.map().metadata_servers().at(request.name()), NodeId{});
    servers_.at(context.instance_id).is_starting = true;
    detector_.RecordHeartbeat(context.instance_id);
    shard_assigner_.Reconcile();
  }
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  pb::StartServerResponse response;
  response.set_epoch(ToInteger(committer_.committed_map().epoch()));
  co_return response;
}

Task<Result<pb::HeartbeatResponse>> ServerMonitor::HandleHeartbeat(
    const CallContext& context, const pb::HeartbeatRequest& request) {
  // The node may have compared its disk with the map that a restore has since replaced.
  if (!request.other_history_node_name().empty() &&
      Epoch{request.epoch()} == committer_.committed_map().epoch()) {
    RecordOtherHistory(request.other_history_node_name());
  }
  CO_RETURN_IF_ERROR(committer_.CheckNotBehind(Epoch{request.epoch()}));
  const auto server = servers_.find(context.instance_id);
  // A restored map still names the instances that the restore has blocklisted.
  if (server == servers_.end() || editor_.map().IsBlocklisted(context.instance_id)) {
    co_return MakeError(ErrorCode::kBlocklisted,
                        "instance_id={} is no longer a server of the cluster", context.instance_id);
  }
  server->second.is_starting = false;
  server->second.first_answer_time.reset();
  server->second.feature_level = DecodeFeatureLevel(request.feature_level());
  const NodeId node_id = server->second.node_id;
  // The shard assigner judges a metadata server's disk.
  detector_.RecordHeartbeat(context.instance_id,
                            (node_id == NodeId{} ? 0 : request.disk().stall_ms()) * 1ms);
  // A server that has taken over a failed one's shard is busier than its peers, as any other would
  // be.
  const auto is_active = [](const pb::ShardReport& shard) {
    return shard.writer_instance_id() != 0;
  };
  const int64_t shard_count =
      std::max<int64_t>(std::ranges::count_if(request.shards(), is_active), 1);
  slow_servers_.RecordLatency(context.instance_id, node_id == NodeId{} ? "metadata" : "storage",
                              Duration(request.response_delay_ns()) / shard_count);
  const Duration disk_latency(request.disk().mean_latency_ns());
  if (node_id == NodeId{}) {
    slow_metadata_disks_.RecordLatency(context.instance_id, /*peer_group=*/"", disk_latency);
    shard_assigner_.RecordHeartbeat(context.instance_id, request);
  } else {
    slow_disks_.RecordLatency(context.instance_id, editor_.map().FindNode(node_id)->device_class(),
                              disk_latency);
    storage_controller_.HandleReport(node_id, request.storage());
    if (editor_.has_edits()) committer_.RequestCommit();
  }
  pb::HeartbeatResponse response;
  response.set_interval_ms(GetHeartbeatTiming(node_id).interval / 1ms);
  response.set_report_after_bytes(usage().GetReportThreshold(editor_.map()));
  co_return response;
}

void ServerMonitor::RecordOtherHistory(const std::string& node_name) {
  const TimePoint now = rpc_.runtime().GetTime();
  other_history_report_times_[node_name] = now;
  absl::erase_if(other_history_report_times_,
                 [&](const auto& entry) { return now - entry.second > kMaxOtherHistoryReportAge; });
  // Beside a working cluster, one or two such nodes are likelier to have missed a reinstallation.
  if (!committer_.committed_map().HasGroups() ||
      other_history_report_times_.size() >= kReplicaCount)
    committer_.Halt("a storage node has data of an earlier map");
}

Task<Result<pb::EpochResponse>> ServerMonitor::HandleFailureReport(
    const CallContext& context, const pb::ReportFailureRequest& request) {
  const auto reporter = servers_.find(context.instance_id);
  for (const auto& [instance_id, server] : servers_) {
    if (server.address != request.address()) continue;
    if (request.is_connection_refused()) {
      probes_.Spawn(Probe(instance_id));  // The report may predate a restart.
    } else if (reporter != servers_.end()) {
      detector_.RecordPeerTimeout(instance_id, reporter->second.failure_domain);
    }
  }
  co_return {};
}

Task<Result<pb::EpochResponse>> ServerMonitor::ChangeNode(const CallContext& /*context*/,
                                                          const pb::ChangeNodeRequest& request) {
  if (committer_.HasAppliedRequest(request.request_id()))
    co_return co_await committer_.CommitAndGetEpoch();
  const bool is_removal = request.action() == pb::ChangeNodeRequest::REMOVE;
  const bool is_abandoned = is_removal || request.action() == pb::ChangeNodeRequest::DECLARE_LOST;
  InstanceId instance_id = GetMetadataInstanceId(editor_.map(), request.name());
  if (const pb::NodeInfo* node = editor_.map().FindNodeByName(request.name())) {
    const NodeId node_id{node->node_id()};
    instance_id = InstanceId{node->instance_id()};
    const uint64_t rollback_count = editor_.map().rollback_count();
    CO_RETURN_IF_ERROR(ChangeStorageNode(editor_, usage(), node_id, request.action()));
    // A running shard would not notice that its local replica has become the only copy.
    if (editor_.map().rollback_count() != rollback_count) {
      shard_assigner_.RestartWriters("a loss of metadata was accepted");
    }
    if (is_removal) usage().RemoveReport(node_id);
    if (is_abandoned) StopWaitingForHolder(editor_, request.name());
  } else if (is_removal && instance_id != InstanceId{}) {
    CO_RETURN_IF_ERROR(shard_assigner_.RemoveServer(request.name()));
  } else if (!is_abandoned || !StopWaitingForHolder(editor_, request.name())) {
    co_return MakeError(
        ErrorCode::kNotFound,
        "the cluster has no storage node named {}; a new node joins when it first starts",
        request.name());
  }
  if (is_removal) RemoveServer(instance_id);
  committer_.RecordAppliedRequest(request.request_id());
  co_return co_await committer_.CommitAndGetEpoch();
}

Task<std::vector<pb::HealthProblem>> ServerMonitor::ProbeAllServers() {
  TaskScope probes;
  for (const auto& [instance_id, server] : servers_) probes.Spawn(Probe(instance_id));
  co_await probes.Join();
  Reconcile();
  std::vector<pb::HealthProblem> problems;
  for (const auto& [id, server] : servers_) {
    // A busy server may miss one ping, but then keeps sending heartbeats.
    if (!server.has_ping_timed_out || detector_.GetLiveness(id) == Liveness::kFailed ||
        (detector_.IsHeartbeatRecent(id) && detector_.GetHeartbeatDelay(id) == 0s)) {
      continue;
    }
    const bool is_storage = server.node_id != NodeId{};
    problems.push_back(MakeHealthWarning(
        is_storage ? pb::HealthProblem::NODE_DOWN : pb::HealthProblem::METADATA_SERVER_DOWN,
        fmt::format("{} {} does not answer", is_storage ? "storage node" : "metadata server",
                    server.name),
        "check its host and its network"));
  }
  co_return problems;
}

void ServerMonitor::ProbeLateServers() {
  for (const auto& [id, server] : servers_)
    detector_.RecordUnansweredPings(id, watcher_.GetServerSilence(server.address));
  for (const InstanceId id : detector_.TakeInstancesToProbe()) {
    probes_.Spawn(Probe(id));
    probes_.Spawn(ProbeIndirectly(id));
  }
}

void ServerMonitor::TrackMissingHeartbeats() {
  const Duration now = detector_.observed_time();
  for (auto& [instance_id, server] : servers_) {
    const bool is_partitioned =
        server.first_answer_time && now - *server.first_answer_time >= kPartitionProbeInterval;
    if (!is_partitioned && detector_.GetHeartbeatDelay(instance_id) < kMinOutageDuration) {
      server.missing_heartbeats.RecordAbsence(now);
      continue;
    }
    const std::string_view role = server.node_id == NodeId{} ? "metadata server" : "storage node";
    server.missing_heartbeats.RecordPresence(
        MakeHealthWarning(
            pb::HealthProblem::SERVER_UNREACHABLE,
            fmt::format("{} {} {}", role, server.name,
                        is_partitioned ? "is cut off from the map leader" : "misses heartbeats"),
            std::string(is_partitioned ? kCheckNetworkAdvice : "check its host and its network")),
        is_partitioned, now);
    if (is_partitioned && now % kPartitionProbeInterval == 0s &&
        detector_.GetLiveness(instance_id) == Liveness::kFailed) {
      probes_.Spawn(ProbeIndirectly(instance_id));
    }
  }
}

std::vector<pb::HealthProblem> ServerMonitor::ListHeartbeatProblems() const {
  std::vector<pb::HealthProblem> problems;
  for (const auto& [instance_id, server] : servers_) {
    // Any other server that is down has its own problem.
    if (!server.first_answer_time && detector_.GetLiveness(instance_id) == Liveness::kFailed)
      continue;
    if (auto problem = server.missing_heartbeats.GetProblem())
      problems.push_back(*std::move(problem));
  }
  return problems;
}

Task<> ServerMonitor::Probe(InstanceId instance_id) {
  if (detector_.GetLiveness(instance_id) == Liveness::kFailed) co_return;
  const Server& server = servers_.at(instance_id);
  const Status status = co_await PingServer(rpc_, server.address, server.name);
  if (!servers_.contains(instance_id)) co_return;
  servers_.at(instance_id).has_ping_timed_out = HasErrorCode(status, ErrorCode::kTimeout);
  if (HasErrorCode(status, ErrorCode::kConnectionRefused))
    detector_.RecordRefusedConnection(instance_id);
}

Witnesses ServerMonitor::ChooseWitnesses(const Address& address) {
  Witnesses witnesses{.map_addresses = server_options_.map_addresses};
  std::erase(witnesses.map_addresses, server_options_.address);
  // A server in the leader's own domain may share its network fault.
  absl::flat_hash_set<std::string_view> used_domains;
  used_domains.insert(server_options_.failure_domain);  // A braced list would view a copy.
  auto entry = std::next(servers_.begin(),
                         static_cast<ptrdiff_t>(rpc_.runtime().GetRandom(servers_.size() + 1)));
  for (size_t count = 0;
       count < servers_.size() && witnesses.fallback_addresses.size() < kFallbackWitnessCount;
       ++count, ++entry) {
    if (entry == servers_.end()) entry = servers_.begin();
    const auto& [instance_id, server] = *entry;
    if (server.address != address && detector_.GetLiveness(instance_id) != Liveness::kFailed &&
        used_domains.insert(server.failure_domain).second) {
      witnesses.fallback_addresses.push_back(server.address);
    }
  }
  return witnesses;
}

Task<> ServerMonitor::ProbeIndirectly(InstanceId instance_id) {
  const Address address = servers_.at(instance_id).address;
  const std::string name = servers_.at(instance_id).name;
  const Reachability reachability =
      co_await PingServerIndirectly(rpc_, ChooseWitnesses(address), address);
  const bool is_leader_suspect = reachability == Reachability::kReachable ||
                                 (reachability == Reachability::kUnknown && IsLeaderIsolated());
  // This ping follows the witness's, so a server that was only paused answers it too.
  const Status status = is_leader_suspect ? co_await PingServer(rpc_, address, name) : Status();
  if (!servers_.contains(instance_id)) co_return;
  Server& server = servers_.at(instance_id);
  if (reachability == Reachability::kUnreachable) detector_.ConfirmSilence(instance_id);
  if (HasErrorCode(status, ErrorCode::kTimeout))
    server.network_fault_expiry = detector_.observed_time() + kNetworkFaultWindow;
  const bool is_running = status ? is_leader_suspect && !server.is_starting
                                 : reachability == Reachability::kReachable &&
                                       status.error().code != ErrorCode::kConnectionRefused;
  if (is_running && !detector_.IsHeartbeatRecent(instance_id)) {
    RecordAnswerWithoutHeartbeat(instance_id);
  } else {
    server.first_answer_time.reset();
  }
}

void ServerMonitor::RecordAnswerWithoutHeartbeat(InstanceId instance_id) {
  Server& server = servers_.at(instance_id);
  const Duration now = detector_.observed_time();
  if (!server.first_answer_time) server.first_answer_time = now;
  const Duration duration = now - *server.first_answer_time;
  if (duration < kMinPartitionDuration) return;
  server.network_fault_expiry = now + kNetworkFaultWindow;
  if (duration >= kMinPartitionDuration + kPartitionGrace && !HasNetworkFault())
    detector_.ConfirmSilence(instance_id);
}

Task<> ServerMonitor::CheckAddress(InstanceId instance_id) {
  const Server server = servers_.at(instance_id);
  const auto ping = [&] {
    return PingServer(rpc_, server.address, server.name, kAddressCheckTimeout);
  };
  Status status = co_await ping();
  // A server that only this leader cannot reach serves its clients. The second ping excludes a
  // pause of either process.
  if (!status && status.error().code != ErrorCode::kConnectionRefused) {
    const Reachability reachability =
        co_await PingServerIndirectly(rpc_, ChooseWitnesses(server.address), server.address);
    status = reachability == Reachability::kReachable ? Status() : co_await ping();
  }
  if (servers_.contains(instance_id)) detector_.RecordAddressCheck(instance_id, status.has_value());
}

bool ServerMonitor::IsLeaderIsolated() const {
  return std::ranges::none_of(servers_, [&](const auto& entry) {
    return entry.second.failure_domain != server_options_.failure_domain &&
           detector_.GetLiveness(entry.first) == Liveness::kAlive;
  });
}

bool ServerMonitor::HasNetworkFault() const {
  absl::flat_hash_set<std::string_view> domains;
  absl::flat_hash_set<std::string_view> affected_domains;
  for (const auto& [instance_id, server] : servers_) {
    domains.insert(server.failure_domain);
    if (detector_.observed_time() < server.network_fault_expiry) {
      affected_domains.insert(server.failure_domain);
    }
  }
  return affected_domains.size() >=
         std::max(kMinAffectedDomainCount, domains.size() / kAffectedDomainDivisor);
}

void ServerMonitor::Reconcile() {
  if (!committer_.CheckNotHalted()) return;
  storage_controller_.Reconcile();
  shard_assigner_.Reconcile();
  if (editor_.has_edits()) committer_.RequestCommit();
}

}  // namespace epochfs
