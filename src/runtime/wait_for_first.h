#pragma once

#include <array>

#include "runtime/task_scope.h"

namespace epochfs {

// Starts `tasks` in order, returns the result of the first that ends, and cancels the others.
template <std::ranges::range Tasks>
std::ranges::range_value_t<Tasks> WaitForFirst(Tasks tasks) {
  std::optional<decltype(tasks.front().await_resume())> result;
  Condition ended;
  const auto run_task = [&](std::ranges::range_value_t<Tasks> task) -> Task<> {
    auto task_result = co_await task;
    if (!result) result.emplace(std::move(task_result));
    ended.NotifyAll();
  };
  TaskScope scope;
  for (auto& task : tasks) {
    if (!result) scope.Spawn(run_task(std::move(task)));
  }
  if (!result) co_await ended.Wait();
  co_return *std::move(result);
}

template <typename T, std::same_as<T>... Others>
Task<T> WaitForFirst(Task<T> first_task, Task<Others>... other_tasks) {
  return WaitForFirst(std::array{std::move(first_task), std::move(other_tasks)...});
}

}  // namespace epochfs
