// The serving side of RPC.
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
#include "runtime/sync.h"

namespace epochfs {

// One request's authenticated sender and payloads. Valid until its handler ends.
struct CallContext {
  Role role;
  InstanceId instance_id{};  // Verified against its ticket; 0 for an anonymous caller.
  Bytes payload;
  BytesList response_payload;  // Set by the handler.
  // Set by a handler that bounds the memory of its responses. It is held until the response is
  // sent, but only briefly, so that a caller that stops reading cannot block the others.
  Semaphore::Permit response_permit;
  // Becomes true when the caller times out, cancels the call or disconnects. No response is sent
  // then, so a handler that has waited can skip its remaining work.
  bool is_cancelled = false;
  // When the handler started, the last time slice had not emptied the request queue.
  bool is_server_overloaded = false;
  bool is_latency_bound = false;     // See runtime/busy_poll_policy.h.
  const KeyIdentity* key = nullptr;  // RpcServer always sets it.
  std::string_view peer_host;        // The source address of the connection, without its port.
  // RpcServer always sets it. The handler bounds these messages, which a connection buffers.
  std::function<void(std::string_view message)> send_partial_response;
};

// Requests are read ahead of their execution and queued, unless their method is urgent. The queue
// serves connections round-robin, each in arrival order, and yields to the event loop every few
// milliseconds. A request is dropped if its call is cancelled while it is queued.
//
// Handlers run concurrently. A started handler runs to its end even if its call is cancelled, so a
// long poll needs its own timeout. Destroying the server cancels the running handlers: declare it
// after the state that they use.
class RpcServer {
 public:
  // `keyring` must have Role::kServer.
  // `name` is the response to kPing.
  RpcServer(Runtime& runtime, Keyring keyring, std::string name = "");
  void set_name(std::string name) { name_ = std::move(name); }
  ~RpcServer();

  // `handler` has the signature Task<Result<Response>>(CallContext&, Request&). Both arguments
  // stay valid until its task ends.
  template <typename Request, typename Response, typename Handler>
  void Register(const Method<Request, Response>& method, Handler handler) {
    RegisterUntyped(
        method,
        [name = method.name, handler = std::move(handler)](
            CallContext& context, Bytes message) -> Task<Result<std::string>> {
          Request request;
          if (!request.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
            co_return MakeError(ErrorCode::kInvalidArgument, "malformed {} request of {} bytes",
                                name, message.size());
          }
          message = {};
          CO_ASSIGN_OR_RETURN(const Response response, co_await handler(context, request));
          co_return context.is_cancelled ? std::string() : response.SerializeAsString();
        });
  }

  // `get_key_state` judges each connection's key, unless that is the server key. Without it, only
  // shared keys are accepted.
  void SetKeyPolicy(std::function<KeyState(const KeyIdentity&)> get_key_state);
  // Closes the connections whose key the policy no longer accepts. None of their requests starts
  // after this call.
  void CloseRefusedConnections();

  // A connection that the limit on descriptors refuses may still make one call of `method`.
  void SetProbeMethod(const MethodInfo& method);
  // True if the limit on descriptors has refused a client in the last seconds.
  bool IsRefusingClients() const;
  // The same for one instance, which is therefore alive. True for all while no descriptor is free.
  bool IsRefusingInstance(InstanceId instance_id) const;

  // Returns up to `max_count` distinct source hosts of the open connections with `role`.
  std::vector<std::string> ListPeerHosts(Role role, size_t max_count) const;

  // Bounds the total size of the pending requests' payloads above `max_exempt_size`, except those
  // from Role::kServer. A connection is not read while its next payload does not fit. Call it
  // once, before the first connection.
  void LimitPayloadMemory(uint64_t capacity_bytes, size_t max_exempt_size);

  // Starts accepting connections and returns the bound address.
  Result<Address> Listen(const Address& address);

 private:
  using UntypedHandler = std::function<Task<Result<std::string>>(CallContext&, Bytes)>;
  void RegisterUntyped(const MethodInfo& method, UntypedHandler handler);

  class Impl;
  std::string name_;
  std::unique_ptr<Impl> impl_;
};

}  // namespace epochfs
