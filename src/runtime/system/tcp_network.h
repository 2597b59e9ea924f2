#pragma once

#include <memory>

#include "runtime/network.h"
#include "runtime/system/poller.h"

namespace epochfs {

// Returns TCP over IPv4. Its connections and listeners must be destroyed before `poller`.
std::unique_ptr<Network> CreateTcpNetwork(SystemRuntime& runtime, Poller& poller);

}  // namespace epochfs
