#pragma once

#include <cstdint>
#include <functional>

#include "bench/backends/file_system.h"
#include "runtime/system_runtime.h"

namespace epochfs::bench {

// A set of clients and the threads that run them.
//
// A workload is a set of tasks on one event loop, the coordinator. It hands a whole sequence of
// calls, a job, to a client, so that it pays two thread wake-ups per job and none per call.
class Backend {
 public:
  using Job = std::function<Task<Status>(FileSystem&)>;

  virtual ~Backend() = default;
  virtual uint32_t client_count() const = 0;
  // Runs `job` on a thread of client `client_index % client_count()`. The job may refer to the
  // caller's frame, so the returned task must not be cancelled.
  virtual Task<Status> RunJob(uint64_t client_index, Job job) = 0;
  // Disconnects the clients. Call it after the last job and before destruction.
  virtual Task<> Shutdown() = 0;
};

}  // namespace epochfs::bench
