#include "support/storage_cluster_fixture.h"

namespace epochfs {

StorageClusterFixture::StorageClusterFixture(Simulator& simulator, size_t node_count,
                                             const StorageNodeOptions& node_options,
                                             const MapServerOptions& map_options)
    : MapServiceFixture(simulator, map_options), simulator_(simulator) {
  while (nodes_.size() < node_count) AddNode(node_options);
  EXPECT_TRUE(RunUntilHealthy());
}

SimulatedProcess& StorageClusterFixture::AddNode(const StorageNodeOptions& options) {
  SimulatedProcess& process = simulator_.AddProcess(fmt::format("storage-{}", nodes_.size() + 1));
  process.Start(
      [server_options = MakeServerOptions(process.name()), options](Runtime& runtime) -> Task<> {
        StorageNode node(runtime, server_options, options);
        EXPECT_OK(co_await node.Run());
      });
  nodes_.push_back(&process);
  return process;
}

bool StorageClusterFixture::RunUntilHealthy() {
  return simulator_.Run(simulator_.WaitUntil([&] { return IsStorageHealthy(nodes_.size()); }));
}

SimulatedProcess& StorageClusterFixture::GetProcess(NodeId node_id) const {
  return *simulator_.FindProcess(map().FindNode(node_id)->name());
}

std::array<SimulatedProcess*, kReplicaCount> StorageClusterFixture::GetMembers(
    GroupId group_id) const {
  std::array<SimulatedProcess*, kReplicaCount> members{};
  std::ranges::transform(map().FindGroup(group_id)->node_ids, members.begin(),
                         [&](NodeId node_id) { return &GetProcess(node_id); });
  return members;
}

}  // namespace epochfs
