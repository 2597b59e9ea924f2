// The map service with servers that only register, send heartbeats and relay the map.
#pragma once

#include <map>

#include "support/map_service_fixture.h"

namespace epochfs {

// What a fake server reports. A test may change it at any time.
struct FakeServer {
  SimulatedProcess* process = nullptr;
  std::string failure_domain;
  Identity identity;
  NodeId node_id{};
  std::function<void(uint64_t)> add_written_bytes;

  std::string device_class;
  uint64_t quota_bytes = kGiB;
  uint64_t boot_count = 0;
  uint64_t progress_mark = 0;
  uint64_t data_bytes = 0;
  uint64_t group_bytes = 0;           // Of each data group, unless it is 0.
  uint64_t metadata_group_bytes = 0;  // Of each metadata group, unless it is 0.
  bool is_full = false;
  bool is_namespace_full = false;
  bool is_disk_intact = true;
  bool can_catch_up = true;
  bool are_retired_groups_empty = false;
  Duration journal_stall{};
  std::optional<uint64_t> takeover_requester_id;  // The writer that has called RequestTakeover.
};

// A client instance in the simulator's driver process.
struct FakeClient {
  explicit FakeClient(Runtime& runtime, const std::vector<Address>& map_addresses)
      : pool(runtime, MapServiceFixture::GetKeyring(Role::kClient)),
        map_client(pool, map_addresses) {}
  InstanceId instance_id() const { return map_client.identity().instance_id; }

  ConnectionPool pool;
  MapServiceClient map_client;
  std::unique_ptr<MapFollower> follower;
};

class FakeCluster {
 public:
  explicit FakeCluster(const MapServerOptions& options = {}, uint64_t seed = 1)
      : simulator(seed), service(simulator, options) {}

  // They start processes named "s1", "s2", ... and "m1", "m2", ...
  void AddStorageNodes(int count, int nodes_per_domain = 1);
  void AddMetadataServers(int count);
  std::unique_ptr<FakeClient> StartClient();

  FakeServer& GetServer(const std::string& name) { return servers_.at(name); }
  SimulatedProcess& GetProcess(const std::string& name) { return *GetServer(name).process; }
  const pb::NodeInfo& GetNode(const std::string& name) const { return *map().FindNodeByName(name); }
  const ClusterMap& map() const { return service.map(); }

  // Calls the map service as `identity`.
  template <typename Request, typename Response>
  Result<Response> Call(const Method<Request, Response>& method, Request request = {},
                        Identity identity = {}) {
    MapServiceClient client(service.pool(), service.addresses(), std::move(identity));
    return simulator.Run(client.Call(method, std::move(request)));
  }
  Result<pb::EpochResponse> ChangeNode(const std::string& name,
                                       pb::ChangeNodeRequest::Action action);
  Epoch SetDataQuota(uint64_t quota_bytes);
  Identity GetWriterIdentity(uint32_t shard_id) const;

  std::set<std::string> GetProblemCodes();
  testing::AssertionResult WaitUntilHealthy(Duration timeout = 30s);
  // Evaluates `predicate` once per epoch.
  bool WaitForMap(const std::function<bool()>& predicate, Duration timeout);

  Simulator simulator;

 private:
  Task<> RunServer(Runtime& runtime, std::string name, bool is_storage_node);
  void AddServer(const std::string& name, std::string failure_domain, bool is_storage_node);

  std::map<std::string, FakeServer> servers_;
  int storage_node_count_ = 0;
  int metadata_server_count_ = 0;

 public:
  MapServiceFixture service;  // Last, because it stops the processes.
};

}  // namespace epochfs
