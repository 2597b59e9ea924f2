#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "runtime/backoff.h"
#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

using testing::ElementsAre;

class TaskTest : public testing::Test {
 protected:
  Task<int> ReturnAfter(Duration delay, int value) {
    const absl::Cleanup count_frame = [this] { ++destroyed_frame_count_; };
    co_await runtime_.Sleep(delay);
    co_return value;
  }

  Simulator simulator_;
  Runtime& runtime_ = simulator_.driver();
  int destroyed_frame_count_ = 0;
};

TEST_F(TaskTest, WaitForAllRunsConcurrentlyAndKeepsTheOrder) {
  std::vector<Task<int>> tasks;
  tasks.push_back(ReturnAfter(3s, 1));
  tasks.push_back(ReturnAfter(2s, 2));
  EXPECT_THAT(simulator_.Run(WaitForAll(std::move(tasks))), ElementsAre(1, 2));
  EXPECT_LT(simulator_.elapsed(), 4s);
}

TEST_F(TaskTest, RunWithTimeoutCancelsTheTask) {
  EXPECT_EQ(simulator_.Run(runtime_.RunWithTimeout(ReturnAfter(2s, 7), 1s)), std::nullopt);
  EXPECT_EQ(destroyed_frame_count_, 1);
  EXPECT_EQ(simulator_.Run(runtime_.RunWithTimeout(ReturnAfter(2s, 7), Duration::max())), 7);
}

TEST_F(TaskTest, CancelledTaskIsNotResumedAfterItsNotification) {
  Condition condition;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    co_await condition.Wait();
    ADD_FAILURE() << "resumed after cancellation";
  });
  condition.NotifyAll();
  scope.Cancel();
  simulator_.RunFor(1s);
  EXPECT_TRUE(scope.empty());
}

TEST_F(TaskTest, WaitUntilTimesOutOnlyItsOwnWaiter) {
  Condition condition;
  std::vector<bool> results;
  TaskScope scope;
  for (const Duration timeout : {1s, 3s}) {
    scope.Spawn([&, timeout]() -> Task<> {
      results.push_back(co_await runtime_.WaitUntil(condition, runtime_.GetDeadline(timeout)));
    });
  }
  simulator_.RunFor(2s);
  condition.NotifyAll();
  simulator_.Run(scope.Join());
  EXPECT_THAT(results, ElementsAre(false, true));
}

TEST_F(TaskTest, SemaphoreIsFifoAndSkipsCancelledWaiters) {
  Semaphore semaphore(2);
  std::vector<int> order;
  const auto acquire = [&](int id, uint64_t count) -> Task<> {
    const Semaphore::Permit permit = co_await semaphore.Acquire(count);
    order.push_back(id);
    co_await runtime_.Sleep(1s);
  };
  TaskScope scope;
  TaskScope cancelled_scope;
  scope.Spawn(acquire(1, 1));
  cancelled_scope.Spawn(acquire(2, 2));
  scope.Spawn(acquire(3, 2));
  scope.Spawn(acquire(4, 1));
  cancelled_scope.Cancel();
  simulator_.Run(scope.Join());
  EXPECT_THAT(order, ElementsAre(1, 3, 4));
  EXPECT_TRUE(semaphore.is_idle());
}

TEST_F(TaskTest, RearmedTimerFiresOnceAtItsNewDeadline) {
  std::vector<int> fired;
  Timer timer;
  runtime_.StartTimer(timer, runtime_.GetDeadline(1s), [&] { fired.push_back(1); });
  runtime_.StartTimer(timer, runtime_.GetDeadline(3s), [&] { fired.push_back(2); });
  simulator_.RunFor(2s);
  EXPECT_TRUE(fired.empty());
  simulator_.RunFor(2s);
  EXPECT_THAT(fired, ElementsAre(2));
}

TEST_F(TaskTest, BackoffDoublesUpToItsMaximum) {
  Backoff backoff(runtime_, 10ms, 30ms);
  for (const Duration limit : {10ms, 20ms, 30ms, 30ms}) {
    EXPECT_THAT(backoff.TakeNextDelay(),
                testing::AllOf(testing::Ge(limit / 2), testing::Le(limit)));
  }
  backoff.Reset();
  EXPECT_LE(backoff.TakeNextDelay(), 10ms);
}

}  // namespace
}  // namespace epochfs
