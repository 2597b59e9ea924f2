// The production map service in the simulator:
//   Simulator simulator(seed);
//   MapServiceFixture map_service(simulator, {.shard_count = 2});
//   simulator.AddProcess("storage-1").Start([&](Runtime& runtime) -> Task<> {
//     StorageNode node(runtime, map_service.MakeServerOptions("storage-1"), {});
//     EXPECT_OK(co_await node.Run());
//   });
//   ASSERT_TRUE(simulator.RunUntil([&] { return map_service.map().nodes().size() == 1; }));
#pragma once

#include "map/map_follower.h"
#include "map/map_service_client.h"
#include "map/server/map_server_options.h"
#include "rpc/server_options.h"
#include "support/simulated_etcd.h"
#include "support/simulation/simulator.h"

namespace epochfs {

class MapServiceFixture {
 public:
  // Starts the processes "map-1" to "map-<server_count>". It does not advance virtual time.
  explicit MapServiceFixture(Simulator& simulator, const MapServerOptions& options = {},
                             int server_count = 3);
  // Crashes every process of the simulator, because they may use the fixture.
  ~MapServiceFixture();

  static Keyring GetKeyring(Role role = Role::kServer);
  const std::vector<Address>& addresses() const { return addresses_; }
  // For a server in the process `name`, which is also its failure domain.
  ServerOptions MakeServerOptions(const std::string& name) const;

  SimulatedEtcd& etcd() { return etcd_; }
  const std::vector<SimulatedProcess*>& processes() const { return processes_; }
  // The process that was elected last, or nullptr.
  SimulatedProcess* leader() const { return leader_; }

  // An anonymous client and follower with Role::kServer, in the simulator's driver process.
  ConnectionPool& pool() { return pool_; }
  MapServiceClient& client() { return client_; }
  MapFollower& follower() { return follower_; }
  const ClusterMap& map() const { return follower_.map(); }

  // True if `node_count` storage nodes are up, each has a group in every pool, and every group has
  // three trusted members that are up. In a coded group, the members that are up are trusted.
  bool IsStorageHealthy(size_t node_count) const;

 private:
  Simulator& simulator_;
  std::vector<Address> addresses_;
  SimulatedEtcd etcd_;
  std::vector<SimulatedProcess*> processes_;
  SimulatedProcess* leader_ = nullptr;
  ConnectionPool pool_;
  MapServiceClient client_;
  MapFollower follower_;
};

}  // namespace epochfs
