#include "storage/repair/group_tracker.h"

#include "storage/store/segment_cursor.h"

namespace epochfs {
namespace {

constexpr Duration kDeletionRetryInterval = 5s;

void SetGroupVersion(pb::GroupVersion& message, GroupId group_id, uint64_t version) {
  message.set_group_id(ToInteger(group_id));
  message.set_version(version);
}

}  // namespace

void GroupTracker::Start() {
  subscription_ = follower_.Subscribe([this](const MapChange& change) {
    for (const GroupId group_id : change.group_ids) UpdateGroup(group_id);
    std::erase_if(groups_, [](const auto& entry) {
      return entry.second.action == Action::kDelete && entry.second.is_finished;
    });
  });
  std::vector<GroupId> group_ids = follower_.map().ListGroupsOfNode(node_epoch_.node_id());
  for (const auto& [group_id, usage] : store_.usage().groups()) group_ids.push_back(group_id);
  std::ranges::copy(store_.detached_records().ListGroups(), std::back_inserter(group_ids));
  for (const GroupId group_id : group_ids) UpdateGroup(group_id);
}

void GroupTracker::FillReport(pb::StorageReport& report) const {
  for (const auto& [group_id, state] : groups_) {
    if (state.action == Action::kCompare && state.comparison.is_incomplete) {
      report.set_incomplete_group_count(report.incomplete_group_count() + 1);
    } else if (state.action == Action::kCatchUp && state.is_finished) {
      SetGroupVersion(*report.add_caught_up_groups(), group_id, state.version);
    } else if (follower_.map().FindGroup(group_id)->is_retired &&
               node_epoch_.IsTrustedMember(group_id) &&
               node_epoch_.adopted_epoch() >= Epoch{state.version} &&
               !store_.usage().groups().contains(group_id)) {
      SetGroupVersion(*report.add_empty_groups(), group_id, state.version);
    }
  }
}

bool GroupTracker::IsReplicaComplete(GroupId group_id) const {
  const auto entry = groups_.find(group_id);
  return node_epoch_.IsTrustedMember(group_id) &&
         (entry == groups_.end() || !entry->second.comparison.may_lack_acknowledged_records);
}

void GroupTracker::RequestComparison(GroupId group_id) {
  const auto entry = groups_.find(group_id);
  if (entry == groups_.end() || entry->second.action != Action::kCompare) return;
  entry->second.comparison.is_requested = true;
  entry->second.comparison.requested.NotifyAll();
}

GroupTracker::Action GroupTracker::ChooseAction(const ReplicaGroup& group) const {
  const NodeId node_id = node_epoch_.node_id();
  if (!node_epoch_.IsCurrentInstance()) return Action::kKeep;
  if (group.HasTrustedMember(node_id)) return Action::kCompare;
  if (group.HasMember(node_id)) return Action::kCatchUp;
  return group.AreAllMembersTrusted() ? Action::kDelete : Action::kKeep;
}

void GroupTracker::UpdateGroup(GroupId group_id) {
  const ReplicaGroup* group = follower_.map().FindGroup(group_id);
  if (group == nullptr || ChooseAction(*group) == Action::kCompare ||
      ChooseAction(*group) == Action::kDelete) {
    store_.detached_records().DiscardGroup(group_id);
  }
  if (group == nullptr) {
    groups_.erase(group_id);
    return;
  }
  if (!group->HasMember(node_epoch_.node_id()) && !groups_.contains(group_id) &&
      !store_.usage().groups().contains(group_id)) {
    return;
  }
  const Action action = ChooseAction(*group);
  GroupState& state = groups_[group_id];
  if (state.action == action && state.version == group->version) return;
  state.task.Cancel();
  state.action = action;
  state.version = group->version;
  state.is_finished = false;
  if (action == Action::kCatchUp) state.task.Spawn(CatchUpGroup(group_id, state));
  if (action == Action::kCompare)
    state.task.Spawn(comparer_.RunComparisons(group_id, state.comparison));
  if (action == Action::kDelete) state.task.Spawn(DeleteGroup(group_id, state));
}

Task<> GroupTracker::CatchUpGroup(GroupId group_id, GroupState& state) {
  co_await catch_up_.CatchUp(group_id);
  state.is_finished = true;
  follower_.runtime().ReachTracePoint("storage.group_caught_up");
  heartbeats_.ScheduleHeartbeat();
}

Task<> GroupTracker::DeleteGroup(GroupId group_id, GroupState& state) {
  while (!co_await TryDeleteGroup(group_id)) {
    co_await follower_.runtime().Sleep(kDeletionRetryInterval);
  }
  state.is_finished = true;
  follower_.runtime().ReachTracePoint("storage.group_deleted");
}

Task<Status> GroupTracker::TryDeleteGroup(GroupId group_id) {
  CO_RETURN_IF_ERROR(co_await node_epoch_.WaitForAdoption(
      follower_.epoch(), follower_.runtime().GetTime() + kDeletionRetryInterval));
  SegmentCursor cursor(store_, group_id);
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::vector<SegmentKey> keys, co_await cursor.ReadNextBatch());
    if (keys.empty()) co_return {};
    CO_RETURN_IF_ERROR(co_await store_.DeleteSegments(keys));
  }
}

}  // namespace epochfs
