#include "storage/repair/group_catch_up.h"

#include "map/accepted_loss.h"
#include "runtime/backoff.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

// A small segment costs one round trip and one commit. ReplicaCopier bounds the bytes in flight.
constexpr size_t kSegmentConcurrency = 256;
constexpr size_t kFragmentConcurrency = 8;  // Each reads from many nodes at once.

bool IsRestartedMember(const ReplicaGroup& group, NodeId node_id) {
  return group.HasMemberInState(node_id, MemberState::kRestarted) ||
         group.HasMemberInState(node_id, MemberState::kReindexed);
}

// The copy of a whole group may be of any size. It must leave the space that checkpoints and the
// journal need, or a repair in a full pool could make it impossible to free space.
pb::SpaceClass ChooseSpaceClass(const ReplicaGroup& group, NodeId node_id) {
  const PoolId pool_id = GetPool(group.group_id);
  const bool is_restarted = IsRestartedMember(group, node_id);
  if (pool_id == PoolId::kMetadata) {
    return is_restarted ? pb::SPACE_CLASS_JOURNAL : pb::SPACE_CLASS_CHECKPOINT;
  }
  if (is_restarted) return pb::SPACE_CLASS_REPAIR;
  return pool_id == PoolId::kFeed ? pb::SPACE_CLASS_FEED_ARCHIVE : pb::SPACE_CLASS_NAMESPACE_GROWTH;
}

// A restarted member lacks little, and a group with one trusted member is at risk.
bool ShouldThrottleCopy(const ReplicaGroup& group, NodeId node_id) {
  const auto is_trusted = [&](NodeId member_id) { return group.HasTrustedMember(member_id); };
  return GetPool(group.group_id) == PoolId::kData && !IsRestartedMember(group, node_id) &&
         std::ranges::count_if(group.node_ids, is_trusted) == kReplicaCount - 1;
}

// A stripe that can be decoded is on one of any parity_count + 1 members, so these many with intact
// disks list all of them. Returns none if too few are up.
std::vector<NodeId> ChooseStripeListers(const ClusterMap& map, const ReplicaGroup& group,
                                        NodeId node_id) {
  const auto is_intact = [&](NodeId member_id) {
    return !group.HasMemberInState(member_id, MemberState::kIncomplete);
  };
  const size_t required_count = group.code.parity_count + (is_intact(node_id) ? 0 : 1);
  std::vector<NodeId> sources;
  for (const NodeId member_id : group.node_ids) {
    if (member_id == node_id || !is_intact(member_id) || !map.FindNode(member_id)->is_up())
      continue;
    sources.push_back(member_id);
    if (sources.size() == required_count) return sources;
  }
  return {};
}

// Returns the former member at the node's index if that is up, or else NodeId{0}.
NodeId FindRunningPredecessor(const ClusterMap& map, const ReplicaGroup& group, NodeId node_id) {
  const NodeId former_id = group.former_node_ids[group.FindMemberIndex(node_id).value_or(0)];
  return GetNodeAddress(map, former_id) ? former_id : NodeId{};
}

}  // namespace

Result<std::vector<NodeId>> ChooseCatchUpSources(Runtime& runtime, const ClusterMap& map,
                                                 const ReplicaGroup& group, NodeId node_id) {
  std::vector<NodeId> trusted_ids;
  std::vector<NodeId> other_ids;
  for (const NodeId member_id : group.node_ids) {
    const pb::NodeInfo& node = *map.FindNode(member_id);
    if (node.is_lost()) continue;
    if (member_id == node_id) continue;
    other_ids.push_back(member_id);
    if (node.is_up() && group.HasTrustedMember(member_id)) trusted_ids.push_back(member_id);
  }
  if (!trusted_ids.empty()) return std::vector{trusted_ids[runtime.GetRandom(trusted_ids.size())]};
  if (group.is_coded()) {
    if (auto sources = ChooseStripeListers(map, group, node_id); !sources.empty()) return sources;
  }
  // A disk that passed the check may be a recent snapshot, so any holder may have the only copy.
  std::ranges::remove_copy(group.former_node_ids, std::back_inserter(other_ids), NodeId{});
  if (map.IsGroupRecoverable(group)) return other_ids;
  return MakeError(ErrorCode::kUnavailable, "no member of group_id={} has passed the disk check",
                   group.group_id);
}

uint64_t GetThrottledReadBytes(const ClusterMap& map, const ReplicaGroup& group, NodeId node_id,
                               uint64_t fragment_size) {
  if (IsRestartedMember(group, node_id) ||
      map.CountReadableFragments(group) + 1 < group.member_count())
    return 0;
  const bool is_copy = FindRunningPredecessor(map, group, node_id) != NodeId{};
  return fragment_size * (is_copy ? 1 : group.code.data_count);
}

Task<> GroupCatchUp::CatchUp(GroupId group_id) {
  Backoff backoff(runtime_, 20ms, 1s);
  while (true) {
    const Status status = co_await TryCatchUp(group_id);
    if (status) co_return;
    LOG(kDebug, "catch-up of group_id={} failed: {}", group_id, status.error().message);
    co_await backoff.Wait();
  }
}

Task<Status> GroupCatchUp::TryCatchUp(GroupId group_id) {
  const bool is_coded = node_epoch_.map().FindGroup(group_id)->is_coded();
  const Semaphore::Permit permit =
      co_await (is_coded ? coded_permits_ : permits_[ToInteger(GetPool(group_id))]).Acquire();
  const ReplicaGroup group = *node_epoch_.map().FindGroup(group_id);
  CO_ASSIGN_OR_RETURN(
      std::vector<NodeId> sources,
      ChooseCatchUpSources(runtime_, node_epoch_.map(), group, node_epoch_.node_id()));
  // After a forced restore, it may have stripes that no member lists.
  if (const NodeId predecessor =
          FindRunningPredecessor(node_epoch_.map(), group, node_epoch_.node_id());
      is_coded && predecessor != NodeId{}) {
    sources.push_back(predecessor);
  }
  Status status;
  const std::vector<SegmentId> local_ids = copier_.ListLocalDetachedSegments(group_id);
  absl::btree_set<SegmentId> detached_ids(local_ids.begin(), local_ids.end());
  // A source that is down does not keep the others' records from getting another copy.
  for (const NodeId source : sources) {
    if (Status copied = co_await CopyFromSource(group, source, detached_ids); !copied) {
      status = std::move(copied);
    }
  }
  // A trusted source has every acknowledged record in its segments.
  const auto is_trusted = [&](NodeId source) { return group.HasTrustedMember(source); };
  if (is_coded || detached_ids.empty() || std::ranges::any_of(sources, is_trusted))
    co_return status;
  const pb::SpaceClass space_class = ChooseSpaceClass(group, node_epoch_.node_id());
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      detached_ids, kSegmentConcurrency, [&](const SegmentId& segment_id) {
        return copier_.CopyDetachedRecords(group, segment_id, sources, space_class);
      }));
  co_return status;
}

Task<Status> GroupCatchUp::CopyFromSource(const ReplicaGroup& group, NodeId source,
                                          absl::btree_set<SegmentId>& detached_ids) {
  Status corruption;
  ReplicaDifference difference;
  do {
    CO_ASSIGN_OR_RETURN(difference, co_await copier_.ComparePage(
                                        group, GetStorageIdOfNode(group, node_epoch_.node_id()),
                                        source, difference.next_segment_id));
    runtime_.ReachTracePoint("storage.page_compared");
    detached_ids.insert(difference.detached_segment_ids.begin(),
                        difference.detached_segment_ids.end());
    collector_.AddCandidates(difference.local_only_segments);
    CO_RETURN_IF_ERROR(
        co_await CopySegments(group, source, difference.longer_segments, corruption));
  } while (difference.next_segment_id != SegmentId{});
  co_return corruption;
}

Task<Status> GroupCatchUp::CopySegments(const ReplicaGroup& group, NodeId source,
                                        std::span<const SegmentSummary> segments,
                                        Status& corruption) {
  if (group.is_coded()) {
    co_return co_await ForEachConcurrently(
        segments, kFragmentConcurrency,
        [&](const SegmentSummary& stripe) { return RebuildFragment(group, stripe, corruption); });
  }
  const pb::SpaceClass space_class = ChooseSpaceClass(group, node_epoch_.node_id());
  co_return co_await ForEachConcurrently(
      segments, kSegmentConcurrency, [&](const SegmentSummary& segment) -> Task<Status> {
        if (ShouldThrottleCopy(group, node_epoch_.node_id()))
          co_await throttle_.WaitForBudget(segment.length);
        Status status = co_await copier_.CopySegment(group, segment, source, space_class);
        const bool has_single_copy = HasErrorCode(status, ErrorCode::kNotFound);
        // A record that this intact disk and the third member both lack was never acknowledged.
        if (has_single_copy && group.HasIntactMember(node_epoch_.node_id())) co_return {};
        // One damaged segment does not keep the others from being copied.
        if (has_single_copy || HasErrorCode(status, ErrorCode::kCorrupt)) {
          corruption = std::exchange(status, {});
        }
        co_return status;
      });
}

Task<Status> GroupCatchUp::RebuildFragment(const ReplicaGroup& group, SegmentSummary stripe,
                                           Status& corruption) {
  const ClusterMap& map = node_epoch_.map();
  const NodeId node_id = node_epoch_.node_id();
  if (const uint64_t read_bytes = GetThrottledReadBytes(map, group, node_id, stripe.length))
    co_await throttle_.WaitForBudget(read_bytes);
  Status status =
      co_await copier_.CopySegment(group, stripe, NodeId{}, ChooseSpaceClass(group, node_id));
  const bool is_undecodable = HasErrorCode(status, ErrorCode::kNotFound);
  if (!is_undecodable && !HasErrorCode(status, ErrorCode::kUnavailable)) co_return status;
  if (is_undecodable && MayHaveLostStripes(map, group.group_id, stripe.group_version)) co_return {};
  // A replica of its source that remains is no reason to skip it: that deletion may be in flight.
  std::vector<SegmentKey> keys(1, {group.group_id, stripe.segment_id});
  if (!(co_await collector_.CheckReferences(std::move(keys))).unreferenced_keys.empty())
    co_return {};
  if (is_undecodable) corruption = std::exchange(status, {});
  co_return status;
}

}  // namespace epochfs
