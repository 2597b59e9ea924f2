#pragma once

#include <absl/container/node_hash_map.h>
#include <netinet/in.h>

#include <optional>
#include <string>

#include "base/result.h"
#include "runtime/system/worker_pool.h"

namespace epochfs {

// Returns the IPv4 address of `host`. Blocks for as long as the system's resolver takes.
Result<in_addr> LookUpHost(const std::string& host);

// Resolves host names on threads of its own, so that a slow resolver delays no disk operation.
// Concurrent callers share one lookup, which continues after their timeouts for the next attempt.
class HostResolver {
 public:
  explicit HostResolver(SystemRuntime& runtime);

  // Returns the result of a current lookup. If that fails or is slow, returns the last address
  // that `host` had, so only the first connection to a host depends on the resolver.
  Task<Result<in_addr>> ResolveHost(std::string host);

 private:
  struct HostState {
    std::optional<Result<in_addr>> address;
    std::optional<TimePoint> lookup_start_time;  // Set while a lookup runs.
    Condition lookup_ended;
  };

  Task<> RunLookup(std::string host, HostState& state);

  SystemRuntime& runtime_;
  WorkerPool workers_;
  absl::node_hash_map<std::string, HostState> hosts_;
  TaskScope lookups_;
};

}  // namespace epochfs
