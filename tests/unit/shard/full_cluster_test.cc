#include <fcntl.h>

#include <map>
#include <set>

#include "feed/feed_consumer.h"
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

// The removals journal too few bytes to make a checkpoint due.
void FillAndEmptyMetadataPoolWithLargeRows(uint64_t seed) {
  Simulator simulator(seed);
  SimulatedCluster cluster(
      simulator,
      {.shard_count = 1, .storage_node_count = 3, .storage = {.quota_bytes = 16 * kMiB}});
  Client& client = cluster.AddClient();
  const auto is_full = [&] { return cluster.map().pool(PoolId::kMetadata).is_full(); };
  std::vector<std::string> paths;
  for (int refusal_count = 0; refusal_count < 60;) {
    const std::string path = fmt::format("/file-{}", paths.size());
    Status status = simulator.Run(WriteFile(client, path, ""));
    if (status) {
      paths.push_back(path);
      const InodeId inode_id{simulator.Run(StatPath(client, path))->inode()};
      const std::string value = simulator.driver().GetSecureRandomBytes(30'000);
      status = simulator.Run(client.SetXattr(GetSuperuser(), inode_id, "user.key", value));
    }
    if (status) continue;
    ASSERT_EQ(status.error().code, ErrorCode::kNoSpace);
    ++refusal_count;
    simulator.RunFor(1s);
  }
  ASSERT_TRUE(is_full());
  for (const std::string& path : paths) ASSERT_OK(simulator.Run(UnlinkPath(client, path)));
  ASSERT_TRUE(simulator.RunUntil([&] { return !is_full(); }, 10min));
  simulator.RunFor(1s);
  EXPECT_OK(simulator.Run(WriteFile(client, "/new", "content")));
}

TEST(FullClusterTest, RemovalOfFewLargeRowsFreesTheMetadataPool) {
  for (const uint64_t seed : GetTestSeeds(6)) FillAndEmptyMetadataPoolWithLargeRows(seed);
}

class StoppedConsumerTest : public testing::Test {
 protected:
  static constexpr int kRenamerCount = 8;
  static constexpr int kPowerLossCount = 8;
  // Their records would take several times the cluster's reserves.
  static constexpr int kMaxRenamesPerTask = 5000;

  StoppedConsumerTest() {
    EXPECT_OK(simulator.Run(feed->RegisterConsumer("stopped")));
    EXPECT_OK(simulator.Run(WriteFile(client, "/kept", "content")));
    for (int index = 0; index < kRenamerCount; ++index) {
      EXPECT_OK(simulator.Run(MakeDirectory(client, fmt::format("/{}", index))));
      renamed_paths.push_back(fmt::format("/{}/file", index));
      EXPECT_OK(simulator.Run(WriteFile(client, renamed_paths.back(), "")));
    }
  }

  std::string DrawText(size_t length) {
    std::string text = simulator.driver().GetSecureRandomBytes(length);
    std::erase_if(text, [](char character) { return character == '\0' || character == '/'; });
    return text;
  }

  void FillDataPool() {
    Status status;
    while (status) {
      data_paths.push_back(fmt::format("/data-{}", data_paths.size()));
      status = simulator.Run(WriteFile(client, data_paths.back(), std::string(128 * kKiB, 'x')));
    }
    data_paths.pop_back();
    EXPECT_ERROR(status, ErrorCode::kNoSpace);
  }

  // Returns their count.
  int CreateLargeSymlinks() {
    int link_count = 0;
    // The metadata pool is full while a checkpoint is replaced, and permanently at about 1500
    // links.
    for (int refusal_count = 0; link_count < 1500 && refusal_count < 60;) {
      const std::string name = fmt::format("link-{}", link_count);
      if (simulator.Run(client.MakeSymlink(GetSuperuser(), kRootInodeId, name, DrawText(4000)))) {
        ++link_count;
      } else {
        ++refusal_count;
        simulator.RunFor(1s);
      }
    }
    return link_count;
  }

  // The destinations are on random shards.
  void RenameUntilRefused() {
    TaskScope renamers;
    for (std::string& path : renamed_paths) {
      renamers.Spawn([this, &path]() -> Task<> {
        Status status;
        for (int count = 0; status && count < kMaxRenamesPerTask; ++count) {
          std::string new_path = fmt::format("/{}/", simulator.random().DrawInteger(kRenamerCount));
          new_path += DrawText(250);
          status = co_await RenamePath(client, path, new_path);
          if (!status) break;
          path = new_path;
          ++rename_count;
        }
        EXPECT_ERROR(status, ErrorCode::kNoSpace);
      });
    }
    simulator.Run(renamers.Join());
  }

  void RestartMetadataServers() {
    for (SimulatedProcess* server : cluster.metadata_servers()) {
      server->Crash();
      server->disk().Erase();
      server->Restart();
    }
  }

  // Cuts a metadata server's power shortly after it reaches `trace_point`, kPowerLossCount times.
  // Half of those servers lose their disks.
  Task<> CutPowerAfterEach(std::string trace_point, uint64_t max_wakeup_count) {
    const auto target = std::make_shared<SimulatedProcess*>();
    simulator.AddTracePointObserver([=, this, weak_target = std::weak_ptr(target)](
                                        SimulatedProcess& process, std::string_view name) {
      const auto current_target = weak_target.lock();
      if (name != trace_point || !current_target || *current_target != nullptr) return;
      *current_target = &process;
      process.PauseAfterWakeups(1 + simulator.random().DrawInteger(max_wakeup_count));
    });
    for (;; *target = nullptr) {
      while (*target == nullptr || !(*target)->is_paused()) co_await simulator.driver().Sleep(5ms);
      (*target)->CutPower();
      if (++power_loss_count % 2 == 0) (*target)->disk().Erase();
      (*target)->Restart();
      if (power_loss_count == kPowerLossCount) co_return;
    }
  }

  void ExpectReadFromNewClient() {
    Client& reader = cluster.AddClient();
    EXPECT_EQ(simulator.Run(ReadFile(reader, "/kept")).value_or(""), "content");
    for (const std::string& path : renamed_paths) EXPECT_OK(simulator.Run(StatPath(reader, path)));
  }

  size_t CountRecords(pb::FeedRecord::Type type) {
    size_t count = 0;
    for (uint32_t shard = 0; shard < feed->shard_count(); ++shard) {
      FeedConsumer consumer(*feed, "stopped", static_cast<ShardId>(shard));
      while (true) {
        const FeedBatch batch = simulator.Run(consumer.ReadBatch(0s)).value();
        if (batch.records.empty()) break;
        count += std::ranges::count(batch.records, type, &pb::FeedRecord::type);
      }
    }
    return count;
  }

  // Each request journals the locks of all owners.
  void ExpectLocksToResumeAfterMapOutage(pb::FileLock::Type lock_type, uint64_t owner_count) {
    Client& locker = cluster.AddClient();
    const FileHandle file = simulator.Run(OpenFileHandle(locker, "/kept", O_RDONLY)).value();
    for (SimulatedProcess* map_server : cluster.processes()) map_server->Crash();
    uint64_t request_count = 0;
    TaskScope locks;
    locks.Spawn([&]() -> Task<> {
      for (; request_count < 40'000; ++request_count) {
        const auto type = request_count / owner_count % 2 == 0 ? lock_type : pb::FileLock::UNLOCK;
        CO_ASSERT_OK(co_await locker.SetLock(
            file, MakeWholeFileLock(type, 1 + (request_count % owner_count), /*is_flock=*/true)));
      }
    });
    for (uint64_t old_count = UINT64_MAX;
         std::exchange(old_count, request_count) != request_count;) {
      simulator.RunFor(20s);
    }
    const auto content =
        simulator.Run(simulator.driver().RunWithTimeout(ReadFile(client, "/kept"), 1min));
    ASSERT_TRUE(content) << "the shard stopped at request_count=" << request_count;
    EXPECT_EQ(content->value_or(""), "content");

    const uint64_t outage_count = request_count;
    for (SimulatedProcess* map_server : cluster.processes()) map_server->Restart();
    ASSERT_TRUE(simulator.RunUntil([&] { return request_count > outage_count + 100; }, 2min));
  }

  void ExpectWritesAfterDeregistration() {
    ASSERT_OK(simulator.Run(feed->DeregisterConsumer("stopped")));
    simulator.RunFor(1min);
    EXPECT_OK(simulator.Run(WriteFile(client, "/new", "content")));
    EXPECT_OK(simulator.Run(RenamePath(client, "/new", "/renamed")));
  }

  pb::ClusterStatus GetStatus() {
    return simulator.Run(cluster.client().Call(kGetClusterStatus, {})).value();
  }

  Simulator simulator{GetTestSeeds(1).front()};
  SimulatedCluster cluster{simulator, {.storage = {.quota_bytes = 16 * kMiB}}};
  Client& client = cluster.AddClient();
  ConnectionPool pool{simulator.driver(), SimulatedCluster::GetKeyring(Role::kConsumer)};
  std::unique_ptr<FeedClient> feed =
      simulator.Run(FeedClient::Connect(pool, cluster.addresses())).value();
  std::vector<std::string> data_paths;
  std::vector<std::string> renamed_paths;
  size_t rename_count = 0;
  int power_loss_count = 0;
};

TEST_F(StoppedConsumerTest, FullNodesRefuseRenamesButNoReadOrRemovalAfterARestart) {
  FillDataPool();
  RenameUntilRefused();
  EXPECT_GT(rename_count, 500);
  RestartMetadataServers();
  RenameUntilRefused();
  ExpectReadFromNewClient();
  for (const std::string& path : renamed_paths) ASSERT_OK(simulator.Run(UnlinkPath(client, path)));
  for (const std::string& path : data_paths) ASSERT_OK(simulator.Run(UnlinkPath(client, path)));
  EXPECT_EQ(CountRecords(pb::FeedRecord::RENAME), rename_count);
  EXPECT_EQ(CountRecords(pb::FeedRecord::UNLINK), renamed_paths.size() + data_paths.size());
  ExpectWritesAfterDeregistration();
}

TEST_F(StoppedConsumerTest, RenameThatIsRefusedAfterItsPreparationNeverApplies) {
  FillDataPool();
  RenameUntilRefused();
  TaskScope faults;
  faults.Spawn(CutPowerAfterEach("transaction.prepared", /*max_wakeup_count=*/20));
  for (int round_count = 0; !faults.empty(); ++round_count) {
    ASSERT_LT(round_count, 100);
    RenameUntilRefused();
  }
  EXPECT_GT(simulator.GetTracePointCount("transaction.locks_restored"), 0);
  ExpectReadFromNewClient();
  EXPECT_EQ(CountRecords(pb::FeedRecord::RENAME), rename_count);
  for (const std::string& path : renamed_paths) ASSERT_OK(simulator.Run(UnlinkPath(client, path)));
}

// Each truncation frees one byte, and adds a record.
TEST_F(StoppedConsumerTest, SmallTruncationsDoNotExhaustTheReserve) {
  FillDataPool();
  RenameUntilRefused();
  uint64_t truncation_count = 0;
  TaskScope truncators;
  for (size_t index = 0; index < 32; ++index) {
    truncators.Spawn([&, index]() -> Task<> {
      const pb::Attributes file = (co_await StatPath(client, data_paths[index])).value();
      pb::AttributeChanges changes;
      for (uint64_t size = file.size(); size-- > 0; ++truncation_count) {
        changes.set_size(size);
        const auto result =
            co_await client.SetAttributes(GetSuperuser(), InodeId{file.inode()}, changes);
        if (HasErrorCode(result, ErrorCode::kNoSpace)) break;
        CO_ASSERT_OK(result);
      }
      changes.set_size(changes.size() / 2);
      EXPECT_OK(co_await client.SetAttributes(GetSuperuser(), InodeId{file.inode()}, changes));
    });
  }
  for (uint64_t old_count = UINT64_MAX;
       std::exchange(old_count, truncation_count) != truncation_count;) {
    simulator.RunFor(1min);
  }
  ASSERT_TRUE(truncators.empty()) << "the shard stopped at truncation_count=" << truncation_count;
  RestartMetadataServers();
  ExpectReadFromNewClient();
  for (const std::string& path : data_paths) ASSERT_OK(simulator.Run(UnlinkPath(client, path)));
  ExpectWritesAfterDeregistration();
}

// A repair takes the archive's space, and the records of removed names then exceed the feed limit.
TEST_F(StoppedConsumerTest, SmallTruncationsHaveADurableBudgetAboveTheFeedLimit) {
  const InodeId inode_id{simulator.Run(StatPath(client, "/kept")).value().inode()};
  uint64_t size = 128 * kKiB;
  ASSERT_OK(simulator.Run(WriteFile(client, "/kept", std::string(size, 'x'))));
  std::vector<std::string> names;
  while (names.size() < 1500) {
    names.push_back(DrawText(250));
    ASSERT_OK(simulator.Run(client.Link(GetSuperuser(), inode_id, kRootInodeId, names.back())));
  }
  FillDataPool();
  RenameUntilRefused();
  cluster.nodes()[0]->Crash();
  cluster.nodes()[1]->Crash();
  simulator.RunFor(3min);
  for (const std::string& name : names)
    ASSERT_OK(simulator.Run(client.Unlink(GetSuperuser(), kRootInodeId, name)));
  const auto truncate_until_refused = [&] {
    const uint64_t old_size = size;
    for (pb::AttributeChanges changes; size > 1; --size) {
      changes.set_size(size - 1);
      const auto result = simulator.Run(client.SetAttributes(GetSuperuser(), inode_id, changes));
      if (result) continue;
      EXPECT_ERROR(result, ErrorCode::kNoSpace);
      break;
    }
    return old_size - size;
  };
  EXPECT_GT(truncate_until_refused(), 1000);
  ASSERT_GT(size, 1);
  RestartMetadataServers();
  EXPECT_LT(truncate_until_refused(), 1000);
}

TEST_F(StoppedConsumerTest, FeedQuotaBoundsEveryRepeatableChange) {
  pb::SetPoolQuotaRequest quota;
  quota.set_pool_id(ToInteger(PoolId::kFeed));
  quota.set_quota_bytes(2 * kMiB);
  ASSERT_OK(simulator.Run(cluster.client().Call(kSetPoolQuota, quota)));
  RenameUntilRefused();
  simulator.RunFor(1min);
  EXPECT_LT(GetStatus().pool_used_bytes(ToInteger(PoolId::kFeed)), 3 * kMiB);

  const InodeId inode_id{simulator.Run(StatPath(client, "/kept")).value().inode()};
  pb::AttributeChanges mode_change;
  mode_change.set_mode(0600);
  EXPECT_ERROR(simulator.Run(client.SetAttributes(GetSuperuser(), inode_id, mode_change)),
               ErrorCode::kNoSpace);
  const FileHandle file = simulator.Run(OpenFileHandle(client, "/kept", O_WRONLY)).value();
  EXPECT_ERROR(simulator.Run(client.Write(file, 0, Bytes::Copy("x"))), ErrorCode::kNoSpace);
  ExpectReadFromNewClient();
  pb::AttributeChanges truncation;
  truncation.set_size(0);
  EXPECT_OK(simulator.Run(client.SetAttributes(GetSuperuser(), inode_id, truncation)));
  ExpectWritesAfterDeregistration();
}

// The namespace is larger than the reserves below the journal's, and a takeover uploads a second
// copy of it.
TEST_F(StoppedConsumerTest, FileDataLeavesSpaceForTheCheckpointAfterATakeover) {
  const int link_count = CreateLargeSymlinks();
  ASSERT_GE(link_count, 1400);
  // Trimming can clear every full flag, and the removals below then make no checkpoint due.
  const auto is_node_full = [](const auto& entry) { return entry.second.is_full(); };
  for (int fill_count = 0;
       fill_count == 0 || std::ranges::none_of(cluster.map().nodes(), is_node_full); ++fill_count) {
    ASSERT_LT(fill_count, 5);
    FillDataPool();
    simulator.RunFor(1min);
  }
  RestartMetadataServers();
  const uint64_t checkpoint_count = simulator.GetTracePointCount("shard.checkpoint_committed");
  for (int index = 0; index < link_count; ++index) {
    ASSERT_OK(simulator.Run(UnlinkPath(client, fmt::format("/link-{}", index))));
  }
  EXPECT_GT(simulator.GetTracePointCount("shard.checkpoint_committed"), checkpoint_count);
  ExpectReadFromNewClient();
}

// No full flag can be set while the journal fills the nodes.
TEST_F(StoppedConsumerTest, MapOutageOnNearlyFullNodesDoesNotExhaustTheReserve) {
  FillDataPool();
  const auto is_node_full = [](const auto& entry) { return entry.second.is_full(); };
  do {
    ASSERT_OK(simulator.Run(UnlinkPath(client, data_paths.back())));
    data_paths.pop_back();
    simulator.RunFor(2s);
  } while (std::ranges::any_of(cluster.map().nodes(), is_node_full));
  ASSERT_NO_FATAL_FAILURE(
      ExpectLocksToResumeAfterMapOutage(pb::FileLock::SHARED, /*owner_count=*/200));
  ExpectReadFromNewClient();
  for (const std::string& path : data_paths) ASSERT_OK(simulator.Run(UnlinkPath(client, path)));
}

// Two of the six full nodes fail before a takeover, and no later checkpoint fits.
class RefusedCheckpointTest : public StoppedConsumerTest {
 protected:
  void SetUp() override {
    CreateLargeSymlinks();
    FillDataPool();
    RenameUntilRefused();
    simulator.RunFor(1min);
    cluster.nodes()[0]->Crash();
    cluster.nodes()[1]->Crash();
    // Three replicas of the padding exceed the four remaining nodes. Without it, a checkpoint fits
    // with some placements of its segments.
    for (SimulatedProcess* server : cluster.metadata_servers())
      server->disk().SetFaults({.checkpoint_padding_bytes = 22 * kMiB});
    RestartMetadataServers();
    for (int round_count = 0; !IsCheckpointFailing(); ++round_count) {
      ASSERT_LT(round_count, 90);
      ReadFor(10s);
    }
  }

  bool IsCheckpointFailing() {
    const std::string shard_name = fmt::format("shard {} ", GetShard(kRootInodeId));
    return std::ranges::any_of(GetStatus().problems(), [&](const pb::HealthProblem& problem) {
      return problem.code() == pb::HealthProblem::CHECKPOINT_FAILED &&
             problem.message().contains(shard_name);
    });
  }

  // Returns the groups' versions, and the full flags of the nodes and pools.
  std::pair<std::map<GroupId, uint64_t>, std::vector<bool>> GetSpaceState() {
    const ClusterMap& map = cluster.map();
    std::map<GroupId, uint64_t> versions;
    map.ForEachGroup([&](const ReplicaGroup& group) { versions[group.group_id] = group.version; });
    std::vector<bool> full_flags;
    for (const auto& [node_id, node] : map.nodes()) full_flags.push_back(node.is_full());
    for (const PoolId pool_id : {PoolId::kData, PoolId::kMetadata, PoolId::kFeed})
      full_flags.push_back(map.pool(pool_id).is_full());
    return {versions, full_flags};
  }

  void ReadFor(Duration duration) {
    for (const Duration end = simulator.elapsed() + duration; simulator.elapsed() < end;) {
      ASSERT_EQ(simulator.Run(ReadFile(client, "/kept")).value_or(""), "content");
      simulator.RunFor(1s);
    }
  }

  pb::ShardImage GetImage() {
    return simulator.Run(cluster.GetShardImage(GetShard(kRootInodeId))).value();
  }

  void CrashAtNextCompaction(SimulatedProcess& server) {
    simulator.AddTracePointObserver([this, &server, is_pending = true](
                                        SimulatedProcess& process, std::string_view name) mutable {
      if (!is_pending || &process != &server || name != "shard.compacted_range_written") return;
      is_pending = false;
      crashed_servers.insert(&server);
      server.Crash();
    });
  }

  void RestartAfterInjectedCrash(SimulatedProcess& server) {
    EXPECT_EQ(crashed_servers.erase(&server), 1) << server.name() << " stopped unexpectedly";
    server.Restart();
  }

  // The crash of step 50 waits for a compaction, so it can follow the restart of step 80.
  void RestartCrashedStandby(ShardId shard_id) {
    for (SimulatedProcess* server : cluster.metadata_servers()) {
      if (server->is_running()) continue;
      RestartAfterInjectedCrash(*server);
      ASSERT_TRUE(simulator.RunUntil(
          [&] { return cluster.map().FindShard(shard_id)->has_standby(); }, 1min));
    }
  }

  // Likewise, the crashes of two rounds can stop both servers.
  Task<> RestartServersWhenAllCrash() {
    const auto& servers = cluster.metadata_servers();
    while (true) {
      co_await simulator.driver().Sleep(1s);
      if (std::ranges::any_of(servers, &SimulatedProcess::is_running)) continue;
      for (SimulatedProcess* server : servers) RestartAfterInjectedCrash(*server);
    }
  }

  // A standby misses several compactions and then takes over. Later, every server loses its disk.
  void InjectFault(uint64_t step) {
    const ShardId shard_id = GetShard(kRootInodeId);
    if (step == 20) RestartCrashedStandby(shard_id);
    SimulatedProcess& server = cluster.GetActiveServer(shard_id);
    if (step == 20) simulator.network().Partition(server, cluster.GetStandbyServer(shard_id));
    if (step == 40) simulator.network().Heal();
    if (step == 50) CrashAtNextCompaction(server);
    if (step == 80) {
      crashed_servers.clear();
      RestartMetadataServers();
    }
  }

  void ExpectReadAndDeletion() {
    ExpectReadFromNewClient();
    for (const std::string& path : data_paths) ASSERT_OK(simulator.Run(UnlinkPath(client, path)));
    EXPECT_OK(simulator.Run(feed->DeregisterConsumer("stopped")));
  }

  std::set<SimulatedProcess*> crashed_servers;
};

TEST_F(RefusedCheckpointTest, ReadsAndRetriesDoNotGrowTheJournal) {
  // Leaves a feed record that each checkpoint asks the archiver to release.
  ASSERT_OK(simulator.Run(UnlinkPath(client, "/link-0")));
  // After a change of a group or of a full flag, the feed archiver journals one more attempt.
  for (int measurement_count = 1;; ++measurement_count) {
    ASSERT_LE(measurement_count, 5) << "the groups or full flags keep changing";
    const auto space_state = GetSpaceState();
    ASSERT_NO_FATAL_FAILURE(ReadFor(30s));
    const uint64_t journal_end = GetImage().end_offset();
    const Duration end_time = simulator.elapsed() + 2min;
    while (simulator.elapsed() < end_time) {
      const uint64_t end_offset = GetImage().end_offset();
      ASSERT_NO_FATAL_FAILURE(ReadFor(1s));
      if (GetSpaceState() != space_state) break;
      ASSERT_EQ(end_offset, journal_end);
    }
    if (GetSpaceState() == space_state) break;
  }
  ASSERT_TRUE(IsCheckpointFailing());
  ExpectReadAndDeletion();
}

TEST_F(RefusedCheckpointTest, PowerLossDuringACompactionKeepsEveryLock) {
  const FileHandle file = simulator.Run(OpenFileHandle(client, "/kept", O_RDONLY)).value();
  // Owner N holds the only lock, and hands it to owner N + 1.
  const auto make_lock = [](pb::FileLock::Type type, uint64_t owner) {
    return MakeWholeFileLock(type, owner, /*is_flock=*/true);
  };
  TaskScope faults;
  faults.Spawn(CutPowerAfterEach("shard.compacted_range_written", /*max_wakeup_count=*/60));
  simulator.Run(
      [&]() -> Task<> {
        for (uint64_t owner = 1; !faults.empty(); ++owner) {
          CO_ASSERT_OK(co_await client.SetLock(file, make_lock(pb::FileLock::EXCLUSIVE, owner)));
          CO_ASSERT_TRUE(
              !co_await client.SetLock(file, make_lock(pb::FileLock::SHARED, owner + 1)));
          CO_ASSERT_OK(co_await client.SetLock(file, make_lock(pb::FileLock::UNLOCK, owner)));
        }
      },
      1h);
  EXPECT_EQ(CountRecords(pb::FeedRecord::RENAME), rename_count);
  ExpectReadAndDeletion();
}

TEST_F(RefusedCheckpointTest, LocksDuringAMapOutageDoNotExhaustTheReserve) {
  ASSERT_NO_FATAL_FAILURE(
      ExpectLocksToResumeAfterMapOutage(pb::FileLock::EXCLUSIVE, /*owner_count=*/1));
  ExpectReadAndDeletion();
}

TEST_F(RefusedCheckpointTest, SessionsLocksAndAcknowledgementsDoNotExhaustTheReserve) {
  const pb::FileLock lock = MakeWholeFileLock(pb::FileLock::EXCLUSIVE, 1, /*is_flock=*/true);
  const pb::FileLock unlock = MakeWholeFileLock(pb::FileLock::UNLOCK, 1, /*is_flock=*/true);
  const pb::FileLock held_lock = MakeWholeFileLock(pb::FileLock::SHARED, 2, /*is_flock=*/false);
  const FileHandle locked_file = simulator.Run(OpenFileHandle(client, "/kept", O_RDONLY)).value();
  ASSERT_OK(simulator.Run(client.SetLock(locked_file, held_lock)));
  // Each round has a new session, 100 lock requests and an acknowledgement.
  uint64_t round_count = 0;
  const auto run_round = [&](Client& locker) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const FileHandle file, co_await OpenFileHandle(locker, "/kept", O_RDONLY));
    for (int index = 0; index < 100; ++index) {
      CO_RETURN_IF_ERROR(co_await locker.SetLock(file, index % 2 == 0 ? lock : unlock));
    }
    CO_ASSIGN_OR_RETURN(const auto conflict,
                        co_await locker.TestLock(file, MakeWholeFileLock(pb::FileLock::EXCLUSIVE, 3,
                                                                         /*is_flock=*/false)));
    EXPECT_TRUE(conflict);
    co_await locker.Stop();
    co_return co_await feed->Acknowledge("stopped", GetShard(kRootInodeId), ++round_count);
  };
  TaskScope restarts;
  restarts.Spawn(RestartServersWhenAllCrash());
  const auto has_missed_compaction = [&] {
    return simulator.GetTracePointCount("shard.replica_inside_compacted_range") > 0;
  };
  // The journal grows by more than all reserves of the four nodes. Not every partition of the
  // standby overlaps a compaction.
  for (const uint64_t start_offset = GetImage().end_offset();
       GetImage().end_offset() < start_offset + (has_missed_compaction() ? 6 : 24) * kMiB;) {
    Client& locker = cluster.AddClient();
    const auto status = simulator.Run(simulator.driver().RunWithTimeout(run_round(locker), 2min));
    ASSERT_TRUE(status) << "the shard stopped at round_count=" << round_count;
    ASSERT_OK(*status);
    cluster.CrashClient(locker);
    InjectFault(round_count % 100);
  }
  EXPECT_GT(simulator.GetTracePointCount("shard.compacted_range_written"), 10);
  EXPECT_GT(simulator.GetTracePointCount("shard.replica_inside_compacted_range"), 0);

  RestartMetadataServers();
  FeedConsumer consumer(*feed, "stopped", GetShard(kRootInodeId));
  EXPECT_EQ(simulator.Run(consumer.ReadBatch(0s)).value().records.at(0)->record(), round_count + 1);
  ExpectReadAndDeletion();
}

}  // namespace
}  // namespace epochfs
