#pragma once

#include <map>

#include "map/heartbeat_sender.h"
#include "storage/coding/stray_fragment_finder.h"
#include "storage/repair/member_comparer.h"
#include "storage/repair/replica_deleter.h"

namespace epochfs {

// Follows the node's part in each replica group: it catches up where the node is an untrusted
// member, compares replicas where it is trusted, and deletes the data of a group that it has left
// once all of its members are trusted and list that data. For a coded group, `group_id` is a
// storage id.
//
// A group that is not in the map at all is left to the orphan collector, so that a map which was
// restored from an old backup deletes nothing.
class GroupTracker {
 public:
  GroupTracker(MapFollower& follower, NodeEpoch& node_epoch, LocalStore& store,
               GroupCatchUp& catch_up, MemberComparer& comparer, StrayFragmentFinder& stray_finder,
               ReplicaDeleter& deleter, HeartbeatSender& heartbeats)
      : follower_(follower),
        node_epoch_(node_epoch),
        store_(store),
        catch_up_(catch_up),
        comparer_(comparer),
        stray_finder_(stray_finder),
        deleter_(deleter),
        heartbeats_(heartbeats) {}

  // Requires that node_epoch has started.
  void Start();
  // Adds caught_up_groups, empty_groups, stray_fragments, is_searching_strays and
  // incomplete_group_count.
  void FillReport(pb::StorageReport& report) const;
  // Returns whether the node may testify that a record is absent: the map trusts it in the group,
  // and no comparison has shown that to be wrong.
  bool IsReplicaComplete(GroupId group_id) const;
  // Call it when a peer expects a record that the node lacks. Affects only a trusted member.
  void RequestComparison(GroupId group_id);

 private:
  enum class Action : uint8_t { kKeep, kCatchUp, kCompare, kDelete, kFindStrays };

  struct GroupState {
    Action action = Action::kKeep;
    uint64_t version = 0;
    bool is_finished = false;
    std::optional<StripeCode>
        stray_code;  // Set while the node has stray data. Empty for a replica.
    MemberComparer::GroupState comparison;
    TaskScope task;
  };

  // `group` is null if the map lacks it.
  Action ChooseAction(const ReplicaGroup* group, GroupId group_id) const;
  bool MayHaveStrayFragments(const ReplicaGroup* group, GroupId group_id) const;
  // Calls UpdateGroup for each storage id that the group has or may have had.
  void UpdateStorageIds(GroupId group_id);
  void UpdateGroup(GroupId group_id);
  Task<> CatchUpGroup(GroupId group_id, GroupState& state);
  Task<> DeleteGroup(GroupId group_id, GroupState& state);
  // Returns the result of ReplicaDeleter::DeleteReplica.
  Task<Result<size_t>> TryDeleteGroup(GroupId group_id);
  Task<> FindStrayFragments(GroupId group_id, GroupState& state);
  void SetStrayCode(std::optional<StripeCode> code, GroupState& state);

  MapFollower& follower_;
  NodeEpoch& node_epoch_;
  LocalStore& store_;
  GroupCatchUp& catch_up_;
  MemberComparer& comparer_;
  StrayFragmentFinder& stray_finder_;
  ReplicaDeleter& deleter_;
  HeartbeatSender& heartbeats_;
  std::map<GroupId, GroupState> groups_;  // By storage id.
  MapFollower::Subscription subscription_;
};

}  // namespace epochfs
