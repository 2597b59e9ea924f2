#include <fcntl.h>

#include "support/client_files.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

constexpr std::string_view kConfirmationTracePoint = "client.writer_confirmation_requested";

// Both mounts have cached "/a/file" and the absence of "/a/missing".
class WriterConfirmationTest : public testing::TestWithParam<int> {
 protected:
  WriterConfirmationTest() {
    for (const char* path : {"/a", "/b", "/c", "/d"}) fixture_.Execute(MakeDirectory(path));
    simulator_.Run([&]() -> Task<> {
      CO_ASSERT_OK(co_await WriteFile(writer_, "/a/file", "old"));
      CO_ASSERT_OK(co_await WriteFile(writer_, "/a/other", "old"));
      co_await simulator_.driver().Sleep(5s);
      for (Client* client : {&writer_, &reader_}) {
        CO_ASSERT_OK(co_await ReadFile(*client, "/a/file"));
        EXPECT_FALSE(co_await StatPath(*client, "/a/missing"));
      }
    });
  }

  SimulatedProcess& GetServer() {
    return cluster_.GetActiveServer(GetShard(fixture_.GetInodeId("/a")));
  }

  template <typename T>
  double MeasureSeconds(Task<T> task) {
    const Duration start_time = simulator_.elapsed();
    EXPECT_OK(simulator_.Run(std::move(task)));
    return ToSeconds(simulator_.elapsed() - start_time);
  }

  NamespaceFixture fixture_{/*shard_count=*/4, /*seed=*/1, /*client_count=*/1};
  Simulator& simulator_ = fixture_.simulator();
  SimulatedCluster& cluster_ = fixture_.cluster();
  Client& writer_ = cluster_.AddClient({.mount_point = "/mnt"});
  Client& reader_ = cluster_.AddClient({.mount_point = "/mnt"});
};

TEST_F(WriterConfirmationTest, DeadClientDelaysNoNameChangeOrNewFileAfterAFailover) {
  GetServer().Crash();
  cluster_.CrashClient(reader_);
  EXPECT_LT(MeasureSeconds(WriteFile(writer_, "/a/new", "content")), 3);
  EXPECT_LT(MeasureSeconds(WriteFile(writer_, "/a/new", "replacement")), 0.1);
  EXPECT_LT(MeasureSeconds(RenamePath(writer_, "/a/other", "/a/renamed")), 0.1);
  EXPECT_LT(MeasureSeconds(UnlinkPath(writer_, "/a/renamed")), 0.1);
}

TEST_F(WriterConfirmationTest, DeadClientDelaysNoExclusiveStreamAfterAFailover) {
  const auto file = simulator_.Run(OpenFileHandle(writer_, "/a/other", O_WRONLY | O_TRUNC));
  ASSERT_OK(file);
  ASSERT_OK(simulator_.Run(writer_.Write(*file, 0, Bytes::Copy("new"))));
  GetServer().Crash();
  cluster_.CrashClient(reader_);
  EXPECT_LT(MeasureSeconds(ReadFile(fixture_.DrawClient(), "/a/other")), 3);
}

TEST_F(WriterConfirmationTest, WriteWaitsForTheLeaseOfAMountThatMayHaveTheFileOpen) {
  ASSERT_OK(simulator_.Run(OpenFileHandle(reader_, "/a/file", O_RDONLY)));
  GetServer().Crash();
  simulator_.network().Isolate(cluster_.GetClientProcess(reader_));
  EXPECT_GT(MeasureSeconds(WriteFile(writer_, "/a/file", "new")), 10);
}

// The fault follows the open at once, after the grant's recording, or after its range has aged.
TEST_P(WriterConfirmationTest, WriteWaitsOnlyForAFileThatACutOffMountHasOpened) {
  const bool is_recent = GetParam() % 2 == 0;
  const InodeId directory = fixture_.GetInodeId("/a");
  ASSERT_OK(simulator_.Run(WriteFile(writer_, "/a/unused", "old")));
  simulator_.RunFor(3s);
  ASSERT_OK(simulator_.Run(WriteFile(writer_, "/a/opened", "old")));
  simulator_.RunFor(is_recent ? 200ms : 3s);
  SimulatedProcess& server = GetServer();
  // Beside a writer, the reader gets no cache grant, whose revocation would delay the write too.
  const auto file = simulator_.Run(OpenFileHandle(writer_, "/a/opened", O_WRONLY));
  ASSERT_OK(file);
  ASSERT_OK(simulator_.Run(writer_.Write(*file, 0, Bytes::Copy("new"))));
  ASSERT_OK(simulator_.Run(writer_.MakeNode(GetSuperuser(), directory, "contention", S_IFREG)));
  ASSERT_OK(simulator_.Run(OpenFileHandle(reader_, "/a/opened", O_RDONLY)));
  if (GetParam() >= 2) simulator_.RunFor(GetParam() < 4 ? 300ms : 3s);
  server.Crash();
  simulator_.network().Isolate(cluster_.GetClientProcess(reader_));

  const double unused_s = MeasureSeconds(WriteFile(writer_, "/a/unused", "new"));
  EXPECT_LT(unused_s, 3);
  EXPECT_GT(unused_s + MeasureSeconds(writer_.Write(*file, 3, Bytes::Copy("new"))), 10);
}

TEST_F(WriterConfirmationTest, UnrecordedOpenFileDelaysItsWriteThroughTwoFailovers) {
  ASSERT_OK(simulator_.Run(WriteFile(writer_, "/a/opened", "old")));
  simulator_.RunFor(3s);
  SimulatedProcess& first_server = GetServer();
  ASSERT_OK(simulator_.Run(OpenFileHandle(reader_, "/a/opened", O_RDONLY)));
  first_server.Crash();
  simulator_.network().Isolate(cluster_.GetClientProcess(reader_));
  const Duration start_time = simulator_.elapsed();
  ASSERT_OK(simulator_.Run(WriteFile(writer_, "/a/first", "")));
  first_server.Restart();
  simulator_.RunFor(3s);
  GetServer().Crash();
  ASSERT_OK(simulator_.Run(WriteFile(writer_, "/a/opened", "new")));
  EXPECT_GT(simulator_.elapsed() - start_time, 10s);
}

TEST_F(WriterConfirmationTest, ScanOfOlderFilesWaitsForFewCommits) {
  constexpr int kFileCount = 300;
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_OK(simulator_.Run(WriteFile(writer_, fmt::format("/a/{}", index), "")));
  simulator_.RunFor(3s);
  const uint64_t initial_count = simulator_.GetTracePointCount("capability.range_widened");
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_OK(simulator_.Run(ReadFile(reader_, fmt::format("/a/{}", index))));
  const uint64_t count = simulator_.GetTracePointCount("capability.range_widened") - initial_count;
  EXPECT_GE(count, 1);
  EXPECT_LE(count, 6);
}

TEST_F(WriterConfirmationTest, FileOfManyMountsIsDeclaredOnceForAllOfThem) {
  ASSERT_OK(simulator_.Run(WriteFile(writer_, "/a/shared", "old")));
  simulator_.RunFor(3s);
  std::vector<Client*> mounts;
  while (mounts.size() < 20) mounts.push_back(&cluster_.AddClient({.mount_point = "/mnt"}));
  SimulatedProcess& server = GetServer();
  const uint64_t initial_count = simulator_.GetTracePointCount("capability.range_widened");
  for (Client* mount : mounts) ASSERT_OK(simulator_.Run(ReadFile(*mount, "/a/shared")));
  simulator_.RunFor(200ms);
  const uint64_t count = simulator_.GetTracePointCount("capability.range_widened") - initial_count;
  EXPECT_LE(count, 9);
  ASSERT_OK(simulator_.Run(OpenFileHandle(reader_, "/a/shared", O_RDONLY)));
  server.Crash();
  simulator_.network().Isolate(cluster_.GetClientProcess(reader_));
  EXPECT_GT(MeasureSeconds(WriteFile(writer_, "/a/shared", "new")), 10);
}

TEST_F(WriterConfirmationTest, ResponsesOfOneShardConfirmTheWritersOfAll) {
  const InodeId busy_directory = fixture_.GetInodeId("/b");
  ASSERT_NE(GetShard(busy_directory), GetShard(fixture_.GetInodeId("/a")));
  uint64_t initial_count = 0;
  simulator_.Run([&]() -> Task<> {
    for (int index = 0; index < 100; ++index) {
      if (index == 10) initial_count = simulator_.GetTracePointCount(kConfirmationTracePoint);
      CO_ASSERT_OK(co_await WriteFile(reader_, fmt::format("/b/{}", index), ""));
      CO_ASSERT_OK(co_await StatPath(reader_, "/a/file"));
      co_await simulator_.driver().Sleep(500ms);
    }
  });
  EXPECT_EQ(simulator_.GetTracePointCount(kConfirmationTracePoint), initial_count);
}

TEST_F(WriterConfirmationTest, RecordedGrantsNeedNoConfirmation) {
  simulator_.RunFor(2s);
  const uint64_t initial_count = simulator_.GetTracePointCount(kConfirmationTracePoint);
  simulator_.RunFor(20s);
  EXPECT_EQ(MeasureSeconds(StatPath(reader_, "/a/file")), 0);
  EXPECT_EQ(simulator_.GetTracePointCount(kConfirmationTracePoint), initial_count);
}

TEST_F(WriterConfirmationTest, RecordedGrantsStayUsableWhileTheJournalStalls) {
  simulator_.RunFor(
      300ms);  // The shard has recorded the grants, but the reader does not know that.
  for (SimulatedProcess* node : cluster_.nodes()) node->Pause();
  simulator_.RunFor(3s);
  EXPECT_EQ(MeasureSeconds(StatPath(reader_, "/a/file")), 0);
}

TEST_F(WriterConfirmationTest, RecordedGrantDelaysItsChangeThroughTwoFailovers) {
  simulator_.RunFor(2s);
  simulator_.network().Isolate(cluster_.GetClientProcess(reader_));
  SimulatedProcess& first_server = GetServer();
  first_server.Crash();
  EXPECT_LT(MeasureSeconds(WriteFile(writer_, "/a/first", "")), 3);
  first_server.Restart();
  GetServer().Crash();
  EXPECT_LT(MeasureSeconds(WriteFile(writer_, "/a/second", "")), 3);
  EXPECT_GT(MeasureSeconds(WriteFile(writer_, "/a/missing", "")), 5);
}

TEST_F(WriterConfirmationTest, ReleasedGrantDelaysNothingAfterAFailover) {
  ASSERT_OK(simulator_.Run(WriteFile(writer_, "/a/missing", "")));
  simulator_.RunFor(1s);
  GetServer().Crash();
  cluster_.CrashClient(reader_);
  EXPECT_LT(MeasureSeconds(UnlinkPath(writer_, "/a/missing")), 3);
}

TEST_P(WriterConfirmationTest, FailoverDoesNotRestartTheTimersOfADeadClient) {
  const auto file = simulator_.Run(OpenFileHandle(reader_, "/a/other", O_WRONLY));
  ASSERT_OK(file);
  ASSERT_OK(simulator_.Run(reader_.Write(*file, 0, Bytes::Copy("new"))));
  SimulatedProcess& server = GetServer();
  cluster_.CrashClient(reader_);
  const double delay_s = 1 + 2 * GetParam();
  simulator_.RunFor(1s + 2s * GetParam());
  server.Crash();
  const double total_s = delay_s + MeasureSeconds(WriteFile(writer_, "/a/other", "replacement"));
  EXPECT_LT(total_s, 15);
}

// The second failover follows the first as closely as it can, or after a delay.
TEST_P(WriterConfirmationTest, TwoFailoversDoNotRestartTheTimersOfADeadClient) {
  for (const bool is_silent : {false, true}) {
    for (const Duration gap : {500ms, 2000ms, 5000ms}) {
      NamespaceFixture fixture({.shard_count = 1, .metadata_server_count = 4}, {}, /*seed=*/1,
                               /*client_count=*/1);
      Simulator& simulator = fixture.simulator();
      Client& dead_client = fixture.cluster().AddClient({.mount_point = "/mnt"});
      ASSERT_OK(simulator.Run(WriteFile(dead_client, "/file", "old")));
      const auto file = simulator.Run(OpenFileHandle(dead_client, "/file", O_WRONLY));
      ASSERT_OK(file);
      simulator.RunFor(3s);
      ASSERT_OK(simulator.Run(dead_client.Write(*file, 0, Bytes::Copy("new"))));
      fixture.cluster().CrashClient(dead_client);
      const Duration start_time = simulator.elapsed();
      TaskScope faults;
      faults.Spawn([&]() -> Task<> {
        for (const Duration delay : {Duration(300ms + 2s * GetParam()), gap}) {
          co_await simulator.driver().Sleep(delay);
          const uint64_t takeover_count = simulator.GetTracePointCount("shard.serving");
          SimulatedProcess& server = fixture.cluster().GetActiveServer(ShardId{0});
          is_silent ? server.CutPower() : server.Crash();
          while (simulator.GetTracePointCount("shard.serving") == takeover_count)
            co_await simulator.driver().Sleep(50ms);
        }
      });
      ASSERT_OK(simulator.Run(WriteFile(fixture.DrawClient(), "/file", "replacement")));
      const double total_s = ToSeconds(simulator.elapsed() - start_time);
      SCOPED_TRACE(fmt::format("is_silent={} gap_ms={}", is_silent, gap / 1ms));
      EXPECT_GE(total_s, 12);  // No time counts twice toward the eviction timeout.
      // A silent outage does not count before the first stored silence, or after the lease.
      const bool are_both_outages_uncounted =
          is_silent && ((GetParam() == 0 && gap < 2s) || (GetParam() == 5 && gap < 5s));
      EXPECT_LT(total_s, are_both_outages_uncounted ? 16.5 : 15);
    }
  }
}

// The reader has only a cache grant. Its session is passive or polls, depending on the parameter.
TEST_P(WriterConfirmationTest, CallWaitsForADeadClientForAtMostFifteenSecondsThroughAFailover) {
  simulator_.RunFor(2s + 400ms * GetParam());
  SimulatedProcess& server = GetServer();
  simulator_.network().Isolate(cluster_.GetClientProcess(reader_));
  TaskScope fault;
  fault.Spawn([&]() -> Task<> {
    co_await simulator_.driver().Sleep(900ms + 700ms * GetParam());
    server.CutPower();
  });
  const double stall_s = MeasureSeconds(WriteFile(writer_, "/a/missing", ""));
  EXPECT_GT(stall_s, 7);
  EXPECT_LT(stall_s, 15);
}

// The old server answers reads under its lease until it learns of the takeover.
TEST_P(WriterConfirmationTest, SuccessorWaitsForTheLeaseOfAServerThatStillWrites) {
  SimulatedProcess& old_server = GetServer();
  const InodeId directory = fixture_.GetInodeId("/a");
  // Another shard may move too, to balance the load.
  const SimulatedProcess& successor = cluster_.GetStandbyServer(GetShard(directory));
  Duration last_batch_time{};
  std::optional<Duration> serving_time;
  simulator_.AddTracePointObserver([&](SimulatedProcess& process, std::string_view name) {
    if (name == "shard.batch_acknowledged" && &process == &old_server)
      last_batch_time = simulator_.elapsed();
    if (name == "shard.serving" && &process == &successor && !serving_time)
      serving_time = simulator_.elapsed();
  });
  TaskScope load;
  load.Spawn([&]() -> Task<> {
    for (int index = 0;; ++index) {
      EXPECT_OK(
          co_await reader_.MakeNode(GetSuperuser(), directory, std::to_string(index), S_IFREG));
      co_await simulator_.driver().Sleep(10ms + 40ms * GetParam());
    }
  });
  // It still reaches the storage nodes and the clients.
  for (const auto& peers : {cluster_.processes(), cluster_.metadata_servers()}) {
    for (const SimulatedProcess* peer : peers) {
      if (peer != &old_server) simulator_.network().Partition(old_server, *peer);
    }
  }
  ASSERT_TRUE(simulator_.RunUntil([&] { return serving_time.has_value(); }, 30s));
  EXPECT_GE(ToSeconds(serving_time.value_or(0s) - last_batch_time), 0.75);
  EXPECT_EQ(simulator_.GetTracePointCount("shard.lease_already_ended"), 0);
}

TEST_F(WriterConfirmationTest, ClientThatHasReturnedKeepsItsWholeLeaseThroughAFailover) {
  SimulatedProcess& process = cluster_.GetClientProcess(reader_);
  process.Pause();
  simulator_.RunFor(7s);
  process.Resume();
  simulator_.RunFor(4s);
  ASSERT_OK(simulator_.Run(StatPath(reader_, "/a/file")));
  SimulatedProcess& server = GetServer();
  simulator_.network().Isolate(process);
  server.Crash();
  EXPECT_GT(MeasureSeconds(WriteFile(writer_, "/a/missing", "")), 10);
}

// A late reply makes the client confirm the writer at once, and some calls sweep old tombstones.
TEST_F(WriterConfirmationTest, LateReplyDoesNotRestoreARevokedGrant) {
  const InodeId directory = fixture_.GetInodeId("/a");
  ASSERT_OK(simulator_.Run(WriteFile(writer_, "/a/new", "")));  // Revokes the whole directory.
  simulator_.Run([&]() -> Task<> {
    for (int index = 0; index < 60; ++index) {
      const std::string name = std::to_string(index);
      for (SimulatedProcess* node : cluster_.nodes()) node->Pause();
      co_await simulator_.driver().Sleep(800ms);  // The reply then waits for the shard's lease.
      TaskScope calls;
      calls.Spawn([&]() -> Task<> {
        std::ignore = co_await reader_.Lookup(GetSuperuser(), directory, name);
      });
      co_await simulator_.driver().Sleep(10ms);
      calls.Spawn([&]() -> Task<> {
        EXPECT_OK(co_await writer_.MakeNode(GetSuperuser(), directory, name, S_IFREG));
      });
      co_await simulator_.driver().Sleep(1400ms);
      for (SimulatedProcess* node : cluster_.nodes()) node->Resume();
      co_await calls.Join();
      EXPECT_OK(co_await reader_.Lookup(GetSuperuser(), directory, name));
      co_await simulator_.driver().Sleep(2s);
    }
  });
}

// A refused connection makes the takeover faster than the end of the reader's confirmation.
TEST_F(WriterConfirmationTest, UnrecordedGrantEndsBeforeTheSuccessorsFirstChange) {
  const InodeId directory = fixture_.GetInodeId("/a");
  SimulatedProcess& server = GetServer();
  const auto look_up = [&] { return reader_.Lookup(GetSuperuser(), directory, "name"); };
  EXPECT_ERROR(simulator_.Run(look_up()), ErrorCode::kNotFound);
  server.Crash();
  simulator_.network().Isolate(cluster_.GetClientProcess(reader_));
  EXPECT_LT(MeasureSeconds(WriteFile(writer_, "/a/name", "")), 3);
  EXPECT_FALSE(simulator_.Run(simulator_.driver().RunWithTimeout(look_up(), 1s)).has_value());
}

// The reader cannot reach the successor, so it keeps its session with the replaced server. It
// reaches only that (0), all others (1), or all but the replaced one (2). It gets the grant just
// before the fault, or early enough for its recording (3 to 5).
TEST_P(WriterConfirmationTest, ClientThatMissesATakeoverReadsNothingStale) {
  SimulatedProcess& old_server = GetServer();
  const InodeId directory = fixture_.GetInodeId("/a");
  const InodeId other_directory = fixture_.GetInodeId("/b");
  SimulatedProcess& process = cluster_.GetClientProcess(reader_);
  bool is_created = false;
  uint64_t read_count = 0;
  TaskScope tasks;
  tasks.Spawn([&]() -> Task<> {
    for (int index = 0;; ++index) {
      std::ignore = co_await reader_.Lookup(GetSuperuser(), other_directory, std::to_string(index));
      co_await simulator_.driver().Sleep(20ms);
    }
  });
  simulator_.RunFor(2s);
  tasks.Spawn([&]() -> Task<> {
    for (;; ++read_count) {
      const bool must_exist = is_created;
      const auto attributes = co_await reader_.Lookup(GetSuperuser(), directory, "name");
      EXPECT_TRUE(attributes || !must_exist);
      co_await simulator_.driver().Sleep(10ms);
    }
  });
  simulator_.RunFor(GetParam() < 3 ? 5ms : 2s);

  SimulatedNetwork& network = simulator_.network();
  for (const auto& peers : {cluster_.processes(), cluster_.metadata_servers(), cluster_.nodes()}) {
    for (const SimulatedProcess* peer : peers) {
      if (peer == &old_server) continue;
      network.Partition(old_server, *peer);
      if (GetParam() % 3 == 0) network.Partition(process, *peer);
    }
  }
  network.Partition(old_server, cluster_.GetClientProcess(writer_));  // It would revoke the grant.
  network.Partition(process, cluster_.GetStandbyServer(GetShard(directory)));
  if (GetParam() % 3 == 2) network.Partition(process, old_server);
  EXPECT_LT(MeasureSeconds(WriteFile(writer_, "/a/name", "")), GetParam() < 3 ? 5 : 16);
  is_created = true;
  simulator_.RunFor(3s);
  simulator_.network().Heal();
  const uint64_t earlier_read_count = read_count;
  simulator_.RunFor(5s);
  EXPECT_GT(read_count, earlier_read_count);
}

INSTANTIATE_TEST_SUITE_P(Partitions, WriterConfirmationTest, testing::Range(0, 6));

}  // namespace
}  // namespace epochfs
