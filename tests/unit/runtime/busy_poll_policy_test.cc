#include "runtime/busy_poll_policy.h"

#include <gtest/gtest.h>

#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

class BusyPollPolicyTest : public testing::Test {
 protected:
  void RunOperations(int count, Duration duration, Duration gap) {
    for (int index = 0; index < count; ++index) {
      BusyPollPolicy::Operation operation = policy_.StartOperation();
      simulator_.RunFor(duration);
      operation.reset();
      simulator_.RunFor(gap);
    }
  }
  uint64_t GetPollCount() const { return simulator_.GetTracePointCount("runtime.busy_poll"); }

  Simulator simulator_{/*seed=*/1};
  BusyPollPolicy policy_{simulator_.driver()};
};

TEST_F(BusyPollPolicyTest, PollsDuringFastSequentialOperations) {
  RunOperations(4, 500us, 100us);
  EXPECT_EQ(GetPollCount(), 0U);
  RunOperations(100, 500us, 100us);
  EXPECT_GT(GetPollCount(), 100U);
}

TEST_F(BusyPollPolicyTest, BlocksDuringSlowInfrequentOrConcurrentOperations) {
  RunOperations(100, 2ms, 100us);
  RunOperations(100, 100us, 2ms);
  const BusyPollPolicy::Operation concurrent_operation = policy_.StartOperation();
  RunOperations(100, 100us, 100us);
  EXPECT_EQ(GetPollCount(), 0U);
}

}  // namespace
}  // namespace epochfs
