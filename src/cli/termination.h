#pragma once

#include "base/result.h"
#include "runtime/system_runtime.h"

namespace epochfs {

// Returns the result of `task`, or cancels it and succeeds on SIGINT or SIGTERM.
Task<Status> RunUntilTerminationSignal(SystemRuntime& runtime, Task<Status> task);

}  // namespace epochfs
