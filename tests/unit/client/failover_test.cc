#include "client/paths.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

// Isolates the server of /a, and returns the duration of a mutation there. It waits for idle
// clients that have used `paths`, some of which had that server as their map relay.
Duration MeasureFailoverStall(uint32_t shard_count, const std::vector<std::string>& paths) {
  NamespaceFixture fixture(shard_count, /*seed=*/1, /*client_count=*/64);
  Simulator& simulator = fixture.simulator();
  for (const std::string& path : paths) fixture.Execute(MakeDirectory(path));
  for (const std::string& path : paths) {
    for (Client* client : fixture.clients()) {
      EXPECT_OK(simulator.Run(ResolvePath(*client, {}, path)));
      simulator.RunFor(43ms);  // Spreads the polls.
    }
  }
  simulator.network().Isolate(
      fixture.cluster().GetActiveServer(GetShard(fixture.GetInodeId("/a"))));
  const Duration start_time = simulator.elapsed();
  fixture.ExpectSuccess({MakeFile("/a/file")});
  return simulator.elapsed() - start_time;
}

TEST(FailoverTest, OverduePollRevealsATakeover) {
  EXPECT_LT(ToSeconds(MeasureFailoverStall(/*shard_count=*/1, {"/a"})), 3);
}

TEST(FailoverTest, PollsOfOtherShardsRevealATakeover) {
  const std::vector<std::string> paths = {"/a", "/b", "/c", "/d", "/e", "/f", "/g", "/h"};
  EXPECT_LT(ToSeconds(MeasureFailoverStall(/*shard_count=*/8, paths)), 2.5);
}

}  // namespace
}  // namespace epochfs
