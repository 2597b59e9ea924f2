#include "cli/cluster/readiness.h"

#include "cli/cluster/node_process.h"
#include "config/key_files.h"
#include "map/cluster_map.h"
#include "map/map_service_client.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 100ms;
constexpr Duration kMaxStartupWait = 5s;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kProgressInterval = 5s;

// The problems that a starting cluster resolves by itself. Others, such as a full pool, remain.
bool IsStartupProblem(const pb::HealthProblem& problem) {
  return problem.code() == pb::HealthProblem::SHARD_UNASSIGNED ||
         problem.code() == pb::HealthProblem::SHARD_RECOVERING ||
         problem.code() == pb::HealthProblem::POOL_UNWRITABLE ||
         problem.code() == pb::HealthProblem::GROUPS_UNAVAILABLE;
}

// Restarted replicas catch up within moments, but repair may take hours and does not block writes.
constexpr Duration kMaxWaitForReplicas = 15s;

bool IsDegradedReplicaProblem(const pb::HealthProblem& problem) {
  return problem.code() == pb::HealthProblem::GROUPS_DEGRADED;
}

bool HasJoined(const ClusterMap& map, const NodeConfig& node) {
  if (node.role == NodeRole::kStorage) {
    const pb::NodeInfo* const info = map.FindNodeByName(node.name);
    return info != nullptr && info->is_up();
  }
  const auto server = map.metadata_servers().find(node.name);
  return node.role != NodeRole::kMetadata ||
         (server != map.metadata_servers().end() && server->second.is_up());
}

// Fails with kUnavailable while the cluster is starting.
Status CheckReadiness(const ClusterConfig& config, const Result<pb::ClusterStatus>& status) {
  if (!status) return std::unexpected(status.error());
  for (const pb::HealthProblem& problem : status->problems()) {
    if (problem.code() != pb::HealthProblem::ETCD_STATE_LOST) continue;
    return MakeError(ErrorCode::kCorrupt, "{}; {}", problem.message(), problem.resolution());
  }
  ASSIGN_OR_RETURN(const ClusterMap map, ClusterMap::ParseSnapshot(status->map_snapshot()));
  for (const NodeConfig& node : config.nodes) {
    if (!HasJoined(map, node))
      return MakeError(ErrorCode::kUnavailable, "{} has not joined", node.name);
  }
  const auto problem = std::ranges::find_if(status->problems(), IsStartupProblem);
  if (problem == status->problems().end()) return {};
  return MakeError(ErrorCode::kUnavailable, "{}", problem->message());
}

}  // namespace

Task<Status> WaitForNodeStartup(Runtime& runtime, const ClusterConfig& config,
                                std::span<const NodeConfig> nodes) {
  const TimePoint deadline = runtime.GetTime() + kMaxStartupWait;
  Backoff backoff(runtime, kMinPollInterval, kMaxPollInterval);
  for (const NodeConfig& node : nodes) {
    while (runtime.GetTime() < deadline) {
      const auto connection =
          co_await runtime.RunWithTimeout(runtime.network().Connect(node.address), kRequestTimeout);
      if (connection && *connection) break;
      CO_RETURN_IF_ERROR(CheckNodesAreRunning(config, {&node, 1}));
      co_await backoff.Wait();
    }
  }
  co_return CheckNodesAreRunning(config, nodes);
}

Task<Status> WaitUntilClusterIsReady(Runtime& runtime, const ClusterConfig& config,
                                     std::span<const NodeConfig> nodes, Duration timeout) {
  CO_ASSIGN_OR_RETURN(const Keyring keyring,
                      LoadKeyring(config.ResolvePath(config.key_directory), Role::kAdmin));
  ConnectionPool pool(runtime, keyring);
  MapServiceClient map_service(pool, config.GetAddresses(NodeRole::kMap));
  const TimePoint start_time = runtime.GetTime();
  TimePoint last_unready_time = start_time;
  TimePoint last_progress_time = start_time;
  for (Backoff backoff(runtime, kMinPollInterval, kMaxPollInterval);; co_await backoff.Wait()) {
    const Result<pb::ClusterStatus> status =
        co_await map_service.Call(kGetClusterStatus, {}, kRequestTimeout);
    CO_RETURN_IF_ERROR(CheckNodesAreRunning(config, nodes));
    const Status readiness = CheckReadiness(config, status);
    const TimePoint now = runtime.GetTime();
    if (readiness) {
      const bool is_degraded = std::ranges::any_of(status->problems(), IsDegradedReplicaProblem);
      if (!is_degraded || now > last_unready_time + kMaxWaitForReplicas) co_return {};
      continue;
    }
    if (!IsTransientError(readiness.error().code)) co_return readiness;
    last_unready_time = now;
    if (now > start_time + timeout) {
      co_return MakeError(ErrorCode::kTimeout, "the cluster is not ready after {} s: {}; see {}",
                          ToSeconds(timeout), readiness.error().message,
                          config.ResolvePath("logs"));
    }
    if (now > last_progress_time + kProgressInterval) {
      fmt::print(stderr, "Waiting: {}\n", readiness.error().message);
      last_progress_time = now;
    }
  }
}

}  // namespace epochfs
