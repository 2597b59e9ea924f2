#include "fuse/names/directory_gate.h"

#include <gtest/gtest.h>

#include <vector>

#include "support/simulation/simulator.h"

namespace epochfs::fuse {
namespace {

constexpr InodeId kDirectory{7};

class DirectoryGateTest : public testing::Test {
 protected:
  Task<> RunChange(pid_t thread_id, DirectoryGate::Admission admission, Duration duration) {
    const auto change = gate_.BeginChange(kDirectory, thread_id, admission, /*queue_delay=*/0s);
    co_await Sleep(duration);
  }
  Task<> RunChanges(pid_t thread_count, Duration idle_time) {
    for (int index = 0; index < 200; ++index) {
      co_await Sleep(idle_time);
      co_await RunChange(1 + index % thread_count, {}, 1ms);
    }
  }
  void StartWaiters(size_t waiter_count) {
    for (size_t index = 0; index < waiter_count; ++index) {
      tasks_.Spawn([this, index]() -> Task<> {
        const auto admission = co_await gate_.WaitForAdmission(kDirectory);
        EXPECT_EQ(admissions_.size(), index);
        admissions_.push_back(admission);
      });
    }
  }
  Task<> Sleep(Duration duration) { return simulator_.driver().Sleep(duration); }

  Simulator simulator_;
  DirectoryGate gate_{simulator_.driver()};
  std::vector<DirectoryGate::Admission> admissions_;
  TaskScope tasks_;
};

TEST_F(DirectoryGateTest, OnlyConsecutiveChangesOfSeveralThreadsAreContention) {
  simulator_.Run([&]() -> Task<> {
    co_await RunChanges(/*thread_count=*/DirectoryGate::kMaxAdmittedCount, 100us);
    EXPECT_FALSE(gate_.IsContended(kDirectory));
    co_await RunChanges(/*thread_count=*/20, 20ms);
    EXPECT_FALSE(gate_.IsContended(kDirectory));
    co_await RunChanges(/*thread_count=*/DirectoryGate::kMaxAdmittedCount + 1, 100us);
    EXPECT_TRUE(gate_.IsContended(kDirectory));
    EXPECT_FALSE(gate_.IsContended(kRootInodeId));
    co_await Sleep(DirectoryGate::kContentionTimeout);
    EXPECT_FALSE(gate_.IsContended(kDirectory));
  });
}

TEST_F(DirectoryGateTest, EachAdmittedChangeAdmitsOneWaiterHoweverLongItTakes) {
  simulator_.Run([&]() -> Task<> {
    co_await RunChanges(/*thread_count=*/20, 100us);
    StartWaiters(10);
    EXPECT_EQ(admissions_.size(), DirectoryGate::kMaxAdmittedCount);
    co_await RunChange(/*thread_id=*/1, /*admission=*/{}, 1s);
    co_await RunChange(/*thread_id=*/2, admissions_[0], 1s);
    co_await Sleep(1ms);
    EXPECT_EQ(admissions_.size(), DirectoryGate::kMaxAdmittedCount + 1);
  });
}

TEST_F(DirectoryGateTest, NoCallWaitsUntilTheKernelsEarlierQueueHasDrained) {
  simulator_.Run([&]() -> Task<> {
    for (pid_t thread_id = 1; thread_id <= 100; ++thread_id) co_await RunChange(thread_id, {}, 1ms);
    EXPECT_TRUE(gate_.IsContended(kDirectory));
    StartWaiters(10);
    EXPECT_EQ(std::exchange(admissions_, {}).size(), 10U);
    co_await RunChange(/*thread_id=*/100, {}, 1ms);
    StartWaiters(10);
    EXPECT_EQ(admissions_.size(), DirectoryGate::kMaxAdmittedCount);
  });
}

TEST_F(DirectoryGateTest, UnusedAdmissionsExpire) {
  simulator_.Run([&]() -> Task<> {
    co_await RunChanges(/*thread_count=*/20, 100us);
    StartWaiters(10);
    co_await Sleep(DirectoryGate::kMinAdmissionTimeout + 1ms);
    co_await RunChange(/*thread_id=*/1, admissions_[0], 1ms);
    co_await Sleep(1ms);
    EXPECT_EQ(admissions_.size(), 2 * DirectoryGate::kMaxAdmittedCount);
    co_await Sleep(10 * DirectoryGate::kMinAdmissionTimeout);
    EXPECT_EQ(admissions_.size(), 10U);
  });
}

}  // namespace
}  // namespace epochfs::fuse
