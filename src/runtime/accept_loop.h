#pragma once

#include <functional>

#include "runtime/network.h"
#include "runtime/runtime.h"

namespace epochfs {

using ConnectionHandler = std::function<Task<>(std::unique_ptr<Connection>)>;

// Listens at `address` until `scope` is cancelled, and runs `handler` in `scope` for each
// connection. Returns the bound address.
Result<Address> StartAcceptLoop(Runtime& runtime, Network& network, TaskScope& scope,
                                const Address& address, ConnectionHandler handler);

}  // namespace epochfs
