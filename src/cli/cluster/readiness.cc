#include "cli/cluster/readiness.h"

#include <absl/container/flat_hash_set.h>

#include "cli/cluster/node_process.h"
#include "map/map_service_client.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 100ms;
constexpr Duration kMaxStartupWait = 5s;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kStatusTimeout = 5s;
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

// Fails with kUnavailable while the cluster is starting.
Status CheckReadiness(const ClusterConfig& config, const Result<pb::ClusterStatus>& status,
                      ReadinessLevel level) {
  if (!status) return std::unexpected(status.error());
  for (const pb::HealthProblem& problem : status->problems()) {
    if (problem.code() != pb::HealthProblem::ETCD_STATE_LOST) continue;
    return MakeError(ErrorCode::kCorrupt, "{}; {}", problem.message(), problem.resolution());
  }
  const absl::flat_hash_set<std::string_view> up_names(status->up_server_names().begin(),
                                                       status->up_server_names().end());
  for (const NodeConfig& node : config.nodes) {
    const bool is_in_map = node.role == NodeRole::kStorage || node.role == NodeRole::kMetadata;
    if (is_in_map && !up_names.contains(node.name))
      return MakeError(ErrorCode::kUnavailable, "{} has not joined", node.name);
  }
  if (level == ReadinessLevel::kJoined) return {};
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
                                     std::span<const NodeConfig> nodes, Duration timeout,
                                     ReadinessLevel level) {
  CO_ASSIGN_OR_RETURN(const Keyring keyring, LoadClusterKeyring(config, Role::kAdmin));
  ConnectionPool pool(runtime, keyring);
  MapServiceClient map_service(pool, config.GetAddresses(NodeRole::kMap));
  pb::GetClusterStatusRequest request;
  request.set_is_brief(true);
  const TimePoint start_time = runtime.GetTime();
  TimePoint last_unready_time = start_time;
  TimePoint last_progress_time = start_time;
  for (Backoff backoff(runtime, kMinPollInterval, kMaxPollInterval);; co_await backoff.Wait()) {
    const Result<pb::ClusterStatus> status =
        co_await map_service.Call(kGetClusterStatus, request, kStatusTimeout, kStatusTimeout);
    CO_RETURN_IF_ERROR(CheckNodesAreRunning(config, nodes));
    const Status readiness = CheckReadiness(config, status, level);
    const TimePoint now = runtime.GetTime();
    if (readiness) {
      if (level == ReadinessLevel::kJoined) co_return {};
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
