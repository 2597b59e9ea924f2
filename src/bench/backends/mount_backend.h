#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/backends/backend.h"

namespace epochfs::bench {

// Returns a back end whose clients are `mount_points`, which must all show the same directory. Each
// job makes blocking system calls on a worker thread; beyond 4,096 running jobs, they queue.
Result<std::unique_ptr<Backend>> CreateMountBackend(SystemRuntime& coordinator,
                                                    const std::vector<std::string>& mount_points,
                                                    MountOpener open_mount);

}  // namespace epochfs::bench
