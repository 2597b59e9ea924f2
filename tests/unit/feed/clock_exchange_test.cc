// A directory's rename beside changes below it, on a shard that the rename does not involve.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "feed/feed_reader.h"
#include "support/namespace_fixture.h"
#include "support/raw_session.h"

namespace epochfs {
namespace {

using testing::ElementsAre;

constexpr const char* kConsumerName = NamespaceFixture::kConsumerName;

class ClockExchangeTest : public testing::Test {
 public:
  ClockExchangeTest() {
    fixture.ExpectSuccess({RenamePath("/a", "/old")});
    for (const char* path : {"/b", "/c", "/d"}) {
      directory = fixture.GetInodeId(path);
      if (GetShard(directory) == GetShard(kRootInodeId) ||
          GetShard(directory) == GetShard(fixture.GetInodeId("/old")))
        continue;
      fixture.ExpectSuccess({RenamePath(path, "/old/directory")});
      break;
    }
    simulator.RunFor(1s);
  }

  SimulatedProcess& GetServer(InodeId inode_id) {
    return fixture.cluster().GetActiveServer(GetShard(inode_id));
  }
  // `writer` calls no other shard, so it carries no other shard's clock.
  void CreateFile() {
    EXPECT_OK(simulator.Run(writer.Create({}, directory, "file", 0644, O_RDONLY)));
  }
  Task<Status> RenameAncestor() {
    co_return co_await ExecuteOperation(renamer, {}, RenamePath("/old", "/new"));
  }
  std::vector<std::string> ReadCreatedPaths() {
    FeedReaderOptions options{.should_stop_at_end = true, .should_add_paths = true};
    EXPECT_OK(options.filter.SetTypes("create"));
    FeedReader reader(fixture.feed_client(), kConsumerName, options);
    std::vector<std::string> paths;
    while (!reader.IsAtEnd()) {
      const ShardBatch batch = simulator.Run(reader.ReadBatch()).value();
      for (const pb::FeedRecord* record : batch.records) paths.push_back(record->path());
    }
    return paths;
  }

  NamespaceFixture fixture{4};
  Simulator& simulator = fixture.simulator();
  Client& writer = fixture.cluster().AddClient();
  Client& renamer = fixture.cluster().AddClient();
  InodeId directory{};
};

TEST_F(ClockExchangeTest, EarlierChangeOnAFastShardHasTheOldPath) {
  GetServer(directory).SetWallClockSkew(1h);
  CreateFile();
  ASSERT_OK(simulator.Run(RenameAncestor()));
  EXPECT_THAT(ReadCreatedPaths(), ElementsAre("/old/directory/file"));
}

TEST_F(ClockExchangeTest, DeferredRenameHasNoEffectAndSucceedsOnceEveryShardResponds) {
  const auto rename = [&] {
    return simulator.Run(renamer.Rename({}, kRootInodeId, "old", kRootInodeId, "new",
                                        /*is_no_replace=*/false, {}, /*is_deferrable=*/true));
  };
  ASSERT_OK(simulator.Run(renamer.Lookup({}, kRootInodeId, "old")));
  GetServer(directory).Pause();
  EXPECT_ERROR(rename(), ErrorCode::kWouldBlock);
  EXPECT_OK(simulator.Run(renamer.Lookup({}, kRootInodeId, "old")));
  EXPECT_ERROR(simulator.Run(renamer.Lookup({}, kRootInodeId, "new")), ErrorCode::kNotFound);
  ASSERT_OK(simulator.Run(renamer.WaitForRename({}, kRootInodeId, "old", kRootInodeId, "new")));
  EXPECT_OK(rename());
  CreateFile();
  EXPECT_THAT(ReadCreatedPaths(), ElementsAre("/new/directory/file"));
}

// Mounts of release 0.2.0 call it instead of WaitForRename.
TEST_F(ClockExchangeTest, WaitForShardsReturnsOnceEveryShardResponds) {
  RawSession session(fixture.cluster());
  SimulatedProcess& paused_server = GetServer(directory);
  paused_server.Pause();
  ASSERT_OK(session.Call(metadata_methods::kWaitForShards, pb::EmptyRequest()));
  EXPECT_NE(&GetServer(directory), &paused_server);
}

TEST_F(ClockExchangeTest, SlowShardKeepsTheTimeOfARenameAcrossFailover) {
  GetServer(kRootInodeId).SetWallClockSkew(1h);
  const int64_t min_time_ns = GetServer(kRootInodeId).GetWallTimeNs();
  ASSERT_OK(simulator.Run(RenameAncestor()));
  // Removes the successor's other sources of that time.
  GetServer(kRootInodeId).SetWallClockSkew(0s);
  for (Client* client : {&writer, &renamer, fixture.clients()[0], fixture.clients()[1]})
    fixture.cluster().CrashClient(*client);
  GetServer(directory).Crash();
  ASSERT_OK_AND_ASSIGN(const pb::FeedStatus status,
                       simulator.Run(fixture.feed_client().GetShardStatus(GetShard(directory))));
  EXPECT_GT(status.clock_ns(), min_time_ns);
}

TEST_F(ClockExchangeTest, RegistrationCoversARenameWithoutConsumers) {
  ASSERT_OK(simulator.Run(fixture.feed_client().DeregisterConsumer(kConsumerName)));
  GetServer(kRootInodeId).SetWallClockSkew(1h);
  ASSERT_OK(simulator.Run(RenameAncestor()));
  ASSERT_OK(simulator.Run(fixture.feed_client().RegisterConsumer(kConsumerName)));
  CreateFile();
  EXPECT_THAT(ReadCreatedPaths(), ElementsAre("/new/directory/file"));
}

TEST_F(ClockExchangeTest, SuccessorPublishesTheTimeOfACommittedRename) {
  SimulatedProcess& server = GetServer(kRootInodeId);
  server.SetWallClockSkew(1h);
  server.CrashAtTracePoint("rename.directory_committed");
  ASSERT_OK(simulator.Run(RenameAncestor()));
  EXPECT_FALSE(server.is_running());
  CreateFile();
  EXPECT_THAT(ReadCreatedPaths(), ElementsAre("/new/directory/file"));
}

}  // namespace
}  // namespace epochfs
