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

namespace epochfs {

// One request's authenticated sender and payloads. Valid until its handler ends.
struct CallContext {
  Role role;
  InstanceId instance_id{};  // Verified against its ticket; 0 for an anonymous caller.
  Bytes payload;
  BytesList response_payload;  // Set by the handler.
};

// Handlers run concurrently and start in arrival order per connection. A handler runs to its end
// even if its connection closes, so a long poll needs its own timeout. Destroying the server
// cancels the running handlers: declare it after the state that they use.
class RpcServer {
 public:
  // `keyring` must have Role::kServer.
  RpcServer(Runtime& runtime, Keyring keyring);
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
          co_return response.SerializeAsString();
        });
  }

  // Starts accepting connections and returns the bound address.
  Result<Address> Listen(const Address& address);

 private:
  using UntypedHandler = std::function<Task<Result<std::string>>(CallContext&, Bytes)>;
  void RegisterUntyped(const MethodInfo& method, UntypedHandler handler);

  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace epochfs
