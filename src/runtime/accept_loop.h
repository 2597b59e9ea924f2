#pragma once

#include <functional>

#include "runtime/network.h"
#include "runtime/runtime.h"

namespace epochfs {

// The handler sets `authenticated` once its peer has proved to have a key.
using ConnectionHandler = std::function<Task<>(std::unique_ptr<Connection>, Event& authenticated)>;

// Listens at `address` until `scope` is cancelled, and runs `handler` in `scope` for each
// connection. Returns the bound address.
//
// While `get_max_count()` handlers run, new connections wait in the kernel's queue, and each
// handler whose peer has not authenticated within a second is cancelled.
Result<Address> StartAcceptLoop(Runtime& runtime, Network& network, TaskScope& scope,
                                const Address& address, std::function<size_t()> get_max_count,
                                ConnectionHandler handler);

}  // namespace epochfs
