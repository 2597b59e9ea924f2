#include "unit/map/fake_cluster.h"

#include <fmt/format.h>

#include "map/backup_mirror.h"
#include "map/health_problem.h"
#include "map/heartbeat_sender.h"
#include "map/map_relay.h"
#include "map/server_ping.h"

namespace epochfs {
namespace {

void AddGroupVersion(const ReplicaGroup& group, pb::GroupVersion& entry) {
  entry.set_group_id(ToInteger(group.group_id));
  entry.set_version(group.version);
}

pb::HeartbeatRequest BuildHeartbeat(const FakeServer& server, const ClusterMap& map) {
  pb::HeartbeatRequest request;
  request.set_epoch(ToInteger(map.epoch()));
  pb::StorageReport& storage = *request.mutable_storage();
  storage.add_pool_bytes(server.data_bytes);
  storage.set_used_bytes(server.data_bytes);
  storage.set_available_bytes(server.quota_bytes - std::min(server.quota_bytes, server.data_bytes));
  storage.set_progress_mark(server.progress_mark);
  storage.set_is_full(server.is_full);
  storage.set_is_namespace_full(server.is_namespace_full);
  for (const GroupId group_id : map.ListGroupsOfNode(server.node_id)) {
    const ReplicaGroup& group = *map.FindGroup(group_id);
    if (server.group_bytes > 0 && GetPool(group_id) == PoolId::kData) {
      storage.add_group_ids(ToInteger(group_id));
      storage.add_group_bytes(server.group_bytes);
    }
    if (server.metadata_group_bytes > 0 && GetPool(group_id) == PoolId::kMetadata) {
      storage.add_group_ids(ToInteger(group_id));
      storage.add_group_bytes(server.metadata_group_bytes);
    }
    if (!group.HasTrustedMember(server.node_id)) {
      if (server.can_catch_up) AddGroupVersion(group, *storage.add_caught_up_groups());
    } else if (group.is_retired && server.are_retired_groups_empty) {
      AddGroupVersion(group, *storage.add_empty_groups());
    }
  }
  for (const pb::ShardAssignment& shard : map.shards()) {
    const uint64_t instance_id = ToInteger(server.identity.instance_id);
    const bool is_active = shard.active().instance_id() == instance_id;
    if (!is_active && shard.standby().instance_id() != instance_id) continue;
    pb::ShardReport& report = *request.add_shards();
    report.set_shard_id(shard.shard_id());
    const bool is_requested = server.takeover_requester_id == shard.writer_instance_id();
    report.set_writer_instance_id(is_active || is_requested ? shard.writer_instance_id() : 0);
    report.set_is_ready(server.can_catch_up);
    report.set_journal_stall_ms(server.journal_stall / 1ms);
  }
  return request;
}

Task<Result<Registration>> StartServer(MapServiceClient& client, const ServerOptions& options,
                                       const FakeServer& server, bool is_storage_node) {
  const auto describe = [&](auto request) {
    request.set_name(options.name);
    request.set_address(options.address);
    request.set_failure_domain(server.failure_domain);
    return request;
  };
  if (!is_storage_node)
    return client.StartMetadataServer(describe(pb::StartMetadataServerRequest()));
  pb::StartStorageNodeRequest request = describe(pb::StartStorageNodeRequest());
  request.set_quota_bytes(server.quota_bytes);
  request.set_device_class(server.device_class);
  request.set_boot_count(server.boot_count);
  request.set_is_disk_intact(server.is_disk_intact);
  return client.StartStorageNode(request);
}

}  // namespace

void FakeCluster::AddStorageNodes(int count, int nodes_per_domain) {
  for (int index = 0; index < count; ++index) {
    const int domain_number = storage_node_count_++ / nodes_per_domain;
    AddServer(fmt::format("s{}", storage_node_count_), fmt::format("rack-{}", domain_number), true);
  }
}

void FakeCluster::AddMetadataServers(int count) {
  for (int index = 0; index < count; ++index)
    AddServer(fmt::format("m{}", ++metadata_server_count_), "", false);
}

void FakeCluster::AddServer(const std::string& name, std::string failure_domain,
                            bool is_storage_node) {
  FakeServer& server = servers_[name];
  server.failure_domain = std::move(failure_domain);
  server.process = &simulator.AddProcess(name);
  server.process->Start(
      [=, this](Runtime& runtime) { return RunServer(runtime, name, is_storage_node); });
}

Task<> FakeCluster::RunServer(Runtime& runtime, std::string name, bool is_storage_node) {
  FakeServer& server = GetServer(name);
  const ServerOptions options = service.MakeServerOptions(name);
  ConnectionPool pool(runtime, options.keyring);
  MapServiceClient client(pool, options.map_addresses);
  MapFollower follower(RpcClient(pool), {.source_addresses = options.map_addresses});
  MapRelay relay(runtime, follower.history());
  ClusterIdFile cluster_id_file(runtime, options.data_directory, options.keyring.GetClusterId());
  CO_ASSERT_OK(co_await cluster_id_file.Load());
  BackupMirror mirror(runtime, options.data_directory, cluster_id_file, [&] {
    pb::MirrorDisk disk;
    disk.set_node_name(name);
    return disk;
  });
  RpcServer rpc_server(runtime, options.keyring, name);
  RegisterProbeMethod(rpc_server, RpcClient(pool));
  relay.RegisterMethods(rpc_server);
  mirror.RegisterMethods(rpc_server);
  CO_ASSERT_OK(rpc_server.Listen(options.listen_address));
  co_await follower.WaitForEpoch(Epoch{1});
  if (!cluster_id_file.history_id())
    CO_ASSERT_OK(co_await cluster_id_file.Write(follower.map().history_id()));

  Result<Registration> registration;
  do {
    registration = co_await StartServer(client, options, server, is_storage_node);
  } while (HasErrorCode(registration, ErrorCode::kUnavailable));
  CO_ASSERT_OK(registration);
  server.identity = registration->identity;
  server.node_id = registration->node_id;
  co_await follower.WaitForEpoch(registration->epoch);
  HeartbeatSender heartbeats(client, [&] { return BuildHeartbeat(server, follower.map()); });
  server.add_written_bytes = [&](uint64_t byte_count) {
    server.data_bytes += byte_count;
    heartbeats.AddWrittenBytes(byte_count);
  };
  EXPECT_ERROR(co_await heartbeats.Run(), ErrorCode::kBlocklisted);
}

std::unique_ptr<FakeClient> FakeCluster::StartClient() {
  auto client = std::make_unique<FakeClient>(simulator.driver(), service.addresses());
  const Registration registration = simulator.Run(client->map_client.RegisterInstance()).value();
  client->follower = std::make_unique<MapFollower>(
      RpcClient(client->pool, registration.identity),
      MapFollowerOptions{.source = MapSource::kRelays,
                         .source_addresses = registration.relay_addresses});
  simulator.Run(client->follower->WaitForEpoch(registration.epoch));
  return client;
}

Result<pb::EpochResponse> FakeCluster::ChangeNode(const std::string& name,
                                                  pb::ChangeNodeRequest::Action action) {
  pb::ChangeNodeRequest request;
  request.set_name(name);
  request.set_action(action);
  return Call(kChangeNode, request);
}

Epoch FakeCluster::SetDataQuota(uint64_t quota_bytes) {
  pb::SetPoolQuotaRequest request;
  request.set_quota_bytes(quota_bytes);
  return Epoch{simulator.Run(service.client().Call(kSetPoolQuota, request)).value().epoch()};
}

Identity FakeCluster::GetWriterIdentity(uint32_t shard_id) const {
  return MapServiceFixture::GetKeyring().IssueIdentity(
      Role::kServer, InstanceId{map().shards()[shard_id].writer_instance_id()});
}

std::set<std::string> FakeCluster::GetProblemCodes() {
  const pb::ClusterStatus status = Call(kGetClusterStatus).value();
  simulator.RunFor(10ms);  // Lets map() reach the epoch of the status.
  std::set<std::string> codes;
  for (const pb::HealthProblem& problem : status.problems())
    codes.insert(GetProblemCodeName(problem));
  return codes;
}

testing::AssertionResult FakeCluster::WaitUntilHealthy(Duration timeout) {
  const Duration deadline = simulator.elapsed() + timeout;
  while (true) {
    simulator.RunFor(500ms);
    const std::set<std::string> codes = GetProblemCodes();
    if (codes.empty()) return testing::AssertionSuccess();
    if (simulator.elapsed() >= deadline)
      return testing::AssertionFailure() << fmt::format("{}", fmt::join(codes, ", "));
  }
}

bool FakeCluster::WaitForMap(const std::function<bool()>& predicate, Duration timeout) {
  Epoch evaluated_epoch{};
  return simulator.RunUntil(
      [&] { return std::exchange(evaluated_epoch, map().epoch()) != map().epoch() && predicate(); },
      timeout);
}

}  // namespace epochfs
