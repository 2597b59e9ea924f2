#pragma once

#include "runtime/network.h"
#include "runtime/runtime.h"

namespace epochfs {

// Serves the process's metrics at GET /metrics, for as long as it exists.
class MetricsServer {
 public:
  explicit MetricsServer(Runtime& runtime) : MetricsServer(runtime, runtime.network()) {}
  MetricsServer(Runtime& runtime, Network& network) : runtime_(runtime), network_(network) {}

  // Starts accepting connections and returns the bound address.
  Result<Address> Listen(const Address& address);

 private:
  Runtime& runtime_;
  Network& network_;
  TaskScope tasks_;
};

}  // namespace epochfs
