// The times of a split directory whose shards' clocks differ.
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

constexpr uint32_t kShardCount = 3;

class ClockSkewTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int index = 0; index < 120; ++index) {
      fixture_.ExpectSuccess({MakeFile(fmt::format("/a/{}", index))});
      fixture_.simulator().RunFor(100ms);
    }
    fixture_.simulator().RunFor(5s);
    ASSERT_GE(fixture_.simulator().GetTracePointCount("split.finished"), 2);
  }

  using Creation = std::pair<Client*, std::string>;

  // Each file has its own client, which has seen no timestamp that it could pass to a shard.
  std::vector<Creation> PrepareCreations(int count) {
    std::vector<Creation> creations;
    for (int index = 0; index < count; ++index) {
      const auto& [client, path] =
          creations.emplace_back(&fixture_.cluster().AddClient(), fmt::format("/a/new-{}", index));
      EXPECT_FALSE(fixture_.simulator().Run(ExecuteOperation(*client, {}, UnlinkPath(path))));
    }
    return creations;
  }

  void CreateFile(const Creation& creation) {
    const auto& [client, path] = creation;
    ASSERT_OK(fixture_.simulator().Run(ExecuteOperation(*client, {}, MakeFile(path))));
  }

  // Before each creation, moves another shard's clock `skew_step` ahead of the others.
  void ExpectCreationsAdvanceTimes(Duration skew_step) {
    const std::vector<Creation> creations = PrepareCreations(30);
    pb::Attributes before = fixture_.GetAttributes("/a");
    uint32_t step_count = 0;
    for (const Creation& creation : creations) {
      ++step_count;
      fixture_.cluster()
          .GetActiveServer(ShardId{step_count % kShardCount})
          .SetWallClockSkew(step_count * skew_step);
      CreateFile(creation);
      const pb::Attributes after = fixture_.GetAttributes("/a");
      EXPECT_GT(after.mtime_ns(), before.mtime_ns());
      EXPECT_GT(after.ctime_ns(), before.ctime_ns());
      before = after;
    }
  }

  NamespaceFixture fixture_{{.shard_count = kShardCount,
                             .metadata_server_count = kShardCount,
                             .metadata = {.split = {.max_entry_count = 40}}},
                            {},
                            /*seed=*/1,
                            /*client_count=*/1};
};

TEST_F(ClockSkewTest, ChangeOnALaggingShardAdvancesTheTimes) { ExpectCreationsAdvanceTimes(1min); }

// The observer knows only what the server's clock was before the step.
TEST_F(ClockSkewTest, ChangeAfterAClockStepsBackAdvancesTheTimes) {
  const std::vector<Creation> creations = PrepareCreations(60);
  for (uint32_t index = 0; index < creations.size(); index += 2) {
    fixture_.simulator().RunFor(10ms);
    CreateFile(creations[index]);
    const pb::Attributes before = fixture_.GetAttributes("/a");
    SimulatedProcess& server = fixture_.cluster().GetActiveServer(ShardId{index % kShardCount});
    server.SetWallClockSkew(-1h);
    CreateFile(creations[index + 1]);
    server.SetWallClockSkew(0s);
    EXPECT_GT(fixture_.GetAttributes("/a").mtime_ns(), before.mtime_ns()) << "index=" << index;
  }
}

TEST_F(ClockSkewTest, SynchronizedClocksNeedNoExtraCalls) {
  ExpectCreationsAdvanceTimes(0s);
  EXPECT_EQ(fixture_.simulator().GetTracePointCount("client.shard_clock_advanced"), 0);
}

}  // namespace
}  // namespace epochfs
