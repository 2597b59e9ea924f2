#include "metadata/namespace/directory_placement.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "base/metrics.h"
#include "metadata/peers/cross_shard_methods.h"

namespace epochfs {
namespace {

constexpr uint32_t kMaxSpreadDepth = 2;
constexpr Duration kLoadTimeConstant = 500ms;
constexpr double kMinBusyRequestsPerSecond = 500;
constexpr double kMinBusyRequestsPerSecondOfManyClients = 200;
constexpr double kMaxLoadToMeanRatio = 1.15;
constexpr Duration kSampleInterval = 500ms;
constexpr uint32_t kMaxSampleSize = 32;
// A slow shard's commit latency exceeds 1.5 times the median by this margin.
constexpr Duration kSlowLatencyMargin = 5ms;
// After a takeover, a shard has a backlog but no load figures yet. It counts as slow for this long.
constexpr Duration kTakeoverBacklogDuration = 3s;
constexpr Duration kTakeoverCommitLatency = 1s;

const Counter kOffloadCount("epochfs_directories_offloaded_total",
                            "New directories placed on another shard because of load.");

// The shards of a server share its event loop and its network. Returns the number of shards on
// this shard's server, relative to their mean number rounded down.
double GetLoadWeight(const ShardContext& context) {
  const ClusterMap& map = context.map();
  absl::flat_hash_map<std::string_view, int> shard_counts;
  for (const pb::ShardAssignment& shard : map.shards()) ++shard_counts[shard.active().name()];
  const size_t mean_count = map.shard_count() / shard_counts.size();
  return shard_counts[map.FindShard(context.shard_id)->active().name()] /
         static_cast<double>(mean_count);
}

}  // namespace

DirectoryPlacement::DirectoryPlacement(const ShardContext& context)
    : context_(context), spread_count_(ToInteger(context.shard_id)) {}

void DirectoryPlacement::HandleTakeover() {
  backlog_end_time_ = context_.runtime.GetDeadline(kTakeoverBacklogDuration);
  sampling_.Spawn(SamplePeerLoads());  // Its answers would be late behind the backlog.
}

Duration DirectoryPlacement::GetCommitLatency() const {
  const Duration latency = context_.store.GetCommitLatency();
  return context_.runtime.GetTime() < backlog_end_time_ ? std::max(latency, kTakeoverCommitLatency)
                                                        : latency;
}

void DirectoryPlacement::CountRequest() {
  ++request_count_;
  DecayLoad();
  requests_per_second_ += load_weight_ / ToSeconds(kLoadTimeConstant);
}

ShardId DirectoryPlacement::ChooseShard(uint32_t depth) {
  if (depth <= kMaxSpreadDepth) {
    return static_cast<ShardId>(spread_count_++ % context_.map().shard_count());
  }
  const double mean_load = GetMeanLoad();
  if (std::max(requests_per_second_, mean_load) <
      (has_many_clients_ ? kMinBusyRequestsPerSecondOfManyClients : kMinBusyRequestsPerSecond))
    return context_.shard_id;
  if (sampling_.empty()) {
    sampling_.Spawn([this]() -> Task<> {
      co_await SamplePeerLoads();
      co_await context_.runtime.Sleep(kSampleInterval);
    });
  }
  if (!is_slow_ && requests_per_second_ <= kMaxLoadToMeanRatio * mean_load)
    return context_.shard_id;
  kOffloadCount.Increment();
  return ChoosePeer(mean_load);
}

ShardId DirectoryPlacement::ChoosePartitionShard(int split_depth) {
  // Doubling the distance gives distinct shards to partitions that split at the same time.
  const uint32_t shard_count = context_.map().shard_count();
  const uint32_t distance = std::max((1U << split_depth) % shard_count, 1U);
  const auto preferred =
      static_cast<ShardId>((ToInteger(context_.shard_id) + distance) % shard_count);
  const double mean_load = GetMeanLoad();
  const auto peer = std::ranges::find(peer_loads_, preferred, &PeerLoad::shard_id);
  if (peer == peer_loads_.end() || CanTakeLoad(*peer, mean_load)) return preferred;
  const ShardId chosen = ChoosePeer(mean_load);
  return chosen == context_.shard_id ? preferred : chosen;
}

double DirectoryPlacement::GetMeanLoad() const {
  double total_load = requests_per_second_;
  int shard_count = is_slow_ ? 0 : 1;
  for (const PeerLoad& peer : peer_loads_) {
    total_load += peer.requests_per_second;
    if (peer.commit_latency <= max_normal_latency_) ++shard_count;
  }
  return total_load / shard_count;  // The shard with the median latency is never slow.
}

bool DirectoryPlacement::CanTakeLoad(const PeerLoad& peer, double mean_load) const {
  return peer.requests_per_second < mean_load && peer.commit_latency <= max_normal_latency_;
}

void DirectoryPlacement::ClassifyLatencies() {
  std::vector latencies{GetCommitLatency()};
  for (const PeerLoad& peer : peer_loads_) latencies.push_back(peer.commit_latency);
  const auto median = latencies.begin() + (std::ssize(latencies) - 1) / 2;
  std::ranges::nth_element(latencies, median);
  max_normal_latency_ = *median * 3 / 2 + kSlowLatencyMargin;
  is_slow_ = GetCommitLatency() > max_normal_latency_;
}

Task<Result<pb::GetShardLoadResponse>> DirectoryPlacement::GetShardLoad(
    CallContext& /*call*/, pb::GetShardLoadRequest& /*request*/) {
  DecayLoad();
  load_weight_ = GetLoadWeight(context_);
  pb::GetShardLoadResponse response;
  response.set_requests_per_second(requests_per_second_);
  response.set_commit_latency_ns(GetCommitLatency().count());
  co_return response;
}

void DirectoryPlacement::DecayLoad() {
  const TimePoint now = context_.runtime.GetTime();
  const Duration elapsed = now - std::exchange(load_time_, now);
  requests_per_second_ *= std::exp(-ToSeconds(elapsed) / ToSeconds(kLoadTimeConstant));
}

ShardId DirectoryPlacement::ChoosePeer(double mean_load) {
  ShardId chosen = context_.shard_id;
  uint64_t total_weight = 0;
  for (const PeerLoad& peer : peer_loads_) {
    if (!CanTakeLoad(peer, mean_load)) continue;
    const auto weight = static_cast<uint64_t>(std::ceil(mean_load - peer.requests_per_second));
    total_weight += weight;
    if (context_.runtime.GetRandom(total_weight) < weight) chosen = peer.shard_id;
  }
  return chosen;
}

Task<> DirectoryPlacement::SamplePeerLoads() {
  const uint32_t shard_count = context_.map().shard_count();
  load_weight_ = GetLoadWeight(context_);
  const uint64_t first_index = context_.runtime.GetRandom(shard_count);
  std::vector<PeerLoad> loads;
  const auto sample_peer = [&](ShardId shard_id) -> Task<> {
    const auto response = co_await CallPeerShard(context_, shard_id, kGetShardLoad,
                                                 pb::GetShardLoadRequest(), kSampleInterval);
    if (!response) co_return;
    loads.push_back(
        {shard_id, response->requests_per_second(), Duration(response->commit_latency_ns())});
  };
  TaskScope calls;
  for (uint32_t offset = 0; offset < std::min(shard_count, kMaxSampleSize); ++offset) {
    const auto shard_id = static_cast<ShardId>((first_index + offset) % shard_count);
    if (shard_id != context_.shard_id) calls.Spawn(sample_peer(shard_id));
  }
  co_await calls.Join();
  // An overloaded host loses its calls, and then needs the previous sample to shed load.
  if (2 * loads.size() >= peer_loads_.size()) peer_loads_ = std::move(loads);
  sample_expiry_time_ = context_.runtime.GetDeadline(2 * kSampleInterval);
  ClassifyLatencies();
}

bool DirectoryPlacement::HasRecentSample() const {
  return context_.runtime.GetTime() < sample_expiry_time_;
}

}  // namespace epochfs
