#include "simulation/replica_auditor.h"

#include <algorithm>
#include <functional>

#include "map/shard_call.h"
#include "stream/storage_methods.h"

namespace epochfs {

ReplicaAuditor::ReplicaAuditor(StorageClusterFixture& cluster) : cluster_(cluster) {
  cluster.simulator().AddAuditObserver(std::bind_front(&ReplicaAuditor::RecordEvent, this));
  subscription_ = cluster.follower().Subscribe([this](const MapChange& change) {
    for (const GroupId group_id : change.group_ids) {
      if (const ReplicaGroup* group = cluster_.map().FindGroup(group_id)) AuditGroup(*group);
    }
  });
}

void ReplicaAuditor::RecordEvent(const SimulatedProcess& process, const AuditEvent& event) {
  const SegmentId segment_id{event.object_id};
  if (event.type == AuditEventType::kSegmentDeleted) deleted_segment_ids_.insert(segment_id);
  if (event.type != AuditEventType::kAppendApplied) return;
  auto& lengths = synced_lengths_[segment_id];
  lengths[process.name()] = std::max(lengths[process.name()], event.end_offset);
  const ReplicaGroup* group = cluster_.map().FindGroup(event.group_id);
  if (lengths.size() < (group != nullptr ? group->member_count() : kReplicaCount)) return;
  uint64_t durable_length = UINT64_MAX;
  for (const auto& [name, length] : lengths) durable_length = std::min(durable_length, length);
  durable_lengths_[group != nullptr ? group->group_id : event.group_id][segment_id] =
      durable_length;
}

void ReplicaAuditor::AuditGroup(const ReplicaGroup& group) {
  if (!durable_lengths_.contains(group.group_id)) return;
  for (const NodeId node_id : group.node_ids) {
    if (group.HasTrustedMember(node_id) &&
        audited_versions_.emplace(group.group_id, group.version, node_id).second) {
      audits_.Spawn(AuditMember(group, node_id));
    }
  }
}

Task<> ReplicaAuditor::AuditMember(ReplicaGroup group, NodeId node_id) {
  const SegmentLengths expected_lengths = durable_lengths_[group.group_id];
  Result<SegmentLengths> lengths = co_await ListSegments(group, node_id);
  if (!lengths) co_return;  // A fault intervened.
  rpc_.runtime().ReachTracePoint("audit.replica_listed");
  for (const auto& [segment_id, expected_length] : expected_lengths) {
    if (deleted_segment_ids_.contains(segment_id)) continue;
    // A catch-up may skip a stripe that is unreferenced, before any node has deleted it.
    if (group.is_coded() && (*lengths)[segment_id] < expected_length &&
        co_await IsUnreferenced(segment_id))
      continue;
    EXPECT_GE((*lengths)[segment_id], expected_length) << fmt::format(
        "the trusted node_id={} lacks records of segment_id={} in group_id={} at version={}",
        node_id, segment_id, group.group_id, group.version);
  }
}

Task<bool> ReplicaAuditor::IsUnreferenced(SegmentId segment_id) {
  pb::FindUnreferencedSegmentsRequest request;
  request.set_shard_id(ToInteger(GetAuthority(segment_id)));
  request.add_segment_ids(ToInteger(segment_id));
  const auto response = co_await CallShard(rpc_, cluster_.follower(), GetAuthority(segment_id),
                                           kFindUnreferencedSegments, request);
  co_return response && !response->segment_ids().empty();
}

Task<Result<ReplicaAuditor::SegmentLengths>> ReplicaAuditor::ListSegments(const ReplicaGroup& group,
                                                                          NodeId node_id) {
  const Address address = cluster_.map().FindNode(node_id)->address();
  pb::ListSegmentsRequest request;
  request.set_node_id(ToInteger(node_id));
  request.set_group_id(ToInteger(group.GetStorageId(group.FindMemberIndex(node_id).value_or(0))));
  request.set_group_version(group.version);
  SegmentLengths lengths;
  do {
    CO_ASSIGN_OR_RETURN(const auto page, co_await rpc_.Call(kListSegments, address, request));
    for (const pb::SegmentInfo& segment : page.segments())
      lengths[SegmentId{segment.segment_id()}] = segment.length();
    request.set_start_segment_id(page.next_segment_id());
  } while (request.start_segment_id() != 0);
  co_return lengths;
}

}  // namespace epochfs
