// A whole production cluster in the simulator:
//   Simulator simulator(seed);
//   SimulatedCluster cluster(simulator, {.shard_count = 2});
//   Client& client = cluster.AddClient();
//   simulator.Run([&]() -> Task<> { CO_ASSERT_OK(co_await client.GetAttributes(kRootInodeId)); });
#pragma once

#include <list>

#include "client/client.h"
#include "support/shard_cluster_fixture.h"

namespace epochfs {

class SimulatedCluster : public ShardClusterFixture {
 public:
  // Advances virtual time until every shard serves requests.
  explicit SimulatedCluster(Simulator& simulator, const SimulatedClusterOptions& options = {});
  ~SimulatedCluster();

  // Starts a client in the new process "client-<n>", which a test may pause or partition. Advances
  // virtual time, so do not call it from a task. Fills in options.map_addresses.
  Client& AddClient(ClientOptions options = {});
  SimulatedProcess& GetClientProcess(const Client& client);
  // Crashes the client's process and destroys `client`. Tasks that use the client must have ended,
  // or have been spawned in that process.
  void CrashClient(const Client& client);

 private:
  struct ClientProcess {
    ClientProcess(SimulatedProcess& host, ClientOptions options);

    SimulatedProcess& process;
    ConnectionPool pool;
    Client client;
  };

  std::list<ClientProcess>::iterator FindClient(const Client& client);

  std::list<ClientProcess> clients_;
  size_t started_client_count_ = 0;
};

}  // namespace epochfs
