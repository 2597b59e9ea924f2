#include "map/reachability/event_loop_monitor.h"

#include "map/map_methods.h"
#include "map/reachability/link_probe.h"

namespace epochfs {
namespace {

constexpr Duration kTickInterval = 100ms;
constexpr Duration kMinEventLoopDelay = 30ms;
constexpr Duration kIdleTimeout = 5s;

}  // namespace

void EventLoopMonitor::RegisterProbeMethod(RpcServer& server) {
  server.SetProbeMethod(kProbeLink);
  server.Register(
      kProbeLink,
      [this](CallContext& context, pb::ProbeLinkRequest&) -> Task<Result<pb::ProbeLinkResponse>> {
        if (context.role == Role::kClient) runtime_.ReachTracePoint("map.client_probe_received");
        if (!context.payload.empty()) context.response_payload = {std::move(context.payload)};
        pb::ProbeLinkResponse response;
        response.set_uninterrupted_ms(std::min<Duration>(GetUninterruptedDuration(), 1h) / 1ms);
        co_return response;
      });
}

Duration EventLoopMonitor::GetUninterruptedDuration() {
  last_use_time_ = runtime_.GetTime();
  if (ticks_.empty()) ticks_.Spawn(RunTicks());
  return IsTickLate() ? 0s : std::max(last_use_time_ - delay_end_time_, 0ns);
}

bool EventLoopMonitor::IsAnswerLate(Duration round_trip, Duration peer_uninterrupted_duration) {
  return round_trip < std::min(peer_uninterrupted_duration, GetUninterruptedDuration()) &&
         round_trip >= kMinLateRoundTrip;
}

Task<> EventLoopMonitor::RunTicks() {
  delay_end_time_ = tick_time_ = runtime_.GetTime();
  while (tick_time_ < last_use_time_ + kIdleTimeout) {
    co_await runtime_.Sleep(kTickInterval);
    if (IsTickLate()) delay_end_time_ = runtime_.GetTime();
    tick_time_ = runtime_.GetTime();
  }
}

bool EventLoopMonitor::IsTickLate() const {
  return runtime_.GetTime() - tick_time_ >= kTickInterval + kMinEventLoopDelay;
}

}  // namespace epochfs
