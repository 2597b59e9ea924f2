#include "map/server/peer_monitor.h"

#include "map/health_problem.h"
#include "map/map_methods.h"
#include "map/server/health.h"

namespace epochfs {
namespace {

constexpr Duration kProbeInterval = 2s;
constexpr Duration kShortProbeTimeout = 500ms;

pb::HealthProblem DescribeDownPeer(const MonitoredPeer& peer, bool lacks_etcd) {
  if (lacks_etcd) {
    return MakeHealthWarning(
        pb::HealthProblem::MAP_SERVER_DOWN,
        fmt::format("map server {} cannot reach etcd", peer.name),
        "read its log; check its host's epochfs.toml, etcd certificate and firewall");
  }
  return MakeHealthWarning(
      peer.is_etcd_member ? pb::HealthProblem::ETCD_MEMBER_DOWN
                          : pb::HealthProblem::MAP_SERVER_DOWN,
      fmt::format("{} {} is down", peer.is_etcd_member ? "etcd member" : "map server", peer.name),
      DescribeStart(peer.name));
}

// A change of etcd's leader fails the reads in progress on every healthy member.
Task<Status> ProbeWithRetry(const MonitoredPeer& peer, RpcClient rpc) {
  if (const Status status = co_await peer.probe(rpc)) co_return status;
  co_return co_await peer.probe(rpc);
}

}  // namespace

PeerMonitor::PeerMonitor(RpcClient rpc, const std::vector<MonitoredPeer>& peers,
                         EtcdMemberReconciler reconcile_etcd_members)
    : rpc_(std::move(rpc)), reconcile_etcd_members_(std::move(reconcile_etcd_members)) {
  for (const MonitoredPeer& peer : peers) states_.push_back({.peer = peer});
}

Task<> PeerMonitor::Run() {
  TaskScope probes;
  for (PeerState& state : states_) {
    probes.Spawn([this, &state]() -> Task<> {
      while (true) {
        co_await rpc_.runtime().Sleep(kProbeInterval);
        state.is_down = !co_await ProbePeer(state, MonitoredPeer::kProbeTimeout);
      }
    });
  }
  if (reconcile_etcd_members_) probes.Spawn(MonitorEtcdMembership());
  co_await probes.Join();
}

Task<> PeerMonitor::MonitorEtcdMembership() {
  for (;; co_await rpc_.runtime().Sleep(kProbeInterval)) {
    const Result<std::vector<std::string>> stale_urls = co_await reconcile_etcd_members_();
    if (!stale_urls) continue;
    membership_problems_.clear();
    for (const std::string& url : *stale_urls) {
      membership_problems_.push_back(MakeHealthWarning(
          pb::HealthProblem::ETCD_MEMBER_DOWN,
          fmt::format(
              "the etcd member at {} is down and not in epochfs.toml, but counts for the quorum",
              url),
          "give every host the same epochfs.toml; then restart the member if it has moved, or any "
          "other etcd member to remove it"));
    }
  }
}

Task<std::vector<pb::HealthProblem>> PeerMonitor::ProbeAllPeers() {
  std::vector<Task<bool>> probes;
  probes.reserve(states_.size());
  for (PeerState& state : states_) probes.push_back(ProbePeer(state, kShortProbeTimeout));
  const std::vector<bool> has_answered = co_await WaitForAll(std::move(probes));
  std::vector<pb::HealthProblem> problems = membership_problems_;
  for (size_t index = 0; index < states_.size(); ++index) {
    if (!has_answered[index])
      problems.push_back(DescribeDownPeer(states_[index].peer, states_[index].lacks_etcd));
  }
  co_return problems;
}

std::vector<pb::HealthProblem> PeerMonitor::FindProblems() const {
  std::vector<pb::HealthProblem> problems = membership_problems_;
  for (const PeerState& state : states_) {
    if (state.is_down) problems.push_back(DescribeDownPeer(state.peer, state.lacks_etcd));
  }
  return problems;
}

Task<bool> PeerMonitor::ProbePeer(PeerState& state, Duration timeout) {
  const std::optional<Status> status =
      co_await rpc_.runtime().RunWithTimeout(ProbeWithRetry(state.peer, rpc_), timeout);
  if (status) state.is_down = !status->has_value();
  state.lacks_etcd =
      status && !state.peer.is_etcd_member && HasErrorCode(*status, ErrorCode::kWrongServer);
  co_return status && status->has_value();
}

Task<Status> ProbeMapServer(RpcClient rpc, Address address) {
  CO_ASSIGN_OR_RETURN(
      const pb::ServerVersion response,
      co_await rpc.Call(kGetServerVersion, address, {}, {.timeout = MonitoredPeer::kProbeTimeout}));
  if (response.is_etcd_unreachable()) {
    co_return MakeError(ErrorCode::kWrongServer, "the map server at address={} cannot reach etcd",
                        address);
  }
  co_return {};
}

}  // namespace epochfs
