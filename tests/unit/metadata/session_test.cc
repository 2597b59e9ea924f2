#include "protocol/limits.h"
#include "unit/metadata/single_shard_fixture.h"

namespace epochfs {
namespace {

using SessionTest = SingleShardFixture;

TEST_F(SessionTest, OpenIsIdempotentUntilAFailover) {
  RawSession& session = AddRawSession();
  const uint64_t first_id = session.session_id();
  ASSERT_OK(session.Open());
  EXPECT_EQ(session.session_id(), first_id);

  FailOver();
  EXPECT_ERROR(session.Call(methods::kLookup, MakeLookupRequest("a")), ErrorCode::kNoSession);
  ASSERT_OK(session.Open());
  EXPECT_GT(session.session_id(), first_id);
  pb::LookupRequest stale_request = MakeLookupRequest("a");
  stale_request.mutable_header()->set_session_id(first_id);
  EXPECT_ERROR(session.Call(methods::kLookup, stale_request), ErrorCode::kNoSession);
}

TEST_F(SessionTest, DuplicateGetsTheJournaledResultWithoutCacheGrants) {
  RawSession& session = AddRawSession();
  pb::CreateRequest request = MakeCreateRequest("a", /*should_open_stream=*/true);
  ASSERT_OK_AND_ASSIGN(const auto original, session.Mutate(methods::kCreate, request));
  for (const bool should_fail_over : {false, true}) {
    if (should_fail_over) FailOver();
    ASSERT_OK(session.Open());
    ASSERT_OK_AND_ASSIGN(const auto replay, session.Call(methods::kCreate, request));
    EXPECT_EQ(replay.entry().inode(), original.entry().inode());
    EXPECT_EQ(replay.stream().stream_id(), original.stream().stream_id());
    EXPECT_GE(replay.stream().barrier_epoch(), cluster.map().shards()[0].takeover_epoch());
    EXPECT_FALSE(replay.entry().has_grant());
    ASSERT_EQ(replay.entry().state().grants_size(), 1);
    EXPECT_EQ(replay.entry().state().grants(0).capability(), pb::CAPABILITY_OPEN);
  }
}

TEST_F(SessionTest, RetryOfACommittedRequestSucceedsOnAFullPool) {
  RawSession& session = AddPollingSession();
  pb::CreateRequest create = MakeCreateRequest("a", /*should_open_stream=*/false);
  ASSERT_OK_AND_ASSIGN(const auto file, session.Mutate(methods::kCreate, create));
  ASSERT_OK(RunTask(WriteFile(cluster.AddClient(), "/b", "x")));
  pb::OpenStreamRequest request;
  request.set_inode(file.entry().inode());
  request.mutable_header()->add_exempt_inodes(file.entry().inode());
  ASSERT_OK_AND_ASSIGN(const auto original, session.Mutate(methods::kOpenStream, request));
  SetDataQuota(1);
  simulator.RunFor(1s);

  ASSERT_OK_AND_ASSIGN(const auto duplicate, session.Call(methods::kOpenStream, request));
  EXPECT_EQ(duplicate.stream().stream_id(), original.stream().stream_id());
  EXPECT_ERROR(session.Mutate(methods::kOpenStream, request), ErrorCode::kNoSpace);
}

TEST_F(SessionTest, LateDuplicateOfAFailedRequestHasNoEffect) {
  Client& client = cluster.AddClient();
  RawSession& session = AddRawSession();
  ASSERT_OK(RunTask(WriteFile(client, "/a", "x")));
  pb::CreateRequest request = MakeCreateRequest("a", /*should_open_stream=*/false);
  EXPECT_ERROR(session.Mutate(methods::kCreate, request), ErrorCode::kAlreadyExists);
  ASSERT_OK(RunTask(UnlinkPath(client, "/a")));

  EXPECT_ERROR(session.Call(methods::kCreate, request), ErrorCode::kAlreadyExists);
  request.mutable_header()->set_confirmed_request_id(request.header().request_id());
  EXPECT_ERROR(session.Call(methods::kCreate, request), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(RunTask(StatPath(client, "/a")), ErrorCode::kNotFound);
}

TEST_F(SessionTest, RequestIdOutsideTheWindowIsRefused) {
  RawSession& session = AddRawSession();
  pb::CreateRequest request = MakeCreateRequest("a", /*should_open_stream=*/false);
  for (const uint64_t request_id : {uint64_t{0}, kRequestWindowSize + 1}) {
    request.mutable_header()->set_request_id(request_id);
    EXPECT_ERROR(session.Call(methods::kCreate, request), ErrorCode::kInvalidArgument);
  }
  request.mutable_header()->set_confirmed_request_id(1);
  EXPECT_OK(session.Call(methods::kCreate, request));
}

TEST_F(SessionTest, ReusingConfirmedSlotsKeepsUnconfirmedResults) {
  RawSession& session = AddRawSession();
  constexpr uint64_t kUnconfirmedCount = 3;
  std::vector<std::pair<pb::CreateRequest, uint64_t>> inodes_by_request;
  for (uint64_t index = 1; index <= 20; ++index) {
    pb::CreateRequest request = MakeCreateRequest(std::to_string(index), false);
    request.mutable_header()->set_confirmed_request_id(index - std::min(index, kUnconfirmedCount));
    ASSERT_OK_AND_ASSIGN(const auto response, session.Mutate(methods::kCreate, request));
    inodes_by_request.emplace_back(request, response.entry().inode());
  }
  FailOver();
  ASSERT_OK(session.Open());
  for (const auto& [request, inode] : std::span(inodes_by_request).last(kUnconfirmedCount)) {
    ASSERT_OK_AND_ASSIGN(const auto replay, session.Call(methods::kCreate, request));
    EXPECT_EQ(replay.entry().inode(), inode);
  }
}

TEST_F(SessionTest, DuplicateOfARunningRequestWaitsForItsResult) {
  RawSession& holder = AddPollingSession();
  RawSession& session = AddRawSession();
  ASSERT_OK(holder.Call(methods::kLookup, MakeLookupRequest("a")));
  pb::CreateRequest request = MakeCreateRequest("a", /*should_open_stream=*/false);
  request.mutable_header()->set_request_id(session.AllocateRequestId());
  const auto original = StartTask(session.Send(methods::kCreate, request));
  const auto duplicate = StartTask(session.Send(methods::kCreate, request));
  simulator.RunFor(100ms);
  EXPECT_EQ(simulator.GetTracePointCount("request.duplicate_waiting"), 1U);

  ASSERT_EQ(holder.revocations().size(), 1U);
  ASSERT_OK(ReleaseGrant(holder, holder.revocations()[0]));
  ASSERT_OK_AND_ASSIGN(const auto first, WaitForResult(original));
  ASSERT_OK_AND_ASSIGN(const auto second, WaitForResult(duplicate));
  EXPECT_EQ(first.entry().inode(), second.entry().inode());
}

TEST_F(SessionTest, MutationsAfterAFailoverWaitUntilEverySessionReopensOrCloses) {
  RawSession& reopening = AddRawSession();
  RawSession& closing = AddRawSession();
  RawSession& writer = AddRawSession();
  ASSERT_OK_AND_ASSIGN(const auto file, CreateWithStream(writer, "a"));
  FailOver();
  ASSERT_OK(writer.Open());
  pb::CreateRequest request = MakeCreateRequest("b", /*should_open_stream=*/false);
  request.mutable_header()->set_request_id(writer.AllocateRequestId());
  const auto creation = StartTask(writer.Send(methods::kCreate, request));

  // Queries and the commits of surviving streams do not wait.
  EXPECT_OK(writer.Call(methods::kLookup, MakeLookupRequest("a")));
  pb::CommitStreamRequest commit = MakeCommitRequest(file);
  *commit.add_extents() = MakeExtent(file.stream().segments(0), 0, 10);
  EXPECT_OK(writer.Mutate(methods::kCommitStream, commit));

  ASSERT_OK(reopening.Open());
  simulator.RunFor(1s);
  EXPECT_FALSE(creation->has_value());
  ASSERT_OK(closing.Call(methods::kCloseSession, pb::EmptyRequest()));
  simulator.RunFor(100ms);
  ASSERT_TRUE(creation->has_value());
  EXPECT_OK(**creation);
}

TEST_F(SessionTest, CloseIsRefusedWhileAStreamIsOpen) {
  RawSession& session = AddRawSession();
  ASSERT_OK_AND_ASSIGN(const auto file, CreateWithStream(session, "a"));
  EXPECT_ERROR(session.Call(methods::kCloseSession, pb::EmptyRequest()), ErrorCode::kBusy);
  pb::CommitStreamRequest commit = MakeCommitRequest(file);
  commit.set_should_close(true);
  ASSERT_OK(session.Mutate(methods::kCommitStream, commit));
  ASSERT_OK(session.Call(methods::kCloseSession, pb::EmptyRequest()));
  EXPECT_ERROR(session.Call(methods::kCommitStream, commit), ErrorCode::kNoSession);

  FailOver();
  simulator.RunFor(30s);
  EXPECT_FALSE(IsBlocklisted(session.instance_id()));
}

TEST_F(SessionTest, ShardClockFollowsClientsUnlessTheyAreFarAhead) {
  RawSession& session = AddRawSession();
  const int64_t now_ns = simulator.driver().GetWallTimeNs();
  pb::LookupRequest request = MakeLookupRequest("a");
  for (const Duration skew : {Duration(1h), Duration(1000h)}) {
    request.mutable_header()->set_clock_ns(now_ns + skew.count());
    ASSERT_OK_AND_ASSIGN(const auto response, session.Call(methods::kLookup, request));
    EXPECT_EQ(response.header().clock_ns(), now_ns + Duration(1h).count());
  }
}

}  // namespace
}  // namespace epochfs
