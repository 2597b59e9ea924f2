#include "runtime/system/worker_pool.h"

#include <pthread.h>

#include <system_error>

#include "base/log.h"
#include "runtime/system/completion.h"

namespace epochfs {
namespace {

constexpr Duration kPollTimeout = 500us;
constexpr Duration kThreadRetryDelay = 100ms;

}  // namespace

WorkerPool::~WorkerPool() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  job_added_.notify_all();
}

Task<> WorkerPool::RunOnWorker(std::move_only_function<void()> function) {
  const Completion<> finished;
  AddJob([this, function = std::move(function), notify = finished.GetHandler()]() mutable {
    function();
    runtime_.Post([function = std::move(function), notify = std::move(notify)] { notify(); });
  });
  co_await finished.Wait();
}

// At the limit on threads, the existing ones take the jobs. They may all be blocked, or there may
// be none, so a timer tries again.
void WorkerPool::StartThread() {
  try {
    threads_.emplace_back([this] { RunJobs(); });
  } catch (const std::system_error& error) {
    if (!std::exchange(has_reached_thread_limit_, true))
      LOG(kWarning, "cannot start a worker thread: {}; raise the limit on tasks", error.what());
    runtime_.StartTimer(retry_timer_, runtime_.GetDeadline(kThreadRetryDelay), [this] {
      const std::scoped_lock lock(mutex_);
      if (NeedsThread()) StartThread();
    });
  }
}

bool WorkerPool::NeedsThread() const {
  return jobs_.size() > idle_thread_count_ + polling_thread_count_ &&
         threads_.size() < max_thread_count_;
}

void WorkerPool::AddJob(std::move_only_function<void()> job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  if (jobs_.size() <= polling_thread_count_) {
    lock.unlock();
    has_polled_job_ = true;
    return;
  }
  if (NeedsThread() && !retry_timer_.is_armed()) StartThread();
  lock.unlock();
  job_added_.notify_one();
}

void WorkerPool::RunJobs() {
  pthread_setname_np(pthread_self(), "epochfs-worker");
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    job_added_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    --idle_thread_count_;
    if (jobs_.empty()) return;
    std::move_only_function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    lock.lock();
    if (jobs_.empty() && polling_thread_count_ == 0 && should_poll_.exchange(false))
      PollForJob(lock);
  }
}

void WorkerPool::PollForJob(std::unique_lock<std::mutex>& lock) {
  ++polling_thread_count_;
  has_polled_job_ = false;
  lock.unlock();
  busy_waiter_.WaitUntil([this] { return has_polled_job_.load(); }, kPollTimeout);
  lock.lock();
  --polling_thread_count_;
}

}  // namespace epochfs
