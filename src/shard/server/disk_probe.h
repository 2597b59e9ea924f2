#pragma once

#include <string>

#include "runtime/runtime.h"

namespace epochfs {

// Writes and syncs a small file in `directory` every second, until it is cancelled. Disk::monitor()
// then shows a hung disk even if the server has no other use for it yet, as on a standby.
Task<> RunDiskProbes(Runtime& runtime, std::string directory);

}  // namespace epochfs
