// Ownership of concurrent tasks.
#pragma once

#include <optional>
#include <vector>

#include "runtime/sync.h"
#include "runtime/task.h"

namespace epochfs {

// Owns background tasks and cancels the unfinished ones when it is destroyed.
// A scope must not be destroyed or cancelled from inside one of its own tasks.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { Cancel(); }

  // Runs `task` at once, until its first suspension.
  void Spawn(Task<> task);
  // The same for a coroutine lambda, which is kept alive until its task ends.
  template <std::invocable Function>
  void Spawn(Function function) {
    Spawn([](Function stored) -> Task<> { co_await stored(); }(std::move(function)));
  }

  // Destroys the unfinished tasks, newest first.
  void Cancel();
  // Waits until no task is unfinished.
  Task<> Join();
  bool empty() const { return roots_.empty(); }

 private:
  struct Root;
  static Root RunRoot(TaskScope& scope, Task<> task);

  internal::CoroutineList roots_;
  Condition became_empty_;
};

// Runs `task` until it ends or `cancellation` does, and cancels the other. Returns whether `task`
// ended.
Task<bool> RunUntil(Task<> task, Task<> cancellation);

// The same for a task with a result. Returns nullopt if `task` was cancelled.
template <typename T>
Task<std::optional<T>> RunUntil(Task<T> task, Task<> cancellation) {
  std::optional<T> result;
  const auto store_result = [&]() -> Task<> { result.emplace(co_await Task<T>(std::move(task))); };
  co_await RunUntil(store_result(), std::move(cancellation));
  co_return result;
}

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> WaitForAll(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  TaskScope scope;
  for (size_t index = 0; index < tasks.size(); ++index) {
    scope.Spawn([](Task<T> task, std::optional<T>& slot) -> Task<> {
      slot.emplace(co_await task);
    }(std::move(tasks[index]), slots[index]));
  }
  co_await scope.Join();
  std::vector<T> results;
  results.reserve(slots.size());
  for (auto& slot : slots) results.push_back(*std::move(slot));
  co_return results;
}

}  // namespace epochfs
