#pragma once

#include <unistd.h>

#include <atomic>
#include <memory>

#include "runtime/system/worker_pool.h"

namespace epochfs::fuse {

// Runs the notifications and system calls that can block until this mount answers a request. A call
// continues if its caller is cancelled, and is skipped if it has not started by Stop.
class BlockingCalls {
 public:
  struct Call {
    std::atomic<pid_t> thread_id = 0;  // While it runs.
    Event ended;
  };
  // A call must not queue behind workers whose pages stay locked until it has run.
  static constexpr size_t kMaxThreadCount = 1024;

  explicit BlockingCalls(SystemRuntime& runtime, size_t max_thread_count = kMaxThreadCount)
      : workers_(runtime, max_thread_count) {}

  std::shared_ptr<Call> StartCall(std::move_only_function<void()> function) {
    auto call = std::make_shared<Call>();
    calls_.Spawn(RunOnWorker(call, std::move(function)));
    return call;
  }
  Task<> RunCall(std::move_only_function<void()> function) {
    const std::shared_ptr<Call> call = StartCall(std::move(function));
    co_await call->ended.Wait();
  }

  bool is_stopped() const { return is_stopped_; }
  // Call before the session is destroyed, while it still serves requests.
  Task<> Stop() {
    is_stopped_ = true;
    co_await calls_.Join();
  }

 private:
  Task<> RunOnWorker(std::shared_ptr<Call> call, std::move_only_function<void()> function) {
    if (!is_stopped_) {
      co_await workers_.RunOnWorker([this, call, function = std::move(function)]() mutable {
        call->thread_id = gettid();
        if (!is_stopped_) function();
        call->thread_id = 0;
      });
    }
    call->ended.Set();
  }

  std::atomic<bool> is_stopped_ = false;
  WorkerPool workers_;
  TaskScope calls_;
};

}  // namespace epochfs::fuse
