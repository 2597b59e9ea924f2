// Shard manifests, and their restore after etcd has lost state.
#include <gmock/gmock.h>

#include "map/lineage.h"
#include "map/segment_grant.h"
#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

using testing::ElementsAre;

class SegmentAuthorityTest : public testing::Test, protected FakeCluster {
 protected:
  SegmentAuthorityTest() : FakeCluster({.shard_count = 8}) {}

  void SetUp() override {
    AddStorageNodes(6);
    AddMetadataServers(1);
    ASSERT_TRUE(WaitUntilHealthy());
    writer_ = GetWriterIdentity(0);
  }

  Result<pb::SegmentGrant> RegisterSegment() {
    pb::RegisterShardSegmentsRequest request;
    request.set_count(1);
    ASSIGN_OR_RETURN(const auto response, Call(kRegisterShardSegments, request, writer_));
    return response.grants(0);
  }
  Result<pb::SwapManifestResponse> SwapManifest(uint64_t expected_version, const std::string& body,
                                                uint64_t deregistered_id = 0) {
    pb::SwapManifestRequest request;
    request.set_expected_version(expected_version);
    request.set_body(body);
    request.add_deregistered_segment_ids(deregistered_id);
    return Call(kSwapManifest, request, writer_);
  }

  Identity writer_;
};

TEST_F(SegmentAuthorityTest, ManifestSurvivesALeaderChange) {
  ASSERT_OK_AND_ASSIGN(const pb::SegmentGrant first, RegisterSegment());
  ASSERT_OK_AND_ASSIGN(const pb::SegmentGrant second, RegisterSegment());
  EXPECT_TRUE(VerifySegmentGrant(MapServiceFixture::GetKeyring(), first, writer_.instance_id));
  ASSERT_OK(SwapManifest(0, "checkpoint", second.segment_id()));
  service.leader()->Crash();

  EXPECT_OK(SwapManifest(0, "checkpoint", second.segment_id())) << "a retry must succeed";
  EXPECT_ERROR(SwapManifest(0, "other"), ErrorCode::kVersionMismatch);
  ASSERT_OK_AND_ASSIGN(const pb::ShardManifest manifest, Call(kReadManifest));
  EXPECT_EQ(manifest.version(), 1);
  EXPECT_EQ(manifest.body(), "checkpoint");
  ASSERT_EQ(manifest.segments_size(), 1);
  EXPECT_EQ(manifest.segments(0).segment_id(), first.segment_id());

  pb::FindUnregisteredSegmentsRequest request;
  for (const uint64_t id : {first.segment_id(), second.segment_id(), second.segment_id() + 1, 5UL})
    request.add_segment_ids(id);
  EXPECT_THAT(Call(kFindUnregisteredSegments, request).value().segment_ids(),
              ElementsAre(second.segment_id()));
  EXPECT_GT(RegisterSegment().value().segment_id(), second.segment_id());
}

TEST_F(SegmentAuthorityTest, OnlyTheCurrentWriterOfTheShardChangesItsManifest) {
  GetProcess("m1").Restart();
  ASSERT_TRUE(WaitUntilHealthy());
  for (const Identity& identity : {writer_, GetWriterIdentity(1), Identity()}) {
    writer_ = identity;
    EXPECT_ERROR(RegisterSegment(), ErrorCode::kBlocklisted);
    EXPECT_ERROR(SwapManifest(0, "body"), ErrorCode::kBlocklisted);
  }
}

TEST_F(SegmentAuthorityTest, LargeManifestsOfOneBatchAreSplitIntoTransactions) {
  EXPECT_ERROR(SwapManifest(0, std::string(kMaxManifestBodySize + 1, 'x')), ErrorCode::kTooLarge);
  TaskScope swaps;
  for (uint32_t shard_id = 0; shard_id < map().shard_count(); ++shard_id) {
    swaps.Spawn([this, shard_id]() -> Task<> {
      MapServiceClient client(service.pool(), service.addresses(), GetWriterIdentity(shard_id));
      pb::SwapManifestRequest request;
      request.set_shard_id(shard_id);
      request.set_body(std::string(kMaxManifestBodySize, 'x'));
      EXPECT_OK(co_await client.Call(kSwapManifest, request));
    });
  }
  simulator.Run(swaps.Join());
  service.leader()->Crash();
  EXPECT_EQ(Call(kReadManifest).value().body().size(), kMaxManifestBodySize);
}

class RestoreTest : public SegmentAuthorityTest {
 protected:
  static constexpr std::array kServerNames = {"m1", "s1", "s2", "s3", "s4", "s5", "s6"};

  void ReplaceEtcdContents(SimulatedEtcd::Contents contents) {
    service.etcd().contents() = std::move(contents);
    simulator.RunFor(15s);
    EXPECT_EQ(GetProblemCodes(), std::set<std::string>{"etcd_state_lost"});
    EXPECT_ERROR(Call(kReadManifest), ErrorCode::kUnavailable);
  }
  Result<Registration> RegisterInstance() {
    MapServiceClient client(service.pool(), service.addresses());
    return simulator.Run(client.RegisterInstance());
  }
  void RestoreAndRestart(const pb::RestoreRequest& request) {
    const Epoch old_epoch = map().epoch();
    ASSERT_OK_AND_ASSIGN(const auto response,
                         simulator.Run(service.client().Call(kRestoreState, request, 1min, 30s)));
    EXPECT_GT(Epoch{response.epoch()}, old_epoch);
    for (const char* name : kServerNames) GetProcess(name).Restart();
    ASSERT_TRUE(WaitUntilHealthy());
    simulator.Run(service.follower().WaitForEpoch(Epoch{response.epoch()}));
    EXPECT_TRUE(map().IsBlocklisted(writer_.instance_id));
    writer_ = GetWriterIdentity(0);
  }
};

TEST_F(RestoreTest, OldBackupIsCompletedFromTheMirrorsAfterEtcdIsErased) {
  pb::RestoreRequest request;
  ASSERT_OK_AND_ASSIGN(*request.mutable_backup(), Call(kGetBackupRecords));
  EXPECT_ERROR(Call(kRestoreState, request), ErrorCode::kBusy);
  ASSERT_OK(SwapManifest(0, "after the backup"));
  ASSERT_OK_AND_ASSIGN(const pb::SegmentGrant grant, RegisterSegment());
  GetProcess("s1").CutPower();
  GetProcess("s2").CutPower();

  ReplaceEtcdContents({});
  GetProcess("s3").Pause();
  EXPECT_ERROR(Call(kRestoreState, request), ErrorCode::kBusy);
  GetProcess("s3").Resume();
  RestoreAndRestart(request);
  ASSERT_OK_AND_ASSIGN(const pb::ShardManifest manifest, Call(kReadManifest));
  EXPECT_EQ(manifest.body(), "after the backup");
  EXPECT_EQ(manifest.segments_size(), 1);
  EXPECT_GT(RegisterSegment().value().segment_id(), grant.segment_id());
}

TEST_F(RestoreTest, RollbackOfEtcdWithinOneEpochIsDetected) {
  const SimulatedEtcd::Contents old_contents = service.etcd().contents();
  ASSERT_OK(SwapManifest(0, "after the copy"));
  ReplaceEtcdContents(old_contents);
  pb::RestoreRequest request;
  request.add_storage_addresses("s1:7000");
  request.add_storage_addresses("s2:7000");
  RestoreAndRestart(request);
  EXPECT_EQ(Call(kReadManifest).value().body(), "after the copy");
}

TEST_F(RestoreTest, LostEpochIsDetectedAndRestoredAlthoughNoServerRemembersIt) {
  const SimulatedEtcd::Contents old_contents = service.etcd().contents();
  SetDataQuota(kGiB);
  for (const char* name : kServerNames) GetProcess(name).Restart();
  ReplaceEtcdContents(old_contents);
  pb::RestoreRequest request;
  request.add_storage_addresses("s1:7000");
  request.add_storage_addresses("s2:7000");
  RestoreAndRestart(request);
  EXPECT_EQ(map().pool(PoolId::kData).quota_bytes(), kGiB);
}

TEST_F(RestoreTest, LostRegistrationIsDetectedBeforeItsIdIsReused) {
  const SimulatedEtcd::Contents old_contents = service.etcd().contents();
  ASSERT_OK(RegisterInstance());
  ReplaceEtcdContents(old_contents);
  EXPECT_ERROR(RegisterInstance(), ErrorCode::kUnavailable);
}

TEST_F(RestoreTest, RollbackIsDetectedAfterEtcdHasOvertakenTheLostVersions) {
  const SimulatedEtcd::Contents old_contents = service.etcd().contents();
  ASSERT_OK(SwapManifest(0, "lost by etcd"));
  SetDataQuota(kGiB);
  for (const char* name : kServerNames) GetProcess(name).Crash();
  service.etcd().contents() = old_contents;
  simulator.RunFor(15s);
  for (uint64_t count = 1; count <= 5; ++count) {
    SetDataQuota(count * kMiB);
    ASSERT_OK(RegisterInstance());
  }
  for (const char* name : kServerNames) GetProcess(name).Restart();
  simulator.RunFor(15s);
  ASSERT_TRUE(GetProblemCodes().contains("etcd_state_lost"));
  pb::RestoreRequest request;
  request.add_storage_addresses("s1:7000");
  RestoreAndRestart(request);
  EXPECT_EQ(Call(kReadManifest).value().body(), "lost by etcd");
  EXPECT_EQ(map().pool(PoolId::kData).quota_bytes(), kGiB);
}

class DiscardedRevocationTest : public RestoreTest {
 protected:
  Result<pb::CreateKeyResponse> CreateKey(const std::string& key_name, uint64_t salt) {
    pb::CreateKeyRequest request;
    request.set_name(key_name);
    request.set_role(static_cast<uint32_t>(Role::kClient));
    request.set_salt(salt);
    return Call(kCreateKey, request);
  }

  void ExpectRevocationIsKept(const std::string& key_name, bool should_reuse_name) {
    const SimulatedEtcd::Contents old_contents = service.etcd().contents();
    ASSERT_OK(SwapManifest(0, "lost by etcd"));
    for (const char* name : kServerNames) GetProcess(name).Crash();
    service.etcd().contents() = old_contents;
    simulator.RunFor(15s);
    AddStorageNodes(3);
    simulator.RunFor(5s);
    pb::RevokeKeyRequest revocation;
    revocation.set_name(key_name);
    revocation.set_known_epoch(std::numeric_limits<uint64_t>::max());
    ASSERT_OK(Call(kRevokeKey, revocation));
    if (should_reuse_name) ASSERT_OK(CreateKey(key_name, /*salt=*/2));
    pb::RestoreRequest request;
    for (const char* name : {"s1", "s2", "s3", "s4", "s5", "s6"}) GetProcess(name).Restart();
    for (const char* address : {"s1:7000", "s7:7000"}) request.add_storage_addresses(address);
    simulator.RunFor(15s);
    ASSERT_TRUE(GetProblemCodes().contains("etcd_state_lost"));
    ASSERT_OK(simulator.Run(service.client().Call(kRestoreState, request, 1min, 30s)));
    GetProcess("s7").Crash();
    EXPECT_EQ(Call(kReadManifest).value().body(), "lost by etcd");
    const pb::ListKeysResponse response = Call(kListKeys).value();
    const auto key =
        std::ranges::find(response.keys(), revocation.name(), &pb::ListKeysResponse::Key::name);
    ASSERT_NE(key, response.keys().end());
    EXPECT_NE(key->revocation_epoch(), 0);
  }
};

TEST_F(DiscardedRevocationTest, IsKept) {
  ExpectRevocationIsKept("shared-consumer", /*should_reuse_name=*/false);
}

TEST_F(DiscardedRevocationTest, IsKeptIfTheNameWasReused) {
  ASSERT_OK(CreateKey("laptop", /*salt=*/1));
  ExpectRevocationIsKept("laptop", /*should_reuse_name=*/true);
}

TEST_F(RestoreTest, ShardsRelyOnlyOnManifestsThatThreeMirrorsHave) {
  ASSERT_OK_AND_ASSIGN(const pb::SegmentGrant grant, RegisterSegment());
  const std::array paused_names = {"s1", "s2", "s3", "s4"};
  for (const char* name : paused_names) GetProcess(name).Pause();
  const RpcClient rpc(service.pool(), writer_);
  const Address leader_address = service.MakeServerOptions(service.leader()->name()).address;
  pb::RegisterShardSegmentsRequest registration;
  registration.set_count(1);
  EXPECT_ERROR(simulator.Run(rpc.Call(kRegisterShardSegments, leader_address, registration)),
               ErrorCode::kUnavailable);
  for (const char* name : paused_names) GetProcess(name).Resume();
  ASSERT_TRUE(WaitUntilHealthy());

  for (const char* name : paused_names) GetProcess(name).Pause();
  EXPECT_FALSE(SwapManifest(0, "body", grant.segment_id()).value().is_mirrored());
  pb::FindUnregisteredSegmentsRequest query;
  query.add_segment_ids(grant.segment_id());
  EXPECT_ERROR(simulator.Run(rpc.Call(kFindUnregisteredSegments, leader_address, query)),
               ErrorCode::kUnavailable);
  for (const char* name : paused_names) GetProcess(name).Resume();
  EXPECT_EQ(Call(kFindUnregisteredSegments, query).value().segment_ids_size(), 1);
}

TEST_F(RestoreTest, NewLeaderServesNoManifestUntilTheRecordedMirrorsVerifyIt) {
  simulator.RunFor(5s);
  std::vector<std::string> stopped_names;
  for (const auto& [node_id, node] : map().nodes()) {
    if (ToInteger(node_id) <= 4) stopped_names.push_back(node.name());
  }
  for (const std::string& name : stopped_names) GetProcess(name).Crash();
  // The second leader loads a map in which the mirrors are down, and others could replace them.
  for (int leader_count = 0; leader_count < 2; ++leader_count) {
    for (SimulatedProcess* server : service.processes()) server->Restart();
    AddStorageNodes(3);
    simulator.RunFor(2min);
    EXPECT_ERROR(Call(kReadManifest), ErrorCode::kUnavailable);
    EXPECT_ERROR(SwapManifest(0, "body"), ErrorCode::kUnavailable);
    EXPECT_ERROR(RegisterSegment(), ErrorCode::kUnavailable);
  }
  EXPECT_THAT(Call(kGetClusterStatus).value().problems(),
              testing::Contains(testing::Property(&pb::HealthProblem::message,
                                                  testing::HasSubstr("latest copies of the map"))));
  GetProcess(stopped_names[0]).Restart();
  ASSERT_OK(ChangeNode(stopped_names[1], pb::ChangeNodeRequest::DECLARE_LOST));
  EXPECT_OK(Call(kReadManifest));
}

// Three failure domains of six nodes. The mirrors are s1, s2, s3, s7 and s13.
class MirrorDomainTest : public SegmentAuthorityTest {
 protected:
  void SetUp() override {
    for (int count = 0; count < 18; ++count) {
      AddStorageNodes(1, /*nodes_per_domain=*/6);
      simulator.RunFor(5s);
    }
    AddMetadataServers(1);
    ASSERT_TRUE(WaitUntilHealthy());
    writer_ = GetWriterIdentity(0);
  }
};

TEST_F(MirrorDomainTest, NewLeaderServesWithoutTheMirrorsOfTwoHosts) {
  const TimePoint start_time = simulator.driver().GetTime();
  for (const char* name : {"s1", "s2", "s3", "s7", "s8", "s9"}) GetProcess(name).Crash();
  service.leader()->Crash();
  EXPECT_OK(Call(kReadManifest));
  EXPECT_OK(RegisterSegment());
  EXPECT_LT(simulator.driver().GetTime() - start_time, 5s);
}

TEST_F(MirrorDomainTest, NewLeaderWaitsForTheMirrorsOfOneDomain) {
  for (const char* name : {"s1", "s7", "s13"}) GetProcess(name).Crash();
  service.leader()->Crash();
  EXPECT_ERROR(Call(kReadManifest), ErrorCode::kUnavailable);
  GetProcess("s13").Restart();
  EXPECT_OK(Call(kReadManifest));
}

// The mirrors of any one domain may be the only ones that verify the next leader.
TEST_F(MirrorDomainTest, RegistrationIsCopiedToASpareInTheDomainOfASlowMirror) {
  GetProcess("s13").disk().SetLatency({4s, 4s});
  const TimePoint start_time = simulator.driver().GetTime();
  ASSERT_OK(RegisterSegment());
  EXPECT_LT(simulator.driver().GetTime() - start_time, 2s);
  const RpcClient rpc(service.pool(), Identity());
  ASSERT_OK_AND_ASSIGN(const pb::BackupRecords copy,
                       simulator.Run(rpc.Call(kGetBackupRecords, GetNode("s14").address(), {})));
  EXPECT_EQ(GetCommitNumber(copy.lineage()),
            GetCommitNumber(Call(kGetBackupRecords).value().lineage()));
}

TEST_F(RestoreTest, SpareNodeReplacesMirrorsWithSlowDisks) {
  for (int index = 1; index <= 6; ++index) {
    const std::string name = fmt::format("s{}", index);
    if (GetNode(name).node_id() <= 3) GetProcess(name).disk().SetLatency({4s, 4s});
  }
  const TimePoint start_time = simulator.driver().GetTime();
  EXPECT_OK(RegisterSegment());
  EXPECT_LT(simulator.driver().GetTime() - start_time, 4s);
}

TEST_F(RestoreTest, MirrorThatMissedAForcedRestoreDoesNotHaltTheService) {
  pb::RestoreRequest request;
  request.set_should_force(true);
  ASSERT_OK_AND_ASSIGN(*request.mutable_backup(), Call(kGetBackupRecords));
  for (uint64_t version = 0; version < 50; ++version) ASSERT_OK(SwapManifest(version, "lost"));
  ReplaceEtcdContents({});
  for (const char* name : kServerNames) GetProcess(name).Crash();
  RestoreAndRestart(request);
  EXPECT_EQ(map().rollback_count(), 1);
}

TEST_F(RestoreTest, RetryOfARestoreSucceeds) {
  pb::RestoreRequest request;
  request.set_request_id(1);
  ASSERT_OK_AND_ASSIGN(*request.mutable_backup(), Call(kGetBackupRecords));
  ReplaceEtcdContents({});
  RestoreAndRestart(request);
  EXPECT_OK(Call(kRestoreState, request));
  request.set_request_id(2);
  EXPECT_ERROR(Call(kRestoreState, request), ErrorCode::kBusy);
}

// No mirror has the result of the first restore, because no storage node has joined since.
TEST_F(RestoreTest, TwoRestoresFromOneCopyIssueDifferentIds) {
  pb::RestoreRequest request;
  ASSERT_OK_AND_ASSIGN(*request.mutable_backup(), Call(kGetBackupRecords));
  request.set_should_force(true);
  for (const char* name : kServerNames) GetProcess(name).Crash();
  std::vector<std::array<uint64_t, 4>> ids;
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    service.etcd().contents() = {};
    simulator.RunFor(30s);
    ASSERT_OK(simulator.Run(service.client().Call(kRestoreState, request, 1min, 30s)));
    ASSERT_OK_AND_ASSIGN(const pb::BackupRecords records, Call(kGetBackupRecords));
    pb::MapBackup backup;
    ASSERT_TRUE(backup.ParseFromString(records.records().rbegin()->value()));
    const pb::IdCounters& counters = backup.counters();
    ids.push_back({records.records().rbegin()->version(), counters.instance_id(),
                   counters.node_id(), counters.group_counter()});
  }
  for (size_t index = 0; index < ids[0].size(); ++index)
    EXPECT_GT(ids[1][index], ids[0][index] + 100) << "index=" << index;
}

TEST_F(RestoreTest, LaterRestoreFromOneCopyHasAHigherEpochAfterTheIdOffsetWraps) {
  pb::RestoreRequest request;
  ASSERT_OK_AND_ASSIGN(*request.mutable_backup(), Call(kGetBackupRecords));
  request.set_should_force(true);
  for (const char* name : kServerNames) GetProcess(name).Crash();
  std::vector<uint64_t> epochs;
  for (const Duration skew : {0h, 30 * 24h}) {  // The offset wraps after 17 simulated days.
    for (SimulatedProcess* process : service.processes()) process->SetWallClockSkew(skew);
    service.etcd().contents() = {};
    simulator.RunFor(30s);
    ASSERT_OK_AND_ASSIGN(const auto response,
                         simulator.Run(service.client().Call(kRestoreState, request, 1min, 30s)));
    epochs.push_back(response.epoch());
  }
  EXPECT_GT(epochs[1], epochs[0]);
}

TEST_F(RestoreTest, DamagedBackupIsRefused) {
  pb::RestoreRequest request;
  ASSERT_OK_AND_ASSIGN(*request.mutable_backup(), Call(kGetBackupRecords));
  request.mutable_backup()->mutable_records(0)->mutable_value()->push_back('x');
  EXPECT_ERROR(Call(kRestoreState, request), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace epochfs
