// The calling side of RPC. There are only requests and responses: a server notifies a client by
// answering a long poll, or by sending partial responses to it.
#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <memory>

#include "base/bytes.h"
#include "base/result.h"
#include "rpc/keyring.h"
#include "rpc/method.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace epochfs {

// Each lane has its own connection to a server, so bulk data does not delay small requests.
enum class Lane : uint8_t { kControl, kData };
inline constexpr size_t kLaneCount = 2;
// Beyond this count, a new connection replaces the least recently used idle one.
inline constexpr size_t kMaxConnectionCountPerLane = 2048;
// A busy client of 600 nodes calls each twice a minute, and a new connection costs two round trips.
inline constexpr Duration kIdleConnectionTimeout = 4min;

struct CallOptions {
  Duration timeout = 5s;  // Includes connecting.
  Lane lane = Lane::kControl;
  BytesList payload;                    // Sent after the message, outside protobuf.
  std::optional<uint32_t> payload_crc;  // The CRC32C of `payload`, if the caller has it.
  Bytes* response_payload = nullptr;    // If set, receives the response's payload.
  // Restarts the timeout for as long as the server answers pings. For requests whose repetition
  // would lengthen the queue that delays them.
  bool should_wait_while_responsive = false;
  // While this call is pending, a connection that misses a probe stays open until a new one is
  // established or refused. If only responses are delayed, it still delivers requests.
  bool should_retain_connection = false;
  // Gets the message of each partial response, in order and in the caller's task. It excludes
  // should_wait_while_responsive.
  std::function<void(const Bytes&)> on_partial_response;
};

// A lazy, bounded pool of authenticated connections, shared by all instances on one event loop.
// It must outlive its calls. Frames queued in one loop iteration leave in one system call.
// Requests of one priority on one (address, lane) start at the server in call order while the
// connection lasts. A call that times out or is cancelled may or may not be executed.
class ConnectionPool {
 public:
  ConnectionPool(Runtime& runtime, Keyring keyring);
  ~ConnectionPool();

  Runtime& runtime() const;
  const Keyring& keyring() const;

  // Returns the age of the oldest pending call on Lane::kData, which has no long polls, or 0.
  Duration GetDataCallDelay() const;
  // True if a server on Lane::kData has recently missed a probe. An overloaded one answers probes.
  bool HasUnresponsiveDataServer() const;

  // Makes later connections to `address` tunnels through the server at `relay_address`, or direct
  // if that is empty. A change between the two kinds fails the pending calls with kUnavailable.
  void SetRelay(const Address& address, Address relay_address);

  // See RpcClient::Call.
  Task<Status> Call(const Identity& identity, const MethodInfo& method, const Address& address,
                    const google::protobuf::MessageLite& request,
                    google::protobuf::MessageLite& response, CallOptions options);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// Makes calls on behalf of one instance. An empty identity is anonymous (instance id 0).
class RpcClient {
 public:
  explicit RpcClient(ConnectionPool& pool, Identity identity = {})
      : pool_(pool), identity_(std::move(identity)) {}

  ConnectionPool& pool() const { return pool_; }
  Runtime& runtime() const { return pool_.runtime(); }
  const Identity& identity() const { return identity_; }
  InstanceId instance_id() const { return identity_.instance_id; }

  // Sends `request` once; never retries. `address` and `request` are not used after the first
  // suspension. Fails with the handler's error, kTimeout, kConnectionRefused, kUnavailable (the
  // connection broke), kUnauthenticated, kBlocklisted (the key is revoked) or kNotPermitted.
  template <typename Request, typename Response>
  Task<Result<Response>> Call(const Method<Request, Response>& method, const Address& address,
                              const Request& request, CallOptions options = {}) const {
    Response response;
    CO_RETURN_IF_ERROR(
        co_await pool_.Call(identity_, method, address, request, response, std::move(options)));
    co_return response;
  }

 private:
  ConnectionPool& pool_;
  Identity identity_;
};

}  // namespace epochfs
