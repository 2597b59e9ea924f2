#include "cli/termination.h"

namespace epochfs {

Task<Status> RunUntilTerminationSignal(SystemRuntime& runtime, Task<Status> task) {
  const auto status = co_await RunUntil(std::move(task), runtime.WaitForTerminationSignal());
  co_return status.value_or(Status());
}

}  // namespace epochfs
