#include <gmock/gmock.h>

#include "base/checksum.h"
#include "unit/storage/group_test_fixture.h"

namespace epochfs {
namespace {

using StorageServiceTest = GroupTestFixture;

TEST_F(StorageServiceTest, RefusesInvalidAppendsWithoutEffect) {
  simulator().Run([&]() -> Task<> {
    const pb::SegmentGrant foreign_grant = IssueSegmentGrant(
        MapServiceFixture::GetKeyring(), SegmentId{grant_.segment_id()}, group_, InstanceId{9999});
    EXPECT_ERROR(co_await Append(node_a_, foreign_grant, 0, 1), ErrorCode::kNotPermitted);
    EXPECT_ERROR(co_await Append(node_a_, grant_, 0, 0), ErrorCode::kInvalidArgument);
    EXPECT_ERROR(co_await Append(node_a_, grant_, 0, kMaxRecordSize + 1),
                 ErrorCode::kInvalidArgument);
    EXPECT_ERROR(co_await Append(node_a_, grant_, 1, 1), ErrorCode::kOffsetMismatch);
    pb::AppendRequest request = MakeAppendRequest(grant_, 0, kRecordSize);
    EXPECT_ERROR(co_await SendAppend(node_a_, request, kRecordSize - 1), ErrorCode::kCorrupt);
    request.set_space_class(pb::SPACE_CLASS_JOURNAL);
    EXPECT_ERROR(co_await SendAppend(node_a_, request, kRecordSize), ErrorCode::kNotPermitted);
    EXPECT_EQ(co_await FenceSegment(node_a_, grant_), 0U);
  });
}

// Otherwise a member that took over another member's address would acknowledge for both.
TEST_F(StorageServiceTest, RefusesAnAppendForAnotherMember) {
  simulator().Run([&]() -> Task<> {
    pb::AppendRequest request = MakeAppendRequest(grant_, 0, kRecordSize);
    request.set_node_id(ToInteger(node_b_));
    const Bytes payload =
        Bytes::FromString(MakePayload(SegmentId{grant_.segment_id()}, 0, kRecordSize));
    EXPECT_ERROR(
        co_await writer().Call(kAppend, GetAddress(node_a_), request, {.payload = {payload}}),
        ErrorCode::kVersionMismatch);
  });
}

TEST_F(StorageServiceTest, RefusesOversizedReadsAndDeletionsByClients) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(node_a_, grant_, 0, kRecordSize));
    EXPECT_ERROR(co_await ReadAndCompare(node_a_, grant_, kMaxReadSize + 1),
                 ErrorCode::kInvalidArgument);
    EXPECT_ERROR(
        co_await writer().Call(kDeleteSegments, GetAddress(node_a_), pb::DeleteSegmentsRequest()),
        ErrorCode::kNotPermitted);
    EXPECT_OK(co_await DeleteSegment(node_a_, grant_));
    EXPECT_ERROR(co_await ReadAndCompare(node_a_, grant_, 1), ErrorCode::kNotFound);
  });
}

// A relay fetches with the server key, which may read every pool.
TEST_F(StorageServiceTest, RelaysOnlyTheDataPoolToClients) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(node_a_, grant_, 0, kRecordSize));
    pb::ReadSegmentRequest request;
    request.set_history_id(map().history_id());
    request.set_segment_id(grant_.segment_id());
    request.set_length(kRecordSize);
    request.set_is_relayed(true);
    for (const PoolId pool_id : {PoolId::kMetadata, PoolId::kFeed}) {
      request.set_group_id(ToInteger(map().groups(pool_id).front().group_id));
      EXPECT_ERROR(co_await writer().Call(kReadSegment, GetAddress(node_b_), request),
                   ErrorCode::kNotPermitted);
    }
    CO_ASSERT_OK(co_await Append(node_b_, grant_, 0, kRecordSize));
    request.set_group_id(grant_.group_id());
    EXPECT_OK(co_await writer().Call(kReadSegment, GetAddress(node_b_), request));
  });
}

TEST_F(StorageServiceTest, ParkedAppendDelaysOnlyItsOwnSegment) {
  simulator().Run([&]() -> Task<> {
    WithholdMaps(node_a_);
    pb::SetPoolQuotaRequest quota;
    quota.set_quota_bytes(kGiB);
    CO_ASSERT_OK_AND_ASSIGN(const auto change,
                            co_await cluster().client().Call(kSetPoolQuota, quota));
    pb::AppendRequest request = MakeAppendRequest(grant_, 0, kRecordSize);
    request.set_epoch(change.epoch());
    TaskScope appends;
    appends.Spawn(
        [&]() -> Task<> { EXPECT_OK(co_await SendAppend(node_a_, request, kRecordSize)); });
    appends.Spawn([&]() -> Task<> { EXPECT_OK(co_await Append(node_a_, grant_, kRecordSize, 1)); });
    EXPECT_OK(co_await Append(node_a_, GrantSegment(group_.group_id), 0, kRecordSize));
    EXPECT_ERROR(co_await ReadAndCompare(node_a_, grant_, 1), ErrorCode::kNotFound);
    simulator().network().Heal();
    co_await appends.Join();
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kRecordSize + 1));
  });
}

TEST_F(StorageServiceTest, ListsRecordsWithTheirHeadersAfterACopy) {
  simulator().Run([&]() -> Task<> {
    for (uint64_t index = 0; index < 9; ++index) {
      CO_ASSERT_OK(co_await AppendToAllMembers(grant_, index * kMiB, kMiB));
    }
    co_await RestartWithEmptyDisk(node_a_);
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    pb::QuerySegmentRequest request;
    request.set_segment_id(grant_.segment_id());
    request.set_group_id(grant_.group_id());
    request.set_node_id(ToInteger(node_a_));
    request.set_group_version(map().FindGroup(group_.group_id)->version);
    request.set_start_offset((6 * kMiB) + 1);
    request.set_max_record_count(1);
    request.set_should_include_payload(true);
    Bytes payload;
    CO_ASSERT_OK_AND_ASSIGN(const auto response,
                            co_await server().Call(kQuerySegment, GetAddress(node_a_), request,
                                                   {.response_payload = &payload}));
    EXPECT_EQ(response.length(), 9 * kMiB);
    CO_ASSERT_EQ(response.records_size(), 1);
    EXPECT_EQ(response.records(0).header().sequence(), (7 * kMiB) + 1);
    EXPECT_TRUE(payload.view() == MakePayload(SegmentId{grant_.segment_id()}, 7 * kMiB, kMiB));
  });
}

TEST_F(StorageServiceTest, FullFlagReachesTheMapAndClearsAfterADeletion) {
  simulator().Run([&]() -> Task<> {
    Status status;
    for (uint64_t offset = 0; status; offset += kMiB)
      status = co_await Append(node_a_, grant_, offset, kMiB);
    EXPECT_ERROR(status, ErrorCode::kNoSpace);
    EXPECT_TRUE(
        co_await simulator().WaitUntil([&] { return map().FindNode(node_a_)->is_full(); }, 500ms));
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kMiB));
    EXPECT_OK(co_await DeleteSegment(node_a_, grant_));
    EXPECT_TRUE(
        co_await simulator().WaitUntil([&] { return !map().FindNode(node_a_)->is_full(); }, 2s));
  });
}

TEST_F(StorageServiceTest, FullPoolRefusesNewRecordsButAcknowledgesDuplicates) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kMiB));
    pb::SetPoolQuotaRequest quota;
    quota.set_quota_bytes(kMiB / 2);
    CO_ASSERT_OK(co_await cluster().client().Call(kSetPoolQuota, quota));
    co_await Sleep(3s);
    EXPECT_OK(co_await Append(node_a_, grant_, 0, kMiB));
    EXPECT_ERROR(co_await Append(node_a_, grant_, kMiB, 1), ErrorCode::kNoSpace);
  });
}

TEST_F(StorageServiceTest, RecordWithOtherContentIsNoDuplicate) {
  simulator().Run([&]() -> Task<> {
    constexpr size_t kLength = 100;
    const std::string content(kLength, 'x');
    pb::AppendRequest request = MakeAppendRequest(grant_, 0, kLength);
    request.set_node_id(ToInteger(node_a_));
    request.set_checksum(ComputeCrc32c(content));
    CO_ASSERT_OK(co_await Append(node_a_, grant_, 0, kLength));
    EXPECT_ERROR(co_await writer().Call(kAppend, GetAddress(node_a_), request,
                                        {.payload = {Bytes::FromString(content)}}),
                 ErrorCode::kOffsetMismatch);
    EXPECT_OK(co_await Append(node_a_, grant_, 0, kLength));
  });
}

TEST_F(StorageServiceTest, RefusesAnotherNodesDirectoryAndATinyQuota) {
  SimulatedProcess& process = simulator().AddProcess("other");
  process.Crash();
  process.disk().RestoreSnapshot(GetProcess(node_a_).disk().TakeSnapshot());
  bool is_finished = false;
  process.Start([&](Runtime& runtime) -> Task<> {
    for (const auto& [quota_bytes, cause] : {std::pair(kMiB, "quota_bytes"), {kGiB, "node_name"}}) {
      StorageNode node(runtime, cluster().MakeServerOptions("other"), {.quota_bytes = quota_bytes});
      EXPECT_THAT((co_await node.Run()).error().message, testing::HasSubstr(cause));
    }
    is_finished = true;
  });
  EXPECT_TRUE(simulator().RunUntil([&] { return is_finished; }, 1s));
}

}  // namespace
}  // namespace epochfs
