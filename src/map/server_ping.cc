#include "map/server_ping.h"

#include "map/map_methods.h"
#include "rpc/ping_method.h"

namespace epochfs {

Task<Status> PingServer(RpcClient rpc, Address address, std::string name, Duration timeout) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await rpc.Call(kPing, address, {}, {.timeout = timeout}));
  if (name.empty() || response.value() == name) co_return {};
  co_return MakeError(ErrorCode::kConnectionRefused, "address={} is served by {}, not by {}",
                      address, response.value(), name);
}

void RegisterProbeMethod(RpcServer& server, const RpcClient& rpc) {
  server.Register(kProbeServer,
                  [rpc](CallContext&,
                        pb::ProbeServerRequest& request) -> Task<Result<pb::ProbeServerResponse>> {
                    const Status status = co_await PingServer(rpc, request.address());
                    pb::ProbeServerResponse response;
                    response.set_is_reachable(status.has_value());
                    co_return response;
                  });
}

}  // namespace epochfs
