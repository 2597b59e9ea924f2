#include "map/server/probe.h"

#include "map/map_methods.h"
#include "rpc/ping_method.h"

namespace epochfs {
namespace {

constexpr Duration kWitnessTimeout = 2s;

}  // namespace

Task<Status> PingServer(RpcClient rpc, Address address, std::string name, Duration timeout) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await rpc.Call(kPing, address, {}, {.timeout = timeout}));
  if (name.empty() || response.value() == name) co_return {};
  co_return MakeError(ErrorCode::kConnectionRefused, "address={} is served by {}, not by {}",
                      address, response.value(), name);
}

Task<Reachability> PingServerIndirectly(RpcClient rpc, std::vector<Address> witness_addresses,
                                        Address address) {
  pb::ProbeServerRequest request;
  request.set_address(std::move(address));
  Reachability result = Reachability::kUnreachable;
  Event answered;
  const auto call_witness = [&](const Address& witness_address) -> Task<> {
    const auto response =
        co_await rpc.Call(kProbeServer, witness_address, request, {.timeout = kWitnessTimeout});
    if (answered.is_set() || HasErrorCode(response, ErrorCode::kConnectionRefused)) co_return;
    result = Reachability::kUnknown;
    if (!response) co_return;
    result = response->is_reachable() ? Reachability::kReachable : Reachability::kUnreachable;
    answered.Set();
  };
  TaskScope calls;
  for (const Address& witness_address : witness_addresses)
    calls.Spawn(call_witness(witness_address));
  co_await RunUntil(calls.Join(), answered.Wait());
  co_return result;
}

}  // namespace epochfs
