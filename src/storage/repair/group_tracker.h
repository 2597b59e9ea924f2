#pragma once

#include <map>

#include "map/heartbeat_sender.h"
#include "storage/repair/member_comparer.h"

namespace epochfs {

// Follows the node's part in each replica group: it catches up where the node is an untrusted
// member, compares replicas where it is trusted, and deletes the data of a group that it has left
// once that has three trusted members.
//
// A group that is not in the map at all is left to the orphan collector, so that a map which was
// restored from an old backup deletes nothing.
class GroupTracker {
 public:
  GroupTracker(MapFollower& follower, NodeEpoch& node_epoch, LocalStore& store,
               GroupCatchUp& catch_up, MemberComparer& comparer, HeartbeatSender& heartbeats)
      : follower_(follower),
        node_epoch_(node_epoch),
        store_(store),
        catch_up_(catch_up),
        comparer_(comparer),
        heartbeats_(heartbeats) {}

  // Requires that node_epoch has started.
  void Start();
  // Adds caught_up_groups, empty_groups and incomplete_group_count.
  void FillReport(pb::StorageReport& report) const;
  // Returns whether the node may testify that a record is absent: the map trusts it in the group,
  // and no comparison has shown that to be wrong.
  bool IsReplicaComplete(GroupId group_id) const;
  // Call it when a peer expects a record that the node lacks. Affects only a trusted member.
  void RequestComparison(GroupId group_id);

 private:
  enum class Action : uint8_t { kKeep, kCatchUp, kCompare, kDelete };

  struct GroupState {
    Action action = Action::kKeep;
    uint64_t version = 0;
    bool is_finished = false;
    MemberComparer::GroupState comparison;
    TaskScope task;
  };

  Action ChooseAction(const ReplicaGroup& group) const;
  void UpdateGroup(GroupId group_id);
  Task<> CatchUpGroup(GroupId group_id, GroupState& state);
  Task<> DeleteGroup(GroupId group_id, GroupState& state);
  Task<Status> TryDeleteGroup(GroupId group_id);

  MapFollower& follower_;
  NodeEpoch& node_epoch_;
  LocalStore& store_;
  GroupCatchUp& catch_up_;
  MemberComparer& comparer_;
  HeartbeatSender& heartbeats_;
  std::map<GroupId, GroupState> groups_;
  MapFollower::Subscription subscription_;
};

}  // namespace epochfs
