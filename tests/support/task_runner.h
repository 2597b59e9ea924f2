#pragma once

#include <memory>
#include <optional>

#include "base/log.h"
#include "runtime/task_scope.h"
#include "support/simulation/simulator.h"

namespace epochfs {

// A base of fixtures that run tasks in the simulator's driver process.
class TaskRunner {
 public:
  // Both may be members of the derived class, which must destroy `tasks` before what they use.
  TaskRunner(Simulator& simulator, TaskScope& tasks)
      : task_simulator_(simulator), started_tasks_(tasks) {}

  template <typename T>
  T RunTask(Task<T> task) {
    return task_simulator_.Run(std::move(task));
  }
  // The result is set when `task` ends.
  template <typename T>
  std::shared_ptr<std::optional<T>> StartTask(Task<T> task) {
    auto result = std::make_shared<std::optional<T>>();
    started_tasks_.Spawn(
        [result, task = std::move(task)]() mutable -> Task<> { result->emplace(co_await task); });
    return result;
  }
  template <typename T>
  T WaitForResult(const std::shared_ptr<std::optional<T>>& result) {
    CHECK(task_simulator_.RunUntil([&] { return result->has_value(); }), "the task did not end");
    return **result;
  }

 private:
  Simulator& task_simulator_;
  TaskScope& started_tasks_;
};

}  // namespace epochfs
