#pragma once

#include "runtime/system_runtime.h"

namespace epochfs {

// Implements SystemRuntime::WaitForTerminationSignal. The signals have their default effect again
// once no task waits.
Task<> CatchTerminationSignal(SystemRuntime& runtime);

}  // namespace epochfs
