#include <gtest/gtest.h>

#include "base/metrics.h"
#include "fake_kernel.h"
#include "support/assertions.h"
#include "support/simulated_cluster.h"
#include "support/test_seeds.h"

namespace epochfs::fuse {
namespace {

// Two mounts of a simulated cluster, and a file of three pages.
struct TwoMounts {
  explicit TwoMounts(uint64_t seed = 1) : simulator(seed) {
    simulator.Run([&]() -> Task<> {
      Client& client = cluster.AddClient();
      CO_ASSERT_OK(co_await WriteFile(client, "file", std::string(3 * kPageSize, 'o')));
      CO_ASSERT_OK_AND_ASSIGN(const auto attributes, co_await StatPath(client, "file"));
      inode = InodeId{attributes.inode()};
    });
  }

  Simulator simulator;
  SimulatedCluster cluster{simulator, {}};
  Client& first_client = cluster.AddClient({.mount_point = "/first"});
  FakeMount first{cluster.GetClientProcess(first_client), first_client};
  Client& second_client = cluster.AddClient({.mount_point = "/second"});
  FakeMount second{cluster.GetClientProcess(second_client), second_client};
  InodeId inode{};
  TaskScope tasks;
};

class PageCacheTest : public testing::Test, protected TwoMounts {};

TEST_F(PageCacheTest, StoreAfterARemoteTruncationAndExtensionIsKept) {
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDWR));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle remote_file, co_await second.Open(O_RDWR));
    for (Duration delay = 0s; delay < 20ms; delay += 500us) {
      CO_ASSERT_OK(co_await second.StoreByte(remote_file, 0, 'r'));
      tasks.Spawn([&]() -> Task<> {
        co_await simulator.driver().Sleep(delay);
        EXPECT_OK(co_await first.LoadByte(file, kPageSize));
      });
      CO_ASSERT_OK(co_await second.Truncate(inode, kPageSize + 1));
      CO_ASSERT_OK(co_await second.Truncate(inode, 3 * kPageSize));
      EXPECT_EQ(co_await first.LoadByte(file, kPageSize + 1), '\0');
      CO_ASSERT_OK(co_await first.StoreByte(file, kPageSize + 1, 's'));
      co_await tasks.Join();
      EXPECT_EQ(co_await second.ReadByte(remote_file, kPageSize + 1), 's');
    }
  });
}

TEST_F(PageCacheTest, TruncationBeforeTheOpenHoldsItsPageReads) {
  simulator.Run([&]() -> Task<> {
    tasks.Spawn([&]() -> Task<> { EXPECT_OK(co_await first.Truncate(inode, 1, /*delay=*/1s)); });
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDONLY));
    EXPECT_OK(co_await first.LoadByte(file, 1));
    co_await tasks.Join();
    EXPECT_EQ(co_await first.LoadByte(file, 1), '\0');
  });
}

// The fake's opens lack O_LARGEFILE, so the hidden inode has a lower size until the hidden open.
TEST_F(PageCacheTest, NoProgramLearnsOfALargeSizeDuringAnOpenWithoutLargeFileSupport) {
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await first.Open(O_RDWR));
    for (FakeMount* writer : {&first, &second}) {
      bool has_opened = false;
      tasks.Spawn([&]() -> Task<> {
        EXPECT_OK(co_await first.Open(O_RDONLY, /*hidden_open_delay=*/500ms));
        has_opened = true;
      });
      co_await simulator.driver().Sleep(100ms);
      CO_ASSERT_OK(co_await writer->Truncate(inode, 3 * kGiB));
      if (writer == &second) EXPECT_EQ(co_await first.StatSize(), 3 * kGiB);
      EXPECT_TRUE(has_opened);
      co_await tasks.Join();
      CO_ASSERT_OK(co_await writer->Truncate(inode, 1));
    }
    tasks.Spawn([&]() -> Task<> { EXPECT_OK(co_await first.Truncate(inode, 3 * kGiB, 1s)); });
    EXPECT_ERROR(co_await first.Open(O_RDONLY), ErrorCode::kFileTooLarge);
    co_await tasks.Join();
  });
}

TEST_F(PageCacheTest, PageBeyondTheEndFailsAndStoreAfterTheEndIsNoContent) {
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDWR));
    CO_ASSERT_OK(co_await first.StoreByte(file, kPageSize, 's'));
    CO_ASSERT_OK(co_await first.Truncate(inode, 1));
    EXPECT_ERROR(co_await first.LoadByte(file, kPageSize), ErrorCode::kNoSuchOffset);
    CO_ASSERT_OK(co_await first.StoreByte(file, 1, 's'));
    CO_ASSERT_OK(co_await first.WriteByte(file, kPageSize + 1, 'w'));
    EXPECT_EQ(co_await first.LoadByte(file, 1), '\0');
    EXPECT_EQ(co_await first.LoadByte(file, kPageSize), '\0');
  });
}

TEST_F(PageCacheTest, MappingHasEachAppendBelowTheSizeOfAStat) {
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await second.Truncate(inode, 1));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDONLY));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle remote_file, co_await second.Open(O_RDWR));
    first.set_drop_delay(100ms);
    // The page is loaded before the append, or at each point during it.
    for (uint64_t size = 1; size < 100; ++size) {
      tasks.Spawn([&]() -> Task<> {
        co_await simulator.driver().Sleep(size * 50us);
        EXPECT_OK(co_await first.LoadByte(file, 0));
      });
      tasks.Spawn(
          [&]() -> Task<> { EXPECT_OK(co_await second.WriteByte(remote_file, size, 'w')); });
      while (co_await first.StatSize() == size) co_await simulator.driver().Sleep(20us);
      EXPECT_EQ(co_await first.LoadByte(file, size), 'w') << "size=" << size;
      co_await tasks.Join();
    }
  });
}

TEST_F(PageCacheTest, PageReadThatAStatOvertakesIsRepeated) {
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await second.Truncate(inode, 1));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDONLY));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle remote_file, co_await second.Open(O_RDWR));
    first.set_drop_delay(8s);
    for (const SimulatedProcess* node : cluster.nodes())
      simulator.network().Block(*node, cluster.GetClientProcess(first_client));
    tasks.Spawn([&]() -> Task<> { EXPECT_OK(co_await first.LoadByte(file, 0)); });
    co_await simulator.driver().Sleep(10ms);
    tasks.Spawn([&]() -> Task<> { EXPECT_OK(co_await second.WriteByte(remote_file, 1, 'w')); });
    while (co_await first.StatSize() == 1) co_await simulator.driver().Sleep(1ms);
    simulator.network().Heal();
    EXPECT_EQ(co_await first.LoadByte(file, 1), 'w');
    co_await tasks.Join();
  });
}

TEST_F(PageCacheTest, CopyIncludesEachStore) {
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDWR));
    CO_ASSERT_OK(co_await first.LoadByte(file, kPageSize));
    for (const char value : {'a', 'b'}) {
      CO_ASSERT_OK(co_await first.StoreByte(file, 0, value));
      EXPECT_EQ(co_await first.CopyByte(file, 0), value);
    }
    EXPECT_TRUE(first.hidden_pages().HasPage(kPageSize));
  });
}

TEST_F(PageCacheTest, WritableOpenDropsThePagesThatNoGrantCovers) {
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle reader, co_await first.Open(O_RDONLY));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle remote_file, co_await second.Open(O_RDONLY));
    CO_ASSERT_OK(co_await first.LoadByte(reader, 0));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDWR));
    CO_ASSERT_OK(co_await first.StoreByte(file, 0, 's'));
    EXPECT_EQ(co_await second.LoadByte(remote_file, 0), 's');
  });
}

TEST_F(PageCacheTest, FileIsClosedAtTheLaterOfItsTwoReleases) {
  simulator.Run([&]() -> Task<> {
    int close_count = 0;
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle mapped_file, co_await first.Open(O_RDWR));
    first.cache().RecordVisibleRelease(mapped_file, [&] { ++close_count; });
    CO_ASSERT_OK(co_await first.StoreByte(mapped_file, 0, 's'));
    EXPECT_EQ(close_count, 0);
    first.cache().RecordHiddenRelease(mapped_file);
    EXPECT_EQ(close_count, 1);
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDONLY));
    first.cache().RecordHiddenRelease(file);
    first.cache().RecordVisibleRelease(file, [&] { ++close_count; });
    EXPECT_EQ(close_count, 2);
  });
}

TEST_F(PageCacheTest, SyncReportsALostStoreOnce) {
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDWR));
    CO_ASSERT_OK(co_await first.StoreByte(file, 0, 's'));
    first.cache().RecordEviction(/*guard=*/nullptr);
    EXPECT_ERROR(co_await first.cache().SyncFile(file), ErrorCode::kIo);
    EXPECT_OK(co_await first.cache().SyncFile(file));
    EXPECT_ERROR(co_await first.LoadByte(file, 0), ErrorCode::kIo);
  });
}

TEST_F(PageCacheTest, CutOffMountDropsItsPagesBeforeAnotherClientsChangeReturns) {
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDONLY));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle remote_file, co_await second.Open(O_RDWR));
    CO_ASSERT_OK(co_await first.LoadByte(file, kPageSize));
    CO_ASSERT_OK(co_await first.CopyByte(file, kPageSize));
    co_await simulator.driver().Sleep(60s);
    EXPECT_TRUE(first.hidden_pages().HasPage(kPageSize) &&
                first.visible_pages().HasPage(kPageSize));
    simulator.network().Isolate(cluster.GetClientProcess(first_client));
    tasks.Spawn([&]() -> Task<> { std::ignore = co_await first.LoadByte(file, 0); });
    CO_ASSERT_OK(co_await second.WriteByte(remote_file, kPageSize, 'w'));
    EXPECT_FALSE(first.hidden_pages().HasPage(kPageSize));
    EXPECT_FALSE(first.visible_pages().HasPage(kPageSize));
  });
}

TEST_F(PageCacheTest, RangeOfAFailedWritebackIsUnreadableUntilItIsWritten) {
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDWR));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle remote_file, co_await second.Open(O_RDWR));
    CO_ASSERT_OK(co_await second.ReadByte(remote_file, kPageSize));
    // It fails for lack of a page grant.
    co_await first.cache().WriteBack(file, kPageSize,
                                     Bytes::FromString(std::string(kPageSize, 's')),
                                     [](const Status& status) { EXPECT_FALSE(status); });
    EXPECT_ERROR(co_await second.ReadByte(remote_file, kPageSize), ErrorCode::kIo);
    EXPECT_ERROR(co_await first.LoadByte(file, kPageSize), ErrorCode::kIo);
    EXPECT_EQ(co_await second.ReadByte(remote_file, kPageSize - 1), 'o');
    EXPECT_EQ(co_await second.ReadByte(remote_file, 2 * kPageSize), 'o');
    CO_ASSERT_OK(co_await second.WriteByte(remote_file, kPageSize + 1, 'w'));
    EXPECT_EQ(co_await first.ReadByte(file, kPageSize + 1), 'w');
    EXPECT_ERROR(co_await first.ReadByte(file, kPageSize + 2), ErrorCode::kIo);
  });
}

TEST_F(PageCacheTest, ConcurrentFailedWritebacksShareReportsOfTheirChangedBytes) {
  constexpr uint64_t kPageCount = 200;
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle remote_file, co_await second.Open(O_RDWR));
    CO_ASSERT_OK(co_await second_client.Write(
        remote_file, 0, Bytes::FromString(std::string(kPageCount * kPageSize, 'o'))));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDWR));
    CO_ASSERT_OK_AND_ASSIGN(const auto old_attributes,
                            co_await first_client.GetOpenFileAttributes(file));
    std::string page(kPageSize, 'o');
    page[10] = page[1000] = 's';
    TaskScope writebacks;  // They fail for lack of a page grant.
    const auto expect_failure = [](const Status& status) { EXPECT_FALSE(status); };
    for (uint64_t index = 0; index < kPageCount; ++index) {
      writebacks.Spawn(first.cache().WriteBack(file, index * kPageSize, Bytes::FromString(page),
                                               expect_failure));
    }
    co_await writebacks.Join();
    CO_ASSERT_OK_AND_ASSIGN(const auto attributes,
                            co_await first_client.GetOpenFileAttributes(file));
    EXPECT_LT(attributes.content_version() - old_attributes.content_version(), kPageCount / 10);
    for (uint64_t offset = 0; offset < kPageCount * kPageSize; offset += kPageSize) {
      for (const uint64_t index : {10, 1000})
        EXPECT_ERROR(co_await second.ReadByte(remote_file, offset + index), ErrorCode::kIo);
      for (const uint64_t index : {9, 11, 1001})
        EXPECT_EQ(co_await second.ReadByte(remote_file, offset + index), 'o');
    }
  });
}

TEST_F(PageCacheTest, IdleOpenFilesWithoutGrantsCauseFewQueries) {
  constexpr int kFileCount = 400;
  simulator.Run([&]() -> Task<> {
    std::vector<InodeId> inodes;
    for (int index = 0; index < kFileCount; ++index) {
      const std::string name = std::to_string(index);
      CO_ASSERT_OK(co_await WriteFile(second_client, name, "o"));
      CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                              co_await OpenFileHandle(first_client, name, O_RDONLY));
      inodes.push_back(*first_client.GetInodeId(file));
      first.cache().RecordOpen(ToInteger(inodes.back()), file, O_RDONLY);
    }
    const double initial_count = GetMetricTotals().at("epochfs_metadata_queries_total");
    pb::AttributeChanges changes;  // Each change revokes the mount's read grant.
    changes.set_mode(0600);
    for (const InodeId changed_inode : inodes)
      CO_ASSERT_OK(co_await second_client.SetAttributes(GetSuperuser(), changed_inode, changes));
    co_await simulator.driver().Sleep(5s);
    EXPECT_LT(GetMetricTotals().at("epochfs_metadata_queries_total") - initial_count,
              kFileCount / 4);
  });
}

TEST_F(PageCacheTest, ReopenedFileKeepsItsPagesUntilAChange) {
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle old_file, co_await first.Open(O_RDONLY));
    CO_ASSERT_OK(co_await first.LoadByte(old_file, 0));
    first.Close(old_file);
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDONLY));
    EXPECT_TRUE(first.hidden_pages().HasPage(0));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle remote_file, co_await second.Open(O_RDWR));
    CO_ASSERT_OK(co_await second.WriteByte(remote_file, 0, 'w'));
    EXPECT_EQ(co_await first.LoadByte(file, 0), 'w');
  });
}

TEST_F(PageCacheTest, ReusedPagesEndWithTheLease) {
  simulator.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await first.Open(O_RDONLY));
    CO_ASSERT_OK(co_await first.LoadByte(file, 0));
    first.Close(file);
    CO_ASSERT_OK(co_await first.Open(O_RDONLY));
    EXPECT_TRUE(first.hidden_pages().HasPage(0));
    simulator.network().Isolate(cluster.GetClientProcess(first_client));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle remote_file, co_await second.Open(O_RDWR));
    CO_ASSERT_OK(co_await second.WriteByte(remote_file, 0, 'w'));
    EXPECT_FALSE(first.hidden_pages().HasPage(0));
  });
}

TEST(PageCacheSimulationTest, ReopenedFileHasEachChangeSinceItsClose) {
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/10)) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TwoMounts mounts(seed);
    mounts.simulator.Run([&]() -> Task<> {
      Runtime& runtime = mounts.simulator.driver();
      char value = 'o';
      for (int round_index = 0; round_index < 30; ++round_index) {
        CO_ASSERT_OK_AND_ASSIGN(const FileHandle file, co_await mounts.first.Open(O_RDONLY));
        EXPECT_EQ(co_await mounts.first.LoadByte(file, 1), value);
        mounts.first.Close(file);
        FakeMount& writer = runtime.GetRandom(2) == 0 ? mounts.first : mounts.second;
        if (runtime.GetRandom(3) == 0) {
          CO_ASSERT_OK(co_await writer.Truncate(mounts.inode, 1));
          CO_ASSERT_OK(co_await writer.Truncate(mounts.inode, 3 * kPageSize));
          value = '\0';
        } else {
          const bool is_store = &writer == &mounts.second && runtime.GetRandom(2) == 0;
          CO_ASSERT_OK_AND_ASSIGN(const FileHandle written_file, co_await writer.Open(O_RDWR));
          value = static_cast<char>(1 + round_index);
          CO_ASSERT_OK(co_await (is_store ? writer.StoreByte(written_file, 1, value)
                                          : writer.WriteByte(written_file, 1, value)));
          if (&writer == &mounts.first) writer.Close(written_file);
        }
        co_await runtime.Sleep(runtime.GetRandom(2) * 5s);  // The contention ends.
      }
    });
  }
}

// Changes the byte at `offset`, which no other task changes, and reads it back on either mount.
Task<> ChangeAndCheckByte(TwoMounts& mounts, std::array<FileHandle, 2> files, uint64_t offset) {
  Runtime& runtime = mounts.simulator.driver();
  const std::array<FakeMount*, 2> mount_list{&mounts.first, &mounts.second};
  constexpr std::array kChanges{&FakeMount::StoreByte, &FakeMount::WriteByte};
  constexpr std::array kReads{&FakeMount::LoadByte, &FakeMount::CopyByte, &FakeMount::ReadByte};
  for (char value = 1; value < 30; ++value) {
    size_t index = runtime.GetRandom(2);
    const auto change = kChanges.at(runtime.GetRandom(kChanges.size()));
    CO_ASSERT_OK(co_await (mount_list.at(index)->*change)(files.at(index), offset, value));
    if (runtime.GetRandom(4) == 0) mount_list.at(index)->hidden_pages().ReclaimCleanPages();
    if (runtime.GetRandom(4) == 0) mount_list.at(index)->visible_pages().ReclaimCleanPages();
    if (runtime.GetRandom(4) == 0)  // Drops the last page.
      CO_ASSERT_OK(co_await mount_list.at(index)->Truncate(mounts.inode, (3 * kPageSize) - 1));
    co_await runtime.Sleep(runtime.GetRandom(3000) * 1us);
    index = runtime.GetRandom(2);
    const auto read = kReads.at(runtime.GetRandom(kReads.size()));
    EXPECT_EQ(co_await (mount_list.at(index)->*read)(files.at(index), offset), value);
  }
}

TEST(PageCacheSimulationTest, EachReadOnEitherMountHasTheLastChange) {
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/20)) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TwoMounts mounts(seed);
    mounts.simulator.Run([&]() -> Task<> {
      CO_ASSERT_OK_AND_ASSIGN(const FileHandle first_file, co_await mounts.first.Open(O_RDWR));
      CO_ASSERT_OK_AND_ASSIGN(const FileHandle second_file, co_await mounts.second.Open(O_RDWR));
      for (uint64_t offset = 0; offset < 3 * kPageSize; offset += kPageSize / 2)
        mounts.tasks.Spawn(ChangeAndCheckByte(mounts, {first_file, second_file}, offset));
      co_await mounts.tasks.Join();
    });
  }
}

}  // namespace
}  // namespace epochfs::fuse
