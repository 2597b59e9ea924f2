// Runs the coroutines behind the C API's functions on an event loop thread.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <memory>

#include "base/result.h"
#include "runtime/system/event_loop_thread.h"

namespace epochfs::c_api {

// Sets the calling thread's error message and returns the negative errno value.
int ReportError(const Error& error);

inline int ToReturnValue(const Status& status) { return status ? 0 : ReportError(status.error()); }
inline int64_t ToReturnValue(const Result<uint64_t>& result) {
  return result ? static_cast<int64_t>(*result) : ReportError(result.error());
}

// Thread-safe. The objects that use runtime() must be created and destroyed inside its calls.
class CallExecutor {
 public:
  using Function = std::function<Task<Status>()>;

  // Must succeed before any other call. Fails at the limit on descriptors or threads.
  Status StartEventLoop();

  SystemRuntime& runtime() const { return loop_->runtime(); }

  // Blocks until the task of `function` ends. Fails with kDeadlock on the event loop thread.
  Status RunUninterruptibly(const Function& function) { return Submit(function).get(); }
  // The same, but the thread's interrupt check may cancel the task, which fails with kInterrupted.
  // The task always runs until its first suspension.
  Status Run(const Function& function);
  // Run for a task with a value.
  template <typename T>
  Result<T> RunForValue(const std::function<Task<Result<T>>()>& function) {
    T value{};
    RETURN_IF_ERROR(Run([&]() -> Task<Status> {
      CO_ASSIGN_OR_RETURN(value, co_await function());
      co_return {};
    }));
    return value;
  }

  // Starts the task of `function` without waiting for it.
  void Start(std::move_only_function<Task<>()> function);
  // Waits for the tasks of Start, including those that they start. Await it inside Run.
  Task<> JoinStartedTasks();

 private:
  // `function` must outlive its task.
  std::future<Status> Submit(const Function& function);

  std::atomic<size_t> started_task_count_ = 0;
  Condition started_task_ended_;
  std::unique_ptr<EventLoopThread> loop_;
};

}  // namespace epochfs::c_api
