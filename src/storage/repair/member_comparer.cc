#include "storage/repair/member_comparer.h"

#include <absl/container/btree_set.h>

#include "runtime/backoff.h"

namespace epochfs {
namespace {

// Keeps the comparisons apart from the catch-up that follows most changes of a version.
constexpr Duration kFirstDelay = 1min;
constexpr Duration kMinInterval = 10s;

}  // namespace

Task<> MemberComparer::RunComparisons(GroupId group_id, GroupState& state) {
  Backoff retry_backoff(runtime_, kMinInterval, kFirstDelay);
  Backoff jittered_interval(runtime_, interval_, interval_);
  TimePoint start_time = runtime_.GetTime();
  if (!state.is_incomplete)
    start_time += Backoff(runtime_, kFirstDelay, kFirstDelay).TakeNextDelay();
  while (true) {
    if (!state.is_requested) co_await runtime_.WaitUntil(state.requested, start_time);
    state.is_requested = false;
    const Status status = co_await CompareWithMembers(group_id, state);
    if (status) {
      state.is_incomplete = false;
    } else {
      LOG(kDebug, "comparison of group_id={} failed: {}", group_id, status.error().message);
    }
    start_time = runtime_.GetTime() + (status ? jittered_interval : retry_backoff).TakeNextDelay();
    co_await runtime_.Sleep(kMinInterval);
  }
}

Task<Status> MemberComparer::CompareWithMembers(GroupId group_id, GroupState& state) {
  const Semaphore::Permit permit = co_await permits_.Acquire();
  const ReplicaGroup group = *node_epoch_.map().FindGroup(group_id);
  Status status;
  bool is_caught_up = false;
  for (const NodeId source : group.node_ids) {
    if (source == node_epoch_.node_id()) continue;
    if (Status compared = co_await CompareWithMember(group, source, state)) {
      is_caught_up |= group.HasTrustedMember(source);
    } else {
      status = std::move(compared);
    }
  }
  if (is_caught_up || status) state.may_lack_acknowledged_records = false;
  co_return status;
}

Task<Status> MemberComparer::CompareWithMember(const ReplicaGroup& group, NodeId source,
                                               GroupState& state) {
  Status corruption;
  ReplicaDifference difference;
  do {
    CO_ASSIGN_OR_RETURN(difference, co_await copier_.ComparePage(
                                        group, GetStorageIdOfNode(group, node_epoch_.node_id()),
                                        source, difference.next_segment_id));
    std::vector<SegmentSummary>& segments = difference.longer_segments;
    co_await DropUnreferencedSegments(group.group_id, segments);
    if (segments.empty()) continue;
    LOG(kInfo, "copying {} segments of group_id={} that are longer on node_id={}", segments.size(),
        group.group_id, source);
    runtime_.ReachTracePoint("storage.missing_records_found");
    state.may_lack_acknowledged_records = true;
    if (!std::exchange(state.is_incomplete, true)) heartbeats_.ScheduleHeartbeat();
    CO_RETURN_IF_ERROR(co_await catch_up_.CopySegments(group, source, segments, corruption));
  } while (difference.next_segment_id != SegmentId{});
  co_return corruption;
}

Task<> MemberComparer::DropUnreferencedSegments(GroupId group_id,
                                                std::vector<SegmentSummary>& segments) {
  std::vector<SegmentKey> keys;
  keys.reserve(segments.size());
  for (const SegmentSummary& segment : segments) keys.push_back({group_id, segment.segment_id});
  keys = (co_await collector_.CheckReferences(std::move(keys))).unreferenced_keys;
  const absl::btree_set<SegmentKey> unreferenced_keys(keys.begin(), keys.end());
  std::erase_if(segments, [&](const SegmentSummary& segment) {
    return unreferenced_keys.contains({group_id, segment.segment_id});
  });
}

}  // namespace epochfs
