#include "support/simulated_cluster.h"

#include "metadata/metadata_server.h"

namespace epochfs {
namespace {

Task<Status> RunMetadataServer(Runtime& runtime, ServerOptions server_options,
                               MetadataServerOptions options) {
  MetadataServer server(runtime, std::move(server_options), options);
  co_return co_await server.Run();
}

}  // namespace

SimulatedCluster::ClientProcess::ClientProcess(SimulatedProcess& host, ClientOptions options)
    : process(host), pool(host, GetKeyring(Role::kClient)), client(pool, std::move(options)) {}

SimulatedCluster::SimulatedCluster(Simulator& simulator, const SimulatedClusterOptions& options)
    : ShardClusterFixture(simulator, options, RunMetadataServer) {}

SimulatedCluster::~SimulatedCluster() { simulator().Shutdown(); }

Client& SimulatedCluster::AddClient(ClientOptions options) {
  options.map_addresses = addresses();
  options.host_name = fmt::format("client-{}", ++started_client_count_);
  SimulatedProcess& process = simulator().AddProcess(options.host_name);
  Client& client = clients_.emplace_back(process, std::move(options)).client;
  EXPECT_OK(simulator().Run(client.Start()));
  return client;
}

SimulatedProcess& SimulatedCluster::GetClientProcess(const Client& client) {
  return FindClient(client)->process;
}

void SimulatedCluster::CrashClient(const Client& client) {
  const auto entry = FindClient(client);
  entry->process.Crash();
  clients_.erase(entry);
}

std::list<SimulatedCluster::ClientProcess>::iterator SimulatedCluster::FindClient(
    const Client& client) {
  const auto entry = std::ranges::find_if(
      clients_, [&](const ClientProcess& candidate) { return &candidate.client == &client; });
  CHECK(entry != clients_.end(), "the client does not belong to this cluster");
  return entry;
}

}  // namespace epochfs
