#include "runtime/busy_poll_policy.h"

#include <gtest/gtest.h>

#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

class BusyPollPolicyTest : public testing::Test {
 protected:
  void RunOperations(int count, Duration duration, Duration gap) {
    for (int index = 0; index < count; ++index) {
      BusyPollPolicy::Operation operation = policy_->StartOperation();
      simulator_.RunFor(duration);
      operation.reset();
      simulator_.RunFor(gap);
    }
  }
  std::vector<BusyPollPolicy::Operation> StartOperations(size_t count) {
    std::vector<BusyPollPolicy::Operation> operations(count);
    for (BusyPollPolicy::Operation& operation : operations) operation = policy_->StartOperation();
    return operations;
  }
  void SetRole(BusyPollPolicy::ProcessRole role) { policy_.emplace(simulator_.driver(), role); }
  bool MarksRequests() {
    return simulator_.driver().GetTime() < simulator_.driver().latency_bound_expiry();
  }
  uint64_t GetPollCount() const { return simulator_.GetTracePointCount("runtime.busy_poll"); }
  uint64_t GetBurstPollCount() const { return simulator_.GetTracePointCount("runtime.burst_poll"); }

  Simulator simulator_{/*seed=*/1};
  std::optional<BusyPollPolicy> policy_{std::in_place, simulator_.driver(),
                                        BusyPollPolicy::ProcessRole::kClient};
};

TEST_F(BusyPollPolicyTest, PollsDuringFastSequentialOperations) {
  RunOperations(150, 500us, 100us);
  EXPECT_EQ(GetPollCount(), 0U);
  RunOperations(300, 500us, 100us);
  EXPECT_GT(GetPollCount(), 100U);
}

TEST_F(BusyPollPolicyTest, PollsBesideAFewConcurrentOperations) {
  SetRole(BusyPollPolicy::ProcessRole::kShard);
  const auto concurrent_operations = StartOperations(8);
  RunOperations(300, 500us, 100us);
  EXPECT_GT(GetPollCount(), 100U);
}

TEST_F(BusyPollPolicyTest, BlocksDuringSlowOrInfrequentOperations) {
  RunOperations(100, 2ms, 100us);
  RunOperations(100, 100us, 2ms);
  for (int burst_index = 0; burst_index < 100; ++burst_index) {
    RunOperations(20, 10us, 10us);
    simulator_.RunFor(2ms);
  }
  EXPECT_EQ(GetPollCount(), 0U);
}

TEST_F(BusyPollPolicyTest, BlocksDuringBurstsOfAFewFiles) {
  for (int burst_index = 0; burst_index < 20; ++burst_index) {
    RunOperations(80, 500us, 100us);
    simulator_.RunFor(50ms);
  }
  EXPECT_EQ(GetPollCount(), 0U);
}

TEST_F(BusyPollPolicyTest, PollsBrieflyFromTheSecondCallOfABurst) {
  for (int burst_index = 0; burst_index < 100; ++burst_index) {
    simulator_.RunFor(20ms);
    RunOperations(20, 10us, 60us);
    EXPECT_FALSE(MarksRequests());
  }
  EXPECT_EQ(GetBurstPollCount(), 100U * 19);
  EXPECT_EQ(GetPollCount(), 0U);
}

TEST_F(BusyPollPolicyTest, SpacedOrConcurrentCallsAreNoBurst) {
  simulator_.RunFor(20ms);
  RunOperations(20, 10us, 1ms);
  const auto concurrent_operations = StartOperations(1);
  RunOperations(20, 10us, 60us);
  EXPECT_EQ(GetBurstPollCount(), 0U);
}

TEST_F(BusyPollPolicyTest, BlocksDuringIndependentArrivals) {
  for (int index = 0; index < 5000; ++index)
    RunOperations(1, 300us, static_cast<int64_t>(simulator_.driver().GetRandom(2000)) * 1us);
  EXPECT_EQ(GetPollCount(), 0U);
}

TEST_F(BusyPollPolicyTest, PollsDuringManyOperationsThatEachTakeLong) {
  SetRole(BusyPollPolicy::ProcessRole::kShard);
  auto operations = StartOperations(64);
  for (size_t index = 0; index < 500; ++index) {
    simulator_.RunFor(500us);
    operations[index % operations.size()] = policy_->StartOperation();
  }
  EXPECT_GT(GetPollCount(), 100U);
}

TEST_F(BusyPollPolicyTest, ClientPollsAndMarksItsRequestsOnlyWithFewOperations) {
  auto concurrent_operations = StartOperations(8);
  RunOperations(300, 500us, 100us);
  EXPECT_EQ(GetPollCount(), 0U);
  EXPECT_FALSE(MarksRequests());
  concurrent_operations.resize(1);
  RunOperations(300, 500us, 100us);
  EXPECT_GT(GetPollCount(), 100U);
  EXPECT_TRUE(MarksRequests());
  simulator_.RunFor(2ms);
  EXPECT_FALSE(MarksRequests());
}

TEST_F(BusyPollPolicyTest, StorageNodePollsWithoutMarkingItsRequests) {
  SetRole(BusyPollPolicy::ProcessRole::kStorageNode);
  RunOperations(300, 500us, 100us);
  EXPECT_GT(GetPollCount(), 100U);
  EXPECT_FALSE(MarksRequests());
}

TEST_F(BusyPollPolicyTest, ShardPollsAndMarksItsRequestsFromTheFirstMarkedRequest) {
  SetRole(BusyPollPolicy::ProcessRole::kShard);
  RunOperations(1, 500us, 100us);
  EXPECT_GT(GetPollCount(), 0U);
  EXPECT_TRUE(MarksRequests());
  simulator_.RunFor(2ms);
  EXPECT_FALSE(MarksRequests());
}

TEST_F(BusyPollPolicyTest, ServerBlocksDuringUnmarkedRequests) {
  SetRole(BusyPollPolicy::ProcessRole::kShard);
  for (int index = 0; index < 1000; ++index) {
    const auto operation = policy_->StartOperation(/*may_be_latency_bound=*/false);
    simulator_.RunFor(500us);
  }
  EXPECT_EQ(GetPollCount(), 0U);
}

}  // namespace
}  // namespace epochfs
