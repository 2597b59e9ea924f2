#include "map/heartbeat_sender.h"

#include "base/feature_level.h"
#include "base/log.h"
#include "runtime/disk.h"

namespace epochfs {
namespace {

// Short, so that a new leader hears from every server well within its grace period.
constexpr Duration kHeartbeatTimeout = 1500ms;
constexpr Duration kMinInterval = 5ms;
constexpr Duration kRetryInterval = 100ms;

void FillDiskReport(Runtime& runtime, pb::DiskReport& report) {
  LatencyMonitor& monitor = runtime.disk().monitor();
  report.set_stall_ms(monitor.GetStallDuration(runtime.GetTime()) / 1ms);
  report.set_mean_latency_ns(monitor.TakeMeanLatency().value_or(0ns).count());
}

}  // namespace

Task<Status> HeartbeatSender::Run() {
  Runtime& runtime = client_.runtime();
  bool was_delivered = true;
  Duration response_delay{};
  while (true) {
    should_send_soon_ = false;
    unreported_bytes_ = 0;
    pb::HeartbeatRequest request = build_request_();
    FillDiskReport(runtime, *request.mutable_disk());
    request.set_response_delay_ns(response_delay.count());
    request.set_feature_level(ToInteger(kHighestFeatureLevel));
    const TimePoint send_time = runtime.GetTime();
    const Result<pb::HeartbeatResponse> response =
        co_await client_.Call(kHeartbeat, std::move(request), kHeartbeatTimeout);
    if (HasErrorCode(response, ErrorCode::kBlocklisted))
      co_return std::unexpected(response.error());
    if (!response && was_delivered) LOG(kWarning, "{}", response.error().message);
    was_delivered = response.has_value();
    if (response) report_after_bytes_ = response->report_after_bytes();

    const TimePoint reply_time = runtime.GetTime();
    const Duration interval = response ? response->interval_ms() * 1ms : kRetryInterval;
    if (!should_send_soon_) co_await runtime.WaitUntil(send_requested_, reply_time + interval);
    const Duration elapsed = runtime.GetTime() - reply_time;
    response_delay = response ? reply_time - send_time + std::max(elapsed - interval, 0ns) : 0ns;
    if (elapsed < kMinInterval) co_await runtime.Sleep(kMinInterval - elapsed);
  }
}

void HeartbeatSender::ScheduleHeartbeat() {
  should_send_soon_ = true;
  send_requested_.NotifyAll();
}

}  // namespace epochfs
