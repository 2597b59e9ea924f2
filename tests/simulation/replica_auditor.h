#pragma once

#include <map>
#include <set>

#include "support/storage_cluster_fixture.h"

namespace epochfs {

// Lists each member of a group as soon as the map trusts it at a new version. Fails the test if the
// member lacks a record that three nodes had synced and that its authority has not deleted.
class ReplicaAuditor {
 public:
  explicit ReplicaAuditor(StorageClusterFixture& cluster);

 private:
  using SegmentLengths = std::map<SegmentId, uint64_t>;

  void RecordEvent(const SimulatedProcess& process, const AuditEvent& event);
  void AuditGroup(const ReplicaGroup& group);
  Task<> AuditMember(ReplicaGroup group, NodeId node_id);
  Task<bool> IsUnreferenced(SegmentId segment_id);
  Task<Result<SegmentLengths>> ListSegments(const ReplicaGroup& group, NodeId node_id);

  StorageClusterFixture& cluster_;
  RpcClient rpc_{cluster_.pool()};
  std::map<SegmentId, std::map<std::string, uint64_t>> synced_lengths_;  // By process name.
  std::map<GroupId, SegmentLengths> durable_lengths_;
  std::set<SegmentId> deleted_segment_ids_;
  std::set<std::tuple<GroupId, uint64_t, NodeId>> audited_versions_;
  TaskScope audits_;
  MapFollower::Subscription subscription_;
};

}  // namespace epochfs
