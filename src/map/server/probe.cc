#include "map/server/probe.h"

#include "map/map_methods.h"

namespace epochfs {
namespace {

constexpr Duration kWitnessTimeout = 2s;
// A map server answers within this time for a server that is only late.
constexpr Duration kFallbackDelay = 80ms;

}  // namespace

Task<Reachability> PingServerIndirectly(RpcClient rpc, Witnesses witnesses, Address address) {
  pb::ProbeServerRequest request;
  request.set_address(std::move(address));
  Reachability result = Reachability::kUnreachable;
  Event answered;
  const auto call_map_server = [&](const Address& witness_address) -> Task<> {
    const auto response =
        co_await rpc.Call(kProbeServer, witness_address, request, {.timeout = kWitnessTimeout});
    if (answered.is_set() || HasErrorCode(response, ErrorCode::kConnectionRefused)) co_return;
    result = Reachability::kUnknown;
    if (!response) co_return;
    result = response->is_reachable() ? Reachability::kReachable : Reachability::kUnreachable;
    answered.Set();
  };
  bool has_fallback_answered = false;
  const auto call_fallback = [&](const Address& witness_address) -> Task<> {
    co_await rpc.runtime().Sleep(kFallbackDelay);
    const auto response =
        co_await rpc.Call(kProbeServer, witness_address, request, {.timeout = kWitnessTimeout});
    if (answered.is_set() || !response || std::exchange(has_fallback_answered, true) ||
        response->is_reachable()) {
      co_return;
    }
    rpc.runtime().ReachTracePoint("map.silence_confirmed_by_fallback");
    result = Reachability::kUnreachable;
    answered.Set();
  };
  TaskScope map_calls;
  TaskScope fallback_calls;
  for (const Address& witness_address : witnesses.map_addresses)
    map_calls.Spawn(call_map_server(witness_address));
  for (const Address& witness_address : witnesses.fallback_addresses)
    fallback_calls.Spawn(call_fallback(witness_address));
  co_await RunUntil(map_calls.Join(), answered.Wait());
  if (result != Reachability::kUnknown) co_return result;
  // Without a route to the map servers, their calls fail before a fallback witness can answer.
  co_await RunUntil(fallback_calls.Join(), answered.Wait());
  co_return has_fallback_answered && !answered.is_set() ? Reachability::kReachable : result;
}

}  // namespace epochfs
