#pragma once

#include <absl/container/btree_map.h>

#include "map/map_follower.h"
#include "map/map_service_client.h"

namespace epochfs {

// The epoch that a storage node is at.
//
// Appends are admitted against the newest map at once, but the node adopts that map's epoch only
// when every append that it admitted under an earlier one is synced or dropped. So an answer given
// at an adopted epoch is final for the writers and group versions that the epoch forbids.
class NodeEpoch {
 public:
  explicit NodeEpoch(MapFollower& follower) : follower_(follower) {}

  // Ends the startup. Requires that the follower has the registration's epoch.
  void Start(const Registration& registration);

  const ClusterMap& map() const { return follower_.map(); }
  NodeId node_id() const { return node_id_; }  // 0 before Start.
  Epoch adopted_epoch() const { return adopted_epoch_; }
  // Whether the map's statements about node_id() refer to this process.
  bool IsCurrentInstance() const;
  bool IsTrustedMember(GroupId group_id) const;
  // Fails with kVersionMismatch unless this process is the current instance of `node_id` and the
  // group has `group_version`.
  Status CheckRecipient(NodeId node_id, GroupId group_id, uint64_t group_version) const;

  // Each also waits for Start, and fails with kUnavailable at `deadline` or in a replaced instance.
  Task<Status> WaitForMap(Epoch epoch, TimePoint deadline);
  Task<Status> WaitForAdoption(Epoch epoch, TimePoint deadline);

  // Returns the map's epoch. No later one is adopted until FinishAppend is called with it.
  Epoch AdmitAppend();
  void FinishAppend(Epoch admission_epoch);

 private:
  Task<Status> WaitForAdoptedEpoch(Epoch epoch, TimePoint deadline);
  void AdvanceAdoptedEpoch();

  MapFollower& follower_;
  NodeId node_id_{};
  InstanceId instance_id_{};
  Epoch adopted_epoch_{};
  absl::btree_map<Epoch, uint64_t> admission_counts_;
  Condition epoch_adopted_;
  MapFollower::Subscription subscription_;
};

}  // namespace epochfs
