#include "metadata/namespace/split_policy.h"

#include <sys/stat.h>

#include <bit>
#include <map>
#include <ranges>

#include "metadata/tables/directory_table.h"
#include "protocol/directory_partition.h"

namespace epochfs {
namespace {

constexpr size_t kMaxSampleCount = 2048;
constexpr size_t kMaxCandidateCount = 8;
// Fewer clients lose more with CAPABILITY_COMPLETE than they gain from a second shard.
constexpr size_t kMinClientCount = 4;
// A split waits for the slowest holder of a grant, so it is cheapest before a burst's peak. This
// many writers indicate such a job. See journal/early-splits.md.
constexpr size_t kMinWriterCount = 32;
constexpr size_t kMinClientCountForEarlyBalance = 12;  // At one shard, in one window.
// DirectoryPlacement balances the shards around a partition below these ratios to their mean load.
constexpr double kMinPartitionLoadRatio = 0.5;
constexpr double kMinShardLoadRatio = 1.3;
constexpr size_t kMinRequestedNameCount = 16;
constexpr size_t kStoredSampleCount = 512;

// Returns the median of `keys` if it divides them no worse than one to three.
std::optional<uint64_t> FindCut(std::vector<uint64_t> keys, size_t min_distinct_count) {
  if (std::set(keys.begin(), keys.end()).size() < min_distinct_count) return std::nullopt;
  std::ranges::sort(keys);
  const uint64_t median = keys[keys.size() / 2];
  const size_t lower_count = std::ranges::lower_bound(keys, median) - keys.begin();
  return 4 * lower_count >= keys.size() ? std::optional(median) : std::nullopt;
}

bool HoldsKey(const pb::StoredInode& partition, uint64_t key) {
  return (partition.splits().empty() || key < partition.splits().rbegin()->min_key()) &&
         (!partition.has_partition() || IsInKeyRange(partition.partition(), key));
}

}  // namespace

void SplitPolicy::CountRequest(InstanceId client_id, uint64_t partition, std::string_view name,
                               bool is_file_change) {
  placement_.CountRequest();
  if ((++request_count_ & (sample_stride_ - 1)) != 0 || context_.map().shard_count() == 1) return;
  samples_.push_back({client_id, InodeId{partition},
                      name.empty() ? std::nullopt : std::optional(ComputeRoutingKey(name)),
                      is_file_change});
  if (samples_.size() == kMaxSampleCount) {
    for (size_t index = 0; index < kMaxSampleCount / 2; ++index)
      samples_[index] = samples_[(2 * index) + 1];
    samples_.resize(kMaxSampleCount / 2);
    sample_stride_ *= 2;
  }
  if (evaluation_.empty()) evaluation_.Spawn(EvaluateWindows());
}

Task<> SplitPolicy::EvaluateWindows() {
  std::map<InodeId, Overload> overloads;
  placement_.TakeRequestCount();  // Starts the first window.
  for (TimePoint start_time = context_.runtime.GetTime();
       !samples_.empty() || !overloads.empty();) {
    co_await context_.runtime.Sleep(context_.split_options.window);
    const TimePoint now = context_.runtime.GetTime();
    const double window_seconds = ToSeconds(now - std::exchange(start_time, now));
    const double rate_per_sample =
        static_cast<double>(std::exchange(sample_stride_, 1)) / window_seconds;
    const double shard_rate = static_cast<double>(placement_.TakeRequestCount()) / window_seconds;
    request_count_ = 0;
    placement_.set_has_many_clients(HasClients(samples_, kMinClientCountForEarlyBalance));
    std::map<InodeId, std::vector<Sample>> groups;
    for (const Sample& sample : std::exchange(samples_, {}))
      groups[sample.partition].push_back(sample);
    std::set<std::pair<size_t, InodeId>, std::greater<>> ranking;
    for (const auto& [partition, samples] : groups) ranking.emplace(samples.size(), partition);

    std::map<InodeId, Overload> previous_overloads = std::exchange(overloads, {});
    for (const auto& [sample_count, partition] : ranking | std::views::take(kMaxCandidateCount)) {
      const std::span samples(groups[partition]);
      const double rate = rate_per_sample * static_cast<double>(sample_count);
      bool is_busy = false;
      if (co_await IsOverloading(samples, rate, shard_rate)) {
        Overload& overload = overloads[partition] = std::move(previous_overloads[partition]);
        is_busy = ExtendOverload(overload, samples, rate);
      }
      if (splitter_.is_busy() || !inodes_.link_state().is_backfilled) continue;
      const Status status = co_await SplitIfNeeded(partition, samples, is_busy);
      if (!status) LOG(kError, "cannot read inode={}: {}", partition, status.error().message);
      if (splitter_.is_busy()) overloads.erase(partition);  // Its load is about to halve.
    }
  }
}

bool SplitPolicy::HasClients(std::span<const Sample> samples, size_t min_client_count) {
  std::set<InstanceId> client_ids;
  return std::ranges::any_of(samples, [&](const Sample& sample) {
    client_ids.insert(sample.client_id);
    return client_ids.size() >= min_client_count;
  });
}

Task<bool> SplitPolicy::IsOverloading(std::span<const Sample> samples, double requests_per_second,
                                      double shard_requests_per_second) {
  const DirectorySplitOptions& options = context_.split_options;
  const bool has_changes = std::ranges::any_of(samples, &Sample::is_file_change);
  if (requests_per_second < options.min_requests_per_second &&
      (!has_changes || requests_per_second < options.min_shared_requests_per_second)) {
    co_return false;
  }
  if (!HasClients(samples, kMinClientCount)) co_return false;
  if (requests_per_second >= options.min_requests_per_second || !placement_.HasRecentSample())
    co_await placement_.SamplePeerLoads();
  const double mean_load = placement_.GetMeanLoad();
  // For about a second after a split, the moving average includes the load that has moved away.
  const double shard_load = std::min(placement_.requests_per_second(), shard_requests_per_second);
  co_return (requests_per_second > (kMinPartitionLoadRatio * mean_load)) &&
      (shard_load > (kMinShardLoadRatio * mean_load));
}

bool SplitPolicy::ExtendOverload(Overload& overload, std::span<const Sample> samples,
                                 double requests_per_second) const {
  const bool is_first_window = overload.high_rate_count == 0 && overload.writer_ids.empty();
  const bool is_high = requests_per_second >= context_.split_options.min_requests_per_second;
  overload.high_rate_count = is_high ? overload.high_rate_count + 1 : 0;
  for (const Sample& sample : samples) {
    if (sample.is_file_change && overload.writer_ids.size() < kMinWriterCount)
      overload.writer_ids.insert(sample.client_id);
  }
  return overload.high_rate_count >= 2 ||
         (overload.writer_ids.size() == kMinWriterCount && (is_high || !is_first_window));
}

Task<Status> SplitPolicy::SplitIfNeeded(InodeId partition_id, std::span<const Sample> samples,
                                        bool is_busy) {
  std::optional<uint64_t> min_key;
  int split_depth = 0;
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const auto inode, inodes_.Find(transaction, partition_id, LockMode::kNone));
    if (!inode || !S_ISDIR(inode->attributes().mode())) return {};
    split_depth = static_cast<int>(inode->partition().split_depth()) + inode->splits_size();
    if (std::cmp_greater(split_depth, std::bit_width(context_.map().shard_count() - 1)) ||
        (inode->has_partition() && inode->partition().received_cookie() < kMaxCookie)) {
      return {};
    }
    std::vector<uint64_t> keys;
    size_t listing_sample_count = 0;
    if (is_busy) {
      for (const Sample& sample : samples) {
        if (!sample.routing_key) {
          ++listing_sample_count;
        } else if (HoldsKey(*inode, *sample.routing_key)) {
          keys.push_back(*sample.routing_key);
        }
      }
      min_key = FindCut(std::exchange(keys, {}), kMinRequestedNameCount);
    }
    if (min_key || (2 * listing_sample_count <= samples.size() &&
                    inode->entry_count() < context_.split_options.max_entry_count)) {
      return {};
    }
    RETURN_IF_ERROR(ScanEntries(
        transaction, partition_id, /*cookie=*/0, kStoredSampleCount,
        [&](const EntryView& entry) { keys.push_back(ComputeRoutingKey(entry.name)); }));
    min_key = FindCut(std::move(keys), /*min_distinct_count=*/2);
    return {};
  }));
  if (min_key)
    splitter_.StartSplit(partition_id, *min_key, placement_.ChoosePartitionShard(split_depth));
  co_return {};
}

}  // namespace epochfs
