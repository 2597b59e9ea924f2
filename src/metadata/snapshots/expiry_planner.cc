#include "metadata/snapshots/expiry_planner.h"

#include <absl/container/btree_map.h>

#include "map/map_methods.h"
#include "map/server/placement/placement_rules.h"
#include "map/server/usage_tracker.h"
#include "metadata/peers/cut_methods.h"

namespace epochfs {
namespace {

using Request = pb::EstimateReleaseRequest;

constexpr Duration kRequestTimeout = 10s;
constexpr size_t kSharedSegmentsPerRequest = 256;
// A node's flag clears once it has lost this part of its file data.
constexpr uint64_t kNodeHysteresisDivisor = 32;
// That of the metadata pool clears after 1/800 to 1/100 of the capacity, by the size of the nodes.
constexpr uint64_t kMetadataHysteresisDivisor = 256;

// While a node is down, the pools count it as full.
bool IsAnyNodeAwaited(const ClusterMap& map) {
  return std::ranges::any_of(map.nodes(), [](const auto& entry) {
    const pb::NodeInfo& node = entry.second;
    return !node.is_up() && !node.is_lost() && node.membership() == pb::NodeInfo::IN;
  });
}

// Sums what the shards would free, until that reaches `excess_bytes`. A shard that does not answer
// adds nothing.
class ReleaseSurvey {
 public:
  ReleaseSurvey(const ShardContext& shard, std::span<const uint64_t> expirable_ids,
                uint64_t excess_bytes)
      : shard_(shard), excess_bytes_(excess_bytes) {
    request_.mutable_expirable_ids()->Assign(expirable_ids.begin(), expirable_ids.end());
  }

  Task<> AddSource(Request::Source source) {
    Request request = request_;
    request.set_source(source);
    TaskScope scans;
    for (uint32_t index = 0; index < shard_.map().shard_count(); ++index)
      scans.Spawn(AddPages(ShardId{index}, request));
    co_await scans.Join();
  }

  // Asks the authorities about the segments that the other sources have released.
  Task<> AddSharedSegments() {
    const absl::btree_map<SegmentId, uint32_t> token_counts = std::exchange(token_counts_, {});
    for (auto entry = token_counts.begin(); entry != token_counts.end();) {
      Request request = request_;
      request.set_source(Request::SHARED_SEGMENTS);
      const ShardId authority = GetAuthority(entry->first);
      for (; entry != token_counts.end() && GetAuthority(entry->first) == authority &&
             request.token_counts().size() < kSharedSegmentsPerRequest;
           ++entry) {
        (*request.mutable_token_counts())[ToInteger(entry->first)] = entry->second;
      }
      co_await AddPages(authority, std::move(request));
    }
  }

  std::optional<uint64_t> ChooseSnapshot() const {
    if (total_bytes_ < excess_bytes_) return std::nullopt;
    // At least one has the mean.
    return std::ranges::find_if(freed_bytes_,
                                [&](const auto& entry) {
                                  return entry.second >= excess_bytes_ / freed_bytes_.size();
                                })
        ->first;
  }

 private:
  Task<> AddPages(ShardId shard_id, Request request) {
    while (total_bytes_ < excess_bytes_) {
      const auto response =
          co_await CallPeerShard(shard_, shard_id, kEstimateRelease, request, kRequestTimeout);
      if (!response) {
        LOG(kWarning, "shard={} cannot tell what its snapshots retain: {}", shard_id,
            response.error().message);
        co_return;
      }
      for (const auto& [snapshot_id, byte_count] : response->freed_bytes()) {
        freed_bytes_[snapshot_id] += byte_count;
        total_bytes_ += byte_count;
      }
      for (const uint64_t segment_id : response->released_segment_ids())
        ++token_counts_[SegmentId{segment_id}];
      if (!response->has_next_cursor()) co_return;
      *request.mutable_cursor() = response->next_cursor();
    }
  }

  const ShardContext& shard_;
  uint64_t excess_bytes_;
  Request request_;
  absl::btree_map<uint64_t, uint64_t> freed_bytes_;  // By the oldest snapshot that has them.
  uint64_t total_bytes_ = 0;
  absl::btree_map<SegmentId, uint32_t> token_counts_;
};

}  // namespace

Task<std::optional<uint64_t>> ExpiryPlanner::ChooseSnapshot(std::vector<uint64_t> expirable_ids) {
  if (const uint64_t excess_bytes = co_await ComputeDataExcess(); excess_bytes > 0) {
    ReleaseSurvey survey(shard_, expirable_ids, excess_bytes);
    co_await survey.AddSource(Request::RETAINED_SEGMENTS);
    co_await survey.AddSharedSegments();
    co_await survey.AddSource(Request::GARBAGE);
    if (const auto snapshot_id = survey.ChooseSnapshot()) co_return snapshot_id;
  }
  const uint64_t excess_bytes = ComputeMetadataExcess();
  if (excess_bytes == 0) co_return std::nullopt;
  ReleaseSurvey survey(shard_, expirable_ids, excess_bytes);
  co_await survey.AddSource(Request::UNDO_ROWS);
  co_return survey.ChooseSnapshot();
}

Task<uint64_t> ExpiryPlanner::ComputeDataExcess() {
  const auto usage = co_await shard_.map_service.Call(kGetSpaceUsage, {}, kRequestTimeout);
  const ClusterMap& map = shard_.map();
  const pb::PoolInfo& pool = map.pool(PoolId::kData);
  if (!usage || !pool.is_full()) co_return 0;
  const uint64_t used_bytes = usage->used_bytes();
  if (std::exchange(data_full_epoch_, pool.last_full_epoch()) != pool.last_full_epoch())
    peak_data_bytes_ = 0;
  peak_data_bytes_ = std::max(peak_data_bytes_, used_bytes);

  uint64_t excess_bytes = 0;
  const uint64_t limit_bytes = pool.quota_bytes() - (pool.quota_bytes() / kQuotaHysteresisDivisor);
  if (pool.quota_bytes() != 0 && used_bytes >= limit_bytes)
    excess_bytes = used_bytes - limit_bytes + 1;
  if (CountFailureDomains(map, HasFileDataSpace) >= kReplicaCount || IsAnyNodeAwaited(map))
    co_return excess_bytes;
  // Metadata may have filled the nodes, of which file data can use at least half.
  const uint64_t margin_bytes =
      std::max(peak_data_bytes_, map.ComputePoolCapacity(PoolId::kData) / 2) /
      kNodeHysteresisDivisor;
  // Deletions have freed a part of it already. That is an estimate, so some of it always remains.
  const uint64_t freed_bytes = std::min(peak_data_bytes_ - used_bytes, margin_bytes / 4 * 3);
  co_return std::max(excess_bytes, margin_bytes - freed_bytes);
}

uint64_t ExpiryPlanner::ComputeMetadataExcess() {
  const ClusterMap& map = shard_.map();
  const pb::PoolInfo& pool = map.pool(PoolId::kMetadata);
  // The replacement of a checkpoint can set the flag for a short time.
  const bool was_full =
      std::exchange(metadata_full_epoch_, pool.last_full_epoch()) == pool.last_full_epoch();
  if (!pool.is_full() || !was_full || IsAnyNodeAwaited(map)) return 0;
  return map.ComputePoolCapacity(PoolId::kMetadata) / kMetadataHysteresisDivisor;
}

}  // namespace epochfs
