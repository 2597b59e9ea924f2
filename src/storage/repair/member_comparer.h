#pragma once

#include "map/heartbeat_sender.h"
#include "storage/repair/group_catch_up.h"

namespace epochfs {

// The part of the scrub that compares a trusted replica with the other members, and copies the
// referenced records that it lacks. It deletes nothing. Equal replicas cost one request per member.
//
// Segments of the group's current version are left out: they may be growing, and no member has
// restarted or joined since they were registered.
class MemberComparer {
 public:
  // The state of one group's comparisons. It outlives a change of the group's version.
  struct GroupState {
    bool is_incomplete = false;  // From finding a missing record until a comparison succeeds.
    // From finding a missing record until the node holds all records of another trusted member.
    bool may_lack_acknowledged_records = false;
    bool is_requested = false;
    Condition requested;
  };

  MemberComparer(Runtime& runtime, const NodeEpoch& node_epoch, ReplicaCopier& copier,
                 GroupCatchUp& catch_up, OrphanCollector& collector, HeartbeatSender& heartbeats,
                 Duration interval)
      : runtime_(runtime),
        node_epoch_(node_epoch),
        copier_(copier),
        catch_up_(catch_up),
        collector_(collector),
        heartbeats_(heartbeats),
        interval_(interval) {}

  // Compares within a minute, then after each interval and on request. Cancel it when the group's
  // version changes.
  Task<> RunComparisons(GroupId group_id, GroupState& state);

 private:
  static constexpr size_t kGroupConcurrency = 4;

  Task<Status> CompareWithMembers(GroupId group_id, GroupState& state);
  Task<Status> CompareWithMember(const ReplicaGroup& group, NodeId source, GroupState& state);
  // Drops the segments whose deletion the other member has missed or has yet to apply.
  Task<> DropUnreferencedSegments(GroupId group_id, std::vector<SegmentSummary>& segments);

  Runtime& runtime_;
  const NodeEpoch& node_epoch_;
  ReplicaCopier& copier_;
  GroupCatchUp& catch_up_;
  OrphanCollector& collector_;
  HeartbeatSender& heartbeats_;
  Duration interval_;
  Semaphore permits_{kGroupConcurrency};
};

}  // namespace epochfs
