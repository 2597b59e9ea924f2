#include "fuse/session/thread_scheduler.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/eventfd.h>

#include <future>
#include <thread>

#include "base/file_descriptor.h"
#include "fuse/caller/caller_inspector.h"

namespace epochfs::fuse {
namespace {

class ThreadSchedulerTest : public testing::Test {
 protected:
  void SetUp() override {
    scheduler_ = ThreadScheduler::Create(device_.get()).value_or(nullptr);
    if (!scheduler_ || !scheduler_->MayLowerPriority())
      GTEST_SKIP() << "it requires CAP_SYS_NICE and SCHED_OTHER";
  }

  // Returns the result of RestorePriority.
  bool LowerPriorityUntilTimeout() {
    scheduler_->LowerPriority();
    while (sched_getscheduler(0) != SCHED_OTHER) std::this_thread::sleep_for(1ms);
    return scheduler_->RestorePriority();
  }

  const FileDescriptor device_{eventfd(0, EFD_CLOEXEC)};
  std::unique_ptr<ThreadScheduler> scheduler_;
};

TEST_F(ThreadSchedulerTest, LowersAndRestoresThePriority) {
  // The timeout can precede the read of the policy.
  for (int policy = SCHED_OTHER; policy != SCHED_IDLE;) {
    scheduler_->LowerPriority();
    scheduler_->LowerPriority();
    policy = sched_getscheduler(0);
    scheduler_->RestorePriority();
    ASSERT_EQ(sched_getscheduler(0), SCHED_OTHER);
  }
}

TEST_F(ThreadSchedulerTest, TimeoutRestoresThePriorityAlsoAfterTheTimerHasStopped) {
  LowerPriorityUntilTimeout();
  scheduler_->StopTimer();
  LowerPriorityUntilTimeout();
  std::this_thread::sleep_for(5 * ThreadScheduler::kTimeout);
  LowerPriorityUntilTimeout();
}

TEST_F(ThreadSchedulerTest, ReportsARequestThatWaitsAtTheTimeout) {
  ASSERT_EQ(eventfd_write(device_.get(), 1), 0);
  EXPECT_TRUE(LowerPriorityUntilTimeout());
}

TEST_F(ThreadSchedulerTest, MoveKeepsTheAffinityMask) {
  cpu_set_t cores_before{};
  cpu_set_t cores_after{};
  ASSERT_EQ(sched_getaffinity(0, sizeof(cores_before), &cores_before), 0);
  EXPECT_TRUE(scheduler_->MoveToCore(scheduler_->GetCore()));
  EXPECT_FALSE(scheduler_->MoveToCore(CPU_SETSIZE));
  ASSERT_EQ(sched_getaffinity(0, sizeof(cores_after), &cores_after), 0);
  EXPECT_TRUE(CPU_EQUAL(&cores_before, &cores_after));
}

TEST_F(ThreadSchedulerTest, KeepsAPolicyThatIsSetWhileThePriorityIsLowered) {
  const sched_param parameters{};
  // The timeout can race with the change.
  for (int policy = SCHED_OTHER; policy != SCHED_BATCH;) {
    scheduler_->LowerPriority();
    ASSERT_EQ(sched_setscheduler(0, SCHED_BATCH, &parameters), 0);
    scheduler_->RestorePriority();
    policy = sched_getscheduler(0);
  }
  ASSERT_EQ(sched_setscheduler(0, SCHED_OTHER, &parameters), 0);
}

// Without the timeout, the move ends only once this thread has run on the busy core.
TEST_F(ThreadSchedulerTest, TimeoutEndsAMoveToTheCoreOfARealTimeThread) {
  cpu_set_t cores_before{};
  ASSERT_EQ(sched_getaffinity(0, sizeof(cores_before), &cores_before), 0);
  if (CPU_COUNT(&cores_before) == 1) GTEST_SKIP() << "it requires two cores";
  const int busy_core = scheduler_->GetCore();
  EXPECT_FALSE(scheduler_->IsRealTime(gettid()));
  bool has_left_busy_core = false;
  for (int count = 0; count < 20 && !has_left_busy_core; ++count) {
    std::promise<bool> is_real_time;
    const std::jthread thread([&](const std::stop_token& stop_token) {
      cpu_set_t cores{};
      CPU_SET(busy_core, &cores);
      const sched_param parameters{.sched_priority = 1};
      is_real_time.set_value(sched_setaffinity(0, sizeof(cores), &cores) == 0 &&
                             sched_setscheduler(0, SCHED_FIFO, &parameters) == 0);
      while (!stop_token.stop_requested()) continue;
    });
    if (!is_real_time.get_future().get()) GTEST_SKIP() << "it requires SCHED_FIFO";
    scheduler_->MoveToCore(busy_core);
    has_left_busy_core = scheduler_->GetCore() != busy_core;
  }
  EXPECT_TRUE(has_left_busy_core);
  cpu_set_t cores_after{};
  ASSERT_EQ(sched_getaffinity(0, sizeof(cores_after), &cores_after), 0);
  EXPECT_TRUE(CPU_EQUAL(&cores_before, &cores_after));
}

TEST(ReadCoreTest, SkipsAnyNameOfTheThread) {
  std::jthread([] {
    const int core = sched_getcpu();
    cpu_set_t cores{};
    CPU_SET(core, &cores);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
    pthread_setname_np(pthread_self(), "a) R 1 2 (b");
    EXPECT_EQ(GetProcInspector().ReadCore(gettid()), core);
  }).join();
  EXPECT_EQ(GetProcInspector().ReadCore(/*thread_id=*/0), std::nullopt);
}

}  // namespace
}  // namespace epochfs::fuse
