// See journal/bugs/metadata-disk-of-a-clone.md.
#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs {
namespace {

constexpr ShardId kShard{0};

// All instances have one seed, so they are clones of one cluster until `divergence_delay` elapses.
class ClusterClone {
 public:
  explicit ClusterClone(Duration divergence_delay) {
    simulator.RunFor(divergence_delay);
    server.Crash();
    server.Restart();
    EXPECT_TRUE(simulator.Run(cluster.WaitUntilShardsServe()));
  }

  // Returns the names in ascending order.
  std::vector<std::string> MakeDirectories(std::string_view prefix, int directory_count) {
    Client& client = cluster.AddClient();
    std::vector<std::string> names;
    for (int index = 0; index < directory_count; ++index) {
      names.push_back(fmt::format("{}-{:04}", prefix, index));
      EXPECT_OK(simulator.Run(MakeDirectory(client, "/" + names.back())));
    }
    return names;
  }

  pb::ShardImage GetImage() { return simulator.Run(cluster.GetShardImage(kShard)).value(); }

  Simulator simulator;
  SimulatedCluster cluster{simulator, {.shard_count = 1, .metadata_server_count = 1}};
  SimulatedProcess& server = *cluster.metadata_servers().front();
};

TEST(ClonedDiskTest, MetadataServerServesNoNamesOfAClone) {
  SimulatedDisk::Snapshot cloned_disk;
  pb::ShardImage cloned_image;
  Epoch cloned_epoch{};
  {
    ClusterClone clone(/*divergence_delay=*/1s);
    clone.MakeDirectories("clone", 600);
    clone.simulator.RunFor(35s);  // The periodic checkpoint makes the replica durable.
    cloned_image = clone.GetImage();
    cloned_epoch = clone.cluster.map().epoch();
    cloned_disk = clone.server.disk().TakeSnapshot();
  }
  ClusterClone local(/*divergence_delay=*/3s);
  const std::vector<std::string> expected_names = local.MakeDirectories("local", 900);

  // Neither the epoch, the journal id nor the offset identifies the cloned replica.
  while (local.cluster.map().epoch() < cloned_epoch) {
    local.cluster.AddNode();
    ASSERT_TRUE(local.cluster.RunUntilHealthy());
  }
  const pb::ShardImage image = local.GetImage();
  ASSERT_EQ(cloned_image.journal_id(), image.journal_id());
  ASSERT_GT(cloned_image.checkpoint().journal_offset(), image.begin_offset());

  local.server.Crash();
  local.server.disk().RestoreSnapshot(cloned_disk);
  local.server.Restart();
  Client& reader = local.cluster.AddClient();
  ASSERT_OK_AND_ASSIGN(const auto names, local.simulator.Run(ListNames(reader, "/")));
  EXPECT_EQ(names, expected_names);
  // A replay from an offset inside a batch would also discard the replica, but keep no files.
  EXPECT_FALSE(local.server.disk().ListFiles("/data/shard-0/rolled-back").empty());
}

}  // namespace
}  // namespace epochfs
