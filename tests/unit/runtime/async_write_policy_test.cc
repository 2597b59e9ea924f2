#include "runtime/system/async_write_policy.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

class AsyncWritePolicyTest : public testing::Test {
 protected:
  // Returns how many of `write_count` sequential writes were asynchronous.
  int RunWrites(int write_count, Duration async_latency, Duration thread_latency) {
    int async_count = 0;
    for (int index = 0; index < write_count; ++index) {
      const bool is_async = policy_.AllowsAsyncWrite(now_);
      const TimePoint start_time = now_;
      now_ += is_async ? async_latency : thread_latency;
      policy_.RecordWrite(is_async, start_time, now_);
      if (is_async) ++async_count;
    }
    return async_count;
  }

  TimePoint now_;
  AsyncWriteBalance balance_;
  AsyncWritePolicy policy_{balance_};
};

TEST_F(AsyncWritePolicyTest, UsesAThreadForTheFirstWriteAfterAPause) {
  EXPECT_EQ(RunWrites(100, 300us, 500us), 99);
  now_ += 1s;
  EXPECT_EQ(RunWrites(100, 3ms, 3200us), 99);
}

TEST_F(AsyncWritePolicyTest, UsesThreadsOnASlowDisk) { EXPECT_EQ(RunWrites(100, 8ms, 8ms), 0); }

TEST_F(AsyncWritePolicyTest, ContinuesAfterOccasionalStalls) {
  RunWrites(1000, 300us, 500us);
  for (int round = 0; round < 20; ++round) {
    RunWrites(1, 1s, 1s);
    EXPECT_EQ(RunWrites(100, 300us, 500us), 99);
  }
}

TEST_F(AsyncWritePolicyTest, UsesThreadsWhileOnlyAsyncWritesAreSlow) {
  for (const Duration async_latency : {3ms, 11ms}) {
    EXPECT_GT(RunWrites(10'000, 300us, 500us), 8900);
    EXPECT_LT(RunWrites(10'000, async_latency, 500us), 50);
  }
}

}  // namespace
}  // namespace epochfs
