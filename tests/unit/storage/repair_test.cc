#include "map/heartbeat_sender.h"
#include "rpc/rpc_server.h"
#include "runtime/for_each.h"
#include "unit/storage/group_test_fixture.h"

namespace epochfs {
namespace {

class RepairTest : public GroupTestFixture {
 protected:
  // The caches are smaller than one write buffer, so the first read of a record goes to the disk.
  RepairTest()
      : GroupTestFixture({.node_count = 3,
                          .node = {.quota_bytes = 64 * kMiB,
                                   .memory_budget_bytes = 256 * kKiB,
                                   .scrub_interval = 4min}}) {
    simulator().Run([&]() -> Task<> {
      for (uint64_t offset = 0; offset < kLength; offset += kRecordSize) {
        EXPECT_OK(co_await AppendToAllMembers(grant_, offset, kRecordSize));
      }
    });
  }

  void CorruptRecord(NodeId node_id, uint64_t record_index) {
    const std::string pattern =
        MakePayload(SegmentId{grant_.segment_id()}, record_index * kRecordSize, 16);
    EXPECT_GT(GetProcess(node_id).disk().CorruptPattern(pattern), 0U);
  }

  // Starts a metadata server that references only grant_'s segment.
  void StartAuthority() {
    simulator().AddProcess("metadata").Start([this](Runtime& runtime) -> Task<> {
      const ServerOptions options = cluster().MakeServerOptions("metadata");
      RpcServer server(runtime, options.keyring);
      server.Register(kFindUnreferencedSegments,
                      [this](CallContext&, const pb::FindUnreferencedSegmentsRequest& request)
                          -> Task<Result<pb::FindUnreferencedSegmentsResponse>> {
                        pb::FindUnreferencedSegmentsResponse response;
                        for (const uint64_t id : request.segment_ids()) {
                          if (id != grant_.segment_id()) response.add_segment_ids(id);
                        }
                        co_return response;
                      });
      CO_ASSERT_OK(server.Listen(options.address));
      ConnectionPool pool(runtime, options.keyring);
      MapServiceClient client(pool, options.map_addresses);
      pb::StartMetadataServerRequest request;
      request.set_name(options.name);
      request.set_address(options.address);
      request.set_failure_domain(options.failure_domain);
      CO_ASSERT_OK(co_await client.StartMetadataServer(request));
      HeartbeatSender heartbeats(client, [] { return pb::HeartbeatRequest(); });
      EXPECT_OK(co_await heartbeats.Run());
    });
  }

  // Leaves A trusted without grant_'s segment, as a faulty catch-up would.
  Task<> MakeTrustedReplicaIncomplete() {
    co_await RestartNode(node_a_);
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    CO_ASSERT_OK(co_await DeleteSegment(node_a_, grant_));
  }

  Task<bool> HasHealthProblem(pb::HealthProblem::Code code) {
    const auto status = (co_await cluster().client().Call(kGetClusterStatus, {})).value();
    co_return std::ranges::count(status.problems(), code, &pb::HealthProblem::code) > 0;
  }

  static constexpr uint64_t kLength = 3 * kRecordSize;
};

TEST_F(RepairTest, ReadOfADamagedRecordFailsAndStartsItsRepair) {
  simulator().Run([&]() -> Task<> {
    CorruptRecord(node_a_, 1);
    EXPECT_ERROR(co_await ReadAndCompare(node_a_, grant_, kLength), ErrorCode::kCorrupt);
    co_await Sleep(1s);
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kLength));
    co_await RestartNode(node_a_);
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kLength));
  });
}

TEST_F(RepairTest, ScrubRepairsADifferentRecordOnEachMember) {
  simulator().Run([&]() -> Task<> {
    for (size_t index = 0; index < kReplicaCount; ++index)
      CorruptRecord(group_.node_ids[index], index);
    co_await Sleep(5min);
    for (const NodeId node_id : group_.node_ids)
      EXPECT_OK(co_await ReadAndCompare(node_id, grant_, kLength));
  });
  EXPECT_EQ(simulator().GetTracePointCount("storage.record_repaired"), 3U);
}

TEST_F(RepairTest, VerificationBypassesTheCache) {
  simulator().Run([&]() -> Task<> {
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kLength));
    CorruptRecord(node_a_, 2);
    pb::VerifySegmentsRequest request;
    request.add_segments()->set_segment_id(grant_.segment_id());
    request.mutable_segments(0)->set_group_id(grant_.group_id());
    request.add_segments();
    for (const bool is_corrupt : {true, false}) {
      CO_ASSERT_OK_AND_ASSIGN(
          const auto response,
          co_await server().Call(kVerifySegments, GetAddress(node_a_), request));
      EXPECT_EQ(response.replicas(0).is_corrupt(), is_corrupt);
      EXPECT_EQ(response.replicas(0).length(), kLength);
      EXPECT_EQ(response.replicas(1).length(), 0U);
      co_await Sleep(1s);
    }
  });
}

TEST_F(RepairTest, CatchUpCombinesTwoDamagedCopies) {
  simulator().Run([&]() -> Task<> {
    CorruptRecord(node_b_, 0);
    CorruptRecord(node_c_, 1);
    simulator().network().Partition(GetProcess(node_b_), GetProcess(node_c_));
    co_await RestartWithEmptyDisk(node_a_);
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kLength));
  });
}

TEST_F(RepairTest, DamagedUnacknowledgedRecordDoesNotBlockCatchUp) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(node_a_, grant_, kLength, kRecordSize));
    co_await Sleep(2s);
    CorruptRecord(node_a_, kLength / kRecordSize);
    for (const NodeId node_id : group_.node_ids) GetProcess(node_id).Restart();
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    EXPECT_EQ(co_await FenceSegment(node_b_, grant_), kLength);
  });
}

TEST_F(RepairTest, DamagedRecordBlocksCatchUpWhileTheThirdMemberIsDown) {
  simulator().Run([&]() -> Task<> {
    const SimulatedDisk::Snapshot snapshot = GetProcess(node_b_).disk().TakeSnapshot();
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, kLength, kRecordSize));
    CorruptRecord(node_a_, kLength / kRecordSize);
    GetProcess(node_c_).Crash();
    co_await RestartNode(node_b_, snapshot);
    co_await Sleep(20s);
    EXPECT_ERROR(co_await FenceSegment(node_b_, grant_), ErrorCode::kUntrusted);
    co_await RestartNode(node_c_);
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    EXPECT_OK(co_await ReadAndCompare(node_b_, grant_, kLength + kRecordSize));
  });
}

TEST_F(RepairTest, SourceThatRestartsEmptyDuringACopyDoesNotCompleteIt) {
  SimulatedProcess& target = GetProcess(node_a_);
  // Each fetch returns at most kMaxReadSize bytes.
  const pb::SegmentGrant grant = GrantSegment(group_.group_id);
  constexpr uint64_t kSegmentLength = 3 * kMaxReadSize;
  simulator().AddTracePointObserver([&](SimulatedProcess& process, std::string_view name) {
    if (name == "storage.records_copied" && simulator().GetTracePointCount(name) == 1)
      process.Pause();
  });
  simulator().Run([&]() -> Task<> {
    for (uint64_t offset = 0; offset < kSegmentLength; offset += kMiB) {
      CO_ASSERT_OK(co_await AppendToAllMembers(grant, offset, kMiB));
    }
    co_await RestartWithEmptyDisk(node_a_);
    CO_ASSERT_TRUE(co_await simulator().WaitUntil([&] { return target.is_paused(); }));
    co_await Sleep(100ms);  // The source answers the second fetch.
    const NodeId source_id = std::ranges::max({node_b_, node_c_}, {}, [&](NodeId node_id) {
      return simulator().network().GetSentByteCount(GetProcess(node_id));
    });
    SimulatedProcess& source = GetProcess(source_id);
    WithholdMaps(source_id);
    source.Crash();
    source.disk().Erase();
    source.Restart();
    co_await Sleep(100ms);
    target.Resume();
    CO_ASSERT_TRUE(co_await simulator().WaitUntil(
        [&] { return map().FindGroup(group_.group_id)->HasTrustedMember(node_a_); }));
    EXPECT_EQ(co_await FenceSegment(node_a_, grant), kSegmentLength);
  });
}

TEST_F(RepairTest, EmptyMemberDoesNotProveARecordUnacknowledged) {
  simulator().Run([&]() -> Task<> {
    const SimulatedDisk::Snapshot snapshot = GetProcess(node_b_).disk().TakeSnapshot();
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, kLength, kRecordSize));
    CorruptRecord(node_a_, kLength / kRecordSize);
    GetProcess(node_b_).Crash();
    co_await RestartWithEmptyDisk(node_c_);
    co_await RestartNode(node_b_, snapshot);
    co_await Sleep(20s);
    EXPECT_ERROR(co_await FenceSegment(node_b_, grant_), ErrorCode::kUntrusted);
  });
}

TEST_F(RepairTest, NodeAtTheAddressOfAMemberDoesNotAnswerForIt) {
  const auto start_new_node_at_address = [&](NodeId node_id) {
    SimulatedProcess& process = GetProcess(node_id);
    ServerOptions options = cluster().MakeServerOptions(process.name());
    options.name += "-successor";
    process.Crash();
    process.disk().Erase();
    process.Start([options](Runtime& runtime) -> Task<> {
      StorageNode node(runtime, options, {});
      EXPECT_OK(co_await node.Run());
    });
  };
  simulator().Run([&]() -> Task<> {
    start_new_node_at_address(node_b_);
    start_new_node_at_address(node_c_);
    co_await RestartWithEmptyDisk(node_a_);
    co_await Sleep(5s);
    EXPECT_ERROR(co_await FenceSegment(node_a_, grant_), ErrorCode::kUntrusted);
  });
}

TEST_F(RepairTest, ScrubCompletesATrustedReplica) {
  simulator().Run([&]() -> Task<> {
    co_await MakeTrustedReplicaIncomplete();
    co_await Sleep(61s);
    EXPECT_EQ(co_await FenceSegment(node_a_, grant_), kLength);
    CO_ASSERT_OK(co_await DeleteSegment(node_a_, grant_));
    co_await Sleep(5min);
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kLength));
  });
}

TEST_F(RepairTest, StatusWarnsFromAFailedReadUntilTheReplicaIsComplete) {
  simulator().Run([&]() -> Task<> {
    co_await MakeTrustedReplicaIncomplete();
    GetProcess(node_a_).disk().SetLatency({2s, 2s});
    EXPECT_ERROR(co_await ReadAndCompare(node_a_, grant_, kLength), ErrorCode::kNotFound);
    co_await Sleep(100ms);
    EXPECT_TRUE(co_await HasHealthProblem(pb::HealthProblem::GROUPS_DEGRADED));
    EXPECT_ERROR(co_await FenceSegment(node_a_, grant_), ErrorCode::kUntrusted);
    EXPECT_ERROR(co_await ReadAndCompare(node_a_, grant_, kLength), ErrorCode::kUntrusted);
    GetProcess(node_a_).disk().SetLatency(SimulatedDisk::kDefaultLatency);
    co_await Sleep(5s);
    EXPECT_FALSE(co_await HasHealthProblem(pb::HealthProblem::GROUPS_DEGRADED));
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kLength));
  });
}

TEST_F(RepairTest, StatusWarnsWhileAScrubLocatesDamage) {
  simulator().Run([&]() -> Task<> {
    const pb::SegmentGrant grant = GrantSegment(group_.group_id);
    for (uint64_t offset = 0; offset < 32 * kMiB; offset += kMiB) {  // One second of scrubbing.
      CO_ASSERT_OK(co_await AppendToAllMembers(grant, offset, kMiB));
    }
    GetProcess(node_a_).Crash();
    SimulatedDisk& disk = GetProcess(node_a_).disk();
    SimulatedDisk::Snapshot snapshot = disk.TakeSnapshot();
    snapshot.erase(disk.ListFiles("/data/containers").at(20));
    co_await RestartNode(node_a_, snapshot);
    co_await Sleep(50ms);
    EXPECT_TRUE(co_await HasHealthProblem(pb::HealthProblem::SEGMENTS_DAMAGED));
    co_await Sleep(10s);
    EXPECT_FALSE(co_await HasHealthProblem(pb::HealthProblem::SEGMENTS_DAMAGED));
  });
}

TEST_F(RepairTest, StatusWarnsWhileReplicasHaveDifferentContent) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(node_a_, grant_, kLength, kRecordSize));
    co_await Sleep(5min);
    EXPECT_FALSE(co_await HasHealthProblem(pb::HealthProblem::SEGMENTS_DAMAGED));
  });
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(node_b_, grant_, kLength, kRecordSize / 2));
    CO_ASSERT_OK(co_await Append(node_b_, grant_, kLength + (kRecordSize / 2), kRecordSize / 2));
    co_await Sleep(5min);
    EXPECT_TRUE(co_await HasHealthProblem(pb::HealthProblem::SEGMENTS_DAMAGED));
    co_await RestartWithEmptyDisk(node_b_);
    co_await Sleep(30s);
    EXPECT_FALSE(co_await HasHealthProblem(pb::HealthProblem::SEGMENTS_DAMAGED));
  });
}

TEST_F(RepairTest, VerificationOfAShortReplicaStartsItsRepair) {
  simulator().Run([&]() -> Task<> {
    co_await MakeTrustedReplicaIncomplete();
    pb::VerifySegmentsRequest request;
    pb::SegmentReference& reference = *request.add_segments();
    reference.set_segment_id(grant_.segment_id());
    reference.set_group_id(grant_.group_id());
    reference.set_min_length(kLength);
    CO_ASSERT_OK(co_await server().Call(kVerifySegments, GetAddress(node_a_), request));
    co_await Sleep(1s);
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kLength));
  });
}

TEST_F(RepairTest, ScrubDoesNotRestoreADeletedSegment) {
  StartAuthority();
  simulator().Run([&]() -> Task<> {
    const pb::SegmentGrant orphan = GrantSegment(group_.group_id);
    CO_ASSERT_OK(co_await AppendToAllMembers(orphan, 0, kRecordSize));
    co_await Sleep(10s - simulator().elapsed());
    co_await MakeTrustedReplicaIncomplete();
    CO_ASSERT_OK(co_await DeleteSegment(node_a_, orphan));
    EXPECT_ERROR(co_await ReadAndCompare(node_a_, orphan, kRecordSize), ErrorCode::kNotFound);
    co_await Sleep(1s);
    EXPECT_EQ(co_await FenceSegment(node_a_, grant_), kLength);
    EXPECT_EQ(co_await FenceSegment(node_a_, orphan), 0U);
    EXPECT_EQ(co_await FenceSegment(node_b_, orphan), kRecordSize);
  });
}

TEST_F(RepairTest, CopyOfAGroupIsThrottledOnlyWhileClientsWrite) {
  simulator().Run([&]() -> Task<> {
    for (int count = 0; count < 128; ++count) {
      EXPECT_OK(co_await AppendToAllMembers(GrantSegment(group_.group_id), 0, 64 * kKiB));
    }
    co_await RestartWithEmptyDisk(node_a_);
    EXPECT_TRUE(co_await cluster().WaitUntilHealthy());
    EXPECT_EQ(simulator().GetTracePointCount("storage.repair_throttled"), 0U);

    co_await RestartWithEmptyDisk(node_a_);
    TaskScope writes;
    writes.Spawn([&]() -> Task<> {
      const pb::SegmentGrant grant = GrantSegment(group_.group_id);
      for (uint64_t offset = 0; co_await Append(node_a_, grant, offset, 1); ++offset) {
      }
    });
    EXPECT_TRUE(co_await cluster().WaitUntilHealthy());
    EXPECT_GT(simulator().GetTracePointCount("storage.repair_throttled"), 0U);
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kLength));
  });
}

TEST_F(RepairTest, CatchUpCopiesALargeGroupOnePageAtATime) {
  constexpr size_t kConcurrency = 256;
  std::vector<pb::SegmentGrant> grants(2 * kMaxSegmentBatchSize);
  for (pb::SegmentGrant& grant : grants) grant = GrantSegment(group_.group_id);
  simulator().Run([&]() -> Task<> {
    // On A, segments are absent, short and complete in turn, so its pages end at other segments.
    CO_ASSERT_OK(co_await ForEachConcurrently(
        grants, kConcurrency, [&](const pb::SegmentGrant& grant) -> Task<Status> {
          for (uint64_t offset = 0; offset < 2; ++offset) {
            CO_RETURN_IF_ERROR(co_await Append(node_b_, grant, offset, 1));
            CO_RETURN_IF_ERROR(co_await Append(node_c_, grant, offset, 1));
            if (offset >= grant.segment_id() % 3) continue;
            CO_RETURN_IF_ERROR(co_await Append(node_a_, grant, offset, 1));
          }
          co_return {};
        }));
    const auto count_catch_up_pages = [&]() -> Task<uint64_t> {
      const uint64_t initial_count = simulator().GetTracePointCount("storage.page_compared");
      co_await RestartNode(node_a_);
      EXPECT_TRUE(co_await cluster().WaitUntilHealthy());
      co_return simulator().GetTracePointCount("storage.page_compared") - initial_count;
    };
    const uint64_t page_count = co_await count_catch_up_pages();
    EXPECT_GE(page_count, co_await count_catch_up_pages() + 2);  // The second has equal digests.
    EXPECT_OK(co_await ForEachConcurrently(
        grants, kConcurrency,
        [&](const pb::SegmentGrant& grant) { return ReadAndCompare(node_a_, grant, 2); }));
  });
}

TEST_F(RepairTest, DamagedIndexIsRebuiltWithoutOtherNodes) {
  simulator().Run([&]() -> Task<> {
    co_await Sleep(1min);
    for (const NodeId node_id : {node_b_, node_c_}) GetProcess(node_id).Crash();
    CrashAndCorruptIndex(node_a_);
    co_await RestartNode(node_a_);
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kLength));
  });
  EXPECT_EQ(simulator().GetTracePointCount("storage.disk_check_failed"), 1U);
}

TEST_F(RepairTest, ShortReplicaAnswersRecoveryAgainWhileTheThirdMemberIsDown) {
  simulator().Run([&]() -> Task<> {
    co_await MakeTrustedReplicaIncomplete();
    GetProcess(node_c_).Crash();
    EXPECT_ERROR(co_await ReadAndCompare(node_a_, grant_, kLength), ErrorCode::kNotFound);
    co_await Sleep(15s);
    EXPECT_EQ(co_await FenceSegment(node_a_, grant_), kLength);
  });
}

TEST_F(RepairTest, GroupRecoversAfterEveryMemberRebuiltItsIndex) {
  simulator().Run([&]() -> Task<> {
    co_await Sleep(1min);
    for (const NodeId node_id : group_.node_ids) CrashAndCorruptIndex(node_id);
    for (const NodeId node_id : group_.node_ids) co_await RestartNode(node_id);
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    EXPECT_EQ(co_await FenceSegment(node_a_, grant_), kLength);
  });
  EXPECT_EQ(simulator().GetTracePointCount("storage.disk_check_failed"), 3U);
}

TEST_F(RepairTest, GroupWithOnlyOneReindexedMemberWaitsForTheOperator) {
  simulator().Run([&]() -> Task<> {
    co_await Sleep(1min);
    for (const NodeId node_id : group_.node_ids) CrashAndCorruptIndex(node_id);
    co_await RestartWithEmptyDisk(node_a_);
    co_await RestartWithEmptyDisk(node_b_);
    co_await RestartNode(node_c_);
    co_await Sleep(20s);
    EXPECT_ERROR(co_await FenceSegment(node_c_, grant_), ErrorCode::kUntrusted);
    EXPECT_OK(co_await ReadAndCompare(node_c_, grant_, kLength));
    const auto status = (co_await cluster().client().Call(kGetClusterStatus, {})).value();
    EXPECT_TRUE(std::ranges::any_of(status.problems(), [](const pb::HealthProblem& problem) {
      return problem.resolution().contains("`epochfs node accept-loss storage-");
    }));

    co_await ChangeNode(node_a_, pb::ChangeNodeRequest::ACCEPT_LOSS);
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    for (const NodeId node_id : group_.node_ids) {
      EXPECT_EQ(co_await FenceSegment(node_id, grant_), kLength);
    }
    pb::ChangeNodeRequest request;
    request.set_name(map().FindNode(node_a_)->name());
    request.set_action(pb::ChangeNodeRequest::ACCEPT_LOSS);
    EXPECT_ERROR(co_await cluster().client().Call(kChangeNode, request),
                 ErrorCode::kInvalidArgument);
  });
}

TEST_F(RepairTest, SegmentThatALateAppendRestoredIsCollectedOnceItsAuthorityAnswers) {
  simulator().Run([&]() -> Task<> {
    const pb::SegmentGrant orphan = GrantSegment(group_.group_id);
    CO_ASSERT_OK(co_await DeleteSegment(node_a_, orphan));
    CO_ASSERT_OK(co_await Append(node_a_, orphan, 0, kRecordSize));
    co_await Sleep(2min);
    EXPECT_OK(co_await ReadAndCompare(node_a_, orphan, kRecordSize));
    StartAuthority();
    co_await Sleep(40s);
    EXPECT_ERROR(co_await ReadAndCompare(node_a_, orphan, kRecordSize), ErrorCode::kNotFound);
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kLength));
  });
}

TEST_F(RepairTest, CatchUpFindsMissedDeletions) {
  StartAuthority();
  simulator().Run([&]() -> Task<> {
    const pb::SegmentGrant orphan = GrantSegment(group_.group_id);
    CO_ASSERT_OK(co_await Append(node_a_, orphan, 0, kRecordSize));
    co_await Sleep(10s - simulator().elapsed());
    CO_ASSERT_OK(co_await ReadAndCompare(node_a_, orphan, kRecordSize));
    co_await RestartNode(node_a_);
    co_await Sleep(3s);
    EXPECT_ERROR(co_await ReadAndCompare(node_a_, orphan, kRecordSize), ErrorCode::kNotFound);
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kLength));
  });
}

class FormerMemberTest : public GroupTestFixture {
 protected:
  FormerMemberTest() : GroupTestFixture({.node_count = 4}) {}
};

// A snapshot of a running node passes the disk check.
TEST_F(FormerMemberTest, CatchUpWithoutATrustedMemberIncludesTheFormerMember) {
  simulator().Run([&]() -> Task<> {
    const SimulatedDisk::Snapshot snapshot = GetProcess(node_a_).disk().TakeSnapshot();
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    for (const auto& [node_id, node] : map().nodes()) {
      if (group_.HasMember(node_id)) continue;
      simulator().network().Partition(GetProcess(node_id), GetProcess(node_a_));
      simulator().network().Partition(GetProcess(node_id), GetProcess(node_b_));
    }
    co_await ChangeNode(node_c_, pb::ChangeNodeRequest::DRAIN);
    while (!map().FindGroup(group_.group_id)->HasFormerMember(node_c_)) co_await Sleep(10ms);
    GetProcess(node_c_).Crash();
    while (map().FindNode(node_c_)->is_up()) co_await Sleep(10ms);
    GetProcess(node_b_).Crash();
    co_await RestartNode(node_a_, snapshot);
    co_await RestartWithEmptyDisk(node_b_);
    simulator().network().Heal();
    co_await Sleep(20s);
    EXPECT_ERROR(co_await FenceSegment(node_a_, grant_), ErrorCode::kUntrusted);
    co_await RestartNode(node_c_);
    co_await Sleep(1min);
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kRecordSize));
  });
}

}  // namespace
}  // namespace epochfs
