// A byte stream to a server, carried by calls to another server: the relay. The two ends run their
// usual handshake inside it, so the relay can do no more to it than the network can.
#pragma once

#include <functional>
#include <map>

#include "rpc/rpc_server.h"

namespace epochfs {

// Fails with kUnavailable whichever of the two connections fails. Has no timeout of its own.
Task<Result<std::unique_ptr<Connection>>> ConnectThroughRelay(Runtime& runtime, Keyring keyring,
                                                              Address relay_address,
                                                              Address address);

class TunnelService {
 public:
  // Registers the methods at `server`. It connects only to addresses that `is_allowed` accepts.
  TunnelService(Runtime& runtime, RpcServer& server,
                std::function<bool(const Address&)> is_allowed);
  ~TunnelService();

 private:
  struct Tunnel;

  Task<Result<uint64_t>> OpenTunnel(Address address);
  Task<Status> SendBytes(uint64_t tunnel_id, Bytes bytes);
  // Returns no bytes after a few seconds without any.
  Task<Result<Bytes>> ReceiveBytes(uint64_t tunnel_id);
  // Marks one direction as in use, which the caller must undo.
  Result<std::shared_ptr<Tunnel>> AcquireTunnel(uint64_t tunnel_id, bool Tunnel::* is_in_use);
  Task<> CloseIdleTunnels();

  Runtime& runtime_;
  std::function<bool(const Address&)> is_allowed_;
  std::map<uint64_t, std::shared_ptr<Tunnel>> tunnels_;  // By their random id.
  size_t connecting_count_ = 0;
  TaskScope idle_check_;
};

}  // namespace epochfs
