#include "map/server/usage_tracker.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <ranges>
#include <vector>

#include "base/log.h"
#include "base/units.h"
#include "map/server/placement/placement_rules.h"

namespace epochfs {
namespace {

constexpr uint64_t kUnreportedSpaceDivisor = 4;
constexpr uint64_t kMinReportThreshold = 256 * kKiB;
constexpr uint64_t kMaxReportThreshold = 16 * kMiB;
// The SSD nodes need these multiples of the metadata that is on other nodes. A node charges each
// byte twice, and the source of a checkpoint is deleted only after its upload. The ratio of the two
// factors keeps that upload from setting exceeds_ssd_space again.
constexpr uint64_t kSsdSpaceFactorToStay = 2;
constexpr uint64_t kSsdSpaceFactorToReturn = 6;

// Returns the logical bytes that fit if each replica needs another failure domain. The k largest
// domains hold at most k replicas of a byte, so the other domains must hold the rest.
uint64_t GetReplicatedCapacity(
    const absl::flat_hash_map<std::string_view, uint64_t>& domain_bytes) {
  if (domain_bytes.size() < kReplicaCount) return 0;
  std::vector<uint64_t> sizes;
  sizes.reserve(domain_bytes.size());
  for (const auto& [domain, size] : domain_bytes) sizes.push_back(size);
  std::ranges::sort(sizes, std::greater());
  uint64_t remaining_bytes = std::reduce(sizes.begin(), sizes.end());
  uint64_t capacity = remaining_bytes;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    capacity = std::min(capacity, remaining_bytes / (kReplicaCount - index));
    remaining_bytes -= sizes[index];
  }
  return capacity;
}

}  // namespace

void UsageTracker::RecordReport(NodeId node_id, pb::StorageReport report) {
  for (const PoolId pool_id : kAllPools) {
    replica_bytes_[ToInteger(pool_id)] -= GetNodePoolBytes(node_id, pool_id);
  }
  pb::StorageReport& stored_report = reports_[node_id];
  const pb::StorageReport old_report = std::exchange(stored_report, std::move(report));
  for (const PoolId pool_id : kAllPools) {
    replica_bytes_[ToInteger(pool_id)] += GetNodePoolBytes(node_id, pool_id);
  }
  UpdateGroups(node_id, old_report, stored_report);
}

void UsageTracker::RemoveReport(NodeId node_id) {
  if (!reports_.contains(node_id)) return;
  RecordReport(node_id, {});
  reports_.erase(node_id);
}

void UsageTracker::UpdateGroups(NodeId node_id, const pb::StorageReport& old_report,
                                const pb::StorageReport& report) {
  const int old_count = std::min(old_report.group_ids_size(), old_report.group_bytes_size());
  const int count = std::min(report.group_ids_size(), report.group_bytes_size());
  for (int old_index = 0, index = 0; old_index < old_count || index < count;) {
    if (index == count ||
        (old_index < old_count && old_report.group_ids(old_index) < report.group_ids(index))) {
      SetGroupBytes(node_id, GroupId{old_report.group_ids(old_index++)}, 0);
      continue;
    }
    const bool was_listed =
        old_index < old_count && old_report.group_ids(old_index) == report.group_ids(index);
    const uint64_t old_bytes = was_listed ? old_report.group_bytes(old_index++) : 0;
    if (report.group_bytes(index) != old_bytes) {
      SetGroupBytes(node_id, GroupId{report.group_ids(index)}, report.group_bytes(index));
    }
    ++index;
  }
}

void UsageTracker::SetGroupBytes(NodeId node_id, GroupId group_id, uint64_t size_bytes) {
  ReportedGroup& reported = groups_[group_id];
  auto& node_bytes = reported.node_bytes;
  const auto entry = std::ranges::find(node_bytes, node_id, &std::pair<NodeId, uint64_t>::first);
  if (entry != node_bytes.end()) node_bytes.erase(entry);
  if (size_bytes > 0) node_bytes.emplace_back(node_id, size_bytes);
  RecountGroup(group_id, reported);
  if (node_bytes.empty()) groups_.erase(group_id);
  if (const ReplicaGroup* group = map_->FindGroup(group_id); group != nullptr && group->is_coded())
    RecountCodedGroup(*group);
}

void UsageTracker::RecountGroups() {
  for (auto& [group_id, reported] : groups_) RecountGroup(group_id, reported);
  coded_group_bytes_.clear();
  coded_bytes_ = 0;
  for (const ReplicaGroup& group : map_->coded_groups()) RecountCodedGroup(group);
}

void UsageTracker::RecountCodedGroup(const ReplicaGroup& group) {
  const MemberBytes member_bytes = ListMemberBytes(group);
  uint64_t fragment_bytes = member_bytes.empty() ? 0 : member_bytes[(member_bytes.size() - 1) / 2];
  for (size_t index = 0; member_bytes.empty() && index < group.member_count(); ++index) {
    fragment_bytes =
        std::max(fragment_bytes, GetStoredBytes(group.node_ids[index], group.GetStorageId(index)));
  }
  const uint64_t logical_bytes = group.code.data_count * fragment_bytes;
  coded_bytes_ += logical_bytes - std::exchange(coded_group_bytes_[group.group_id], logical_bytes);
}

uint64_t UsageTracker::GetCodedBytes(GroupId group_id) const {
  const auto entry = coded_group_bytes_.find(group_id);
  return entry == coded_group_bytes_.end() ? 0 : entry->second;
}

uint64_t UsageTracker::GetStoredBytes(NodeId node_id, GroupId storage_id) const {
  const auto reported = groups_.find(storage_id);
  if (reported == groups_.end()) return 0;
  const auto& node_bytes = reported->second.node_bytes;
  const auto entry = std::ranges::find(node_bytes, node_id, &std::pair<NodeId, uint64_t>::first);
  return entry == node_bytes.end() ? 0 : entry->second;
}

void UsageTracker::RecountGroup(GroupId group_id, ReportedGroup& reported) {
  const ReplicaGroup* group = map_->FindGroup(group_id);
  const MemberBytes member_bytes =
      group == nullptr || group->is_coded() ? MemberBytes() : ListMemberBytes(*group);
  reported.may_have_obsolete_segments =
      member_bytes.size() < kReplicaCount ||
      (reported.may_have_obsolete_segments && member_bytes[0] != member_bytes[1]);
  uint64_t stored_bytes = 0;
  for (const auto& [node_id, size_bytes] : reported.node_bytes) stored_bytes += size_bytes;
  const auto excess_bytes =
      static_cast<int64_t>(stored_bytes - EstimateReplicaBytes(group_id, reported));
  excess_bytes_[ToInteger(GetPool(group_id))] +=
      excess_bytes - std::exchange(reported.excess_bytes, excess_bytes);
}

UsageTracker::MemberBytes UsageTracker::ListMemberBytes(const ReplicaGroup& group) const {
  MemberBytes member_bytes;
  for (size_t index = 0; index < group.member_count(); ++index) {
    if (map_->IsReplicaAvailable(group, index))
      member_bytes.push_back(GetStoredBytes(group.node_ids[index], group.GetStorageId(index)));
  }
  std::ranges::sort(member_bytes);
  return member_bytes;
}

uint64_t UsageTracker::EstimateReplicaBytes(GroupId group_id, const ReportedGroup& reported) const {
  const ReplicaGroup* group = map_->FindGroup(group_id);
  if (group == nullptr || group->is_coded()) return 0;
  const MemberBytes member_bytes = ListMemberBytes(*group);
  if (!member_bytes.empty()) {
    // Members that return still have the segments that were deleted during their outage. Otherwise
    // the lower median is better than the minimum, which waits for the last of three reports.
    const size_t index = reported.may_have_obsolete_segments ? 0 : (member_bytes.size() - 1) / 2;
    return kReplicaCount * member_bytes[index];
  }
  uint64_t max_bytes = 0;
  for (const auto& [node_id, size_bytes] : reported.node_bytes)
    max_bytes = std::max(max_bytes, size_bytes);
  return kReplicaCount * max_bytes;
}

const pb::StorageReport& UsageTracker::GetReport(NodeId node_id) const {
  const auto entry = reports_.find(node_id);
  return entry == reports_.end() ? pb::StorageReport::default_instance() : entry->second;
}

bool UsageTracker::HasAllReports(const ClusterMap& map) const {
  return std::ranges::all_of(map.nodes(), [&](const auto& entry) {
    return !entry.second.is_up() || reports_.contains(entry.first);
  });
}

uint64_t UsageTracker::GetNodePoolBytes(NodeId node_id, PoolId pool_id) const {
  const pb::StorageReport& report = GetReport(node_id);
  return ToInteger(pool_id) < report.pool_bytes_size() ? report.pool_bytes(ToInteger(pool_id)) : 0;
}

uint64_t UsageTracker::GetPoolBytes(PoolId pool_id) const {
  const int64_t replica_bytes =
      static_cast<int64_t>(replica_bytes_[ToInteger(pool_id)]) - excess_bytes_[ToInteger(pool_id)];
  return (static_cast<uint64_t>(std::max<int64_t>(replica_bytes, 0)) / kReplicaCount) +
         (pool_id == PoolId::kData ? coded_bytes_ : 0);
}

uint64_t UsageTracker::ComputeDataSpace(const ClusterMap& map) const {
  absl::flat_hash_map<std::string_view, uint64_t> domain_bytes;
  for (const auto& [node_id, node] : map.nodes()) {
    if (node.membership() == pb::NodeInfo::IN && IsNodeWritable(node, PoolId::kData)) {
      domain_bytes[node.failure_domain()] += GetReport(node_id).available_bytes();
    }
  }
  if (domain_bytes.size() >= kReplicaCount) return GetReplicatedCapacity(domain_bytes);
  // Writes wait for the nodes that are down. One without a report counts like the fullest domain.
  const uint64_t default_bytes =
      domain_bytes.empty() ? 0 : std::ranges::min(std::views::values(domain_bytes));
  for (const auto& [node_id, node] : map.nodes()) {
    if (node.is_up() || node.is_lost() || node.is_full() ||
        node.membership() == pb::NodeInfo::DRAINING)
      continue;
    domain_bytes[node.failure_domain()] +=
        reports_.contains(node_id) ? GetReport(node_id).available_bytes() : default_bytes;
  }
  return GetReplicatedCapacity(domain_bytes);
}

pb::SpaceUsage UsageTracker::GetSpaceUsage(const ClusterMap& map) const {
  const uint64_t available_bytes =
      std::min(ComputeDataSpace(map), GetBytesBelowQuota(map.pool(PoolId::kData)));
  pb::SpaceUsage usage;
  usage.set_used_bytes(GetPoolBytes(PoolId::kData));
  usage.set_available_bytes(map.pool(PoolId::kData).is_full() ? 0 : available_bytes);
  return usage;
}

uint64_t UsageTracker::GetReportThreshold(const ClusterMap& map) const {
  uint64_t threshold = kMaxReportThreshold;
  for (const PoolId pool_id : kAllPools) {
    if (map.pool(pool_id).is_full()) continue;
    const uint64_t unreported_bytes =
        GetBytesBelowQuota(map.pool(pool_id)) / kUnreportedSpaceDivisor;
    threshold = std::min(
        threshold, unreported_bytes * kReplicaCount / std::max<size_t>(map.nodes().size(), 1));
  }
  return std::max(threshold, kMinReportThreshold);
}

bool UsageTracker::IsFullFlagMissing(const ClusterMap& map) const {
  return std::ranges::any_of(kAllPools, [&](PoolId pool_id) {
    return !map.pool(pool_id).is_full() && GetBytesBelowQuota(map.pool(pool_id)) == 0;
  });
}

void UsageTracker::UpdateFullFlags(MapEditor& editor) const {
  for (const PoolId pool_id : kAllPools) {
    const pb::PoolInfo& pool = editor.map().pool(pool_id);
    // A new leader underestimates the usage until every node has reported.
    if (pool.is_full() && !HasAllReports(editor.map())) continue;
    UpdateFullFlag(editor, pool_id,
                   pool.is_full() ? pool.quota_bytes() / kQuotaHysteresisDivisor : 0);
  }
}

void UsageTracker::SetQuota(MapEditor& editor, PoolId pool_id, uint64_t quota_bytes) const {
  editor.EditPool(pool_id).set_quota_bytes(quota_bytes);
  UpdateFullFlag(editor, pool_id, 0);
}

bool UsageTracker::UpdateSsdSpaceFlag(MapEditor& editor) const {
  const ClusterMap& map = editor.map();
  absl::flat_hash_map<std::string_view, uint64_t> domain_bytes;
  for (const auto& [node_id, node] : map.nodes()) {
    if (IsSsdNode(node) && node.membership() == pb::NodeInfo::IN)
      domain_bytes[node.failure_domain()] += GetReport(node_id).available_bytes();
  }
  if (domain_bytes.empty() || !HasAllReports(map)) return false;
  const bool was_exceeded = map.pool(PoolId::kMetadata).exceeds_ssd_space();
  const uint64_t required_bytes = GetMetadataBytesOutsideSsds() *
                                  (was_exceeded ? kSsdSpaceFactorToReturn : kSsdSpaceFactorToStay);
  const uint64_t available_bytes = GetReplicatedCapacity(domain_bytes);
  // The part that is already on the SSD nodes can outgrow them too.
  const auto count_domains = [&](bool is_ssd, bool is_full) {
    return CountFailureDomains(map, [&](const pb::NodeInfo& node) {
      return IsSsdNode(node) == is_ssd && node.is_up() && node.membership() == pb::NodeInfo::IN &&
             GetReport(NodeId{node.node_id()}).is_namespace_full() == is_full &&
             (is_ssd || !node.is_full());
    });
  };
  const bool has_outgrown_ssds =
      count_domains(/*is_ssd=*/true, /*is_full=*/true) > 0 &&
      count_domains(/*is_ssd=*/true, /*is_full=*/false) < kReplicaCount &&
      count_domains(/*is_ssd=*/false, /*is_full=*/false) >= kReplicaCount;
  const bool is_exceeded = required_bytes > available_bytes || has_outgrown_ssds;
  if (is_exceeded == was_exceeded) return false;
  LOG(kInfo, "the metadata pool {} the SSD nodes: required_bytes={} available_bytes={}",
      is_exceeded ? "does not fit on" : "fits on", required_bytes, available_bytes);
  editor.EditPool(PoolId::kMetadata).set_exceeds_ssd_space(is_exceeded);
  return true;
}

uint64_t UsageTracker::GetMetadataBytesOutsideSsds() const {
  const auto is_ssd = [&](NodeId node_id) { return IsSsdNode(*map_->FindNode(node_id)); };
  uint64_t replica_bytes = 0;
  for (const ReplicaGroup& group : map_->groups(PoolId::kMetadata)) {
    const auto reported = groups_.find(group.group_id);
    if (reported != groups_.end() && !std::ranges::all_of(group.node_ids, is_ssd))
      replica_bytes += EstimateReplicaBytes(group.group_id, reported->second);
  }
  return replica_bytes / kReplicaCount;
}

uint64_t UsageTracker::GetBytesBelowQuota(const pb::PoolInfo& pool) const {
  if (pool.quota_bytes() == 0) return std::numeric_limits<uint64_t>::max();
  return pool.quota_bytes() - std::min(pool.quota_bytes(), GetPoolBytes(kAllPools[pool.pool_id()]));
}

// True if full nodes, and not failed ones, are why fewer than three failure domains have space.
bool UsageTracker::AreNodesExhausted(const ClusterMap& map, PoolId pool_id) const {
  if (pool_id == PoolId::kData && CountFailureDomains(map, HasFileDataSpace) >= kReplicaCount)
    return false;
  const auto is_in_service = [](const pb::NodeInfo& node) {
    return node.is_up() && node.membership() == pb::NodeInfo::IN;
  };
  absl::flat_hash_set<std::string_view> writable_domains;
  for (const pb::NodeInfo* node : ListEligibleNodes(map, pool_id)) {
    if (pool_id != PoolId::kMetadata || !GetReport(NodeId{node->node_id()}).is_namespace_full())
      writable_domains.insert(node->failure_domain());
  }
  // Nodes with space take no checkpoint unless they share a group.
  const auto is_group_full = [&](const ReplicaGroup& group) {
    return group.is_retired || std::ranges::any_of(group.node_ids, [&](NodeId node_id) {
             return GetReport(node_id).is_namespace_full();
           });
  };
  const bool are_groups_full = pool_id == PoolId::kMetadata && map.HasGroups() &&
                               std::ranges::all_of(map.groups(pool_id), is_group_full);
  return (writable_domains.size() < kReplicaCount || are_groups_full) &&
         CountFailureDomains(map, is_in_service) >= kReplicaCount;
}

void UsageTracker::UpdateFullFlag(MapEditor& editor, PoolId pool_id, uint64_t margin_bytes) const {
  const ClusterMap& map = editor.map();
  const bool is_full =
      GetBytesBelowQuota(map.pool(pool_id)) <= margin_bytes || AreNodesExhausted(map, pool_id);
  if (is_full == map.pool(pool_id).is_full()) return;
  LOG(kInfo, "pool {} is {}", GetPoolName(pool_id), is_full ? "full" : "no longer full");
  pb::PoolInfo& pool = editor.EditPool(pool_id);
  pool.set_is_full(is_full);
  if (is_full) pool.set_last_full_epoch(editor.next_epoch());
}

}  // namespace epochfs
