#include <array>

#include "evicted_lock_fixture.h"

namespace epochfs {
namespace {

class RetainedLocksTest : public EvictedLockFixture {
 protected:
  explicit RetainedLocksTest(FeatureLevel level = kHighestFeatureLevel)
      : EvictedLockFixture(level, {.should_retain_locks = true}) {}

  // Returns whether the shard still has `lock`, which the holder has then unlocked.
  bool RetainLock(const pb::FileLock& lock) {
    const uint64_t omitted_count = simulator_.GetTracePointCount("lock.request_omitted");
    for (int count = 0; count < 50; ++count) {
      EXPECT_OK(SetLock(holder_, file_, lock));
      EXPECT_OK(SetLock(holder_, file_, MakeLock(kUnlock, lock.begin(), lock.end())));
      if (simulator_.GetTracePointCount("lock.request_omitted") > omitted_count) return true;
    }
    return false;
  }
  // As a mount and the libraries do.
  bool TrySetLock(Client& client, FileHandle file, const pb::FileLock& lock) {
    while (true) {
      const Status status = SetLock(client, file, lock);
      if (status) return true;
      EXPECT_ERROR(status, ErrorCode::kWouldBlock);
      if (RunTask(client.TestLock(file, lock)).value()) return false;
    }
  }

  const FileHandle file_ = OpenLockFile(holder_);
  const FileHandle other_file_ = OpenLockFile(other_);
};

TEST_F(RetainedLocksTest, RetainedRangeIsLockedWithoutARequestAndThenExcludesOthers) {
  ASSERT_TRUE(RetainLock(MakeLock(kExclusive)));
  const TimePoint start_time = holder_process_.GetTime();
  ASSERT_OK(SetLock(holder_, file_, MakeLock(kShared, 2, 4)));
  EXPECT_EQ(holder_process_.GetTime(), start_time);
  EXPECT_FALSE(TrySetLock(other_, other_file_, MakeLock(kExclusive, 3, 5)));
  EXPECT_TRUE(TrySetLock(other_, other_file_, MakeLock(kShared, 3, 5)));
  EXPECT_TRUE(TrySetLock(other_, other_file_, MakeLock(kExclusive, 4, 9)));
}

TEST_F(RetainedLocksTest, BlockingRequestGetsARetainedRange) {
  ASSERT_TRUE(RetainLock(MakeLock(kExclusive)));
  const auto wait = StartTask(other_.WaitForLock(other_file_, MakeLock(kExclusive)));
  simulator_.RunFor(150ms);
  ASSERT_TRUE(wait->has_value());
  EXPECT_OK(SetLock(other_, other_file_, MakeLock(kExclusive)));
}

TEST_F(RetainedLocksTest, RetainedRangeFormsNoDeadlock) {
  ASSERT_OK(SetLock(other_, other_file_, MakeLock(kExclusive, 1, 2)));
  ASSERT_TRUE(RetainLock(MakeLock(kExclusive, 0, 1)));
  const auto holder_wait = StartTask(holder_.WaitForLock(file_, MakeLock(kExclusive, 1, 2), 1));
  simulator_.RunFor(20ms);
  EXPECT_OK(RunTask(other_.WaitForLock(other_file_, MakeLock(kExclusive, 0, 1), 2)));
  ASSERT_OK(SetLock(other_, other_file_, MakeLock(kUnlock)));
  EXPECT_OK(WaitForResult(holder_wait));
}

TEST_F(RetainedLocksTest, PausedHolderDoesNotLockARangeThatAnotherClientHasTaken) {
  ASSERT_TRUE(RetainLock(MakeLock(kExclusive)));
  holder_process_.Pause();
  EvictIsolatedHolder();
  ASSERT_TRUE(TrySetLock(other_, other_file_, MakeLock(kExclusive)));
  const auto result = StartTask(holder_.SetLock(file_, MakeLock(kExclusive)));
  holder_process_.Resume();
  WaitForRejoin();
  EXPECT_ERROR(WaitForResult(result), ErrorCode::kIo);
  EXPECT_OK(WriteAsHolder());  // It had no lock, so it is not fenced.
}

TEST_F(RetainedLocksTest, EvictedHolderReclaimsOnlyItsOwnersRanges) {
  ASSERT_TRUE(RetainLock(MakeLock(kExclusive, 0, 10)));
  ASSERT_OK(SetLock(holder_, file_, MakeLock(kShared, 2, 4)));
  EvictIsolatedHolder();
  WaitForRejoin();
  EXPECT_OK(WriteAsHolder());
  EXPECT_FALSE(TrySetLock(other_, other_file_, MakeLock(kExclusive, 2, 4)));
  EXPECT_TRUE(TrySetLock(other_, other_file_, MakeLock(kShared, 0, 10)));
}

class RetainedLocksAtLevel1Test : public RetainedLocksTest {
 protected:
  RetainedLocksAtLevel1Test() : RetainedLocksTest(FeatureLevel::kLevel1) {}
};

TEST_F(RetainedLocksAtLevel1Test, RetainsNothing) { EXPECT_FALSE(RetainLock(MakeLock(kShared))); }

// Owners 0 and 1 share a client. Most requests are of owner 0, as its ranges are retained only
// then.
TEST_F(RetainedLocksTest, EveryAnswerMatchesAModelThroughFailovers) {
  constexpr size_t kOwnerCount = 3;
  constexpr uint64_t kByteCount = 6;
  std::array<std::array<pb::FileLock::Type, kByteCount>, kOwnerCount> types{};
  RandomSource& random = simulator_.random();
  const auto change_lock = [&](size_t owner, pb::FileLock::Type type, uint64_t begin,
                               uint64_t end) {
    bool has_conflict = false;
    for (size_t other = 0; other < kOwnerCount; ++other) {
      for (uint64_t byte = begin; byte < end && other != owner && type != kUnlock; ++byte)
        has_conflict |= types[other][byte] == kExclusive ||
                        (types[other][byte] == kShared && type == kExclusive);
    }
    pb::FileLock lock = MakeLock(type, begin, end);
    lock.set_owner(owner);
    EXPECT_EQ(owner < 2 ? TrySetLock(holder_, file_, lock) : TrySetLock(other_, other_file_, lock),
              !has_conflict);
    if (!has_conflict) std::fill(types[owner].begin() + begin, types[owner].begin() + end, type);
  };
  const auto change_random_lock = [&](size_t owner) {
    const uint64_t begin = random.DrawInteger(kByteCount);
    const uint64_t end = begin + 1 + random.DrawInteger(kByteCount - begin);
    change_lock(owner, static_cast<pb::FileLock::Type>(random.DrawInteger(3)), begin, end);
  };
  for (int round = 0; round < 150 && !HasFailure(); ++round) {
    for (uint64_t count = random.DrawInteger(60); count > 0; --count) change_random_lock(0);
    if (random.DrawBoolean(0.05)) GetServer(0).Restart();
    const size_t owner = 1 + random.DrawInteger(2);
    for (int count = 0; count < 4; ++count) change_random_lock(random.DrawInteger(2) * owner);
    if (random.DrawBoolean(0.8)) change_lock(owner, kUnlock, 0, kByteCount);
    simulator_.RunFor(random.DrawDuration({0s, 400ms}));
  }
  EXPECT_GT(simulator_.GetTracePointCount("lock.request_omitted"), 300U);
  EXPECT_GT(simulator_.GetTracePointCount("lock.retention_ended_early"), 10U);
}

}  // namespace
}  // namespace epochfs
