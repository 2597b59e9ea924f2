#pragma once

#include <memory>
#include <optional>
#include <type_traits>

#include "runtime/runtime.h"

namespace epochfs {

// Runtime::RunOnWorker for a function with a result.
template <typename Function>
Task<std::invoke_result_t<Function>> ComputeOnWorker(Runtime& runtime, Function function) {
  // Shared, because the worker may outlast a cancelled task.
  const auto result = std::make_shared<std::optional<std::invoke_result_t<Function>>>();
  co_await runtime.RunOnWorker([result, function = std::move(function)] { *result = function(); });
  co_return std::move(**result);
}

}  // namespace epochfs
