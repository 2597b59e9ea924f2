#include "fuse/session/caller_colocation.h"

#include <gtest/gtest.h>

#include "fake_caller_inspector.h"

namespace epochfs::fuse {
namespace {

constexpr pid_t kThread = 100;
constexpr pid_t kOtherThread = 101;
constexpr int kCallerCore = 5;

struct FakeThreadScheduler final : ThreadScheduler {
  int GetCore() override { return core; }
  bool MoveToCore(int new_core) override {
    EXPECT_FALSE(is_priority_lowered);
    ++move_count;
    if (on_move) on_move();
    if (is_core_allowed) core = new_core;
    return is_core_allowed;
  }
  bool IsRealTime(pid_t /*thread_id*/) override { return is_caller_real_time; }
  bool MayLowerPriority() override { return has_default_policy; }
  void LowerPriority() override { is_priority_lowered = true; }
  void Yield() override { ++yield_count; }
  bool RestorePriority() override {
    is_priority_lowered = false;
    errno = 0;
    return is_core_busy;
  }
  void StopTimer() override {}

  int core = 0;
  int move_count = 0;
  int yield_count = 0;
  std::function<void()> on_move;
  bool is_core_allowed = true;
  bool has_default_policy = true;
  bool is_core_busy = false;
  bool is_caller_real_time = false;
  bool is_priority_lowered = false;
};

class CallerColocationTest : public CallerTest {
 protected:
  CallerColocationTest() {
    colocation_.Enable(std::unique_ptr<ThreadScheduler>(scheduler_));
    GetThread(kThread).core = kCallerCore;
    AdvanceTime(1s);
  }

  void AdvanceTime(Duration duration) { simulator_.Run(Sleep(duration)); }
  // These three return whether the reply was written at the idle priority.
  bool WriteReply() {
    return colocation_.WriteReply([&] { return ssize_t{scheduler_->is_priority_lowered}; }) != 0;
  }
  bool AnswerHit(pid_t thread_id = kThread) {
    colocation_.RecordRequest(thread_id);
    colocation_.PrepareWalkReply();
    return WriteReply();
  }
  bool AnswerWalk(pid_t thread_id = kThread) {
    for (int count = 1; count < CallerColocation::kMinHitCount; ++count) AnswerHit(thread_id);
    return AnswerHit(thread_id);
  }

  FakeThreadScheduler* const scheduler_ = new FakeThreadScheduler;  // Owned by colocation_.
  CallerColocation colocation_{simulator_.driver(), inspector_};
};

TEST_F(CallerColocationTest, MovesOnceForASeriesOfHits) {
  for (int count = 1; count < CallerColocation::kMinHitCount; ++count) EXPECT_FALSE(AnswerHit());
  for (int count = 0; count < 100; ++count) EXPECT_TRUE(AnswerHit());
  EXPECT_EQ(scheduler_->core, kCallerCore);
  EXPECT_EQ(scheduler_->move_count, 1);
}

TEST_F(CallerColocationTest, FollowsACallerThatHasChangedItsCore) {
  ASSERT_TRUE(AnswerWalk());
  GetThread(kThread).core = kCallerCore + 1;
  colocation_.RecordEmptyQueue();
  EXPECT_TRUE(AnswerHit());
  EXPECT_EQ(scheduler_->core, kCallerCore + 1);
}

TEST_F(CallerColocationTest, HandlerReplyNeitherInspectsNorFollowsItsCaller) {
  ASSERT_TRUE(AnswerWalk());
  GetThread(kThread).is_in_exec = true;
  scheduler_->core = 0;
  colocation_.RecordEmptyQueue();
  colocation_.RecordRequest(kThread);
  EXPECT_FALSE(WriteReply());
  EXPECT_EQ(scheduler_->move_count, 1);
}

TEST_F(CallerColocationTest, ConsecutiveHitsNeedNoRestoreAndNoYield) {
  ASSERT_TRUE(AnswerWalk());
  scheduler_->yield_count = 0;
  for (int count = 0; count < 10; ++count) {
    colocation_.RecordRequest(kThread);
    colocation_.PrepareWalkReply();
    EXPECT_EQ(scheduler_->is_priority_lowered, count > 0);
    colocation_.LowerPriority();
  }
  EXPECT_EQ(scheduler_->yield_count, 0);
  EXPECT_TRUE(colocation_.RecordEmptyQueue());
  EXPECT_FALSE(colocation_.RecordEmptyQueue());
  colocation_.RestorePriority();
  EXPECT_EQ(scheduler_->yield_count, 1);
  EXPECT_FALSE(scheduler_->is_priority_lowered);
}

TEST_F(CallerColocationTest, HitOfAnotherThreadRestoresThePriority) {
  ASSERT_TRUE(AnswerWalk());
  colocation_.LowerPriority();
  colocation_.RecordRequest(kOtherThread);
  colocation_.LowerPriority();
  EXPECT_FALSE(scheduler_->is_priority_lowered);
}

TEST_F(CallerColocationTest, PausesWhileTheEventLoopPollsForServers) {
  ASSERT_TRUE(AnswerWalk());
  colocation_.PrepareToBlock();
  EXPECT_TRUE(WriteReply());
  simulator_.driver().set_latency_bound_expiry(TimePoint::max());
  EXPECT_TRUE(AnswerHit());
  colocation_.PrepareToBlock();
  EXPECT_FALSE(WriteReply());
  EXPECT_FALSE(AnswerWalk());
  scheduler_->core = 0;
  AdvanceTime(CallerColocation::kPollingPauseDuration);
  EXPECT_TRUE(AnswerHit());
}

TEST_F(CallerColocationTest, EndsDuringADataTransfer) {
  ASSERT_TRUE(AnswerWalk());
  for (int count = 1; count < CallerColocation::kMaxReplyCountPerHit; ++count)
    EXPECT_TRUE(WriteReply());
  EXPECT_FALSE(WriteReply());
}

TEST_F(CallerColocationTest, EndsWhileCallersAlternate) {
  ASSERT_TRUE(AnswerWalk());
  colocation_.RecordRequest(/*thread_id=*/0);
  EXPECT_TRUE(AnswerHit());
  EXPECT_FALSE(AnswerWalk(kOtherThread));
  EXPECT_FALSE(AnswerWalk());
  scheduler_->core = 0;
  AdvanceTime(CallerColocation::kMinExclusiveDuration);
  EXPECT_TRUE(AnswerHit());
}

TEST_F(CallerColocationTest, BusyCoreSuspendsIt) {
  scheduler_->is_core_busy = true;
  ASSERT_TRUE(AnswerWalk());
  AdvanceTime(CallerColocation::kSuspensionDuration - 1ms);
  EXPECT_FALSE(AnswerWalk());
  scheduler_->core = 0;
  AdvanceTime(1ms);
  EXPECT_TRUE(AnswerHit());
}

TEST_F(CallerColocationTest, KeepsThePriorityIfTheKernelHasColocatedTheThreads) {
  scheduler_->core = kCallerCore;
  EXPECT_FALSE(AnswerWalk());
  GetThread(kThread).core = 0;
  EXPECT_FALSE(AnswerWalk());
  AdvanceTime(CallerColocation::kSharedCoreCheckInterval);
  EXPECT_TRUE(AnswerHit());
}

TEST_F(CallerColocationTest, SlowMoveSuspendsIt) {
  scheduler_->on_move = [&] { AdvanceTime(2 * CallerColocation::kMaxMoveDuration); };
  EXPECT_FALSE(AnswerWalk());
  EXPECT_FALSE(AnswerWalk());
}

TEST_F(CallerColocationTest, LongerMoveSuspendsItForLonger) {
  scheduler_->on_move = [&] { AdvanceTime(10 * ThreadScheduler::kTimeout); };
  EXPECT_FALSE(AnswerWalk());
  scheduler_->core = 0;
  AdvanceTime(9 * CallerColocation::kSuspensionDuration);
  EXPECT_FALSE(AnswerWalk());
  EXPECT_EQ(scheduler_->move_count, 1);
}

TEST_F(CallerColocationTest, AvoidsTheCoreOfARealTimeCaller) {
  scheduler_->is_caller_real_time = true;
  EXPECT_FALSE(AnswerWalk());
  EXPECT_EQ(scheduler_->move_count, 0);
}

TEST_F(CallerColocationTest, ExcludedCoreIsTriedOncePerSuspension) {
  scheduler_->is_core_allowed = false;
  EXPECT_FALSE(AnswerWalk());
  EXPECT_FALSE(AnswerWalk());
  EXPECT_EQ(scheduler_->move_count, 1);
}

TEST_F(CallerColocationTest, KeepsThePolicyOfAnAdministrator) {
  ASSERT_TRUE(AnswerWalk());
  scheduler_->has_default_policy = false;
  EXPECT_FALSE(WriteReply());
}

TEST_F(CallerColocationTest, KeepsTheErrorOfAWrite) {
  ASSERT_TRUE(AnswerWalk());
  const auto fail_write = [] {
    errno = ENOENT;
    return ssize_t{-1};
  };
  EXPECT_EQ(colocation_.WriteReply(fail_write), -1);
  EXPECT_EQ(errno, ENOENT);
}

}  // namespace
}  // namespace epochfs::fuse
