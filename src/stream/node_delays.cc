#include "stream/node_delays.h"

#include <algorithm>
#include <cmath>

#include "map/cluster_map.h"

namespace epochfs {
namespace {

constexpr size_t kMaxReportedNodeCount = 32;
// Keeps one stall from outweighing lasting slowness.
constexpr Duration kMaxDelay = 30ms;
constexpr Duration kRefreshInterval = 100ms;
constexpr Duration kHalfLife = 3s;
// A report has the weight 1.
constexpr double kMinWeight = 0.02;
constexpr double kMaxWeight = 32;
constexpr double kPriorWeight = 1;
// A slow node's delay exceeds the median by this factor, plus this margin.
constexpr double kSlowDelayFactor = 1.5;
constexpr double kSlowDelayMarginUs = 300;

}  // namespace

void NodeDelaySamples::AddSample(NodeId node_id, Duration delay) {
  if (sums_.size() == kMaxReportedNodeCount && !sums_.contains(node_id)) return;
  Sum& sum = sums_[node_id];
  sum.total_delay += std::min(delay, kMaxDelay);
  ++sum.sample_count;
}

void NodeDelaySamples::MoveToReport(NodeDelayReport& report) {
  for (const auto& [node_id, sum] : sums_) {
    pb::NodeDelay& entry = *report.Add();
    entry.set_node_id(ToInteger(node_id));
    entry.set_delay_us(sum.total_delay / sum.sample_count / 1us);
  }
  sums_.clear();
}

void NodeDelayTable::WeightedMean::Merge(const WeightedMean& other) {
  weight += other.weight;
  delay_us += (other.delay_us - delay_us) * other.weight / weight;
}

void NodeDelayTable::AddReport(const ClusterMap& map, const NodeDelayReport& report,
                               TimePoint now) {
  RefreshIfDue(map, now);
  for (const pb::NodeDelay& entry : report) {
    const NodeId node_id{entry.node_id()};
    if (map.FindNode(node_id) == nullptr) continue;
    WeightedMean& mean = means_[node_id];
    mean.Merge({.delay_us = std::min<double>(entry.delay_us(), kMaxDelay / 1.0us), .weight = 1});
    mean.weight = std::min(mean.weight, kMaxWeight);
  }
}

std::span<const NodeId> NodeDelayTable::GetSlowNodes(const ClusterMap& map, TimePoint now) {
  RefreshIfDue(map, now);
  return slow_nodes_;
}

Duration NodeDelayTable::GetTotalDelay(const ClusterMap& map, std::span<const NodeId> node_ids,
                                       TimePoint now) {
  RefreshIfDue(map, now);
  double total_us = 0;
  for (const NodeId node_id : node_ids) {
    if (const auto entry = estimates_us_.find(node_id); entry != estimates_us_.end())
      total_us += entry->second;
  }
  return std::chrono::duration_cast<Duration>(total_us * 1us);
}

void NodeDelayTable::RefreshIfDue(const ClusterMap& map, TimePoint now) {
  if (now < refresh_time_ + kRefreshInterval) return;
  const double decay = std::exp2(-ToSeconds(now - refresh_time_) / ToSeconds(kHalfLife));
  refresh_time_ = now;
  for (auto& [node_id, mean] : means_) mean.weight *= decay;
  absl::erase_if(means_, [&](const auto& entry) {
    return entry.second.weight < kMinWeight || map.FindNode(entry.first) == nullptr;
  });
  EstimateDelays(map);
}

void NodeDelayTable::EstimateDelays(const ClusterMap& map) {
  slow_nodes_.clear();
  if (means_.empty()) return estimates_us_.clear();
  std::vector<double> delays_us;
  absl::flat_hash_map<std::string_view, WeightedMean> domain_means;
  for (const auto& [node_id, mean] : means_) {
    delays_us.push_back(mean.delay_us);
    domain_means[map.FindNode(node_id)->failure_domain()].Merge(mean);
  }
  const auto median = delays_us.begin() + (std::ssize(delays_us) - 1) / 2;
  std::ranges::nth_element(delays_us, median);

  std::vector<std::pair<double, NodeId>> candidates;
  for (const auto& [node_id, node] : map.nodes()) {
    WeightedMean estimate{.delay_us = *median, .weight = kPriorWeight};
    estimate.Merge(domain_means[node.failure_domain()]);
    estimate.weight = kPriorWeight;
    if (const auto mean = means_.find(node_id); mean != means_.end()) estimate.Merge(mean->second);
    estimates_us_[node_id] = estimate.delay_us;
    if (estimate.delay_us > *median * kSlowDelayFactor + kSlowDelayMarginUs) {
      candidates.emplace_back(estimate.delay_us, node_id);
    }
  }
  std::ranges::sort(candidates, std::greater{});
  candidates.resize(std::min(candidates.size(), map.nodes().size() / 3));
  for (const auto& [delay_us, node_id] : candidates) slow_nodes_.push_back(node_id);
  std::ranges::sort(slow_nodes_);
}

}  // namespace epochfs
