#pragma once

#include <memory>

#include "runtime/network.h"
#include "runtime/system/poller.h"
#include "runtime/system/worker_pool.h"

namespace epochfs {

// Returns TCP over IPv4. Its connections and listeners must be destroyed before `poller`.
// `workers` resolve host names.
std::unique_ptr<Network> CreateTcpNetwork(Poller& poller, WorkerPool& workers);

}  // namespace epochfs
