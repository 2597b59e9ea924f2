#include "map/heartbeat_sender.h"

#include "base/log.h"

namespace epochfs {
namespace {

// Short, so that a new leader hears from every server well within its grace period.
constexpr Duration kHeartbeatTimeout = 1500ms;
constexpr Duration kMinInterval = 5ms;
constexpr Duration kRetryInterval = 100ms;

}  // namespace

Task<Status> HeartbeatSender::Run() {
  Runtime& runtime = client_.runtime();
  bool was_delivered = true;
  while (true) {
    should_send_soon_ = false;
    unreported_bytes_ = 0;
    const Result<pb::HeartbeatResponse> response =
        co_await client_.Call(kHeartbeat, build_request_(), kHeartbeatTimeout);
    if (HasErrorCode(response, ErrorCode::kBlocklisted))
      co_return std::unexpected(response.error());
    if (!response && was_delivered) LOG(kWarning, "{}", response.error().message);
    was_delivered = response.has_value();
    if (response) report_after_bytes_ = response->report_after_bytes();

    const TimePoint reply_time = runtime.GetTime();
    const Duration interval = response ? response->interval_ms() * 1ms : kRetryInterval;
    if (!should_send_soon_) co_await runtime.WaitUntil(send_requested_, reply_time + interval);
    const Duration elapsed = runtime.GetTime() - reply_time;
    if (elapsed < kMinInterval) co_await runtime.Sleep(kMinInterval - elapsed);
  }
}

void HeartbeatSender::ScheduleHeartbeat() {
  should_send_soon_ = true;
  send_requested_.NotifyAll();
}

}  // namespace epochfs
