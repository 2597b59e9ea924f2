#include "cli/termination.h"

namespace epochfs {

Task<Status> RunUntilTerminationSignal(SystemRuntime& runtime, Task<Status> task) {
  Status status;
  Event finished;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    co_await runtime.WaitForTerminationSignal();
    finished.Set();
  });
  scope.Spawn([&]() -> Task<> {
    status = co_await Task<Status>(std::move(task));
    finished.Set();
  });
  co_await finished.Wait();
  co_return status;
}

}  // namespace epochfs
