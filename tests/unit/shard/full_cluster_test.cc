#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs {
namespace {

// Incompressible symbolic links fill the nodes with metadata alone.
TEST(FullClusterTest, RefusesGrowthButRemovesNamesOnceMetadataHasFilledTheNodes) {
  for (const uint64_t seed : GetTestSeeds(2)) {
    Simulator simulator(seed);
    SimulatedCluster cluster(simulator, {.storage = {.quota_bytes = 64 * kMiB}});
    Client& client = cluster.AddClient();
    simulator.Run([&]() -> Task<> {
      Status status;
      for (int index = 0; status; ++index) {
        status = co_await WriteFile(client, fmt::format("/file-{}", index), std::string(kMiB, 'x'));
      }
      EXPECT_ERROR(status, ErrorCode::kNoSpace);

      std::vector<std::string> names;
      while (true) {
        const std::string name = fmt::format("link-{}", names.size());
        std::string target = simulator.driver().GetSecureRandomBytes(1000);
        std::erase(target, '\0');
        const auto link = co_await client.MakeSymlink(GetSuperuser(), kRootInodeId, name, target);
        if (HasErrorCode(link, ErrorCode::kNoSpace)) break;
        CO_ASSERT_OK(link);
        names.push_back(name);
      }
      EXPECT_GT(names.size(), 1000);
      for (const std::string& name : names) {
        CO_ASSERT_OK(co_await client.Unlink(GetSuperuser(), kRootInodeId, name));
      }
      CO_ASSERT_TRUE(co_await simulator.WaitUntil(
          [&] { return !cluster.map().pool(PoolId::kMetadata).is_full(); }, 2min));
      co_await simulator.driver().Sleep(1s);
      EXPECT_OK(co_await MakeDirectory(client, "/directory"));
    });
  }
}

}  // namespace
}  // namespace epochfs
