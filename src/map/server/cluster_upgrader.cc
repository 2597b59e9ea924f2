#include "map/server/cluster_upgrader.h"

#include <fmt/format.h>

#include "base/log.h"
#include "map/upgrade_refusal.h"

namespace epochfs {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kAssessmentInterval = 500ms;

using Watcher = pb::ListWatchersResponse::Watcher;

bool IsActiveForShard(const ClusterMap& map, uint64_t instance_id) {
  return std::ranges::any_of(map.shards(), [&](const pb::ShardAssignment& shard) {
    return shard.active().instance_id() == instance_id;
  });
}

}  // namespace

// Whether the level can be raised now, and at which cost.
struct ClusterUpgrader::Assessment {
  FeatureLevel level;
  InstanceId first_new_instance_id;  // The first that was issued during the request.

  absl::btree_map<InstanceId, Watcher> older_watchers;
  // A client may be waiting for the answer of a relay that did not answer the leader either.
  bool has_silent_relay = false;

  std::vector<std::string> blockers;  // The descriptions of what prevents the upgrade.
  // What the upgrade blocklists.
  std::vector<InstanceId> absent_client_ids;
  std::vector<InstanceId> down_server_ids;
  std::vector<std::string> down_server_names;
};

Task<Result<pb::UpgradeClusterResponse>> ClusterUpgrader::UpgradeCluster(
    const CallContext& context, const pb::UpgradeClusterRequest& request) {
  const FeatureLevel level = DecodeFeatureLevel(request.feature_level());
  if (ToInteger(level) != request.feature_level()) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "feature_level={} is unknown to the map leader, which supports 1 to {}",
                        request.feature_level(), kHighestFeatureLevel);
  }
  Runtime& runtime = rpc_.runtime();
  const TimePoint start_time = runtime.GetTime();
  const InstanceId first_new_instance_id{committer_.state().counters.instance_id() + 1};
  const ClusterMap& map = committer_.editor().map();
  pb::UpgradeClusterResponse response;
  while (map.feature_level() < level) {
    const Duration elapsed = runtime.GetTime() - start_time;
    Assessment assessment{.level = level, .first_new_instance_id = first_new_instance_id};
    co_await AssessMapServers(assessment);
    co_await AssessRelays(assessment);
    CO_RETURN_IF_ERROR(committer_.CheckNotHalted());
    if (context.is_cancelled) co_return MakeError(ErrorCode::kUnavailable, "the caller is gone");
    if (map.feature_level() >= level) break;
    AssessServers(assessment);
    AssessClients(assessment);
    if (!assessment.blockers.empty() && elapsed >= kReportTimeout)
      co_return MakeUpgradeRefusal(map.feature_level(), assessment.blockers);
    const Duration absence_timeout =
        kReportTimeout + (assessment.has_silent_relay ? kMaxWatchDuration : 0s);
    if (assessment.blockers.empty() &&
        (assessment.absent_client_ids.empty() || elapsed >= absence_timeout)) {
      response = RaiseLevel(assessment);
    } else {
      co_await runtime.Sleep(kAssessmentInterval);
    }
  }
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  runtime.ReachTracePoint("cluster_upgrade.committed");
  response.set_epoch(ToInteger(committer_.committed_map().epoch()));
  co_return response;
}

// An older map server that returns later cannot read the state, so it does not lead.
Task<> ClusterUpgrader::AssessMapServers(Assessment& assessment) {
  const pb::GetServerVersionRequest request;
  std::vector<Task<Result<pb::ServerVersion>>> calls;
  calls.reserve(map_addresses_.size());
  for (const Address& address : map_addresses_)
    calls.push_back(rpc_.Call(kGetServerVersion, address, request, {.timeout = kCallTimeout}));
  const auto versions = co_await WaitForAll(std::move(calls));
  for (size_t index = 0; index < versions.size(); ++index) {
    if (const Result<pb::ServerVersion>& version = versions[index]; !version) {
      assessment.down_server_names.push_back("the map server at " + map_addresses_[index]);
    } else if (DecodeFeatureLevel(version->feature_level()) < assessment.level) {
      assessment.blockers.push_back(DescribeServer("map server", *version));
    }
  }
}

Task<> ClusterUpgrader::AssessRelays(Assessment& assessment) {
  // A server that the map has as down may still have clients.
  const ClusterMap::MetadataServers servers = committer_.editor().map().metadata_servers();
  std::vector<Address> addresses;
  for (const auto& [name, server] : servers) addresses.push_back(server.address());
  pb::ListWatchersRequest request;
  request.set_should_describe(true);
  auto responses = co_await ListWatchersOfRelays(rpc_, addresses, request, kCallTimeout);
  auto next_response = responses.begin();
  for (const auto& [name, server] : servers) {
    const auto& response = *next_response++;
    if (response || response.error().code == ErrorCode::kConnectionRefused) continue;
    assessment.has_silent_relay = true;
    if (server.is_up())
      assessment.blockers.push_back(fmt::format("the clients of {}, which does not answer", name));
  }
  responses.emplace_back(registry_.ListOwnWatchers(request));
  for (const auto& response : responses) {
    if (!response) continue;
    for (const Watcher& watcher : response->watchers()) {
      const InstanceId instance_id{watcher.instance_id()};
      if (DecodeFeatureLevel(watcher.description().feature_level()) >= assessment.level) {
        registry_.RecordFeatureLevel(instance_id, assessment.level);
      } else if (!watcher.is_poll_cancelled()) {
        assessment.older_watchers[instance_id] = watcher;
      }
    }
  }
}

void ClusterUpgrader::AssessServers(Assessment& assessment) const {
  const ClusterMap& map = committer_.editor().map();
  const auto assess_server = [&](const auto& server, std::string_view kind, bool is_in_use) {
    const InstanceId instance_id{server.instance_id()};
    if (monitor_.GetFeatureLevel(instance_id) >= assessment.level ||
        registry_.IsUpgradable(instance_id)) {
      return;
    }
    if (is_in_use) {
      assessment.blockers.push_back(DescribeServer(kind, server));
    } else {
      assessment.down_server_ids.push_back(instance_id);
      assessment.down_server_names.push_back(server.name());
    }
  };
  for (const auto& [name, server] : map.metadata_servers()) {
    assess_server(server, "metadata server",
                  server.is_up() || IsActiveForShard(map, server.instance_id()));
  }
  for (const auto& [node_id, node] : map.nodes()) assess_server(node, "storage node", node.is_up());
}

void ClusterUpgrader::AssessClients(Assessment& assessment) const {
  const InstanceSet client_ids = registry_.ListClientsNotUpgradable();
  for (const auto& [first, last] : client_ids.ranges()) {
    for (uint64_t id = ToInteger(first); id <= ToInteger(last); ++id) {
      const InstanceId instance_id{id};
      if (const auto entry = assessment.older_watchers.find(instance_id);
          entry != assessment.older_watchers.end()) {
        assessment.blockers.push_back(DescribeClient(entry->second));
      } else if (instance_id >= assessment.first_new_instance_id) {
        assessment.blockers.push_back(fmt::format("instance_id={}, which is starting", id));
      } else {
        assessment.absent_client_ids.push_back(instance_id);
      }
    }
  }
}

pb::UpgradeClusterResponse ClusterUpgrader::RaiseLevel(const Assessment& assessment) {
  MapEditor& editor = committer_.editor();
  pb::UpgradeClusterResponse response;
  for (const InstanceId instance_id : assessment.absent_client_ids) {
    editor.Blocklist(instance_id);
    response.add_evicted_instance_ids(ToInteger(instance_id));
  }
  for (const InstanceId instance_id : assessment.down_server_ids) editor.Blocklist(instance_id);
  for (const std::string& name : assessment.down_server_names) response.add_down_server_names(name);
  editor.SetFeatureLevel(assessment.level);
  LOG(kInfo, "raising feature_level to {} at epoch={}", assessment.level, editor.next_epoch());
  rpc_.runtime().ReachTracePoint("cluster_upgrade.checked");
  return response;
}

}  // namespace epochfs
