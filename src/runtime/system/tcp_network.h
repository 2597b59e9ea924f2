#pragma once

#include <memory>

#include "runtime/network.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}  // namespace boost::asio

namespace epochfs {

// Returns TCP over IPv4. Its connections and listeners must be destroyed before `context`.
std::unique_ptr<Network> CreateTcpNetwork(boost::asio::io_context& context);

}  // namespace epochfs
