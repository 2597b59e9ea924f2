#include "fuse/session/poll_moderation.h"

#include <gtest/gtest.h>

namespace epochfs::fuse {
namespace {

constexpr Duration kWindowDuration = PollModeration::kWindowDuration;
constexpr pid_t kThreadCountPerProcess = 100;
constexpr pid_t kFirstThread = 100;
constexpr pid_t kOtherProcessThread = 200;
constexpr uint64_t kDirectory = 7;

class PollModerationTest : public testing::Test {
 protected:
  void SendRequest(pid_t thread_id, uint32_t opcode, bool is_answered = true) {
    const fuse_in_header header{
        .opcode = opcode, .nodeid = kDirectory, .pid = static_cast<uint32_t>(thread_id)};
    is_answered ? moderation_.RecordTableHit(header, now_)
                : moderation_.RecordTableMiss(header, now_);
  }
  void AnswerOnReceiverThread(int request_count) {
    const std::jthread receiver([&] {
      for (int count = 0; count < request_count; ++count) SendRequest(kFirstThread, FUSE_LOOKUP);
    });
  }
  // Each of `thread_count` threads sends a getattr, and `next_opcode` after `step_duration`.
  void RunSteps(Duration step_duration, Duration total_duration = 4 * kWindowDuration,
                pid_t thread_count = PollModeration::kMinThreadCount) {
    for (const TimePoint end_time = now_ + total_duration; now_ < end_time;) {
      for (pid_t index = 0; index < thread_count; ++index)
        SendRequest(kFirstThread + index, FUSE_GETATTR, is_getattr_answered_);
      now_ += step_duration;
      core_waits_.total_duration += std::min(step_duration, max_core_wait_);
      ++core_waits_.count;
      for (pid_t index = 0; index < thread_count; ++index)
        SendRequest(kFirstThread + index, next_opcode_);
    }
  }
  Duration GetInterval() const { return now_ < deadline_ ? interval_ : 0s; }

  TimePoint now_{1h};
  bool is_getattr_answered_ = true;
  uint32_t next_opcode_ = FUSE_LOOKUP;
  Duration max_core_wait_ = Duration::max();  // The rest of a step waits for a lock.
  CoreWaits core_waits_;
  int read_count_ = 0;
  TimePoint deadline_;
  Duration interval_{};
  PollModeration moderation_{[](pid_t thread_id) { return thread_id / kThreadCountPerProcess; },
                             [this](pid_t) {
                               ++read_count_;
                               return core_waits_;
                             },
                             [this](TimePoint deadline, Duration interval) {
                               deadline_ = deadline;
                               interval_ = interval;
                             }};
};

TEST_F(PollModerationTest, IntervalFollowsTheStepsWithinItsLimits) {
  RunSteps(1ms);
  EXPECT_EQ(GetInterval(), 0s);
  RunSteps(8ms);
  EXPECT_EQ(GetInterval(), 6ms);
  RunSteps(100ms);
  EXPECT_EQ(GetInterval(), PollModeration::kMaxInterval);
}

TEST_F(PollModerationTest, WaitForADirectorysLockIsNoWaitForACore) {
  max_core_wait_ = 100us;
  RunSteps(8ms, 10 * kWindowDuration);
  EXPECT_EQ(GetInterval(), 0s);
  max_core_wait_ = 2ms;
  RunSteps(8ms);
  EXPECT_EQ(GetInterval(), 3ms);
  max_core_wait_ = 100us;
  RunSteps(8ms);
  EXPECT_EQ(GetInterval(), 0s);
}

TEST_F(PollModerationTest, OnlyAFewThreadsOfSlowWindowsAreSampled) {
  RunSteps(1ms, 10 * kWindowDuration, /*thread_count=*/50);
  EXPECT_EQ(read_count_, 0);
  RunSteps(8ms, 10 * kWindowDuration, /*thread_count=*/50);
  EXPECT_EQ(GetInterval(), 6ms);
  EXPECT_LE(read_count_, 10 * 2 * PollModeration::kMaxSampleCountPerWindow);
}

TEST_F(PollModerationTest, FewThreadsAreNotModerated) {
  RunSteps(8ms, 4 * kWindowDuration, PollModeration::kMinThreadCount - 1);
  EXPECT_EQ(GetInterval(), 0s);
}

TEST_F(PollModerationTest, WaitsForServersAndBetweenCallsAreNoSteps) {
  is_getattr_answered_ = false;
  RunSteps(8ms);
  EXPECT_EQ(GetInterval(), 0s);
  is_getattr_answered_ = true;
  next_opcode_ = FUSE_GETATTR;
  RunSteps(8ms);
  EXPECT_EQ(GetInterval(), 0s);
}

TEST_F(PollModerationTest, MountWithBusyReceiverThreadsIsNotModerated) {
  for (int count = 0; count < 100; ++count) {
    RunSteps(8ms, /*total_duration=*/8ms);
    AnswerOnReceiverThread(/*request_count=*/10);
    EXPECT_EQ(GetInterval(), 0s);
  }
}

TEST_F(PollModerationTest, RequestsAroundAHitOfAReceiverThreadAreNoStep) {
  for (int count = 0; count < 100; ++count) {
    for (const uint32_t opcode : {FUSE_GETATTR, FUSE_LOOKUP}) {
      for (pid_t index = 0; index < 10; ++index) SendRequest(kFirstThread + index, opcode);
      AnswerOnReceiverThread(/*request_count=*/1);
      now_ += 8ms;
    }
    EXPECT_EQ(GetInterval(), 0s);
  }
}

TEST_F(PollModerationTest, IntervalDoesNotSustainItself) {
  RunSteps(100ms);
  const TimePoint end_time = now_ + 3s;
  while (GetInterval() > 0s && now_ < end_time) RunSteps(GetInterval(), GetInterval());
  EXPECT_EQ(GetInterval(), 0s);
}

TEST_F(PollModerationTest, IdleMountIsNotModerated) {
  RunSteps(8ms);
  now_ += 3 * kWindowDuration;
  EXPECT_EQ(GetInterval(), 0s);
  SendRequest(kFirstThread, FUSE_GETATTR);
  EXPECT_EQ(GetInterval(), 0s);
}

TEST_F(PollModerationTest, ProcessWithoutSlowStepsEndsTheModerationAtItsFirstRequest) {
  RunSteps(8ms);
  SendRequest(kFirstThread + kThreadCountPerProcess - 1, FUSE_WRITE);
  SendRequest(/*thread_id=*/0, FUSE_RELEASE);
  ASSERT_EQ(GetInterval(), 6ms);
  for (int count = 0; count < 10; ++count) {
    SendRequest(kOtherProcessThread, FUSE_WRITE);
    EXPECT_EQ(GetInterval(), 0s);
    RunSteps(8ms, kWindowDuration / 2);
    EXPECT_EQ(GetInterval(), 0s);
  }
  RunSteps(8ms);
  EXPECT_EQ(GetInterval(), 6ms);
}

}  // namespace
}  // namespace epochfs::fuse
