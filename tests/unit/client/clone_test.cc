// Clones within and across shards. /a and /b are on different shards.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "map/map_methods.h"
#include "map/shard_call.h"
#include "protocol/clone_methods.h"
#include "protocol/snapshot_methods.h"
#include "support/client_files.h"
#include "support/namespace_fixture.h"
#include "support/test_seeds.h"

namespace epochfs {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr uint32_t kShardCount = 4;
constexpr Duration kDeletionDelay = 30s;  // Covers a release and a deletion, but no audit.
constexpr Duration kAuditDelay = 6min;

class CloneFixture : public NamespaceFixture {
 public:
  explicit CloneFixture(uint64_t seed = 1) : NamespaceFixture(kShardCount, seed) {}

  template <typename T>
  T RunTask(Task<Result<T>> task) {
    Result<T> result = simulator().Run(std::move(task));
    EXPECT_OK(result);
    return result.value_or(T{});
  }

  Client& client() { return *clients().front(); }
  ShardId GetShardOf(const std::string& path) { return GetShard(GetInodeId(path)); }
  SimulatedProcess& GetServer(const std::string& path) {
    return cluster().GetActiveServer(GetShardOf(path));
  }

  void Write(const std::string& path, const std::string& content) {
    EXPECT_OK(simulator().Run(WriteFile(client(), path, content)));
  }
  uint64_t Clone(const std::string& source, const std::string& target) {
    return RunTask(CloneFile(client(), source, target));
  }
  FileHandle Open(const std::string& path, int flags) {
    return RunTask(OpenFileHandle(client(), path, flags));
  }
  // A new client has no cached data.
  Result<std::string> ReadFromStorage(const std::string& path) {
    Client& reader = cluster().AddClient();
    Result<std::string> content = simulator().Run(ReadFile(reader, path));
    simulator().Run(reader.Stop());
    return content;
  }
  void RemoveAndWait(const std::string& path) {
    ExpectSuccess({UnlinkPath(path)});
    simulator().RunFor(kDeletionDelay);
  }
  uint64_t GetUsedBytes() {
    return RunTask(cluster().client().Call(kGetSpaceUsage, {})).used_bytes();
  }

  template <typename Request, typename Response>
  Result<Response> CallAs(Role role, ShardId shard_id, const Method<Request, Response>& method,
                          Request request) {
    ConnectionPool pool(simulator().driver(), SimulatedCluster::GetKeyring(role));
    const RpcClient rpc(pool);
    request.set_shard(ToInteger(shard_id));
    return simulator().Run(CallShard(rpc, cluster().follower(), shard_id, method, request));
  }
  template <typename Request, typename Response>
  void ChangeSnapshot(const Method<Request, Response>& method, const std::string& name) {
    Request request;
    request.set_name(name);
    request.set_request_token(1 + simulator().random().DrawInteger(UINT32_MAX));
    EXPECT_OK(CallAs(Role::kAdmin, kSnapshotAuthorityShard, method, request));
  }
};

class CloneTest : public testing::Test, public CloneFixture {
 protected:
  void SetUp() override {
    ASSERT_NE(GetShardOf("/a"), GetShardOf("/b"));
    Write("/a/source", content_);
  }

  // Calls `action` once, when a process next reaches `trace_point`.
  void CallAtTracePoint(std::string trace_point, std::function<void(SimulatedProcess&)> action) {
    simulator().AddTracePointObserver(
        [=](SimulatedProcess& process, std::string_view name) mutable {
          if (name == trace_point && action) std::exchange(action, nullptr)(process);
        });
  }

  // Returns the request with which the shard of /b has shared the only segment of `path`.
  pb::SharesRequest GetShareRequest(const std::string& path) {
    pb::ListSharesRequest request;
    request.set_begin_segment_id(ToInteger(MakeSegmentId(GetShardOf(path), 0)));
    pb::SharesRequest shares;
    shares.set_sender_shard(ToInteger(GetShardOf("/b")));
    *shares.mutable_shares() =
        CallAs(Role::kServer, GetShardOf("/b"), kListShares, request).value().shares();
    EXPECT_EQ(shares.shares_size(), 1);
    return shares;
  }

  void EnableCoding(uint64_t delay_seconds) {
    pb::SetPoolCodingRequest request;
    request.set_is_enabled(true);
    request.set_delay_seconds(delay_seconds);
    request.set_min_size_bytes(4 * kKiB);
    RunTask(cluster().client().Call(kSetPoolCoding, request));
  }

  // The shard of /a cannot fetch its tokens from the shard of /b until the network heals.
  void StartBlockedRecovery() {
    simulator().AddTracePointObserver(
        [this, source_shard = GetShardOf("/a"), target_shard = GetShardOf("/b")](
            SimulatedProcess& server, std::string_view name) {
          if (name == "clone.recovering" && &server == &cluster().GetActiveServer(source_shard))
            simulator().network().Partition(server, cluster().GetActiveServer(target_shard));
        });
    AcceptLoss();
  }

  // Makes every shard take over after an accepted loss. They lose nothing by it.
  void AcceptLoss() {
    std::vector<SimulatedDisk::Snapshot> disks;
    for (SimulatedProcess* node : cluster().nodes()) disks.push_back(node->disk().TakeSnapshot());
    for (SimulatedProcess* node : cluster().nodes()) node->Restart();
    ASSERT_TRUE(cluster().RunUntilHealthy());
    simulator().RunFor(2min);
    for (size_t index = 0; SimulatedProcess * node : cluster().nodes()) {
      node->Crash();
      node->disk().RestoreSnapshot(disks[index++]);
    }
    for (SimulatedProcess* node : cluster().nodes()) node->Restart();
    simulator().RunFor(5s);
    for (const SimulatedProcess* node : cluster().nodes()) {
      pb::ChangeNodeRequest request;
      request.set_name(node->name());
      request.set_action(pb::ChangeNodeRequest::ACCEPT_LOSS);
      std::ignore = simulator().Run(cluster().client().Call(kChangeNode, request));
    }
    simulator().RunFor(1s);
    ASSERT_GT(cluster().map().rollback_count(), 0);
  }

  const std::string content_ = std::string(100'000, 's');
};

TEST_F(CloneTest, DataLastsUntilItsLastFileIsRemoved) {
  const std::vector<std::string> paths = {"/a/source", "/a/same-shard", "/b/other-shard",
                                          "/b/second", "/c/third",      "/a/back"};
  simulator().RunFor(kDeletionDelay);
  const uint64_t used_bytes = GetUsedBytes();
  for (size_t index = 1; index < paths.size(); ++index)
    EXPECT_EQ(Clone(paths[index - 1], paths[index]), content_.size());
  simulator().RunFor(kAuditDelay);
  ExpectConsistency();
  for (const size_t index : {0, 5, 1, 2, 4, 3}) {
    EXPECT_EQ(GetUsedBytes(), used_bytes);
    EXPECT_EQ(ReadFromStorage(paths[index]), content_) << paths[index];
    RemoveAndWait(paths[index]);
  }
  EXPECT_EQ(GetUsedBytes(), 0);
}

TEST_F(CloneTest, SegmentThatIsBeingWrittenEndsThePrefix) {
  const FileHandle source = Open("/a/source", O_RDWR);
  RunTask(client().Write(source, content_.size(), Bytes::FromString("tail")));
  for (const char* path : {"/a/copy", "/b/copy"}) {
    EXPECT_EQ(Clone("/a/source", path), content_.size());
    EXPECT_EQ(ReadFromStorage(path), content_ + "tail");
  }
}

TEST_F(CloneTest, SourceThatIsDeletedAfterItsMappingIsNotShared) {
  Client& writer = *clients().back();
  SimulatedProcess& target_server = GetServer("/b");
  SimulatedProcess& source_server = GetServer("/a");
  TaskScope overwrite;
  CallAtTracePoint("clone.token_journaled", [&](SimulatedProcess&) {
    simulator().network().Block(target_server, source_server);
    overwrite.Spawn([&]() -> Task<> {
      co_await simulator().driver().Sleep(1ms);
      EXPECT_OK(co_await WriteFile(writer, "/a/source", "new"));
      co_await simulator().driver().Sleep(1s);
      simulator().network().Heal();
    });
  });
  EXPECT_EQ(Clone("/a/source", "/b/copy"), 0);
  EXPECT_EQ(simulator().GetTracePointCount("clone.shared"), 1);
  EXPECT_EQ(ReadFromStorage("/b/copy"), "new");
}

TEST_F(CloneTest, ConcurrentClonesToOneShardTakeOneToken) {
  simulator().RunFor(1s);  // The source's stream ends.
  std::vector<Task<Result<uint64_t>>> clones;
  clones.reserve(40);
  for (int index = 0; index < 40; ++index)
    clones.push_back(CloneFile(DrawClient(), "/a/source", fmt::format("/b/copy-{}", index)));
  for (const Result<uint64_t>& byte_count : simulator().Run(WaitForAll(std::move(clones))))
    EXPECT_EQ(byte_count, content_.size());
  EXPECT_EQ(simulator().GetTracePointCount("clone.shared"), 1);
  RemoveAndWait("/a/source");
  for (int index = 1; index < 40; ++index)
    ExpectSuccess({UnlinkPath(fmt::format("/b/copy-{}", index))});
  simulator().RunFor(kDeletionDelay);
  EXPECT_EQ(ReadFromStorage("/b/copy-0"), content_);
  RemoveAndWait("/b/copy-0");
  EXPECT_EQ(GetUsedBytes(), 0);
}

TEST_F(CloneTest, ShareAfterItsReleaseIsRefused) {
  Clone("/a/source", "/b/copy");
  const pb::SharesRequest request = GetShareRequest("/a/source");
  RemoveAndWait("/b/copy");
  EXPECT_EQ(CallAs(Role::kServer, GetShardOf("/a"), kShareSegments, request)->shares_size(), 0);
  RemoveAndWait("/a/source");
  EXPECT_EQ(GetUsedBytes(), 0);
}

TEST_F(CloneTest, FailoversDoNotPostponeTheAudit) {
  Clone("/a/source", "/b/copy");
  pb::SharesRequest request = GetShareRequest("/a/source");
  request.mutable_shares(0)->set_token(request.shares(0).token() + 1);
  EXPECT_EQ(CallAs(Role::kServer, GetShardOf("/a"), kShareSegments, request)->shares_size(), 1);
  ExpectSuccess({UnlinkPath("/a/source"), UnlinkPath("/b/copy")});
  for (int failover_count = 0; failover_count < 3; ++failover_count) {
    GetServer("/a").Restart();
    simulator().RunFor(2min);
  }
  EXPECT_EQ(GetUsedBytes(), 0);
}

TEST_F(CloneTest, DuplicateShareAfterItsReleaseIsRemoved) {
  Clone("/a/source", "/b/copy");
  const pb::SharesRequest request = GetShareRequest("/a/source");
  RemoveAndWait("/b/copy");
  GetServer("/a").Restart();  // The successor does not know of the release.
  simulator().RunFor(10s);
  EXPECT_EQ(CallAs(Role::kServer, GetShardOf("/a"), kShareSegments, request)->shares_size(), 1);
  RemoveAndWait("/a/source");
  EXPECT_GT(GetUsedBytes(), 0);
  simulator().RunFor(kAuditDelay);
  EXPECT_EQ(GetUsedBytes(), 0);
  EXPECT_EQ(CallAs(Role::kServer, GetShardOf("/a"), kShareSegments, request)->shares_size(), 0);
}

TEST_F(CloneTest, CrashAfterEachStepLosesAndLeaksNothing) {
  for (const char* step : {"clone.token_journaled", "clone.shared", "clone.claimed",
                           "clone.committed", "clone.released"}) {
    SCOPED_TRACE(step);
    SimulatedProcess* crashed_server = nullptr;
    CallAtTracePoint(step, [&](SimulatedProcess& server) { (crashed_server = &server)->Crash(); });
    Write("/a/source", content_);
    Clone("/a/source", "/b/copy");
    RemoveAndWait("/a/source");
    EXPECT_EQ(ReadFromStorage("/b/copy"), content_);
    RemoveAndWait("/b/copy");
    EXPECT_EQ(GetUsedBytes(), 0);
    ASSERT_NE(crashed_server, nullptr);
    crashed_server->Restart();
    simulator().RunFor(kDeletionDelay);
  }
}

TEST_F(CloneTest, SnapshotKeepsACloneOfAnExcludedFile) {
  const InodeId scratch = RunTask(MakeDirectory(client(), "/a/scratch"));
  pb::AttributeChanges changes;
  changes.set_is_excluded_from_snapshots(true);
  RunTask(client().SetAttributes(GetSuperuser(), scratch, changes));
  ExpectSuccess({RenamePath("/a/source", "/a/scratch/source")});
  for (const std::string path : {"/a/copy", "/b/copy"}) {
    SCOPED_TRACE(path);
    Write("/a/scratch/source", content_);
    EXPECT_EQ(Clone("/a/scratch/source", path), content_.size());
    ChangeSnapshot(kCreateSnapshot, "first");
    RemoveAndWait(path);
    Write("/a/scratch/source", "");
    simulator().RunFor(kAuditDelay);
    EXPECT_EQ(ReadFromStorage("/.snapshots/first" + path), content_);
    ChangeSnapshot(kDeleteSnapshot, "first");
    simulator().RunFor(kDeletionDelay);
    EXPECT_EQ(GetUsedBytes(), 0);
  }
}

TEST_F(CloneTest, SnapshotDoesNotRetainALaterClone) {
  // The id counter of /a then exceeds the segment ids of /b.
  for (int index = 0; index < 200; ++index) Write("/a/source", "");
  ChangeSnapshot(kCreateSnapshot, "first");
  Write("/b/later", content_);
  EXPECT_EQ(Clone("/b/later", "/a/copy"), content_.size());
  RemoveAndWait("/b/later");
  RemoveAndWait("/a/copy");
  EXPECT_EQ(GetUsedBytes(), 0);
}

TEST_F(CloneTest, RestoredFileOutlastsItsSnapshot) {
  for (const std::string path : {"/a/restored", "/b/restored"}) {
    SCOPED_TRACE(path);
    Write("/a/source", content_);
    ChangeSnapshot(kCreateSnapshot, "first");
    RemoveAndWait("/a/source");
    EXPECT_EQ(Clone("/.snapshots/first/a/source", path), content_.size());
    ChangeSnapshot(kCreateSnapshot, "second");
    ChangeSnapshot(kDeleteSnapshot, "first");
    simulator().RunFor(kDeletionDelay);
    EXPECT_EQ(ReadFromStorage(path), content_);
    RemoveAndWait(path);
    EXPECT_EQ(ReadFromStorage("/.snapshots/second" + path), content_);
    ChangeSnapshot(kDeleteSnapshot, "second");
    simulator().RunFor(kDeletionDelay);
    EXPECT_EQ(GetUsedBytes(), 0);
  }
}

TEST_F(CloneTest, RetainedSegmentIsClonedWithALongerRange) {
  const FileHandle source = Open("/a/source", O_RDONLY);
  const FileHandle target = Open("/b/prefix", O_WRONLY | O_CREAT);
  EXPECT_EQ(RunTask(client().CloneRange(GetSuperuser(), {source, 0}, {target, 0}, 1000)), 1000);
  ASSERT_OK(client().Close(target));
  ChangeSnapshot(kCreateSnapshot, "first");
  RemoveAndWait("/b/prefix");
  EXPECT_EQ(Clone("/a/source", "/b/whole"), content_.size());
  ASSERT_OK_AND_ASSIGN(const auto listing, CallAs(Role::kAdmin, kSnapshotAuthorityShard,
                                                  kListSnapshots, pb::ListSnapshotsRequest()));
  EXPECT_EQ(listing.snapshots(0).retained_bytes(), 0);
}

TEST_F(CloneTest, LostTokenIsRestoredBeforeAnyDeletion) {
  Clone("/a/source", "/b/copy");
  ASSERT_OK(
      CallAs(Role::kServer, GetShardOf("/a"), kReleaseSegments, GetShareRequest("/a/source")));
  EXPECT_THAT(RunFsck().problems, Contains(HasSubstr("does not keep")));
  Write("/a/unshared", content_);
  const InodeId directory = GetInodeId("/a");
  ASSERT_NO_FATAL_FAILURE(StartBlockedRecovery());
  for (const char* name : {"source", "unshared"})
    ASSERT_OK(simulator().Run(client().Unlink(GetSuperuser(), directory, name)));
  simulator().RunFor(3s);  // Covers a deletion. The partition later makes a shard move.
  ASSERT_EQ(simulator().GetTracePointCount("clone.token_restored"), 0);

  simulator().network().Heal();
  simulator().RunFor(kAuditDelay);
  EXPECT_EQ(ReadFromStorage("/b/copy"), content_);
  EXPECT_THAT(RunFsck().problems, testing::IsEmpty());
  RemoveAndWait("/b/copy");
  EXPECT_EQ(GetUsedBytes(), 0);
}

// A row that the recovery has recreated covers only the ranges of the clones that it knows so far.
TEST_F(CloneTest, NoSegmentIsCodedUntilTheTokensAreRestored) {
  Clone("/a/source", "/b/copy");
  EnableCoding(/*delay_seconds=*/86400);
  simulator().RunFor(30s);
  ASSERT_NO_FATAL_FAILURE(StartBlockedRecovery());
  EnableCoding(/*delay_seconds=*/0);
  simulator().RunFor(3s);  // The partition later makes a shard move.
  EXPECT_EQ(simulator().GetTracePointCount("coding.attempt_started"), 0);

  simulator().network().Heal();
  ASSERT_TRUE(simulator().RunUntil(
      [&] { return simulator().GetTracePointCount("coding.replicas_released") > 0; }));
  simulator().RunFor(kDeletionDelay);
  EXPECT_EQ(ReadFromStorage("/b/copy"), content_);
}

TEST_F(CloneTest, CodedSegmentsAreShared) {
  EXPECT_EQ(Clone("/a/source", "/b/before"), content_.size());
  EnableCoding(/*delay_seconds=*/0);
  ASSERT_TRUE(simulator().RunUntil(
      [&] { return simulator().GetTracePointCount("coding.replicas_released") > 0; }));
  simulator().RunFor(kDeletionDelay);
  RemoveAndWait("/a/source");
  EXPECT_EQ(Clone("/b/before", "/c/after"), content_.size());
  for (const char* path : {"/b/before", "/c/after"}) {
    EXPECT_THAT(RunFsck().problems, testing::IsEmpty());
    EXPECT_EQ(ReadFromStorage(path), content_);
    RemoveAndWait(path);
  }
  EXPECT_EQ(GetUsedBytes(), 0);
}

TEST_F(CloneTest, LostRangeOfACloneIsUnreadable) {
  const bool is_a_lower = GetShardOf("/a") < GetShardOf("/b");
  const std::string source = is_a_lower ? "/b/higher" : "/a/higher";
  const std::string target = is_a_lower ? "/a/lower" : "/b/lower";
  Write(source, "");
  Write(source, content_);  // Its segment is then not embedded.
  EXPECT_EQ(Clone(source, target), content_.size());
  pb::AttributeChanges changes;
  changes.set_lost_length(1);
  RunTask(client().SetAttributes(GetSuperuser(), GetInodeId(target), changes));
  EXPECT_TRUE(HasErrorCode(ReadFromStorage(target), ErrorCode::kIo));
  EXPECT_TRUE(
      HasErrorCode(simulator().Run(CloneFile(client(), target, "/c/copy")), ErrorCode::kIo));
}

TEST_F(CloneTest, CompactorLeavesSharedSegmentsAlone) {
  const FileHandle source = Open("/a/source", O_WRONLY | O_TRUNC);
  constexpr size_t kExtentCount = kMaxCloneExtentCount + 10;
  for (size_t index = kExtentCount; index-- > 0;)
    RunTask(client().Write(source, index * 1000, Bytes::FromString(std::string(1000, 'x'))));
  ASSERT_OK(client().Close(source));
  EXPECT_EQ(Clone("/a/source", "/b/copy"), kExtentCount * 1000);
  simulator().RunFor(kDeletionDelay);
  ASSERT_GT(simulator().GetTracePointCount("compaction.file_completed"), 0);
  EXPECT_LT(GetUsedBytes(), kExtentCount * 1500);
  EXPECT_EQ(ReadFromStorage("/b/copy"), std::string(kExtentCount * 1000, 'x'));
}

TEST_F(CloneTest, RepeatedBackupsOfAChangingFileKeepBoundedSpace) {
  constexpr size_t kRewrittenSize = 512 * kKiB;
  constexpr size_t kBlockSize = 4 * kKiB;
  std::string content;
  for (size_t round = 0; round < 20; ++round) {
    // Each round leaves one block in use, in a segment that is otherwise overwritten.
    const FileHandle source = Open("/a/source", O_WRONLY);
    const std::string data(kRewrittenSize + kBlockSize, static_cast<char>('a' + round));
    RunTask(client().Write(source, round * kBlockSize, Bytes::FromString(data)));
    ASSERT_OK(client().Close(source));
    content = RunTask(ReadFile(client(), "/a/source"));
    for (const std::string directory : {"/a", "/b"}) {
      if (round > 0) ExpectSuccess({UnlinkPath(directory + "/backup")});
      EXPECT_EQ(Clone("/a/source", directory + "/backup"), content.size());
    }
  }
  simulator().RunFor(2 * kDeletionDelay);
  EXPECT_LT(GetUsedBytes(), 4 * content.size());
  for (const std::string path : {"/a/source", "/a/backup", "/b/backup"}) {
    EXPECT_EQ(ReadFromStorage(path), content);
    RemoveAndWait(path);
  }
  EXPECT_EQ(GetUsedBytes(), 0);
}

TEST_F(CloneTest, CloneOfASmallPartReleasesTheRestOfItsSegment) {
  pb::AttributeChanges changes;
  changes.set_size(1000);
  for (const bool is_source_truncated : {false, true}) {
    Write("/a/source", std::string(kMiB, 'x'));
    if (is_source_truncated)
      RunTask(client().SetAttributes(GetSuperuser(), GetInodeId("/a/source"), changes));
    EXPECT_EQ(Clone("/a/source", "/b/copy"), is_source_truncated ? changes.size() : kMiB);
    if (!is_source_truncated)
      RunTask(client().SetAttributes(GetSuperuser(), GetInodeId("/b/copy"), changes));
    RemoveAndWait("/a/source");
    EXPECT_LT(GetUsedBytes(), 2 * changes.size());
    EXPECT_EQ(ReadFromStorage("/b/copy"), std::string(changes.size(), 'x'));
    RemoveAndWait("/b/copy");
  }
}

// Files that two clients write, truncate and clone at random, against strings.
TEST(CloneModelTest, RandomRangesMatchAModel) {
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/2)) {
    CloneFixture fixture(seed);
    RandomSource& random = fixture.simulator().random();
    const std::vector<std::string> paths = {"/a/1", "/a/2", "/b/3", "/c/4"};
    std::vector<std::string> contents(paths.size());
    for (const std::string& path : paths) fixture.Write(path, "");
    for (int step = 0; step < 300 && !testing::Test::HasFailure(); ++step) {
      Client& client = fixture.DrawClient();
      const size_t source_index = random.DrawInteger(paths.size());
      const size_t target_index = random.DrawInteger(paths.size());
      const FileHandle source =
          fixture.RunTask(OpenFileHandle(client, paths[source_index], O_RDONLY));
      const FileHandle target =
          fixture.RunTask(OpenFileHandle(client, paths[target_index], O_RDWR));
      std::string& content = contents[target_index];
      for (uint64_t count = 1 + random.DrawInteger(3); count > 0; --count) {
        const uint64_t offset = random.DrawInteger(20'000);
        std::string data(1 + random.DrawInteger(5000), static_cast<char>(step));
        if (const uint64_t choice = random.DrawInteger(8); choice == 0) {
          pb::AttributeChanges changes;
          changes.set_size(offset % 2 == 0 ? offset : 0);
          fixture.RunTask(
              client.SetAttributes(GetSuperuser(), *client.GetInodeId(target), changes));
          content.resize(changes.size());
          data.clear();
        } else if (choice < 4) {
          fixture.RunTask(client.Write(target, offset, Bytes::FromString(data)));
        } else {
          const uint64_t source_offset = random.DrawInteger(contents[source_index].size() + 1);
          data = contents[source_index].substr(
              source_offset,
              fixture.RunTask(client.CloneRange(GetSuperuser(), {source, source_offset},
                                                {target, offset}, 4 * data.size())));
        }
        if (!data.empty()) {
          content.resize(std::max(content.size(), offset + data.size()));
          content.replace(offset, data.size(), data);
        }
        EXPECT_TRUE(fixture.RunTask(ReadFile(client, target)) == content) << "step=" << step;
      }
      EXPECT_OK(client.Close(source));
      EXPECT_OK(client.Close(target));
      if (random.DrawInteger(20) == 0) fixture.simulator().RunFor(15s);
    }
    EXPECT_GT(fixture.simulator().GetTracePointCount("clone.committed"), 50);
    fixture.ExpectConsistency();
    for (size_t index = 0; index < paths.size(); ++index) {
      EXPECT_TRUE(fixture.ReadFromStorage(paths[index]) == contents[index]) << paths[index];
      fixture.RemoveAndWait(paths[index]);
    }
    EXPECT_EQ(fixture.GetUsedBytes(), 0);
  }
}

}  // namespace
}  // namespace epochfs
