#include <fcntl.h>

#include "feed/feed_consumer.h"
#include "protocol/lost_ranges.h"
#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs {
namespace {

class FullPoolCompactionTest : public testing::Test {
 protected:
  const pb::PoolInfo& GetPoolInfo(PoolId pool_id) { return cluster.map().pool(pool_id); }

  bool WaitForFullFlag(PoolId pool_id, bool is_full) {
    return simulator.RunUntil([&] { return GetPoolInfo(pool_id).is_full() == is_full; }, 5min);
  }

  void FillDataPool(uint64_t file_size) {
    Status status;
    while (status) {
      paths.push_back(fmt::format("/file-{}", paths.size()));
      status = simulator.Run(WriteFile(client, paths.back(), std::string(file_size, 'x')));
    }
    paths.pop_back();
    EXPECT_ERROR(status, ErrorCode::kNoSpace);
    ASSERT_TRUE(WaitForFullFlag(PoolId::kData, true));
  }

  void TruncateFiles(uint64_t size) {
    pb::AttributeChanges changes;
    changes.set_size(size);
    for (const std::string& path : paths) {
      ASSERT_OK_AND_ASSIGN(const pb::Attributes file, simulator.Run(StatPath(client, path)));
      ASSERT_OK(
          simulator.Run(client.SetAttributes(GetSuperuser(), InodeId{file.inode()}, changes)));
    }
  }

  void ExpectSpaceReclaimed(uint64_t file_size) {
    ASSERT_TRUE(WaitForFullFlag(PoolId::kData, false));
    for (const std::string& path : paths) {
      EXPECT_TRUE(simulator.Run(ReadFile(client, path)) == std::string(file_size, 'x')) << path;
    }
  }

  Simulator simulator{1};
  SimulatedCluster cluster{simulator,
                           {.storage_node_count = 3, .storage = {.quota_bytes = 64 * kMiB}}};
  Client& client = cluster.AddClient();
  std::vector<std::string> paths;
};

// Each copy exceeds the reserve for namespace growth, and fits below the limit of repair.
TEST_F(FullPoolCompactionTest, UsesTheRepairReserveOnlyIfThePoolStaysFull) {
  ASSERT_NO_FATAL_FAILURE(FillDataPool(5 * kMiB));
  Status status;
  for (int index = 0; status; ++index) {  // Fills the space of the refused file.
    simulator.RunFor(2s);
    status = simulator.Run(
        WriteFile(client, fmt::format("/small-{}", index), std::string(256 * kKiB, 'x')));
  }
  ASSERT_NO_FATAL_FAILURE(TruncateFiles(9 * kMiB / 2));
  for (const std::string& path : paths) ASSERT_OK(simulator.Run(ReadFile(client, path)));
  cluster.GetClientProcess(client).Pause();  // Its read grants delay the commit of a copy.
  simulator.RunFor(4s);
  cluster.GetClientProcess(client).Resume();
  simulator.RunFor(16s);
  EXPECT_EQ(GetPoolInfo(PoolId::kMetadata).last_full_epoch(), 0U);
  ExpectSpaceReclaimed(9 * kMiB / 2);
}

// The close precedes the deletion of the truncated extents, whose segment has the new byte too.
TEST_F(FullPoolCompactionTest, FreesGarbageOfATruncationBeforeALastWrite) {
  ASSERT_OK_AND_ASSIGN(const FileHandle file,
                       simulator.Run(OpenFileHandle(client, "/file", O_CREAT | O_WRONLY)));
  for (uint64_t index = 20; index-- > 0;) {
    const Bytes data = Bytes::FromString(std::string(128 * kKiB, 'x'));
    ASSERT_OK(simulator.Run(client.Write(file, index * data.size(), data)));
  }
  pb::AttributeChanges changes;
  changes.set_size(0);
  ASSERT_OK(simulator.Run(client.SetAttributes(GetSuperuser(), *client.GetInodeId(file), changes)));
  ASSERT_OK(simulator.Run(client.Write(file, 0, Bytes::Copy("y"))));
  ASSERT_OK(client.Close(file));
  simulator.RunFor(5min);
  const auto status = simulator.Run(cluster.client().Call(kGetClusterStatus, {})).value();
  EXPECT_LT(status.pool_used_bytes(ToInteger(PoolId::kData)), 128 * kKiB);
  EXPECT_EQ(simulator.Run(ReadFile(client, "/file")), "y");
}

TEST_F(FullPoolCompactionTest, FreesGarbageOfAnOpenFile) {
  constexpr uint64_t kWriteCount = 20;
  ASSERT_OK(simulator.Run(WriteFile(client, "/open", "")));
  ASSERT_OK_AND_ASSIGN(const FileHandle file,
                       simulator.Run(OpenFileHandle(client, "/open", O_WRONLY)));
  const Bytes data = Bytes::Copy(std::string(kMiB, 'x'));
  for (uint64_t offset = 0; offset < kWriteCount; ++offset)
    ASSERT_OK(simulator.Run(client.Write(file, offset, data)));
  ASSERT_NO_FATAL_FAILURE(FillDataPool(kMiB));
  ASSERT_NO_FATAL_FAILURE(ExpectSpaceReclaimed(kMiB));
  simulator.RunFor(30s);
  ASSERT_OK(simulator.Run(client.Write(file, kWriteCount, data)));
  EXPECT_TRUE(simulator.Run(ReadFile(client, "/open")) == std::string(kMiB + kWriteCount, 'x'));
}

TEST_F(FullPoolCompactionTest, FreesGarbageWhileTheFeedPoolIsFull) {
  ConnectionPool pool{simulator.driver(), SimulatedCluster::GetKeyring(Role::kConsumer)};
  ASSERT_OK_AND_ASSIGN(const auto feed,
                       simulator.Run(FeedClient::Connect(pool, cluster.addresses())));
  ASSERT_OK(simulator.Run(feed->RegisterConsumer("stopped")));
  ASSERT_NO_FATAL_FAILURE(FillDataPool(kMiB));
  pb::SetPoolQuotaRequest quota;
  quota.set_pool_id(ToInteger(PoolId::kFeed));
  quota.set_quota_bytes(1);
  ASSERT_OK(simulator.Run(cluster.client().Call(kSetPoolQuota, quota)));
  for (int index = 0; !GetPoolInfo(PoolId::kFeed).is_full(); ++index) {
    ASSERT_LT(index, 20000);
    const auto directory = simulator.Run(MakeDirectory(client, fmt::format("/{}", index)));
    ASSERT_TRUE(directory || HasErrorCode(directory, ErrorCode::kNoSpace));
    simulator.RunFor(100ms);
  }
  // A report of lost stores is not refused either, but its ranges are joined to keep the row small.
  ASSERT_OK_AND_ASSIGN(const pb::Attributes file, simulator.Run(StatPath(client, paths.back())));
  std::vector<LostRange> ranges;
  for (uint64_t offset = 0; offset < 1000; offset += 10) ranges.push_back({offset, offset + 1});
  const pb::AttributeChanges loss = EncodeLostRanges(ranges);
  ASSERT_OK(simulator.Run(client.SetAttributes(GetSuperuser(), InodeId{file.inode()}, loss)));
  ASSERT_OK_AND_ASSIGN(const FileHandle handle,
                       simulator.Run(OpenFileHandle(client, paths.back(), O_RDONLY)));
  for (const uint64_t offset : {0, 5, 990})
    EXPECT_ERROR(simulator.Run(client.Read(handle, offset, 1)), ErrorCode::kIo);
  EXPECT_OK(simulator.Run(client.Read(handle, 991, 1)));
  paths.pop_back();
  ASSERT_NO_FATAL_FAILURE(TruncateFiles(1));
  ExpectSpaceReclaimed(1);
  EXPECT_TRUE(GetPoolInfo(PoolId::kFeed).is_full());
}

}  // namespace
}  // namespace epochfs
