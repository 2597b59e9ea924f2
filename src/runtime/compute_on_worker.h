#pragma once

#include <memory>
#include <optional>
#include <type_traits>

#include "runtime/task.h"

namespace epochfs {

// RunOnWorker of `executor`, a Runtime or a WorkerPool, for a function with a result.
template <typename Executor, typename Function>
Task<std::invoke_result_t<Function>> ComputeOnWorker(Executor& executor, Function function) {
  // Shared, because the worker may outlast a cancelled task.
  const auto result = std::make_shared<std::optional<std::invoke_result_t<Function>>>();
  co_await executor.RunOnWorker(
      [result, function = std::move(function)]() mutable { result->emplace(function()); });
  co_return std::move(**result);
}

}  // namespace epochfs
