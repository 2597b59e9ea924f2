#include "storage/repair/group_tracker.h"

#include "map/forced_restore.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

constexpr Duration kDeletionRetryInterval = 5s;
// Each attempt lists the group on its members.
constexpr Duration kMaxDeletionRetryInterval = 1min;

void SetGroupVersion(pb::GroupVersion& message, GroupId group_id, uint64_t version) {
  message.set_group_id(ToInteger(group_id));
  message.set_version(version);
}

}  // namespace

void GroupTracker::Start() {
  subscription_ = follower_.Subscribe([this](const MapChange& change) {
    for (const GroupId group_id : change.group_ids) UpdateStorageIds(group_id);
    std::erase_if(groups_, [](const auto& entry) {
      return entry.second.action == Action::kDelete && entry.second.is_finished;
    });
  });
  std::vector<GroupId> group_ids = follower_.map().ListGroupsOfNode(node_epoch_.node_id());
  for (const auto& [group_id, usage] : store_.usage().groups()) group_ids.push_back(group_id);
  std::ranges::copy(store_.detached_records().ListGroups(), std::back_inserter(group_ids));
  for (const GroupId group_id : group_ids) UpdateStorageIds(group_id);
}

void GroupTracker::FillReport(pb::StorageReport& report) const {
  for (const auto& [group_id, state] : groups_) {
    if (state.action == Action::kFindStrays && !state.is_finished) {
      report.set_is_searching_strays(true);
    } else if (state.stray_code) {
      pb::StrayFragments& stray = *report.add_stray_fragments();
      stray.set_storage_id(ToInteger(group_id));
      stray.set_data_count(state.stray_code->data_count);
      stray.set_parity_count(state.stray_code->parity_count);
    } else if (state.action == Action::kCompare && state.comparison.is_incomplete) {
      report.set_incomplete_group_count(report.incomplete_group_count() + 1);
    } else if (state.action == Action::kCatchUp && state.is_finished) {
      SetGroupVersion(*report.add_caught_up_groups(), group_id, state.version);
    } else if (node_epoch_.IsTrustedMember(group_id) &&
               follower_.map().FindGroup(group_id)->is_retired &&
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

GroupTracker::Action GroupTracker::ChooseAction(const ReplicaGroup* group, GroupId group_id) const {
  const NodeId node_id = node_epoch_.node_id();
  if (!node_epoch_.IsCurrentInstance()) return Action::kKeep;
  if (group != nullptr && group->HasMemberAt(node_id, group_id))
    return group->HasTrustedMember(node_id) ? Action::kCompare : Action::kCatchUp;
  // A restored map trusts members that have not started since.
  if (group != nullptr && group->AreAllMembersTrusted() &&
      (group->is_coded() || !IsWaitingForHolders(follower_.map()))) {
    return Action::kDelete;
  }
  return MayHaveStrayFragments(group, group_id) ? Action::kFindStrays : Action::kKeep;
}

// Members that a restore has reinstated cannot catch up without the holders of their data.
bool GroupTracker::MayHaveStrayFragments(const ReplicaGroup* group, GroupId group_id) const {
  const ClusterMap& map = follower_.map();
  if (!store_.usage().groups().contains(group_id) || !HasForcedRestore(map)) return false;
  if (group == nullptr) return true;
  if (!group->is_coded())
    return IsWaitingForHolders(map) && !group->HasFormerMember(node_epoch_.node_id());
  const size_t index = GetFragmentIndex(group_id);
  return group->former_node_ids[index] != node_epoch_.node_id() &&
         (group->member_states[index] != MemberState::kIncomplete ||
          map.CountReadableFragments(*group) < group->min_source_count());
}

void GroupTracker::UpdateStorageIds(GroupId group_id) {
  UpdateGroup(group_id);
  const ReplicaGroup* group = follower_.map().FindGroup(group_id);
  if (GetFragmentIndex(group_id) != 0 || (group != nullptr && !group->is_coded())) return;
  for (uint32_t index = 1; index < kMaxMemberCount; ++index)
    UpdateGroup(GroupId{ToInteger(group_id) + (index * kGroupIdStride)});
}

void GroupTracker::UpdateGroup(GroupId group_id) {
  const ReplicaGroup* group = follower_.map().FindGroup(group_id);
  const Action action = ChooseAction(group, group_id);
  if (group == nullptr || action == Action::kCompare || action == Action::kDelete) {
    store_.detached_records().DiscardGroup(group_id);
  }
  if (group == nullptr && action != Action::kFindStrays) {
    groups_.erase(group_id);
    return;
  }
  if (group != nullptr && !group->HasMemberAt(node_epoch_.node_id(), group_id) &&
      !groups_.contains(group_id) && !store_.usage().groups().contains(group_id)) {
    return;
  }
  const uint64_t version = group != nullptr ? group->version : 0;
  GroupState& state = groups_[group_id];
  if (state.action == action && state.version == version) return;
  state.task.Cancel();
  state.action = action;
  state.version = version;
  state.is_finished = false;
  state.stray_code.reset();
  if (action == Action::kFindStrays) state.task.Spawn(FindStrayFragments(group_id, state));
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
  Backoff backoff(follower_.runtime(), 1s, kMaxDeletionRetryInterval);
  for (size_t logged_count = 0;; co_await backoff.Wait()) {
    const Result<size_t> kept_count = co_await TryDeleteGroup(group_id);
    if (!kept_count) continue;
    const ReplicaGroup& group = *follower_.map().FindGroup(group_id);
    const bool is_stray =
        *kept_count > 0 && (group.is_coded() || HasForcedRestore(follower_.map()));
    SetStrayCode(is_stray ? std::optional(group.code) : std::nullopt, state);
    if (*kept_count == 0) break;
    if (std::exchange(logged_count, *kept_count) == *kept_count) continue;
    LOG(kWarning, "keeping {} referenced segments of group_id={} that a member lacks", *kept_count,
        group_id);
  }
  state.is_finished = true;
  follower_.runtime().ReachTracePoint("storage.group_deleted");
}

Task<Result<size_t>> GroupTracker::TryDeleteGroup(GroupId group_id) {
  CO_RETURN_IF_ERROR(co_await node_epoch_.WaitForAdoption(
      follower_.epoch(), follower_.runtime().GetTime() + kDeletionRetryInterval));
  co_return co_await deleter_.DeleteReplica(*follower_.map().FindGroup(group_id), group_id);
}

Task<> GroupTracker::FindStrayFragments(GroupId group_id, GroupState& state) {
  for (;; co_await follower_.runtime().Sleep(kDeletionRetryInterval)) {
    // No shard can answer while the map waits for the holders.
    const Result<std::optional<StripeCode>> code = co_await stray_finder_.FindStrayCode(
        group_id, /*should_check_replica_references=*/!IsWaitingForHolders(follower_.map()));
    if (!std::exchange(state.is_finished, true)) heartbeats_.ScheduleHeartbeat();
    if (!code) continue;
    SetStrayCode(*code, state);
    if (!state.stray_code) break;
  }
}

void GroupTracker::SetStrayCode(std::optional<StripeCode> code, GroupState& state) {
  state.stray_code = code;
  if (!code) return;
  follower_.runtime().ReachTracePoint("storage.stray_fragments_found");
  heartbeats_.ScheduleHeartbeat();
}

}  // namespace epochfs
