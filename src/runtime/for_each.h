#pragma once

#include <iterator>

#include "base/result.h"
#include "runtime/task_scope.h"

namespace epochfs {

// Awaits `function(item)`, a Task<Status>, for each of `items`, at most `concurrency` at a time.
// Starts no further item after an error, and returns the first error.
template <typename Range, typename Function>
Task<Status> ForEachConcurrently(Range& items, size_t concurrency, Function function) {
  Status status;
  auto next = std::begin(items);
  const auto run_worker = [&]() -> Task<> {
    while (status && next != std::end(items)) {
      Status item_status = co_await function(*next++);
      if (status) status = std::move(item_status);
    }
  };
  TaskScope workers;
  for (size_t count = 0; count < concurrency && next != std::end(items); ++count) {
    workers.Spawn(run_worker());
  }
  co_await workers.Join();
  co_return status;
}

// Runs `tasks` concurrently, each to its end, and returns the first error in their order.
inline Task<Status> WaitForAllToSucceed(std::vector<Task<Status>> tasks) {
  for (const Status& status : co_await WaitForAll(std::move(tasks))) CO_RETURN_IF_ERROR(status);
  co_return {};
}

}  // namespace epochfs
