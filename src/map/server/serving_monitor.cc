#include "map/server/serving_monitor.h"

#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include "map/health_problem.h"

namespace epochfs {
namespace {

constexpr Duration kMaxHeartbeatAge = 3s;
constexpr Duration kMinReturnInterval = 2min;
constexpr int kMaxListedNameCount = 3;

std::string JoinNames(const absl::btree_set<std::string>& names) {
  const auto end = std::ranges::next(names.begin(), kMaxListedNameCount, names.end());
  return fmt::format("{}{}", fmt::join(names.begin(), end, ", "),
                     end == names.end() ? "" : " and others");
}

// `others` names the client hosts or the servers at the other end of the bad links.
std::optional<pb::HealthProblem> DescribeFinding(Symptom symptom, const std::string& server_name,
                                                 const std::string& others) {
  const auto make_problem = [&](pb::HealthProblem::Code code, const std::string& finding) {
    return MakeHealthWarning(code, fmt::format("metadata server {} {}", server_name, finding),
                             code == pb::HealthProblem::DISK_HUNG
                                 ? "read its host's kernel log; its disk is only a cache"
                                 : std::string(kCheckNetworkAdvice));
  };
  switch (symptom) {
    case Symptom::kHungDisk:
      return make_problem(pb::HealthProblem::DISK_HUNG,
                          fmt::format("has a disk operation that has been pending for over {} s",
                                      (kStallLimit + kConfirmationDelay) / 1s));
    case Symptom::kUnreachableStorage:
      return make_problem(pb::HealthProblem::SERVER_UNREACHABLE, "reaches too few storage nodes");
    case Symptom::kUnreachableForClients:
      return make_problem(pb::HealthProblem::SERVER_UNREACHABLE,
                          "does not answer clients on " + others);
    case Symptom::kUnreachablePeers:
      return make_problem(pb::HealthProblem::SERVER_UNREACHABLE, "is cut off from " + others);
    case Symptom::kPacketLoss:
      return make_problem(pb::HealthProblem::PACKET_LOSS,
                          "loses or delays packets to or from " + others);
    case Symptom::kStoragePacketLoss:
      return make_problem(pb::HealthProblem::PACKET_LOSS,
                          "loses or delays packets to or from the storage nodes");
    case Symptom::kClientPacketLoss:
      return make_problem(pb::HealthProblem::PACKET_LOSS,
                          "loses or delays packets to or from clients on " + others);
    case Symptom::kStalledShard:
      return std::nullopt;  // The shard's own problem names it.
  }
  std::unreachable();
}

std::string_view DescribeSymptom(Symptom symptom) {
  switch (symptom) {
    case Symptom::kHungDisk:
      return "its server's disk is hung";
    case Symptom::kUnreachableStorage:
      return "its server reaches too few storage nodes";
    case Symptom::kUnreachableForClients:
      return "clients cannot reach its server";
    case Symptom::kUnreachablePeers:
      return "its server is cut off from other metadata servers";
    case Symptom::kPacketLoss:
    case Symptom::kStoragePacketLoss:
    case Symptom::kClientPacketLoss:
      return "its server loses packets";
    case Symptom::kStalledShard:
      return "its journal has stalled";
  }
  std::unreachable();
}

}  // namespace

void HoldDown::Restart(Duration now) {
  if (!IsRunning(now)) {
    const bool has_recurred = end_time_ && now < *end_time_ + max_duration_;
    duration_ = has_recurred ? std::min(2 * duration_, max_duration_) : min_duration_;
  }
  end_time_ = now + duration_;
}

void ServingMonitor::RecordHeartbeat(InstanceId instance_id, const pb::HeartbeatRequest& heartbeat,
                                     Duration now) {
  heartbeats_[instance_id] = {.request = heartbeat, .time = now};
}

const pb::ShardReport* ServingMonitor::FindReport(uint64_t server_instance_id, uint32_t shard_id,
                                                  uint64_t writer_instance_id) const {
  const auto entry = heartbeats_.find(InstanceId{server_instance_id});
  if (entry == heartbeats_.end()) return nullptr;
  for (const pb::ShardReport& report : entry->second.request.shards()) {
    if (report.shard_id() == shard_id && report.writer_instance_id() == writer_instance_id) {
      return &report;
    }
  }
  return nullptr;
}

const pb::ShardReport* ServingMonitor::FindActiveReport(const pb::ShardAssignment& shard) const {
  return FindReport(shard.active().instance_id(), shard.shard_id(), shard.writer_instance_id());
}

void ServingMonitor::Update(const ClusterMap& map, bool is_storage_writable, Duration now) {
  now_ = now;
  has_all_reports_ = std::ranges::all_of(map.metadata_servers(), [&](const auto& entry) {
    return !entry.second.is_up() || heartbeats_.contains(InstanceId{entry.second.instance_id()});
  });
  const Evidence evidence = CollectEvidence(map, is_storage_writable);
  std::vector<Verdict> verdicts = JudgeServers(evidence.servers, evidence.has_one_client_host);
  for (size_t index = 0; index < verdicts.size(); ++index)
    ApplyVerdict(evidence, index, std::move(verdicts[index]));
  absl::erase_if(states_,
                 [&](const auto& entry) { return !map.metadata_servers().contains(entry.first); });
  for (const auto& [name, server] : map.metadata_servers()) UpdateLiveness(server);
  TrackNodes(map, evidence);
}

void ServingMonitor::TrackNodes(const ClusterMap& map, const Evidence& evidence) {
  for (const auto& [name, clients] : evidence.clients_by_node) {
    absl::btree_set<std::string> hosts;
    for (const ClientEvidence& client : clients) hosts.insert(client.host);
    silent_nodes_[name].RecordPresence(
        MakeHealthWarning(
            pb::HealthProblem::SERVER_UNREACHABLE,
            fmt::format("storage node {} does not answer clients on {}", name, JoinNames(hosts)),
            std::string(kCheckNetworkAdvice)),
        std::ranges::max(clients, {}, &ClientEvidence::silence).silence >= kSilenceLimit, now_);
  }
  absl::erase_if(silent_nodes_, [&](auto& entry) {
    auto& [name, tracker] = entry;
    if (!evidence.clients_by_node.contains(name)) tracker.RecordAbsence(now_);
    const pb::NodeInfo* node = map.FindNodeByName(name);
    return tracker.empty() || node == nullptr || !node->is_up();
  });
}

void ServingMonitor::UpdateLiveness(const pb::MetadataServerInfo& server) {
  ServerState& state = states_[server.name()];
  if (!server.is_up()) {
    // Its problems stay, so that one which outlasts the outage needs no second confirmation.
    state.verdict = {};
    state.fault_start_time.reset();
    state.down_instance_id = server.instance_id();
    return;
  }
  if (std::exchange(state.down_instance_id, 0) != server.instance_id()) return;
  // A fault that interrupts the heartbeats again and again leaves no other evidence.
  if (state.return_time && now_ - *state.return_time < kMinReturnInterval)
    state.exclusion.Restart(now_);
  state.return_time = now_;
}

ServingMonitor::Evidence ServingMonitor::CollectEvidence(const ClusterMap& map,
                                                         bool is_storage_writable) const {
  Evidence evidence;
  std::vector<const pb::HeartbeatRequest*> requests;
  for (const auto& [name, server] : map.metadata_servers()) {
    if (!server.is_up()) continue;
    const auto heartbeat = heartbeats_.find(InstanceId{server.instance_id()});
    const bool is_recent =
        heartbeat != heartbeats_.end() && now_ - heartbeat->second.time <= kMaxHeartbeatAge;
    requests.push_back(is_recent ? &heartbeat->second.request
                                 : &pb::HeartbeatRequest::default_instance());
    const auto state = states_.find(name);
    evidence.names.push_back(name);
    evidence.servers.push_back(
        {.failure_domain = server.failure_domain(),
         .was_faulty = state != states_.end() && state->second.exclusion.IsRunning(now_),
         .disk_stall = requests.back()->disk().stall_ms() * 1ms});
  }
  const auto find_index = [&](const std::string& name) -> std::optional<size_t> {
    const auto entry = std::ranges::lower_bound(evidence.names, name);
    if (entry == evidence.names.end() || *entry != name) return std::nullopt;
    return entry - evidence.names.begin();
  };

  for (const pb::ShardAssignment& shard : map.shards()) {
    const std::optional<size_t> index = find_index(shard.active().name());
    if (!index) continue;
    ServerEvidence& server = evidence.servers[*index];
    ++server.active_shard_count;
    if (const pb::ShardReport* report = FindActiveReport(shard); report && is_storage_writable)
      server.shard_stall = std::max(server.shard_stall.value_or(0s), GetShardStall(*report));
  }

  absl::btree_set<std::string_view> client_hosts;
  for (size_t index = 0; index < requests.size(); ++index) {
    const pb::ReachabilityReport& report = requests[index]->reachability();
    client_hosts.insert(report.client_hosts().begin(), report.client_hosts().end());
    for (const pb::LinkReport& link : report.links()) {
      const LinkEvidence link_evidence{.silence = link.silence_ms() * 1ms,
                                       .probe_count = link.probe_count(),
                                       .late_probe_count = link.late_probe_count()};
      if (link.server_name().empty()) evidence.servers[index].storage = link_evidence;
      if (const auto peer_index = find_index(link.server_name()); peer_index && peer_index != index)
        evidence.servers[index].peers.push_back({*peer_index, link_evidence});
    }
    for (const pb::ClientComplaint& complaint : report.complaints()) {
      client_hosts.insert(complaint.host());  // It may have only consumers.
      ClientEvidence client{.instance_id = InstanceId{complaint.instance_id()},
                            .host = complaint.host(),
                            .silence = complaint.silence_ms() * 1ms,
                            .has_packet_loss = complaint.has_packet_loss()};
      if (const std::optional<size_t> accused_index = find_index(complaint.server_name())) {
        evidence.servers[*accused_index].clients.push_back(std::move(client));
      } else if (!map.metadata_servers().contains(complaint.server_name())) {
        evidence.clients_by_node[complaint.server_name()].push_back(std::move(client));
      }
    }
  }
  evidence.has_one_client_host = client_hosts.size() <= 1;
  return evidence;
}

void ServingMonitor::ApplyVerdict(const Evidence& evidence, size_t index, Verdict verdict) {
  const std::string& name = evidence.names[index];
  ServerState& state = states_[name];
  state.cause_description.clear();
  absl::btree_set<Symptom> present_symptoms;
  const auto track_finding = [&](const Finding& finding, bool has_reached_limit) {
    const auto& [symptom, peer_indexes] = finding;
    absl::btree_set<std::string> others;
    for (const size_t peer_index : peer_indexes) others.insert(evidence.names[peer_index]);
    for (const ClientEvidence& client : evidence.servers[index].clients) {
      if (symptom ==
          (client.has_packet_loss ? Symptom::kClientPacketLoss : Symptom::kUnreachableForClients))
        others.insert(client.host);
    }
    std::optional<pb::HealthProblem> problem = DescribeFinding(symptom, name, JoinNames(others));
    if (!problem) return;
    if (symptom == verdict.cause) state.cause_description = problem->message();
    state.symptoms[symptom].RecordPresence(*std::move(problem), has_reached_limit, now_);
    present_symptoms.insert(symptom);
  };
  for (const Finding& finding : verdict.findings) track_finding(finding, true);
  for (const Finding& finding : verdict.brief_outages) track_finding(finding, false);
  for (auto& [symptom, tracker] : state.symptoms) {
    if (present_symptoms.contains(symptom)) continue;
    tracker.RecordAbsence(now_);
    if (IsPacketLoss(symptom)) tracker = {};  // Its evidence already outlasts it by 10 s.
  }

  state.verdict = std::move(verdict);
  if (state.verdict.health != ServerHealth::kFaulty) {
    state.fault_start_time.reset();
  } else if (!state.fault_start_time) {
    state.fault_start_time = now_;
  }
  if (FindFault(name)) state.exclusion.Restart(now_);
}

Fitness ServingMonitor::GetFitness(const std::string& server_name) const {
  const auto entry = states_.find(server_name);
  if (entry == states_.end()) return Fitness::kHealthy;
  const ServerState& state = entry->second;
  if (state.fault_start_time && now_ - *state.fault_start_time >= kConfirmationDelay)
    return Fitness::kFaulty;
  if (state.verdict.health != ServerHealth::kHealthy) return Fitness::kSuspect;
  return state.exclusion.IsRunning(now_) ? Fitness::kRecentlyFaulty : Fitness::kHealthy;
}

std::optional<Symptom> ServingMonitor::FindFault(const std::string& server_name) const {
  if (GetFitness(server_name) != Fitness::kFaulty) return std::nullopt;
  return states_.at(server_name).verdict.cause;
}

std::string ServingMonitor::DescribeFault(const std::string& server_name, Symptom symptom) const {
  const std::string& details = states_.at(server_name).cause_description;
  return fmt::format("{}{}{}", DescribeSymptom(symptom), details.empty() ? "" : ": ", details);
}

std::vector<pb::HealthProblem> ServingMonitor::ListProblems() const {
  std::vector<pb::HealthProblem> problems;
  const auto add_problem = [&](const SymptomTracker& tracker) {
    if (auto problem = tracker.GetProblem()) problems.push_back(*std::move(problem));
  };
  for (const auto& [name, state] : states_) {
    if (state.down_instance_id != 0) continue;
    for (const auto& [symptom, tracker] : state.symptoms) add_problem(tracker);
  }
  for (const auto& [name, tracker] : silent_nodes_) add_problem(tracker);
  return problems;
}

}  // namespace epochfs
