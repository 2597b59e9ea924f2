#include "runtime/task_scope.h"

namespace epochfs {

// An eagerly started coroutine that is linked into its scope and frees itself when it ends.
struct TaskScope::Root {
  struct promise_type {
    promise_type(TaskScope& scope, Task<>& /*task*/) {
      node.handle = std::coroutine_handle<promise_type>::from_promise(*this);
      scope.roots_.push_back(node);
    }
    Root get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() noexcept { std::terminate(); }

    internal::CoroutineNode node;
  };
};

TaskScope::Root TaskScope::RunRoot(TaskScope& scope, Task<> task) {
  co_await Task<>(std::move(task));
  if (&scope.roots_.front() == &scope.roots_.back()) scope.became_empty_.NotifyAll();
}

void TaskScope::Spawn(Task<> task) { RunRoot(*this, std::move(task)); }

void TaskScope::Cancel() {
  while (!roots_.empty()) roots_.back().handle.destroy();
  became_empty_.NotifyAll();
}

Task<> TaskScope::Join() {
  while (!roots_.empty()) co_await became_empty_.Wait();
}

Task<bool> RunUntil(Task<> task, Task<> cancellation) {
  bool has_ended = false;
  Event finished;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    co_await Task<>(std::move(cancellation));
    finished.Set();
  });
  scope.Spawn([&]() -> Task<> {
    co_await Task<>(std::move(task));
    has_ended = true;
    finished.Set();
  });
  co_await finished.Wait();
  co_return has_ended;
}

}  // namespace epochfs
