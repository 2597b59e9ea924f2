#pragma once

#include <string_view>

namespace epochfs {

// Kills this process with SIGKILL if EPOCHFS_CRASH_POINT is `name`, or is `name:N` and this is the
// N-th call with `name`. Thread-safe.
void CheckCrashPoint(std::string_view name);

}  // namespace epochfs
