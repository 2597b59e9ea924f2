#include <gtest/gtest.h>
#include <pthread.h>

#include "runtime/system/fork_lock.h"
#include "runtime/system_runtime.h"
#include "support/assertions.h"

namespace epochfs {
namespace {

// Makes pthread_create fail, with a default stack size that exceeds the address space.
class ThreadLimit {
 public:
  ThreadLimit() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &stack_size_);
    SetStackSize(size_t{1} << 60);
  }
  ThreadLimit(const ThreadLimit&) = delete;
  ~ThreadLimit() {
    SetStackSize(stack_size_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void SetStackSize(size_t size) {
    EXPECT_EQ(pthread_attr_setstacksize(&attributes_, size), 0);
    EXPECT_EQ(pthread_setattr_default_np(&attributes_), 0);
  }

  pthread_attr_t attributes_{};
  size_t stack_size_ = 0;
};

TEST(ThreadLimitTest, JobWaitsForTheFirstThreadAndLaterJobsShareIt) {
  const auto runtime = SystemRuntime::Create();
  std::atomic<int> job_count = 0;
  const auto run_jobs = [&]() -> Task<> {
    TaskScope jobs;
    std::optional<ThreadLimit> limit(std::in_place);
    jobs.Spawn(runtime->RunOnWorker([&] { ++job_count; }));
    co_await runtime->Sleep(10ms);
    EXPECT_EQ(job_count, 0);
    limit.reset();
    co_await jobs.Join();
    limit.emplace();
    for (int index = 0; index < 100; ++index)
      jobs.Spawn(runtime->RunOnWorker([&] { ++job_count; }));
    co_await jobs.Join();
  };
  runtime->Run(run_jobs());
  EXPECT_EQ(job_count, 101);
}

TEST(ThreadLimitTest, HostLookupFailsWithATransientError) {
  const ThreadLimit limit;
  EXPECT_ERROR(RunExcludingFork([] {}), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace epochfs
