#include <unistd.h>

#include "base/metrics.h"
#include "client_fixture.h"

namespace epochfs {
namespace {

using FileIoTest = ClientTest;

TEST_F(FileIoTest, TruncationThatOvertakesItsCommitStillFollowsTheWrite) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                            co_await OpenFileHandle(first_, "file", O_CREAT | O_RDWR));
    CO_ASSERT_OK(co_await first_.Write(file, 0, Bytes::FromString("abc")));
    // The periodic commit of the first write stays in flight, and holds back that of the second.
    for (const SimulatedProcess* server : cluster_.metadata_servers())
      simulator_.network().Block(cluster_.GetClientProcess(first_), *server);
    co_await Sleep(3500ms);
    CO_ASSERT_OK(co_await first_.Write(file, 3, Bytes::FromString("def")));
    TaskScope healing;
    healing.Spawn([&]() -> Task<> {
      co_await Sleep(10ms);
      simulator_.network().Heal();
    });
    pb::AttributeChanges changes;
    changes.set_size(4);
    CO_ASSERT_OK(co_await first_.SetAttributes({}, *first_.GetInodeId(file), changes));
    EXPECT_EQ(co_await ReadFile(first_, file), "abcd");
    EXPECT_EQ(co_await ReadFile(second_, "file"), "abcd");
  });
  EXPECT_EQ(simulator_.GetTracePointCount("client.setattr_overtook_commit"), 1U);
}

TEST_F(FileIoTest, RemainderOfALargeWriteDoesNotSplitTheNextOne) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                            co_await OpenFileHandle(first_, "file", O_CREAT | O_WRONLY));
    co_await Sleep(1s);  // The journal commits of the create no longer count as contention.
    for (const size_t size : {kMiB - 32, size_t{32}, kMiB - 32, size_t{32}, kMiB - 32}) {
      CO_ASSERT_OK(
          co_await first_.Write(file, std::nullopt, Bytes::FromString(std::string(size, 'x'))));
    }
    EXPECT_EQ(simulator_.GetTracePointCount("storage.write_split"), 0);
  });
}

TEST_F(FileIoTest, ReadsHolesAndSeeksInASparseFile) {
  constexpr uint64_t kDataOffset = 1024 * kGiB;
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle output,
                            co_await OpenFileHandle(first_, "sparse", O_CREAT | O_RDWR));
    CO_ASSERT_OK(co_await first_.Write(output, 0, Bytes::Copy("head")));
    CO_ASSERT_OK(co_await first_.Write(output, kDataOffset, Bytes::Copy("tail")));
    for (Client* client : {&first_, &second_}) {
      CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                              co_await OpenFileHandle(*client, "sparse", O_RDONLY));
      EXPECT_EQ(co_await ReadFile(*client, file, kDataOffset - 2, 100),
                std::string(2, '\0') + "tail");
      EXPECT_EQ(co_await client->Seek(file, 1, SEEK_HOLE), 4);
      EXPECT_EQ(co_await client->Seek(file, 4, SEEK_DATA), kDataOffset);
      EXPECT_EQ(co_await client->Seek(file, kDataOffset, SEEK_HOLE), kDataOffset + 4);
      EXPECT_ERROR(co_await client->Seek(file, kDataOffset + 4, SEEK_HOLE),
                   ErrorCode::kNoSuchOffset);
    }
  });
}

TEST_F(FileIoTest, OutputIsNewerThanItsInputUnderClockSkew) {
  cluster_.GetClientProcess(first_).SetWallClockSkew(30s);
  cluster_.GetClientProcess(second_).SetWallClockSkew(-30s);
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await MakeDirectory(first_, "0"));
    CO_ASSERT_OK(co_await WriteFile(first_, "0/file", "content"));
    // The directories are on different shards, and the writers of the inputs keep them open.
    for (int stage = 1; stage <= 8; ++stage) {
      Client& client = stage % 2 == 0 ? first_ : second_;
      const std::string input_path = fmt::format("{}/file", stage - 1);
      const std::string output_path = fmt::format("{}/file", stage);
      CO_ASSERT_OK(co_await MakeDirectory(client, std::to_string(stage)));
      CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                              co_await OpenFileHandle(client, output_path, O_CREAT | O_WRONLY));
      CO_ASSERT_OK_AND_ASSIGN(const auto input, co_await StatPath(client, input_path));
      CO_ASSERT_OK(co_await client.Write(file, 0, Bytes::Copy("content")));
      CO_ASSERT_OK_AND_ASSIGN(const auto output, co_await StatPath(client, output_path));
      EXPECT_GT(output.mtime_ns(), input.mtime_ns()) << "stage=" << stage;
    }
  });
}

TEST_F(FileIoTest, RejectsTheWrongAccessModeAClosedHandleAndAHugeOffset) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle output,
                            co_await OpenFileHandle(first_, "file", O_CREAT | O_WRONLY));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle input,
                            co_await OpenFileHandle(first_, "file", O_RDONLY));
    EXPECT_ERROR(co_await first_.Read(output, 0, 1), ErrorCode::kBadDescriptor);
    EXPECT_ERROR(co_await first_.Write(input, 0, Bytes::Copy("x")), ErrorCode::kBadDescriptor);
    EXPECT_ERROR(co_await first_.Write(output, UINT64_MAX, Bytes::Copy("x")),
                 ErrorCode::kFileTooLarge);
    EXPECT_OK(co_await first_.Write(output, 0, Bytes::Copy("x")));
    EXPECT_OK(first_.Close(output));
    EXPECT_ERROR(first_.Close(output), ErrorCode::kBadDescriptor);
    EXPECT_EQ(co_await ReadFile(first_, input), "x");
  });
}

TEST_F(FileIoTest, CancelledWriteIsAppliedCompletely) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                            co_await OpenFileHandle(first_, "file", O_CREAT | O_WRONLY));
    EXPECT_FALSE((co_await simulator_.driver().RunWithTimeout(
                      first_.Write(file, 0, Bytes::Copy("content")), 10us))
                     .has_value());
    EXPECT_OK(first_.Close(file));
    EXPECT_EQ(co_await ReadFile(second_, "file"), "content");
  });
}

TEST_F(FileIoTest, EvictionFailsOpenFilesAndKeepsTheirWrites) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                            co_await OpenFileHandle(first_, "file", O_CREAT | O_RDWR));
    CO_ASSERT_OK(co_await first_.Write(file, 0, Bytes::Copy("durable")));
    CO_ASSERT_OK(co_await cluster_.client().Blocklist({first_.instance_id()}));
    EXPECT_EQ(co_await ReadFile(second_, "file"), "durable");

    EXPECT_ERROR(co_await first_.Write(file, 0, Bytes::Copy("late")), ErrorCode::kIo);
    EXPECT_ERROR(co_await first_.Read(file, 0, 1), ErrorCode::kIo);
    EXPECT_OK(first_.Close(file));
    EXPECT_EQ(co_await ReadFile(first_, "file"), "durable");
  });
}

TEST_F(FileIoTest, PathQueryContinuesAfterAnEviction) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await WriteFile(second_, "file", "content"));
    for (SimulatedProcess* server : cluster_.metadata_servers()) server->Pause();
    TaskScope queries;
    queries.Spawn([&]() -> Task<> { EXPECT_OK(co_await StatPath(first_, "file")); });
    queries.Spawn([&]() -> Task<> {
      EXPECT_OK(co_await first_.ReadDirectory(GetSuperuser(), kRootInodeId, /*cookie=*/0));
    });
    CO_ASSERT_OK(co_await cluster_.client().Blocklist({first_.instance_id()}));
    CO_ASSERT_TRUE(co_await simulator_.WaitUntil(
        [&] { return simulator_.GetTracePointCount("client.evicted") > 0; }, 1min));
    for (SimulatedProcess* server : cluster_.metadata_servers()) server->Resume();
    co_await queries.Join();
  });
}

TEST_F(FileIoTest, StopCommitsOpenFilesSoThatNobodyWaitsForALease) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                            co_await OpenFileHandle(first_, "file", O_CREAT | O_WRONLY));
    CO_ASSERT_OK(co_await first_.Write(file, 0, Bytes::Copy("content")));
    const Duration start_time = simulator_.elapsed();
    co_await first_.Stop();
    EXPECT_EQ(co_await ReadFile(second_, "file"), "content");
    EXPECT_OK(co_await UnlinkPath(second_, "file"));
    EXPECT_LT(simulator_.elapsed() - start_time, 1s);
    EXPECT_ERROR(co_await first_.GetAttributes(kRootInodeId), ErrorCode::kIo);
  });
}

TEST_F(FileIoTest, FileLargerThanTheHeapCacheIsFetchedOnce) {
  constexpr uint64_t kFileSize = 48 * kMiB;
  constexpr uint64_t kReadSize = 100 * kKiB;
  const std::string content = simulator_.driver().GetSecureRandomBytes(kFileSize);
  const auto get_fetched_bytes = [] {
    return GetMetricTotals()["epochfs_client_fetched_bytes_total"];
  };
  const double initial_fetched_bytes = get_fetched_bytes();
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await WriteFile(first_, "file", content));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                            co_await OpenFileHandle(second_, "file", O_RDONLY));
    for (int pass_index = 0; pass_index < 3; ++pass_index) {
      for (uint64_t offset = 0; offset < kFileSize; offset += kReadSize) {
        CO_ASSERT_TRUE(co_await ReadFile(second_, file, offset, kReadSize) ==
                       content.substr(offset, kReadSize));
      }
    }
  });
  EXPECT_EQ(get_fetched_bytes() - initial_fetched_bytes, kFileSize);
}

// Reads sequentially and at random through a cache that is much smaller than the file.
TEST_F(FileIoTest, SmallDataCacheReturnsTheFileContent) {
  constexpr uint64_t kFileSize = 600 * kKiB;
  Client& reader = cluster_.AddClient({.data_cache_bytes = 64 * kKiB});
  Runtime& runtime = simulator_.driver();
  const std::string content = runtime.GetSecureRandomBytes(kFileSize);
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await WriteFile(first_, "file", content));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                            co_await OpenFileHandle(reader, "file", O_RDONLY));
    uint64_t offset = 0;
    for (int read_index = 0; read_index < 500; ++read_index) {
      if (offset > kFileSize || runtime.GetRandom(10) == 0) offset = runtime.GetRandom(kFileSize);
      const uint64_t length = 1 + runtime.GetRandom(read_index % 2 == 0 ? 8 * kKiB : 100 * kKiB);
      CO_ASSERT_TRUE(co_await ReadFile(reader, file, offset, length) ==
                     content.substr(offset, length));
      offset += length;
    }
  });
}

}  // namespace
}  // namespace epochfs
