#include "unit/metadata/single_shard_fixture.h"

namespace epochfs {
namespace {

constexpr auto kUnlock = pb::FileLock::UNLOCK;
constexpr auto kShared = pb::FileLock::SHARED;
constexpr auto kExclusive = pb::FileLock::EXCLUSIVE;

using Range = std::pair<uint64_t, uint64_t>;

class FileLockTest : public SingleShardFixture {
 protected:
  void SetUp() override {
    pb::CreateRequest request = MakeCreateRequest("a", /*should_open_stream=*/false);
    ASSERT_OK_AND_ASSIGN(const auto file, first.Mutate(methods::kCreate, request));
    inode = file.entry().inode();
  }

  pb::LockRequest MakeLockRequest(pb::FileLock::Type type, Range range,
                                  bool is_flock = false) const {
    pb::LockRequest request;
    request.set_inode(inode);
    pb::FileLock& lock = *request.mutable_lock();
    lock.set_type(type);
    lock.set_is_flock(is_flock);
    lock.set_begin(range.first);
    lock.set_end(range.second);
    return request;
  }

  Result<pb::EmptyResponse> SetLock(RawSession& session, pb::FileLock::Type type, Range range,
                                    bool is_flock = false) const {
    pb::LockRequest request = MakeLockRequest(type, range, is_flock);
    return session.Mutate(methods::kSetLock, request);
  }

  // Returns the range of a lock that conflicts with one of `second`, or {0, 0}.
  Range FindConflict(pb::FileLock::Type type, Range range) {
    const auto response = second.Call(methods::kTestLock, MakeLockRequest(type, range)).value();
    return {response.conflict().begin(), response.conflict().end()};
  }

  // Starts the waits of 20 owners of `second` for the range [0, 10).
  auto StartExclusiveWaits() {
    std::vector<std::shared_ptr<std::optional<Result<pb::TestLockResponse>>>> waits;
    pb::LockRequest request = MakeLockRequest(kExclusive, {0, 10});
    request.set_should_wait(true);
    for (uint64_t owner = 1; owner <= 20; ++owner) {
      request.mutable_lock()->set_owner(owner);
      waits.push_back(StartTask(second.Send(methods::kTestLock, request)));
    }
    return waits;
  }

  RawSession& first = AddPollingSession();
  RawSession& second = AddPollingSession();
  uint64_t inode = 0;
};

TEST_F(FileLockTest, UnlockEndsOneExclusiveWaitAtATime) {
  ASSERT_OK(SetLock(first, kExclusive, {0, 10}));
  const auto waits = StartExclusiveWaits();
  const auto count_ended_waits = [&] {
    return std::ranges::count_if(waits, [](const auto& wait) { return wait->has_value(); });
  };
  simulator.RunFor(100ms);
  for (int unlock_count = 1; unlock_count <= 3; ++unlock_count) {
    ASSERT_OK(SetLock(first, kExclusive, {0, 10}));
    ASSERT_OK(SetLock(first, kUnlock, {0, 10}));
    simulator.RunFor(50ms);
    EXPECT_EQ(count_ended_waits(), unlock_count);
  }
  simulator.RunFor(200ms);  // The last waiter does not request its lock.
  EXPECT_EQ(count_ended_waits(), 4);
}

TEST_F(FileLockTest, OfferOutlastsARedundantUnlockAndTheDeadlineOfOtherWaits) {
  ASSERT_OK(SetLock(first, kExclusive, {0, 10}));
  const auto waits = StartExclusiveWaits();
  const auto count_offers = [&] {
    return std::ranges::count_if(
        waits, [](const auto& wait) { return *wait && !(*wait)->value().has_conflict(); });
  };
  simulator.RunFor(1900ms);  // A poll ends after 2 s.
  for (int unlock_count = 0; unlock_count < 2; ++unlock_count) {
    ASSERT_OK(SetLock(first, kUnlock, {0, 10}));
    simulator.RunFor(20ms);
    EXPECT_EQ(count_offers(), 1);
  }
  simulator.RunFor(1s);
  EXPECT_EQ(count_offers(), 1);
  for (const auto& wait : waits) EXPECT_FALSE(wait->value().value().is_confirmed());
}

TEST_F(FileLockTest, RangesMergeSplitAndConvert) {
  ASSERT_OK(SetLock(first, kExclusive, {0, 10}));
  ASSERT_OK(SetLock(first, kExclusive, {20, 30}));
  ASSERT_OK(SetLock(first, kExclusive, {10, 20}));
  EXPECT_EQ(FindConflict(kShared, {5, 6}), Range(0, 30));
  EXPECT_EQ(FindConflict(kExclusive, {30, 40}), Range());

  ASSERT_OK(SetLock(first, kShared, {10, 20}));
  EXPECT_EQ(FindConflict(kShared, {10, 21}), Range(20, 30));
  EXPECT_OK(SetLock(second, kShared, {10, 20}));
  EXPECT_ERROR(SetLock(first, kExclusive, {0, 30}), ErrorCode::kWouldBlock);

  ASSERT_OK(SetLock(first, kUnlock, {5, 25}));
  EXPECT_EQ(FindConflict(kExclusive, {0, 25}), Range(0, 5));
  EXPECT_EQ(FindConflict(kExclusive, {5, 99}), Range(25, 30));
  EXPECT_ERROR(SetLock(first, kShared, {7, 7}), ErrorCode::kInvalidArgument);
}

TEST_F(FileLockTest, FlockConflictsOnlyWithFlock) {
  ASSERT_OK(SetLock(first, kExclusive, {}, /*is_flock=*/true));
  EXPECT_OK(SetLock(second, kExclusive, {0, 10}));
  EXPECT_ERROR(SetLock(second, kShared, {}, /*is_flock=*/true), ErrorCode::kWouldBlock);
}

TEST_F(FileLockTest, UnlockEndsAWaitAtOnce) {
  ASSERT_OK(SetLock(first, kExclusive, {0, 10}));
  pb::LockRequest request = MakeLockRequest(kShared, {0, 1});
  request.set_should_wait(true);
  const auto wait = StartTask(second.Send(methods::kTestLock, request));
  simulator.RunFor(500ms);
  EXPECT_FALSE(wait->has_value());
  ASSERT_OK(SetLock(first, kUnlock, {0, 10}));
  simulator.RunFor(50ms);
  ASSERT_TRUE(wait->has_value());
  EXPECT_FALSE((*wait)->value().has_conflict());
}

TEST_F(FileLockTest, LocksSurviveAFailoverAndEndWithTheSession) {
  RawSession& closing = AddRawSession();
  ASSERT_OK(SetLock(first, kExclusive, {0, 10}));
  ASSERT_OK(SetLock(closing, kExclusive, {10, 20}));
  FailOver();
  ASSERT_OK(second.Open());
  second.StartPolling();
  EXPECT_EQ(FindConflict(kShared, {10, 20}), Range(10, 20));
  ASSERT_OK(closing.Call(methods::kCloseSession, pb::EmptyRequest()));
  EXPECT_OK(SetLock(second, kExclusive, {10, 20}));

  EXPECT_ERROR(SetLock(second, kShared, {0, 10}), ErrorCode::kWouldBlock);
  simulator.RunFor(15s);
  EXPECT_TRUE(IsBlocklisted(first.instance_id()));
  EXPECT_OK(SetLock(second, kShared, {0, 10}));
}

}  // namespace
}  // namespace epochfs
