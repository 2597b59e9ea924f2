#pragma once

#include "runtime/task_scope.h"

namespace epochfs {

// Starts the tasks in order, returns the result of the first that ends, and cancels the others.
template <typename T, std::same_as<T>... Others>
Task<T> WaitForFirst(Task<T> first_task, Task<Others>... other_tasks) {
  std::optional<T> result;
  Condition ended;
  const auto run_task = [&](Task<T> task) -> Task<> {
    if (result) co_return;
    T task_result = co_await task;
    if (!result) result.emplace(std::move(task_result));
    ended.NotifyAll();
  };
  TaskScope scope;
  scope.Spawn(run_task(std::move(first_task)));
  (scope.Spawn(run_task(std::move(other_tasks))), ...);
  if (!result) co_await ended.Wait();
  co_return *std::move(result);
}

}  // namespace epochfs
