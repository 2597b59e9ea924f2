#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/system/busy_waiter.h"
#include "runtime/system_runtime.h"

namespace epochfs {

// Threads for blocking calls. A thread starts only when all existing ones are busy.
class WorkerPool {
 public:
  WorkerPool(SystemRuntime& runtime, size_t max_thread_count)
      : runtime_(runtime), max_thread_count_(max_thread_count) {}
  // Waits for the queued functions.
  ~WorkerPool();

  // See SystemRuntime::RunOnWorker. `function` is destroyed on the event loop.
  Task<> RunOnWorker(std::move_only_function<void()> function);
  // Makes the next thread that runs out of jobs poll briefly, which saves the next job a wake-up.
  void PollAfterNextJob() { should_poll_.store(true, std::memory_order_relaxed); }

 private:
  void AddJob(std::move_only_function<void()> job);
  // Both require mutex_.
  bool NeedsThread() const;
  void StartThread();
  void RunJobs();
  void PollForJob(std::unique_lock<std::mutex>& lock);

  SystemRuntime& runtime_;
  size_t max_thread_count_;
  std::atomic<bool> should_poll_ = false;
  std::atomic<bool> has_polled_job_ = false;
  BusyWaiter busy_waiter_;  // Used by the polling thread.
  std::mutex mutex_;        // Guards the next four members.
  std::deque<std::move_only_function<void()>> jobs_;
  size_t idle_thread_count_ = 0;
  size_t polling_thread_count_ = 0;  // At most 1. It takes a job without a notification.
  bool is_stopping_ = false;
  std::condition_variable job_added_;
  bool has_reached_thread_limit_ = false;
  Timer retry_timer_;
  std::vector<std::jthread> threads_;
};

}  // namespace epochfs
