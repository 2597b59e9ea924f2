#include "map/server/coding_policy.h"

#include <ranges>

#include "base/units.h"

namespace epochfs {
namespace {

// The default policy applies from this size of the data pool on. Until then, coded groups would
// save little, and a cluster whose nodes are still being added would retire them for each wider
// code.
constexpr uint64_t kMinDefaultPoolBytes = 10 * kGiB;
constexpr uint64_t kDefaultDelaySeconds = 24h / 1s;
constexpr uint64_t kMaxDelaySeconds = 100 * 365 * kDefaultDelaySeconds;  // Fits in a Duration.
constexpr uint64_t kDefaultMinSizeBytes = kMiB;
// Below this size, the headers and index rows of 15 fragments outweigh the saving.
constexpr uint64_t kLowestMinSizeBytes = 4 * kKiB;
// The size at which writers end a segment. A higher minimum would code almost nothing.
constexpr uint64_t kHighestMinSizeBytes = 16 * kMiB;
constexpr double kUrgentUtilization = 0.75;
constexpr double kUrgentHysteresis = 0.05;

pb::CodingPolicy& EditPolicy(MapEditor& editor) {
  pb::PoolInfo& pool = editor.EditPool(PoolId::kData);
  if (!pool.has_coding()) {
    pool.mutable_coding()->set_delay_seconds(kDefaultDelaySeconds);
    pool.mutable_coding()->set_min_size_bytes(kDefaultMinSizeBytes);
  }
  return *pool.mutable_coding();
}

bool IsAnyNodeAbove(const ClusterMap& map, const UsageTracker& usage, double utilization) {
  return std::ranges::any_of(std::views::keys(map.nodes()), [&](NodeId node_id) {
    const pb::StorageReport& report = usage.GetReport(node_id);
    return static_cast<double>(report.used_bytes()) >
           utilization * static_cast<double>(report.used_bytes() + report.available_bytes());
  });
}

}  // namespace

Status SetCodingPolicy(MapEditor& editor, const pb::SetPoolCodingRequest& request) {
  RETURN_IF_ERROR(
      CheckFeatureLevel(editor.map().feature_level(), FeatureLevel::kLevel2, "erasure coding"));
  if (request.delay_seconds() > kMaxDelaySeconds) {
    return MakeError(ErrorCode::kInvalidArgument, "delay_seconds={} exceeds the limit of {}",
                     request.delay_seconds(), kMaxDelaySeconds);
  }
  if (request.has_min_size_bytes() && (request.min_size_bytes() < kLowestMinSizeBytes ||
                                       request.min_size_bytes() > kHighestMinSizeBytes)) {
    return MakeError(ErrorCode::kInvalidArgument, "min_size_bytes={} must be from {} to {}",
                     request.min_size_bytes(), kLowestMinSizeBytes, kHighestMinSizeBytes);
  }
  pb::CodingPolicy& policy = EditPolicy(editor);
  policy.set_is_enabled(request.is_enabled());
  if (request.has_delay_seconds()) policy.set_delay_seconds(request.delay_seconds());
  if (request.has_min_size_bytes()) {
    if (request.min_size_bytes() < policy.min_size_bytes() && policy.scan_epoch() != 0)
      policy.set_scan_epoch(editor.next_epoch());
    policy.set_min_size_bytes(request.min_size_bytes());
  }
  if (!request.is_enabled()) policy.clear_scan_epoch();
  return {};
}

void UpdateCodingPolicy(MapEditor& editor, const UsageTracker& usage) {
  const ClusterMap& map = editor.map();
  if (!map.pool(PoolId::kData).has_coding()) {
    if (map.feature_level() < FeatureLevel::kLevel2 ||
        usage.GetPoolBytes(PoolId::kData) < kMinDefaultPoolBytes)
      return;
    EditPolicy(editor).set_is_enabled(true);
  }
  const pb::CodingPolicy& policy = map.pool(PoolId::kData).coding();
  const bool is_active = policy.is_enabled() && std::ranges::count(map.coded_groups(), false,
                                                                   &ReplicaGroup::is_retired) > 0;
  if (is_active != (policy.scan_epoch() != 0))
    EditPolicy(editor).set_scan_epoch(is_active ? editor.next_epoch() : 0);
  const bool is_urgent =  // It also stops the compaction of stripes, so it outlasts the policy.
      !map.coded_groups().empty() &&
      IsAnyNodeAbove(map, usage, kUrgentUtilization - (policy.is_urgent() ? kUrgentHysteresis : 0));
  if (is_urgent != policy.is_urgent() && usage.HasAllReports(map))
    EditPolicy(editor).set_is_urgent(is_urgent);
}

}  // namespace epochfs
