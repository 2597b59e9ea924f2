#pragma once

#include "runtime/network.h"
#include "runtime/runtime.h"

namespace epochfs {

// Serves the process's metrics at GET /metrics, for as long as it exists.
class MetricsServer {
 public:
  explicit MetricsServer(Runtime& runtime) : runtime_(runtime) {}

  // Starts accepting connections and returns the bound address.
  Result<Address> Listen(const Address& address);

 private:
  Runtime& runtime_;
  TaskScope tasks_;
};

}  // namespace epochfs
