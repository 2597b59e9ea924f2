#include <unistd.h>

#include "metadata/capabilities/capability_table.h"
#include "unit/metadata/single_shard_fixture.h"

namespace epochfs {
namespace {

class CapabilityTest : public SingleShardFixture {
 protected:
  static Result<pb::OpenStreamResponse> OpenStream(RawSession& session, uint64_t inode) {
    pb::OpenStreamRequest request;
    request.set_inode(inode);
    request.mutable_header()->add_exempt_inodes(inode);
    return session.Mutate(methods::kOpenStream, request);
  }

  // Releases all that the shard has revoked, streams included.
  static void AnswerRevocations(RawSession& session, size_t first_index = 0) {
    const std::vector revocations = session.revocations();
    for (const pb::Revocation& revocation : std::span(revocations).subspan(first_index)) {
      if (!IsWriteCapability(revocation.capability())) {
        EXPECT_OK(ReleaseGrant(session, revocation));
        continue;
      }
      pb::CommitStreamRequest commit;
      commit.set_inode(revocation.inode());
      commit.set_stream_id(revocation.sequence());
      commit.set_should_close(true);
      EXPECT_OK(session.Mutate(methods::kCommitStream, commit));
    }
  }
};

TEST_F(CapabilityTest, WaitingMutationSuppressesNewGrantsAndIgnoresAnOldRelease) {
  RawSession& holder = AddPollingSession();
  RawSession& latecomer = AddPollingSession();
  Client& client = cluster.AddClient();
  ASSERT_OK_AND_ASSIGN(const auto first, holder.Call(methods::kLookup, MakeLookupRequest("a")));
  ASSERT_OK(holder.Call(methods::kLookup, MakeLookupRequest("a")));
  ASSERT_OK(RunTask(WriteFile(client, "/sibling", "x")));
  EXPECT_TRUE(holder.revocations().empty());

  const auto creation = StartTask(WriteFile(client, "/a", "x"));
  ASSERT_TRUE(simulator.RunUntil([&] { return !holder.revocations().empty(); }));
  for (RawSession* session : {&holder, &latecomer}) {
    ASSERT_OK_AND_ASSIGN(const auto found, session->Call(methods::kLookup, MakeLookupRequest("a")));
    EXPECT_FALSE(found.entry().has_grant());
  }
  pb::Revocation old_grant = holder.revocations()[0];
  old_grant.set_sequence(first.entry().grant().sequence());
  ASSERT_OK(ReleaseGrant(holder, old_grant));
  simulator.RunFor(1s);
  EXPECT_FALSE(creation->has_value());

  AnswerRevocations(holder);
  EXPECT_OK(WaitForResult(creation));
  EXPECT_TRUE(latecomer.revocations().empty());
}

TEST_F(CapabilityTest, ContendedFileGetsSharedStreamsAndLaterAnExclusiveOne) {
  RawSession& first = AddPollingSession();
  RawSession& second = AddPollingSession();
  ASSERT_OK_AND_ASSIGN(const auto file, CreateWithStream(first, "a"));
  const uint64_t inode = file.entry().inode();
  EXPECT_EQ(file.stream().capability(), pb::CAPABILITY_EXCLUSIVE_WRITE);
  EXPECT_ERROR(OpenStream(first, inode), ErrorCode::kBusy);

  pb::OpenStreamRequest request;
  request.set_inode(inode);
  request.mutable_header()->set_request_id(second.AllocateRequestId());
  const auto opening = StartTask(second.Send(methods::kOpenStream, request));
  ASSERT_TRUE(simulator.RunUntil([&] { return first.revocations().size() == 2; }));
  AnswerRevocations(first);
  ASSERT_OK_AND_ASSIGN(const auto contended, WaitForResult(opening));
  EXPECT_EQ(contended.stream().capability(), pb::CAPABILITY_SHARED_WRITE);
  ASSERT_OK_AND_ASSIGN(const auto found, first.Call(methods::kLookup, MakeLookupRequest("a")));
  EXPECT_TRUE(found.entry().state().grants().empty());

  ASSERT_TRUE(simulator.RunUntil([&] { return !second.revocations().empty(); }, 5s));
  AnswerRevocations(second);
  ASSERT_OK_AND_ASSIGN(const auto uncontended, OpenStream(second, inode));
  EXPECT_EQ(uncontended.stream().capability(), pb::CAPABILITY_EXCLUSIVE_WRITE);
}

TEST_F(CapabilityTest, TimesIncreaseWhenAnEarlierSharedWriteCommitsLater) {
  Client& slow = cluster.AddClient();
  Client& fast = cluster.AddClient();
  const Bytes record = Bytes::Copy("record");
  ASSERT_OK(RunTask(WriteFile(slow, "/log", "")));
  ASSERT_OK_AND_ASSIGN(const auto slow_file, RunTask(OpenFileHandle(slow, "/log", O_WRONLY)));
  ASSERT_OK_AND_ASSIGN(const auto fast_file, RunTask(OpenFileHandle(fast, "/log", O_WRONLY)));
  for (int round = 0; round < 2; ++round) {  // Gives both clients shared streams.
    ASSERT_OK(RunTask(slow.Write(slow_file, std::nullopt, record)));
    ASSERT_OK(RunTask(fast.Write(fast_file, std::nullopt, record)));
  }

  const auto slow_append = StartTask(slow.Write(slow_file, std::nullopt, record));
  simulator.RunFor(10us);
  cluster.GetClientProcess(slow).Pause();
  ASSERT_OK(RunTask(fast.Write(fast_file, std::nullopt, record)));
  ASSERT_OK_AND_ASSIGN(const auto before, RunTask(StatPath(fast, "/log")));
  cluster.GetClientProcess(slow).Resume();
  ASSERT_OK(WaitForResult(slow_append));
  ASSERT_OK_AND_ASSIGN(const auto after, RunTask(StatPath(fast, "/log")));
  EXPECT_EQ(after.size(), before.size() + record.size());
  EXPECT_GT(after.mtime_ns(), before.mtime_ns());
  EXPECT_GT(after.ctime_ns(), before.ctime_ns());
}

TEST_F(CapabilityTest, ConcurrentAppendsOfSeveralClientsAreAtomic) {
  constexpr size_t kAppendCount = 50;
  constexpr size_t kRecordSize = 7;
  Client& reader = cluster.AddClient();
  ASSERT_OK(RunTask(WriteFile(reader, "/log", "")));
  std::string expected(3 * kAppendCount * kRecordSize, '?');
  const auto append_records = [&](Client& client, char letter) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const FileHandle file, co_await OpenFileHandle(client, "/log", O_WRONLY));
    const std::string record(kRecordSize, letter);
    for (size_t index = 0; index < kAppendCount; ++index) {
      CO_ASSIGN_OR_RETURN(const uint64_t offset,
                          co_await client.Write(file, std::nullopt, Bytes::Copy(record)));
      expected.replace(offset, kRecordSize, record);
    }
    co_return Status{};
  };
  std::vector<Task<Status>> appenders;
  for (const char letter : {'a', 'b', 'c'}) {
    appenders.push_back(append_records(cluster.AddClient(), letter));
  }
  for (const Status& status : RunTask(WaitForAll(std::move(appenders)))) EXPECT_OK(status);
  EXPECT_EQ(RunTask(ReadFile(reader, "/log")), expected);
  EXPECT_EQ(simulator.GetTracePointCount("capability.shared_write_granted"), 3U);
}

TEST_F(CapabilityTest, ConditionalWriteToASharedFileAppliesOnlyAtItsEnd) {
  Client& first = cluster.AddClient();
  Client& second = cluster.AddClient();
  ASSERT_OK(RunTask(WriteFile(first, "/log", "")));
  ASSERT_OK_AND_ASSIGN(const auto first_file, RunTask(OpenFileHandle(first, "/log", O_WRONLY)));
  ASSERT_OK_AND_ASSIGN(const auto second_file, RunTask(OpenFileHandle(second, "/log", O_WRONLY)));
  const auto write = [&](uint64_t offset, WriteCondition condition) {
    return RunTask(first.Write(first_file, offset, Bytes::Copy("a"), condition));
  };
  EXPECT_ERROR(write(1, WriteCondition::kAtEnd), ErrorCode::kVersionMismatch);
  ASSERT_OK(write(0, WriteCondition::kAtEndOfExclusiveStream));
  ASSERT_OK(RunTask(second.Write(second_file, std::nullopt, Bytes::Copy("b"))));
  EXPECT_ERROR(write(2, WriteCondition::kAtEndOfExclusiveStream), ErrorCode::kVersionMismatch);
  EXPECT_ERROR(write(1, WriteCondition::kAtEnd), ErrorCode::kVersionMismatch);
  EXPECT_ERROR(write(3, WriteCondition::kAtEnd), ErrorCode::kVersionMismatch);
  ASSERT_OK(write(2, WriteCondition::kAtEnd));
  EXPECT_EQ(RunTask(ReadFile(second, "/log")), "aba");
}

TEST_F(CapabilityTest, ReleaseEpochBecomesTheDurableBarrierOfOnlyThatFile) {
  RawSession& session = AddRawSession();
  ASSERT_OK_AND_ASSIGN(const auto file, CreateWithStream(session, "released"));
  ASSERT_OK(CreateWithStream(session, "other"));
  SetDataQuota(kGiB);
  simulator.RunFor(100ms);
  const uint64_t release_epoch = ToInteger(cluster.map().epoch());
  pb::CommitStreamRequest commit = MakeCommitRequest(file);
  commit.set_should_close(true);
  ASSERT_OK(session.Mutate(methods::kCommitStream, commit));

  const auto get_barrier = [&](const std::string& name) {
    const auto found = session.Call(methods::kLookup, MakeLookupRequest(name));
    return found.value().entry().state().grants(0).barrier_epoch();
  };
  EXPECT_EQ(get_barrier("released"), release_epoch);
  EXPECT_LT(get_barrier("other"), release_epoch);

  // A later release at an older epoch does not lower it.
  ASSERT_OK_AND_ASSIGN(const auto reopened, OpenStream(session, file.entry().inode()));
  EXPECT_EQ(reopened.stream().barrier_epoch(), release_epoch);
  commit.set_stream_id(reopened.stream().stream_id());
  commit.mutable_header()->set_epoch(1);
  ASSERT_OK(session.Mutate(methods::kCommitStream, commit));
  EXPECT_EQ(get_barrier("released"), release_epoch);
}

TEST_F(CapabilityTest, WritingNeedsPermissionOrTheRequestersOwnToken) {
  RawSession& owner = AddRawSession();
  RawSession& other = AddRawSession();
  ASSERT_OK_AND_ASSIGN(const auto file, CreateWithStream(owner, "a"));
  pb::CommitStreamRequest commit = MakeCommitRequest(file);
  commit.set_should_close(true);
  EXPECT_ERROR(other.Mutate(methods::kCommitStream, commit), ErrorCode::kBadDescriptor);
  ASSERT_OK(owner.Mutate(methods::kCommitStream, commit));

  pb::GetInodeRequest open;
  open.mutable_header()->mutable_credentials()->set_uid(1000);
  open.set_inode(file.entry().inode());
  open.set_should_open(true);
  open.set_access_mask(W_OK);
  EXPECT_ERROR(other.Call(methods::kGetInode, open), ErrorCode::kAccessDenied);

  pb::OpenStreamRequest request;
  *request.mutable_header() = open.header();
  request.mutable_header()->add_exempt_inodes(file.entry().inode());
  request.set_inode(file.entry().inode());
  EXPECT_ERROR(owner.Mutate(methods::kOpenStream, request), ErrorCode::kAccessDenied);
  request.set_write_token(file.write_token());
  EXPECT_ERROR(other.Mutate(methods::kOpenStream, request), ErrorCode::kAccessDenied);
  EXPECT_OK(owner.Mutate(methods::kOpenStream, request));
}

TEST(CapabilityTableTest, RecallsTheOldestGrantsAboveTheHoldersShare) {
  Simulator simulator;
  const ClusterMap map;
  CapabilityTable table(simulator.driver(), map, Epoch{1}, /*budget_bytes=*/kGiB);
  table.SetHolderCount(999);  // 1,000 grants each.
  GrantHolder holder{.instance_id = InstanceId{1}};
  for (uint64_t index = 1; index <= 1010; ++index) {
    table.AddGrant(holder, {pb::CAPABILITY_READ, InodeId{index}}, pb::CAPABILITY_READ, index);
  }
  table.AddGrant(holder, {pb::CAPABILITY_READ, InodeId{1}}, pb::CAPABILITY_READ, 2000);
  table.RecallGrants(holder);
  table.RecallGrants(holder);
  ASSERT_EQ(holder.revocations.size(), 10U);
  EXPECT_EQ(holder.revocations.front().inode(), 2U);
  EXPECT_EQ(holder.revocations.back().inode(), 11U);
}

}  // namespace
}  // namespace epochfs
