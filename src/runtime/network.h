// Reliable byte streams between processes: TCP, or its simulation.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/task.h"

namespace epochfs {

// "host:port". The host is an IPv4 address or a name.
using Address = std::string;

inline std::string GetHost(const Address& address) { return address.substr(0, address.rfind(':')); }

// Returns `host` with the port of `address`.
inline Address ReplaceHost(const Address& address, const std::string& host) {
  return host + address.substr(address.rfind(':'));
}

// Destroying a connection closes it; its pending tasks must be cancelled first.
// At most one task reads and one task writes at a time.
class Connection {
 public:
  virtual ~Connection() = default;
  // Waits until Read may make progress, so that an idle connection needs no buffer.
  virtual Task<> WaitUntilReadable() = 0;
  // Returns the byte count read without blocking, possibly 0. End of stream is kUnavailable.
  virtual Result<size_t> Read(std::span<char> buffer) = 0;
  // Sends all of `buffers`, which must stay valid until the task ends.
  virtual Task<Status> Write(std::span<const Bytes> buffers) = 0;
  virtual Address GetPeerAddress() const = 0;
};

class Listener {
 public:
  virtual ~Listener() = default;
  virtual Task<Result<std::unique_ptr<Connection>>> Accept() = 0;
  // The bound address, with the actual port if port 0 was requested.
  virtual Address GetAddress() const = 0;
};

class Network {
 public:
  virtual ~Network() = default;
  virtual Result<std::unique_ptr<Listener>> Listen(const Address& address) = 0;
  // Fails with kConnectionRefused if nothing listens at `address`. Has no timeout of its own.
  virtual Task<Result<std::unique_ptr<Connection>>> Connect(Address address) = 0;
};

}  // namespace epochfs
