#include "shard/journal/batch_pacer.h"

#include <algorithm>

namespace epochfs {
namespace {

// Keeps one stall from outweighing lasting slowness.
constexpr Duration kMaxSample = 100ms;
constexpr int kSmoothingBatchCount = 32;

void AddSample(Duration sample, Duration& mean) {
  mean += (std::min(sample, kMaxSample) - mean) / kSmoothingBatchCount;
}

}  // namespace

// Both means grow if the batches overload a host or a disk, which lowers their rate again.
bool BatchPacer::CanSend(TimePoint now, size_t in_flight_count) const {
  if (in_flight_count == 0) return true;
  const Duration interval = std::max({kMinInterval, mean_latency_ / 2, mean_service_time_ * 3 / 2});
  return in_flight_count < kMaxInFlightCount && now >= last_send_time_ + interval;
}

void BatchPacer::RecordAcknowledgement(Duration latency, Duration service_time) {
  AddSample(latency, mean_latency_);
  AddSample(service_time, mean_service_time_);
}

}  // namespace epochfs
