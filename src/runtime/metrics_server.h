#pragma once

#include "base/metrics.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace epochfs {

// Serves the process's metrics at GET /metrics, for as long as it exists.
class MetricsServer {
 public:
  using BodySource = std::function<std::string()>;

  explicit MetricsServer(Runtime& runtime) : MetricsServer(runtime, runtime.network()) {}
  MetricsServer(Runtime& runtime, Network& network, BodySource get_body = SerializeMetrics)
      : runtime_(runtime), network_(network), get_body_(std::move(get_body)) {}

  // Starts accepting connections and returns the bound address.
  Result<Address> Listen(const Address& address);

 private:
  Runtime& runtime_;
  Network& network_;
  BodySource get_body_;
  TaskScope tasks_;
};

}  // namespace epochfs
