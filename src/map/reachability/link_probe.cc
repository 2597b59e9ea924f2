#include "map/reachability/link_probe.h"

#include "map/map_methods.h"

namespace epochfs {

void ProbeSamples::RemoveOldSamples(TimePoint now) {
  while (!samples_.empty() && now - samples_.front().time > kLifetime) samples_.pop_front();
}

uint32_t ProbeSamples::CountLateProbes() const {
  return std::ranges::count(samples_, true, &Sample::is_late);
}

CallOptions MakeProbeOptions() {
  constexpr size_t kPaddingBytes = 9000;
  return {.timeout = kProbeAttemptTimeout,
          .payload = {Bytes::FromString(std::string(kPaddingBytes, 0))}};
}

Task<std::optional<ProbeAnswer>> SendLinkProbe(ConnectionPool& pool, Address address,
                                               CallOptions options) {
  const RpcClient rpc(pool);
  const auto response = co_await rpc.Call(kProbeLink, address, {}, std::move(options));
  if (response) co_return ProbeAnswer{.uninterrupted_duration = response->uninterrupted_ms() * 1ms};
  if (IsTransientError(response.error().code)) co_return std::nullopt;
  co_return ProbeAnswer{};
}

Task<std::optional<bool>> SendTimedProbe(ConnectionPool& pool, Address address,
                                         EventLoopMonitor& event_loop) {
  const TimePoint start_time = pool.runtime().GetTime();
  const auto response =
      co_await RpcClient(pool).Call(kProbeLink, address, {}, {.timeout = kProbeAttemptTimeout});
  if (!response) co_return std::nullopt;
  co_return event_loop.IsAnswerLate(pool.runtime().GetTime() - start_time,
                                    response->uninterrupted_ms() * 1ms);
}

Task<ProbeAnswer> ProbeUntilAnswered(ConnectionPool& pool, ProbeSender send_probe,
                                     std::function<Duration()> take_retry_delay) {
  Runtime& runtime = pool.runtime();
  std::optional<ProbeAnswer> answer;
  Condition answered;
  const auto make_attempt = [&](bool needs_new_connection) -> Task<> {
    std::optional<ConnectionPool> new_pool;
    if (needs_new_connection) new_pool.emplace(runtime, pool.keyring());
    const std::optional<ProbeAnswer> result = co_await send_probe(new_pool ? *new_pool : pool);
    if (!result || answer) co_return;
    answer = result;
    answer->is_from_new_connection = needs_new_connection;
    answered.NotifyAll();
  };
  TaskScope attempts;
  for (bool is_retry = false; !answer; is_retry = true) {
    attempts.Spawn(make_attempt(is_retry));
    if (!answer) co_await runtime.WaitUntil(answered, runtime.GetDeadline(take_retry_delay()));
  }
  co_return *answer;
}

}  // namespace epochfs
