// The limits that docs/capabilities.md states, and the exhaustion of a space reserve.
#include "metadata/locks/lock_table.h"
#include "shard/keys.h"
#include "shard/server/shard_server.h"
#include "support/checkpoint_reserve.h"
#include "unit/metadata/single_shard_fixture.h"

namespace epochfs {
namespace {

using LimitTest = SingleShardFixture;

TEST_F(LimitTest, StreamRegistersAtMost16384Segments) {
  RawSession& writer = AddPollingSession();
  ASSERT_OK_AND_ASSIGN(const auto file, CreateWithStream(writer, "a"));
  pb::AddSegmentsRequest request;
  request.set_stream_id(file.stream().stream_id());
  request.set_inode(file.entry().inode());
  request.set_segment_count(64);
  int segment_count = file.stream().segments_size();
  auto response = writer.Mutate(methods::kAddSegments, request);
  for (; response; response = writer.Mutate(methods::kAddSegments, request)) {
    segment_count += response->segments_size();
    ASSERT_LE(segment_count, 16384);
  }
  EXPECT_ERROR(response, ErrorCode::kTooLarge);
  EXPECT_GT(segment_count, 16384 - 64);
}

TEST_F(LimitTest, SessionReopensWithAtMost1048576Files) {
  std::vector<InodeId> open_inodes(1 << 20, kRootInodeId);
  RawSession& session = AddRawSession();
  EXPECT_OK(session.Open(open_inodes));
  open_inodes.push_back(kRootInodeId);
  EXPECT_ERROR(session.Open(open_inodes), ErrorCode::kTooLarge);
}

TEST_F(LimitTest, ClientReleasesRecalledGrantsAndIsNotEvicted) {
  constexpr int kNameCount = 66'000;
  Client& other_client = cluster.AddClient();
  ASSERT_OK(RunTask(WriteFile(other_client, "/a", "x")));
  Client& client = cluster.AddClient({.max_grant_count = 2 * size_t{kNameCount}});
  const InstanceId instance_id = client.instance_id();
  simulator.Run([&]() -> Task<> {
    for (int index = 0; index < kNameCount; ++index) {
      EXPECT_ERROR(co_await client.Lookup(GetSuperuser(), kRootInodeId, std::to_string(index)),
                   ErrorCode::kNotFound);
    }
  });
  simulator.RunFor(30s);
  EXPECT_GT(simulator.GetTracePointCount("capability.recalled"), 0);
  EXPECT_FALSE(IsBlocklisted(instance_id));
  ASSERT_OK(RunTask(WriteFile(other_client, "/0", "x")));
  EXPECT_EQ(RunTask(ReadFile(client, "/0")), "x");
}

// Runs a LockTable alone, because reaching its limits by requests journals hundreds of megabytes.
class LockLimitTest : public testing::Test {
 protected:
  static constexpr InodeId kInodeId{2};

  struct LockServices final : ShardServices {
    Task<Status> Start() override { co_return {}; }
  };

  Status SetLock(InodeId inode_id, pb::FileLock::Type type, uint64_t offset) {
    pb::FileLock lock;
    lock.set_type(type);
    lock.set_begin(offset);
    lock.set_end(offset + 1);
    return simulator.Run(shard->store.Execute([&](Transaction& transaction) {
      return locks.SetLock(transaction, session, inode_id, lock);
    }));
  }

  ShardContext* shard = nullptr;
  Simulator simulator;
  ShardClusterFixture cluster{
      simulator,
      {.shard_count = 1, .metadata_server_count = 1},
      [this](Runtime& runtime, ServerOptions server, MetadataServerOptions options) {
        return RunShardServer(runtime, std::move(server), options,
                              {[](ShardRouter&) {},
                               [this](ShardContext& context) {
                                 shard = &context;
                                 return std::make_unique<LockServices>();
                               }});
      }};
  LockTable locks{*shard};
  Session session{InstanceId{1}};
};

TEST_F(LockLimitTest, FileHasAtMost8192Locks) {
  pb::StoredLocks stored;
  while (stored.locks_size() < kMaxLocksPerFile - 1) {
    pb::FileLock& lock = *stored.add_locks()->mutable_lock();
    lock.set_type(pb::FileLock::SHARED);
    lock.set_end(UINT64_MAX);
  }
  ASSERT_OK(simulator.Run(shard->store.Execute([&](Transaction& transaction) -> Status {
    PutMessage(transaction, {Table::kFileLock}, EncodeKey(kInodeId), stored);
    return {};
  })));
  EXPECT_OK(SetLock(kInodeId, pb::FileLock::SHARED, 0));
  EXPECT_ERROR(SetLock(kInodeId, pb::FileLock::SHARED, 10), ErrorCode::kTooManyLocks);
  EXPECT_OK(SetLock(kInodeId, pb::FileLock::UNLOCK, 0));
  EXPECT_OK(SetLock(kInodeId, pb::FileLock::SHARED, 10));
}

TEST_F(LockLimitTest, SessionLocksAtMost65536Files) {
  for (uint64_t index = 1; index < kMaxLockedFilesPerSession; ++index) {
    session.locked_inodes.insert(InodeId{100 + index});
  }
  EXPECT_OK(SetLock(kInodeId, pb::FileLock::SHARED, 0));
  EXPECT_ERROR(SetLock(InodeId{3}, pb::FileLock::SHARED, 0), ErrorCode::kTooManyLocks);
  EXPECT_OK(SetLock(kInodeId, pb::FileLock::UNLOCK, 0));
  EXPECT_OK(SetLock(InodeId{3}, pb::FileLock::SHARED, 0));
}

TEST(ReserveTest, FailedCheckpointIsReportedWhileRemovalsContinue) {
  Simulator simulator;
  SimulatedCluster cluster(simulator, {.shard_count = 1,
                                       .storage_node_count = 3,
                                       .storage = {.quota_bytes = 64 * kMiB},
                                       .metadata = {.max_checkpoint_interval_bytes = 16 * kKiB}});
  Client& client = cluster.AddClient();
  constexpr int kFileCount = 200;
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(simulator.Run(WriteFile(client, fmt::format("/{}", index), "")));
  }
  const auto has_failed_checkpoint = [&] {
    const auto status = simulator.Run(cluster.client().Call(kGetClusterStatus, {})).value();
    return std::ranges::count(status.problems(), pb::HealthProblem::CHECKPOINT_FAILED,
                              &pb::HealthProblem::code) > 0;
  };

  // A checkpoint in progress would free its predecessor's space after the filler has finished.
  simulator.RunFor(5s);
  StorageTestInstance filler(cluster, "filler");
  FillCheckpointReserve(filler);
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(simulator.Run(UnlinkPath(client, fmt::format("/{}", index))));
  }
  simulator.RunFor(5s);
  EXPECT_TRUE(has_failed_checkpoint());

  EmptyCheckpointReserve(filler);
  simulator.RunFor(30s);
  EXPECT_FALSE(has_failed_checkpoint());
  EXPECT_OK(simulator.Run(WriteFile(client, "/a", "x")));
}

TEST(ReserveTest, UnlinkOfAnotherShardsDataRunsAtTheJournalLimit) {
  Simulator simulator;
  SimulatedCluster cluster(simulator,
                           {.storage_node_count = 3, .storage = {.quota_bytes = 64 * kMiB}});
  Client& client = cluster.AddClient();
  ShardId inode_shard = GetShard(kRootInodeId);
  for (int index = 0; inode_shard == GetShard(kRootInodeId); ++index) {
    const std::string directory = fmt::format("/directory-{}", index);
    ASSERT_OK(simulator.Run(MakeDirectory(client, directory)));
    ASSERT_OK(simulator.Run(WriteFile(client, directory + "/file", "content")));
    ASSERT_OK(simulator.Run(RenamePath(client, directory + "/file", "/remote")));
    inode_shard = GetShard(InodeId{simulator.Run(StatPath(client, "/remote")).value().inode()});
  }
  constexpr int kFileCount = 1000;
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(simulator.Run(WriteFile(client, fmt::format("/{}", index), "")));
  }
  simulator.RunFor(5s);
  StorageTestInstance filler(cluster, "filler");
  FillCheckpointReserve(filler);
  simulator.RunFor(5s);

  Status status;
  for (int index = 0; status && index < kFileCount; ++index) {
    status = simulator.Run(UnlinkPath(client, fmt::format("/{}", index)));
  }
  EXPECT_ERROR(status, ErrorCode::kNoSpace);
  EXPECT_OK(simulator.Run(UnlinkPath(client, "/remote")));
}

}  // namespace
}  // namespace epochfs
