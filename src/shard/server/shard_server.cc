#include "shard/server/shard_server.h"

#include <absl/strings/numbers.h>

#include <deque>

#include "base/checksum.h"
#include "map/cluster_id_file.h"
#include "map/disk_assessment.h"
#include "map/heartbeat_sender.h"
#include "map/map_summary.h"
#include "map/reachability/complaint_collector.h"
#include "map/reachability/link_monitor.h"
#include "map/server_ping.h"
#include "map/stored_feature_level.h"
#include "rpc/tunnel.h"
#include "runtime/wait_for_first.h"
#include "shard/server/disk_probe.h"
#include "shard/server/shard_host.h"
#include "shard/server/shard_methods.h"

namespace epochfs {
namespace {

constexpr Duration kEpochPersistInterval = 30s;

// The label keeps a file with a damaged separator from parsing as one number.
std::string FormatEpochFile(uint64_t epoch) {
  return fmt::format("{} crc32c={:08x}\n", epoch, ComputeCrc32c(std::to_string(epoch)));
}

// Releases before 0.2.0 wrote no checksum.
std::optional<uint64_t> ParseEpochFile(const std::string& content) {
  uint64_t epoch = 0;
  if (!absl::SimpleAtoi(content.substr(0, content.find(' ')), &epoch)) return std::nullopt;
  if (content.contains(' ') && content != FormatEpochFile(epoch)) return std::nullopt;
  return epoch;
}

class ShardServer {
 public:
  explicit ShardServer(ServerResources& server)
      : server_(server), map_(server.map_follower.map()) {}

  Task<Status> Run() {
    RegisterProbeMethod(server_.rpc_server, server_.rpc);
    server_.map_relay.RegisterMethods(server_.rpc_server);
    server_.application.register_methods(server_.router);
    RegisterHostMethod(kFollowJournal, &ShardHost::FollowJournal);
    RegisterHostMethod(kConfirmWriterStopped, &ShardHost::ConfirmWriterStopped);
    RegisterHostMethod(kGetReplicaPosition, &ShardHost::GetReplicaPosition);
    RegisterHostMethod(kRequestTakeover, &ShardHost::RequestTakeover);
    server_.rpc_server.Register(
        kGetMapSummary,
        [this](CallContext&, pb::GetMapSummaryRequest&) -> Task<Result<pb::MapSummary>> {
          co_return summary_file_.summary();
        });
    CO_RETURN_IF_ERROR(co_await cluster_id_file_.Load());
    co_await summary_file_.Load();
    // A probe must not take this process for the server's previous instance.
    server_.rpc_server.set_name(server_.server_options.name + " before its start");
    // Fails for a second process with the same configuration, before it can touch the disk.
    CO_RETURN_IF_ERROR(server_.rpc_server.Listen(server_.server_options.listen_address));
    CO_RETURN_IF_ERROR(co_await LoadEpoch());
    server_.map_follower.set_late_server_observer(
        std::bind_front(&LinkMonitor::CheckLateServer, &link_monitor_));
    co_await server_.map_follower.WaitForEpoch(Epoch{1});
    const DiskOrigin origin =
        AssessMetadataDisk(cluster_id_file_.history_id(), summary_file_.summary(), map_);
    if (origin == DiskOrigin::kClone) {
      LOG(kWarning, "ignoring epoch={} of data_directory={}, which a clone of the cluster has used",
          persisted_epoch_, server_.server_options.data_directory);
      summary_file_.Discard();
    }
    if (origin != DiskOrigin::kOwn) persisted_epoch_ = 0;
    server_.rpc_server.set_name(server_.server_options.name);
    TaskScope disk_probes;
    disk_probes.Spawn(RunDiskProbes(server_.runtime, server_.server_options.data_directory));
    while (true) {
      const Status status = co_await RunInstance();
      if (!HasErrorCode(status, ErrorCode::kRetry)) co_return status;
      LOG(kWarning, "rejoining as a new instance: {}", status.error().message);
      server_.runtime.ReachTracePoint("shard.server_rejoining");
    }
  }

 private:
  template <typename Request, typename Response, typename Handler>
  void RegisterHostMethod(const Method<Request, Response>& method, Handler handler) {
    server_.rpc_server.Register(
        method, [this, handler](CallContext&, Request& request) -> Task<Result<Response>> {
          if (request.shard_id() >= hosts_.size()) {
            co_return ShardRouter::MakeInactiveError(ShardId{request.shard_id()});
          }
          co_return co_await std::invoke(handler, hosts_[request.shard_id()], request);
        });
  }

  // Returns kRetry if the process must join again.
  Task<Status> RunInstance() {
    MapServiceClient map_service(server_.connections, server_.server_options.map_addresses);
    CO_ASSIGN_OR_RETURN(const InstanceId instance_id, co_await JoinCluster(map_service));
    restore_count_ = map_.restores().size();
    summary_file_.StartUpdates();
    std::vector<Task<Status>> tasks;
    tasks.push_back(SendHeartbeats(map_service));
    tasks.push_back(PersistEpochs());
    tasks.push_back(UpdateMemoryBudgets());
    tasks.push_back(RunHosts(instance_id));
    co_return co_await WaitForFirst(std::move(tasks));
  }

  // Runs a host for each shard, added ones included, and returns the status of the first to end.
  Task<Status> RunHosts(InstanceId instance_id) {
    std::optional<Status> first_status;
    Event ended;
    TaskScope runs;
    const auto run_host = [&](ShardHost& host) -> Task<> {
      Status status = co_await host.Run(instance_id);
      if (!first_status) first_status = std::move(status);
      ended.Set();
    };
    const auto start_hosts = [&]() -> Task<> {
      for (uint32_t index = 0;; ++index) {
        while (index == map_.shard_count()) {
          co_await server_.map_follower.history().epoch_advanced().Wait();
        }
        if (index == hosts_.size()) hosts_.emplace_back(server_, ShardId{index});
        runs.Spawn(run_host(hosts_[index]));
      }
    };
    co_await RunUntil(start_hosts(), ended.Wait());
    co_return first_status.value_or(Status{});
  }

  Task<Status> UpdateMemoryBudgets() {
    ShardMemoryBudget applied_budget;
    for (;; co_await server_.map_follower.history().epoch_advanced().Wait()) {
      const ShardMemoryBudget budget = server_.GetShardMemoryBudget();
      if (std::exchange(applied_budget, budget) == budget) continue;
      for (ShardHost& host : hosts_) host.SetMemoryBudget(budget);
    }
  }

  Task<Result<InstanceId>> JoinCluster(MapServiceClient& map_service) {
    // Against a map with an earlier epoch, the start request is the evidence of lost state.
    if (const pb::MapSummary& summary = summary_file_.summary();
        summary.history_id() == map_.history_id() && Epoch{summary.epoch()} <= map_.epoch()) {
      co_await WaitForStoredFeatureLevel(server_.map_follower,
                                         DecodeFeatureLevel(summary.feature_level()),
                                         server_.server_options.data_directory);
    }
    pb::StartMetadataServerRequest request;
    request.set_name(server_.server_options.name);
    request.set_address(server_.server_options.address);
    request.set_software_version(server_.server_options.software_version);
    request.set_failure_domain(server_.server_options.failure_domain);
    *request.mutable_revocations() = summary_file_.GetRevocations();
    request.set_persisted_epoch(std::max(persisted_epoch_, ToInteger(map_.epoch())));
    Result<Registration> registration = co_await map_service.StartMetadataServer(request);
    while (!registration && IsTransientError(registration.error().code)) {
      LOG(kWarning, "cannot join the cluster yet: {}", registration.error().message);
      registration = co_await map_service.StartMetadataServer(request);
    }
    CO_RETURN_IF_ERROR(registration);
    co_await server_.map_follower.WaitForEpoch(registration->epoch);
    LOG(kInfo, "started as instance_id={} at epoch={}", registration->identity.instance_id,
        registration->epoch);
    co_return registration->identity.instance_id;
  }

  Task<Status> SendHeartbeats(MapServiceClient& map_service) {
    HeartbeatSender sender(map_service, [this] {
      pb::HeartbeatRequest heartbeat;
      heartbeat.set_epoch(ToInteger(map_.epoch()));
      for (const ShardHost& host : hosts_) host.AddReport(heartbeat);
      link_monitor_.FillReport(*heartbeat.mutable_reachability());
      complaint_collector_.FillReport(*heartbeat.mutable_reachability());
      return heartbeat;
    });
    TaskScope notifications;
    notifications.Spawn([&]() -> Task<> {
      while (true) {
        co_await server_.readiness_changed.Wait();
        sender.ScheduleHeartbeat();
      }
    });
    std::ignore = co_await sender.Run();
    co_return co_await ExplainBlocklisting(map_service.identity().instance_id);
  }

  Task<Status> ExplainBlocklisting(InstanceId instance_id) {
    while (!map_.IsBlocklisted(instance_id)) {
      server_.map_follower.Refresh();
      co_await server_.map_follower.WaitForChange(1s);
    }
    const auto entry = map_.metadata_servers().find(server_.server_options.name);
    // A restored map may lack a server that nobody has removed.
    if (entry == map_.metadata_servers().end() && map_.restores().size() == restore_count_) {
      co_return MakeError(ErrorCode::kBlocklisted, "{} was removed from the cluster",
                          server_.server_options.name);
    }
    if (entry != map_.metadata_servers().end() &&
        InstanceId{entry->second.instance_id()} > instance_id) {
      co_return MakeError(ErrorCode::kBlocklisted, "another process has started as {} at {}",
                          entry->first, entry->second.address());
    }
    co_return MakeError(ErrorCode::kRetry, "instance_id={} is blocklisted", instance_id);
  }

  std::string GetEpochPath() const { return server_.server_options.data_directory + "/epoch"; }

  // The persisted epoch keeps this server from joining a map service that has lost state.
  Task<Status> LoadEpoch() {
    Disk& disk = server_.runtime.disk();
    const Result<std::string> content = co_await disk.ReadFile(GetEpochPath());
    if (HasErrorCode(content, ErrorCode::kNotFound)) co_return {};
    CO_RETURN_IF_ERROR(content);
    if (const std::optional<uint64_t> epoch = ParseEpochFile(*content)) {
      persisted_epoch_ = *epoch;
    } else {
      LOG(kWarning, "ignoring the damaged file {}", GetEpochPath());
    }
    co_return {};
  }

  Task<Status> PersistEpochs() {
    for (;; co_await server_.runtime.Sleep(kEpochPersistInterval)) {
      if (persisted_epoch_ >= ToInteger(map_.epoch())) continue;
      persisted_epoch_ = ToInteger(map_.epoch());
      CO_RETURN_IF_ERROR(co_await server_.runtime.disk().ReplaceFile(
          GetEpochPath(), FormatEpochFile(persisted_epoch_)));
      CO_RETURN_IF_ERROR(co_await cluster_id_file_.Write(map_.history_id()));
    }
  }

  ServerResources& server_;
  const ClusterMap& map_;
  ClusterIdFile cluster_id_file_{server_.runtime, server_.server_options.data_directory,
                                 server_.server_options.keyring.GetClusterId()};
  uint64_t persisted_epoch_ = 0;
  size_t restore_count_ = 0;  // Of the map in which the present instance joined.
  MapSummaryFile summary_file_{server_.map_follower, server_.server_options.data_directory,
                               /*should_list_nodes=*/true};
  LinkMonitor link_monitor_{server_.runtime, server_.server_options.keyring, map_,
                            server_.rpc_server, server_.server_options.name};
  ComplaintCollector complaint_collector_{server_.runtime, map_, server_.rpc_server};
  TunnelService tunnels_{server_.runtime, server_.rpc_server, [this](const Address& address) {
                           return std::ranges::count(map_.ListRelayAddresses(), address) > 0;
                         }};
  std::deque<ShardHost> hosts_;  // Indexed by ShardId.
};

}  // namespace

Task<Status> RunShardServer(Runtime& runtime, ServerOptions server_options,
                            MetadataServerOptions options, ShardApplication application) {
  ServerResources resources{.runtime = runtime,
                            .server_options = std::move(server_options),
                            .options = options,
                            .application = std::move(application)};
  ShardServer server(resources);
  co_return co_await server.Run();
}

}  // namespace epochfs
