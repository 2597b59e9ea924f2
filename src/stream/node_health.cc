#include "stream/node_health.h"

#include <algorithm>

namespace epochfs {
namespace {

// Keeps the requests that waited through an outage from inflating later timeouts. The limit grows
// with the mean, which can therefore follow a lasting overload.
constexpr Duration kMaxLatencySample = 1s;
constexpr double kRetriesPerSuccess = 0.1;
constexpr double kRetriesPerSecond = 20;
// Longer than the map service needs to mark a failed node down.
constexpr Duration kSuspicionDuration = 5s;

}  // namespace

void LatencyEstimator::AddSample(Duration latency) {
  latency = std::min(latency, std::max(kMaxLatencySample, 2 * mean_));
  deviation_ += (std::chrono::abs(latency - mean_) - deviation_) / 8;
  mean_ += (latency - mean_) / 8;
}

Duration LatencyEstimator::GetTimeout(Duration minimum) const {
  return std::max(minimum, 2 * mean_ + 4 * deviation_);
}

void SlowReplicaDetector::AddSample(size_t replica_index, TimePoint start_time,
                                    TimePoint end_time) {
  if (policy_.max_segment_count == 0) return;
  latency_sums_[replica_index] += end_time - start_time;
  ++sample_counts_[replica_index];
  window_start_time_ = std::min(window_start_time_, start_time);
  if (end_time - window_start_time_ < policy_.min_window_duration ||
      std::ranges::min(sample_counts_) < policy_.min_sample_count) {
    return;
  }
  std::array<Duration, kReplicaCount> means{};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    means[index] = latency_sums_[index] / sample_counts_[index];
  }
  const auto [fastest, slowest] = std::ranges::minmax(means);
  *this = SlowReplicaDetector(policy_);
  has_slow_replica_ = slowest > fastest * 3 / 2 + policy_.margin;
}

void RetryBudget::RecordSuccess() { balance_ = std::min(kCapacity, balance_ + kRetriesPerSuccess); }

bool RetryBudget::TryConsume(TimePoint now) {
  balance_ = std::min(kCapacity, balance_ + ToSeconds(now - refill_time_) * kRetriesPerSecond);
  refill_time_ = now;
  if (balance_ < 1) return false;
  balance_ -= 1;
  return true;
}

void SuspectNodes::Add(NodeId node_id, TimePoint now) {
  absl::erase_if(expiry_times_, [now](const auto& entry) { return entry.second <= now; });
  expiry_times_[node_id] = now + kSuspicionDuration;
}

bool SuspectNodes::Contains(NodeId node_id, TimePoint now) const {
  const auto position = expiry_times_.find(node_id);
  return position != expiry_times_.end() && now < position->second;
}

std::vector<NodeId> SuspectNodes::GetNodes(TimePoint now) const {
  std::vector<NodeId> nodes;
  for (const auto& [node_id, expiry_time] : expiry_times_) {
    if (now < expiry_time) nodes.push_back(node_id);
  }
  return nodes;
}

}  // namespace epochfs
