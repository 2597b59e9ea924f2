#include "runtime/system/load_poll_policy.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

class LoadPollPolicyTest : public testing::Test {
 protected:
  // Returns the percentage of `duration` with polling, which occupies one of `idle_core_count`.
  int64_t RunLoop(Duration duration, int work_percent, int idle_core_count) {
    Duration poll_duration{};
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      usage_.total_tick_count += usage_.core_count;
      usage_.idle_tick_count += idle_core_count - (policy_.should_poll() ? 1 : 0);
      policy_.RecordWork(now_, now_ + work_percent * 10us);
      if (policy_.should_poll()) poll_duration += 1ms;
    }
    return 100 * poll_duration / duration;
  }

  TimePoint now_;
  CoreUsage usage_{.core_count = 32};
  int read_count_ = 0;
  LoadPollPolicy policy_{[this] {
    ++read_count_;
    return usage_;
  }};
};

TEST_F(LoadPollPolicyTest, ALightLoadNeitherPollsNorReadsTheCoreUsage) {
  EXPECT_EQ(RunLoop(10s, /*work_percent=*/20, /*idle_core_count=*/30), 0);
  EXPECT_EQ(read_count_, 0);
}

TEST_F(LoadPollPolicyTest, PollsUntilAHeavyLoadEnds) {
  EXPECT_GE(RunLoop(10s, /*work_percent=*/50, /*idle_core_count=*/8), 97);
  EXPECT_LE(RunLoop(10s, /*work_percent=*/5, /*idle_core_count=*/8), 2);
}

TEST_F(LoadPollPolicyTest, DoesNotPollOnABusyMachine) {
  EXPECT_EQ(RunLoop(10s, /*work_percent=*/50, /*idle_core_count=*/3), 0);
}

TEST_F(LoadPollPolicyTest, RarelyTakesTheLastIdleCores) {
  usage_.core_count = 4;
  EXPECT_LE(RunLoop(10s, /*work_percent=*/50, /*idle_core_count=*/2), 10);
}

TEST(CoreUsageTest, CountsOnlyTheAllowedCores) {
  cpu_set_t cores{};
  CPU_SET(1, &cores);
  const CoreUsage usage = ParseCoreUsage(
      "cpu  1 2 3 940 50 6 7 8 1 0\ncpu0 0 0 0 900 0 0 0 0 0 0\ncpu1 1 2 3 40 50 6 7 8 1 0\n"
      "intr 1 2\n",
      cores);
  EXPECT_EQ(usage.core_count, 1);
  EXPECT_EQ(usage.idle_tick_count, 90);
  EXPECT_EQ(usage.total_tick_count, 117);
}

}  // namespace
}  // namespace epochfs
