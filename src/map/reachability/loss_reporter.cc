#include "map/reachability/loss_reporter.h"

#include <algorithm>

#include "map/reachability/link_probe.h"

namespace epochfs {
namespace {

constexpr int kMinSlowCallCount = 3;
constexpr Duration kMaxSlowCallGap = 10s;
// The time between two measurements doubles while they follow one another at once.
constexpr Duration kMinMeasurementInterval = 2s;
constexpr Duration kMaxMeasurementInterval = 32s;
constexpr Duration kProbeInterval = 20ms;
constexpr uint32_t kMinProbeCount = 15;
constexpr uint32_t kMaxProbeCount = 10 * kLateProbeCountLimit;

}  // namespace

void LossReporter::RecordCall(ShardId shard_id, TimePoint start_time) {
  const TimePoint now = rpc_.runtime().GetTime();
  if (now - start_time < kMinLateRoundTrip) return;
  const pb::ShardAssignment* shard = map_.FindShard(shard_id);
  if (shard == nullptr) return;
  Link& link = links_[shard->active().name()];
  if (start_time < link.slow_call_end_time) return;
  const bool has_gap = std::exchange(link.slow_call_end_time, now) + kMaxSlowCallGap < now;
  link.slow_call_count = has_gap ? 1 : std::min(link.slow_call_count + 1, kMinSlowCallCount);
  if (link.slow_call_count < kMinSlowCallCount || !link.task.empty() ||
      now < measurement_time_ + measurement_interval_) {
    return;
  }
  const bool has_paused = std::exchange(measurement_time_, now) + 2 * kMaxMeasurementInterval < now;
  measurement_interval_ = has_paused ? kMinMeasurementInterval
                                     : std::min(2 * measurement_interval_, kMaxMeasurementInterval);
  link.slow_call_count = 0;
  link.task.Spawn(ReportPacketLoss(shard->active().name(), shard->active().address()));
}

Task<> LossReporter::ReportPacketLoss(std::string server_name, Address address) {
  const Address collector_address = silence_reporter_.ChooseOtherServer(server_name);
  if (collector_address.empty() || !co_await rpc_.Call(kAdmitLossMeasurement, address, {}) ||
      !co_await HasPacketLoss(server_name) ||
      co_await CountLateProbes(collector_address, kMaxProbeCount) != 0) {
    co_return;
  }
  LOG(kWarning, "the link to metadata server {} loses packets", server_name);
  pb::ReportSilentServerRequest request;
  request.set_server_name(server_name);
  request.set_is_about_packet_loss(true);
  while (co_await silence_reporter_.SendReport(collector_address, request) &&
         !request.has_answered()) {
    co_await rpc_.runtime().Sleep(kLossReportInterval);
    // One measurement can miss the loss by chance.
    request.set_has_answered(!co_await HasPacketLoss(server_name) &&
                             !co_await HasPacketLoss(server_name));
  }
}

Task<bool> LossReporter::HasPacketLoss(std::string server_name) {
  const auto server = map_.metadata_servers().find(server_name);
  if (server == map_.metadata_servers().end() || !server->second.is_up()) co_return false;
  co_return co_await CountLateProbes(server->second.address(), kMinProbeCount) ==
      kLateProbeCountLimit;
}

Task<std::optional<uint32_t>> LossReporter::CountLateProbes(Address address,
                                                            uint32_t min_probe_count) {
  // On the connection of the calls, a large response could delay a probe.
  ConnectionPool pool(rpc_.runtime(), rpc_.pool().keyring());
  if (!co_await SendTimedProbe(pool, address, event_loop_)) co_return std::nullopt;
  uint32_t late_count = 0;
  for (uint32_t count = 0; count < (late_count == 0 ? min_probe_count : kMaxProbeCount) &&
                           late_count < kLateProbeCountLimit;
       ++count) {
    co_await rpc_.runtime().Sleep(kProbeInterval);
    const std::optional<bool> is_late = co_await SendTimedProbe(pool, address, event_loop_);
    if (!is_late) co_return std::nullopt;
    late_count += *is_late ? 1 : 0;
  }
  co_return late_count;
}

}  // namespace epochfs
