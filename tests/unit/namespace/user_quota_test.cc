// The usage and the quotas by user.
#include <fcntl.h>

#include "inspection/user_totals.h"
#include "metadata/active_shard.h"
#include "metadata/tables/usage_table.h"
#include "metadata/tables/xattr_charges.h"
#include "shard/server/shard_server.h"
#include "support/client_files.h"
#include "support/quota_admin.h"
#include "support/snapshot_admin.h"

namespace epochfs {
namespace {

constexpr uint32_t kUid = 1000;
constexpr uint32_t kOtherUid = 1001;

using Totals = std::map<uint32_t, std::pair<int64_t, int64_t>>;  // Bytes and files, by uid.

Credentials MakeUser(uint32_t uid) {
  Credentials user;
  user.set_uid(uid);
  return user;
}

Totals SimplifyTotals(const UserTotals& user_totals) {
  Totals totals;
  for (const auto& [uid, usage] : user_totals) totals[uid] = {usage.bytes(), usage.file_count()};
  return totals;
}

class UserFixture : public NamespaceFixture {
 public:
  explicit UserFixture(uint64_t seed = 1, FeatureLevel level = FeatureLevel::kLevel2)
      : NamespaceFixture({.shard_count = 4,
                          .metadata_server_count = 5,
                          .metadata = {.split = {.max_entry_count = 40}},
                          .map = {.feature_level = level}},
                         {}, seed, /*client_count=*/3) {}

  Result<UserTotals> FetchTotals() {
    return simulator().Run(FetchUserTotals(admin_rpc_, cluster().follower()));
  }

  // `open_inodes` may lack a name.
  void ExpectUsageOfAWalk(const std::vector<InodeId>& open_inodes = {}) {
    simulator().RunFor(1min);
    std::map<uint64_t, pb::Attributes> inodes;
    for (const auto& [path, attributes] : TakeSnapshot()) inodes[attributes.inode()] = attributes;
    for (const InodeId inode_id : open_inodes)
      inodes[ToInteger(inode_id)] = simulator().Run(DrawClient().GetAttributes(inode_id)).value();
    UserTotals expected;
    for (const auto& [inode, attributes] : inodes) AddInodeToTotals(attributes, expected);
    EXPECT_EQ(SimplifyTotals(FetchTotals().value()), SimplifyTotals(expected));
  }

  void ExpectExactRows() {
    for (uint32_t shard = 0; shard < cluster().map().shard_count(); ++shard) {
      EXPECT_EQ(simulator().Run(VerifyUserTotals(admin_rpc_, cluster().follower(), ShardId{shard},
                                                 /*should_repair=*/false)),
                std::vector<std::string>());
    }
  }

  void SetLimits(int64_t byte_limit, int64_t file_limit) {
    pb::SetQuotaRequest request;
    request.set_quota_id(MakeUserQuotaId(kUid));
    request.set_byte_limit(byte_limit);
    request.set_file_limit(file_limit);
    ASSERT_OK(CallAsAdmin(*this, kSetUserQuota, request));
    const auto is_pending = [](const pb::Quota& quota) {
      return quota.state() != pb::Quota::ACTIVE;
    };
    while (std::ranges::any_of(CallAsAdmin(*this, kListUserQuotas).value().quotas(), is_pending))
      simulator().RunFor(10ms);
  }

  FileHandle CreateFile(Client& client, const std::string& path, uint32_t uid = kUid) {
    return simulator().Run(OpenPath(client, MakeUser(uid), path, O_RDWR | O_CREAT))->handle;
  }
  Status AppendBytes(Client& client, FileHandle file, size_t size) {
    RETURN_IF_ERROR(simulator().Run(
        client.Write(file, std::nullopt, Bytes::FromString(std::string(size, 'x')))));
    return {};
  }
  void ChangeOwner(Client& client, const std::string& path, uint32_t uid) {
    ASSERT_OK(simulator().Run(
        ExecuteOperation(client, {}, SetAttributes(path, fmt::format("uid: {}", uid)))));
  }

 private:
  ConnectionPool admin_pool_{simulator().driver(), MapServiceFixture::GetKeyring(Role::kAdmin)};
  RpcClient admin_rpc_{admin_pool_};
};

// Changes names, owners and contents at random, and keeps a few files open. Any call may fail.
class RandomWorker {
 public:
  explicit RandomWorker(UserFixture& fixture)
      : random_(fixture.simulator().random()), client_(fixture.DrawClient()) {}

  Task<> RunOperations(int count) {
    for (; count > 0; --count) {
      const Status status = co_await (random_.DrawBoolean(0.5) ? ChangeName() : ChangeFile());
      if (!status) EXPECT_NE(ToErrno(status.error().code), EBUSY) << status.error().message;
    }
  }

  void AddOpenInodes(std::vector<InodeId>& inode_ids) const {
    for (const auto& [index, file] : files_) {
      if (const auto inode_id = client_.GetInodeId(file)) inode_ids.push_back(*inode_id);
    }
  }

 private:
  uint32_t DrawUid() { return kUid + random_.DrawInteger(3); }
  std::string DrawDirectory() { return fmt::format("/{}", "abcd"[random_.DrawInteger(4)]); }
  std::string DrawPath() { return fmt::format("{}/{}", DrawDirectory(), random_.DrawInteger(6)); }

  Task<Status> ChangeName() {
    const PathOperation creation =
        random_.DrawBoolean(0.7) ? MakeDirectory(DrawPath()) : MakeSymlink(DrawPath(), "missing");
    if (random_.DrawBoolean(0.2))
      co_return co_await ExecuteOperation(client_, MakeUser(DrawUid()), creation);
    const std::array operations = {LinkPath(DrawPath(), DrawPath()),
                                   RenamePath(DrawPath(), DrawPath()),
                                   RenamePath(DrawPath(), DrawPath(), RENAME_EXCHANGE),
                                   UnlinkPath(DrawPath()),
                                   RemoveDirectory(DrawPath()),
                                   SetAttributes(DrawPath(), fmt::format("uid: {}", DrawUid()))};
    co_return co_await ExecuteOperation(client_, {},
                                        operations[random_.DrawInteger(operations.size())]);
  }

  Task<Status> ChangeFile() {
    const uint64_t index = random_.DrawInteger(2);
    const uint64_t choice = random_.DrawInteger(10);
    if (choice < 2 || !files_.contains(index)) co_return co_await ReopenFile(index);
    const FileHandle file = files_.at(index);
    CO_ASSIGN_OR_RETURN(const InodeId inode_id, client_.GetInodeId(file));
    const uint64_t offset = random_.DrawInteger(20'000);
    const uint64_t length = 1 + random_.DrawInteger(10'000);
    if (choice < 5) {
      CO_RETURN_IF_ERROR(
          co_await client_.Write(file, offset, Bytes::FromString(std::string(length, 'x'))));
    } else if (choice == 5) {
      CO_RETURN_IF_ERROR(co_await CloneFile(client_, DrawPath(), DrawPath()));
    } else if (choice == 6) {
      CO_ASSIGN_OR_RETURN(const auto entry, co_await ResolveParent(client_, {}, DrawPath()));
      CO_RETURN_IF_ERROR(co_await client_.Link({}, inode_id, entry.parent, entry.name));
    } else {
      pb::AttributeChanges changes;
      if (choice == 7) changes.set_uid(DrawUid());
      if (choice == 8) changes.set_size(offset);
      if (choice == 9) changes.set_hole_length(length);
      CO_RETURN_IF_ERROR(co_await client_.SetAttributes({}, inode_id, changes, file));
    }
    co_return {};
  }

  Task<Status> ReopenFile(uint64_t index) {
    if (const auto file = files_.extract(index)) std::ignore = client_.Close(file.mapped());
    const bool is_unnamed = random_.DrawBoolean(0.3);
    CO_ASSIGN_OR_RETURN(
        const OpenedFile file,
        co_await OpenPath(client_, MakeUser(DrawUid()), is_unnamed ? DrawDirectory() : DrawPath(),
                          O_RDWR | (is_unnamed ? O_TMPFILE : O_CREAT), 0666));
    files_[index] = file.handle;
    co_return {};
  }

  RandomSource& random_;
  Client& client_;
  std::map<uint64_t, FileHandle> files_;
};

// Runs `action` beside the operations of six workers, `round_count` times.
void RunRandomRounds(UserFixture& fixture, int round_count, std::function<void(int)> action) {
  std::list<RandomWorker> workers;
  while (workers.size() < 6) workers.emplace_back(fixture);
  for (int round = 0; round < round_count; ++round) {
    TaskScope tasks;
    for (RandomWorker& worker : workers) tasks.Spawn(worker.RunOperations(30));
    action(round);
    fixture.simulator().Run(tasks.Join());
    std::vector<InodeId> open_inodes;
    for (const RandomWorker& worker : workers) worker.AddOpenInodes(open_inodes);
    fixture.ExpectUsageOfAWalk(open_inodes);
  }
}

TEST(UserUsageTest, UsageEqualsAWalkAfterRandomOperationsAndFaults) {
  for (const uint64_t seed : GetTestSeeds(4)) {
    UserFixture fixture(seed);
    SnapshotAdmin admin(fixture.cluster());
    RunRandomRounds(fixture, /*round_count=*/6, [&](int round) {
      if (round == 1) EXPECT_OK(fixture.simulator().Run(admin.CreateSnapshot("snapshot")));
      if (round == 2) fixture.SetLimits(/*byte_limit=*/50'000, /*file_limit=*/10);
      if (round == 3) SetQuota(fixture, "/", /*byte_limit=*/200'000, kNoQuotaLimit);
      if (round == 4) fixture.ExpectExactRows();
      fixture.InjectRandomFault();
    });
    EXPECT_EQ(fixture.RunFsck().problems, std::vector<std::string>());
    fixture.ExpectExactRows();
  }
}

TEST(UserUsageTest, UpgradeCountsBesideChangesAndAFailoverAndGivesNoPartialTotal) {
  UserFixture fixture(/*seed=*/1, FeatureLevel::kLevel1);
  Simulator& simulator = fixture.simulator();
  constexpr uint32_t kIdleUid = 2000;
  constexpr int kFileCount = 1500;
  fixture.ExpectSuccess({MakeDirectory("/idle")});
  for (int index = 0; index < kFileCount; ++index) {
    fixture.ExpectSuccess({MakeFile(fmt::format("/idle/{}", index))}, MakeUser(kIdleUid));
  }
  EXPECT_ERROR(fixture.FetchTotals(), ErrorCode::kUnsupported);
  uint64_t page_count = 0;
  simulator.AddTracePointObserver([&](SimulatedProcess& process, std::string_view name) {
    if (name == "user_usage.page_counted" && ++page_count == 2) process.Crash();
  });
  RunRandomRounds(fixture, /*round_count=*/1, [&](int /*round*/) {
    simulator.RunFor(100ms);
    UpgradeCluster(fixture);
    ASSERT_TRUE(simulator.RunUntil([&] { return page_count > 0; }));
    int busy_count = 0;
    auto totals = fixture.FetchTotals();
    for (; !totals; totals = fixture.FetchTotals()) busy_count += 1;
    EXPECT_GT(busy_count, 0);
    EXPECT_EQ(totals->at(kIdleUid).file_count(), kFileCount);
  });
}

TEST(UserQuotaTest, FileLimitIsExactAcrossShardsAndFaults) {
  for (const uint64_t seed : GetTestSeeds(4)) {
    UserFixture fixture(seed);
    constexpr int kFileLimit = 120;
    fixture.SetLimits(kNoQuotaLimit, kFileLimit);
    std::vector<PathOperation> removals;
    const auto create_until_refused = [&](int worker_index) -> Task<> {
      for (int index = 0;; ++index) {
        const std::string path = fmt::format("/{}/{}-{}", "abcd"[index % 4], worker_index, index);
        const bool is_directory = worker_index % 2 == 0;
        const Status status =
            co_await ExecuteOperation(fixture.DrawClient(), MakeUser(kUid),
                                      is_directory ? MakeDirectory(path) : MakeFile(path));
        if (HasErrorCode(status, ErrorCode::kQuotaExceeded)) co_return;
        CO_ASSERT_OK(status);
        removals.push_back(is_directory ? RemoveDirectory(path) : UnlinkPath(path));
      }
    };
    TaskScope workers;
    for (int index = 0; index < 6; ++index) workers.Spawn(create_until_refused(index));
    fixture.simulator().RunFor(30ms);
    fixture.InjectRandomFault();
    fixture.simulator().Run(workers.Join());
    EXPECT_EQ(removals.size(), kFileLimit);
    fixture.ExpectSuccess({MakeFile("/a/other")}, MakeUser(kOtherUid));
    for (int index = 0; index < 10; ++index) {  // A removal frees the quota at once.
      fixture.ExpectSuccess({removals[index], MakeDirectory(fmt::format("/d/new{}", index))},
                            MakeUser(kUid));
    }
    EXPECT_EQ(fixture.Execute(MakeDirectory("/d/excess"), MakeUser(kUid)), EDQUOT);
    fixture.SetLimits(kNoQuotaLimit, kNoQuotaLimit);
    fixture.ExpectSuccess({MakeDirectory("/d/excess")}, MakeUser(kUid));
  }
}

TEST(UserQuotaTest, ByteLimitAppliesToOpenFilesOnAllShards) {
  UserFixture fixture;
  Client& client = fixture.DrawClient();
  std::vector<FileHandle> files;
  for (const char* path : {"/a/file", "/b/file", "/c/file"}) {
    files.push_back(fixture.CreateFile(client, path));
    ASSERT_OK(fixture.AppendBytes(client, files.back(), 1000));
  }
  fixture.SetLimits(/*byte_limit=*/100'000, kNoQuotaLimit);
  size_t write_count = files.size();
  while (write_count <= 100 && fixture.AppendBytes(client, files[write_count % 3], 1000))
    ++write_count;
  EXPECT_GE(write_count, 96U);
  EXPECT_LE(write_count, 100U);
  pb::AttributeChanges changes;
  changes.mutable_allocation()->set_length(100'000);
  EXPECT_ERROR(
      fixture.simulator().Run(client.SetAttributes({}, fixture.GetInodeId("/a/file"), changes)),
      ErrorCode::kQuotaExceeded);
  ASSERT_OK(fixture.simulator().Run(WriteFile(client, "/d/source", std::string(10'000, 'x'))));
  ASSERT_OK(client.Close(fixture.CreateFile(client, "/d/clone")));
  EXPECT_ERROR(fixture.simulator().Run(CloneFile(client, "/d/source", "/d/clone")),
               ErrorCode::kQuotaExceeded);
}

TEST(UserQuotaTest, ChownMovesTheChargeAndTheLimitOfAnOpenFile) {
  for (const bool is_same_client : {true, false}) {
    UserFixture fixture;
    Client& writer = *fixture.clients()[0];
    Client& changer = *fixture.clients()[is_same_client ? 0 : 1];
    fixture.SetLimits(/*byte_limit=*/100'000, kNoQuotaLimit);
    const FileHandle own_file = fixture.CreateFile(writer, "/b/own");
    ASSERT_OK(fixture.AppendBytes(writer, own_file, 10));
    const FileHandle file = fixture.CreateFile(writer, "/a/file", kOtherUid);
    ASSERT_OK(fixture.AppendBytes(writer, file, 200'000));

    fixture.ChangeOwner(changer, "/a/file", kUid);
    EXPECT_EQ(fixture.FetchTotals()->at(kUid).bytes(), 200'010);
    EXPECT_ERROR(fixture.AppendBytes(writer, file, 1), ErrorCode::kQuotaExceeded);
    EXPECT_ERROR(fixture.AppendBytes(writer, own_file, 1), ErrorCode::kQuotaExceeded);

    fixture.ChangeOwner(changer, "/a/file", kOtherUid);
    EXPECT_OK(fixture.AppendBytes(writer, file, 200'000));
    EXPECT_OK(fixture.AppendBytes(writer, own_file, 90'000));
    fixture.ExpectUsageOfAWalk();
  }
}

TEST(UserQuotaTest, LimitSurvivesACrashOfItsAuthorityAndAppliesOnAnAddedShard) {
  UserFixture fixture;
  Simulator& simulator = fixture.simulator();
  bool has_crashed = false;
  simulator.AddTracePointObserver([&](SimulatedProcess& process, std::string_view name) {
    if (name == "user_quota.published" && !std::exchange(has_crashed, true)) process.Crash();
  });
  fixture.SetLimits(kNoQuotaLimit, /*file_limit=*/0);
  EXPECT_TRUE(has_crashed);
  ASSERT_OK(simulator.Run(fixture.cluster().AddShards(1)));
  ASSERT_TRUE(simulator.Run(fixture.cluster().WaitUntilShardsServe()));
  std::set<ShardId> shard_ids;
  for (int index = 0; index < 40; ++index) {
    const std::string path = fmt::format("/{}", index);
    fixture.ExpectSuccess({MakeDirectory(path)});
    shard_ids.insert(GetShard(fixture.GetInodeId(path)));
    EXPECT_EQ(fixture.Execute(MakeFile(path + "/file"), MakeUser(kUid)), EDQUOT);
    simulator.RunFor(100ms);
  }
  EXPECT_EQ(shard_ids.size(), 5U);
}

TEST(UserQuotaTest, UserWithoutALimitNeedsNoAuthority) {
  UserFixture fixture;
  fixture.SetLimits(/*byte_limit=*/1, /*file_limit=*/1);
  fixture.SetLimits(kNoQuotaLimit, kNoQuotaLimit);
  const double round_count = GetMetricTotals().at("epochfs_quota_rounds_total");
  fixture.cluster().GetActiveServer(GetShard(fixture.GetInodeId("/b"))).Crash();
  Client& client = fixture.DrawClient();
  ASSERT_OK(fixture.AppendBytes(client, fixture.CreateFile(client, "/b/file"), kMiB));
  fixture.ChangeOwner(client, "/b/file", kOtherUid);
  EXPECT_EQ(GetMetricTotals().at("epochfs_quota_rounds_total"), round_count);
}

TEST(UserQuotaTest, LargeXattrsCountAgainstBothQuotas) {
  UserFixture fixture;
  fixture.SetLimits(/*byte_limit=*/100'000, kNoQuotaLimit);
  SetQuota(fixture, "/b", /*byte_limit=*/100'000, kNoQuotaLimit);
  const std::string value(60'000, 'x');
  const int64_t charged_bytes = 60'006 - kUnchargedXattrBytes;
  const auto get_bytes = [&](uint32_t uid) { return fixture.FetchTotals().value()[uid].bytes(); };
  const Credentials user = MakeUser(kUid);
  fixture.ExpectSuccess(
      {MakeFile("/a/file"), MakeDirectory("/c/directory"), SetXattr("/a/file", "user.1", value),
       SetXattr("/a/file", "user.1", value)},
      user);
  EXPECT_EQ(get_bytes(kUid), charged_bytes);
  EXPECT_EQ(fixture.Execute(SetXattr("/a/file", "user.2", value), user), EDQUOT);
  EXPECT_EQ(fixture.Execute(SetXattr("/c/directory", "user.1", value), user), EDQUOT);
  Client& client = fixture.DrawClient();
  EXPECT_ERROR(fixture.AppendBytes(client, fixture.CreateFile(client, "/d/data"), 60'000),
               ErrorCode::kQuotaExceeded);

  fixture.ChangeOwner(client, "/a/file", kOtherUid);
  fixture.ExpectSuccess({SetXattr("/c/directory", "user.1", value)}, user);
  EXPECT_EQ(get_bytes(kOtherUid), charged_bytes);
  fixture.ExpectSuccess({RemoveDirectory("/c/directory")});
  EXPECT_EQ(get_bytes(kUid), 0);

  fixture.ExpectSuccess({MakeFile("/b/file"), SetXattr("/b/file", "user.1", value)});
  EXPECT_EQ(fixture.Execute(SetXattr("/b/file", "user.2", value)), EDQUOT);
  fixture.ExpectSuccess(
      {SetXattr("/b/file", "user.1", std::nullopt), SetXattr("/b/file", "user.2", value)});
  SetQuota(fixture, "/a", /*byte_limit=*/100'000, kNoQuotaLimit);  // It counts the existing ones.
  EXPECT_EQ(fixture.Execute(SetXattr("/a/file", "user.2", value)), EDQUOT);
  fixture.ExpectConsistency();
}

// A shard that runs `kCorruptRows` beside its services.
template <Task<> (*kCorruptRows)(const ShardContext&)>
class CorruptingShard final : public ActiveShard {
 public:
  explicit CorruptingShard(const ShardContext& shard) : ActiveShard(shard) {
    tasks_.Spawn(kCorruptRows(shard));
  }

  static void RegisterMethods(const ShardRoutes<CorruptingShard>& routes) {
    ActiveShard::RegisterMethods(routes.Select([](auto& shard) -> ActiveShard& { return shard; }));
  }
  static Task<Status> RunServer(Runtime& runtime, ServerOptions server_options,
                                MetadataServerOptions options) {
    return RunShardServer(runtime, std::move(server_options), options,
                          ShardApplication::Create<CorruptingShard>());
  }

 private:
  TaskScope tasks_;
};

// Leaves the charge of a deleted inode, as release 0.3.0 does.
Task<> AddStaleCharge(const ShardContext& shard) {
  co_await shard.runtime.Sleep(1min);
  EXPECT_OK(co_await shard.store.Execute([](Transaction& transaction) {
    pb::StoredInode inode;
    inode.mutable_attributes()->set_inode(transaction.AllocateId());
    inode.mutable_attributes()->set_xattr_count(1);
    transaction.DeclareNew({Table::kXattr, inode.attributes().inode()});
    transaction.Put({Table::kXattr, inode.attributes().inode()}, "user.1", std::string(9000, 'x'));
    return ChargeXattrs(transaction, inode, [](int64_t) { return Status(); });
  }));
}

TEST(UserUsageTest, TakeoverCorrectsTheChargeOfXattrs) {
  Simulator simulator(/*seed=*/1);
  ShardClusterFixture cluster(simulator, {.shard_count = 1},
                              CorruptingShard<AddStaleCharge>::RunServer);
  simulator.RunFor(70s);
  ConnectionPool pool(simulator.driver(), MapServiceFixture::GetKeyring(Role::kAdmin));
  const RpcClient rpc(pool);
  EXPECT_GT(simulator.Run(FetchUserTotals(rpc, cluster.follower()))->at(0).bytes(), 0);
  cluster.GetActiveServer(ShardId{0}).Crash();
  simulator.RunFor(20s);
  EXPECT_EQ(simulator.Run(FetchUserTotals(rpc, cluster.follower()))->at(0).bytes(), 0);
}

constexpr uint32_t kWrongRowCount = 1500;

// Adds a wrong row for each of more users than one page has, once the first count has ended.
Task<> AddWrongRows(const ShardContext& shard) {
  co_await shard.runtime.Sleep(10s);
  EXPECT_OK(co_await shard.store.Execute([](Transaction& transaction) {
    for (uint32_t uid = 0; uid < kWrongRowCount; ++uid) {
      UpdateQuotaUsage(transaction, MakeUserQuotaId(uid),
                       [](pb::QuotaUsage& usage) { usage.set_bytes(usage.bytes() + 7); });
    }
    return Status();
  }));
}

TEST(UserUsageTest, FsckFindsAndRepairsWrongRows) {
  Simulator simulator(/*seed=*/1);
  ShardClusterFixture cluster(simulator, {.shard_count = 1},
                              CorruptingShard<AddWrongRows>::RunServer);
  simulator.RunFor(20s);
  ConnectionPool pool(simulator.driver(), MapServiceFixture::GetKeyring(Role::kAdmin));
  const RpcClient rpc(pool);
  const auto run_fsck = [&] {
    ClusterInodeSource source(rpc, cluster.follower());
    FsckReport report;
    EXPECT_OK(simulator.Run(CheckFileSystem(source, rpc, cluster.follower(), report)));
    return report;
  };
  EXPECT_EQ(simulator.Run(FetchUserTotals(rpc, cluster.follower()))->size(), kWrongRowCount);
  EXPECT_EQ(run_fsck().problems.at(0),
            "the usage of uid=0 on shard=0 differs from its inodes by bytes=+7 files=+0");
  EXPECT_EQ(run_fsck().miscounted_shards, std::set{ShardId{0}});
  EXPECT_OK(
      simulator.Run(VerifyUserTotals(rpc, cluster.follower(), ShardId{0}, /*should_repair=*/true)));
  EXPECT_EQ(run_fsck().problem_count, 0U);
  EXPECT_EQ(SimplifyTotals(simulator.Run(FetchUserTotals(rpc, cluster.follower())).value()),
            (Totals{{0, {0, 1}}}));
  simulator.Shutdown();
}

}  // namespace
}  // namespace epochfs
