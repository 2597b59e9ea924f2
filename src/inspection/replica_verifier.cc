#include "inspection/replica_verifier.h"

#include "stream/storage_methods.h"

namespace epochfs {
namespace {

constexpr Duration kVerifyTimeout = 2min;

}  // namespace

Task<std::vector<std::string>> ReplicaVerifier::FindDamage(const pb::Extent& extent) {
  const Semaphore::Permit permit = co_await segment_permits_.Acquire();
  std::vector<std::string> damage;
  if (const ReplicaGroup* group = map_.FindGroup(GroupId{extent.group_id()})) {
    TaskScope calls;
    for (const NodeId node_id : group->node_ids)
      calls.Spawn(VerifyReplica(node_id, extent, damage));
    co_await calls.Join();
  } else {
    damage.push_back(fmt::format("segment={} is in group={}, which is not in the map",
                                 extent.segment_id(), extent.group_id()));
  }
  co_return damage;
}

Task<> ReplicaVerifier::VerifyReplica(NodeId node_id, const pb::Extent& extent,
                                      std::vector<std::string>& damage) {
  if (unavailable_nodes_.contains(node_id)) co_return;
  const pb::NodeInfo node = *map_.FindNode(node_id);
  pb::VerifySegmentsRequest request;
  pb::SegmentReference& segment = *request.add_segments();
  segment.set_segment_id(extent.segment_id());
  segment.set_group_id(extent.group_id());
  segment.set_min_length(extent.segment_offset() + extent.length());
  const auto response =
      co_await rpc_.Call(kVerifySegments, node.address(), request, {.timeout = kVerifyTimeout});
  if (!response) {
    if (unavailable_nodes_.insert(node_id).second) {
      report_.AddProblem("cannot verify the replicas on node={}: {}", node.name(),
                         response.error().message);
    }
    co_return;
  }
  const uint64_t required_length = extent.segment_offset() + extent.length();
  for (const auto& replica : response->replicas()) {
    if (replica.is_corrupt()) {
      damage.push_back(fmt::format("segment={} has a checksum error on node={}",
                                   extent.segment_id(), node.name()));
    } else if (replica.length() < required_length) {
      damage.push_back(fmt::format("segment={} has only {} of {} bytes on node={}",
                                   extent.segment_id(), replica.length(), required_length,
                                   node.name()));
    } else {
      report_.verified_replica_bytes += replica.length();
    }
  }
}

}  // namespace epochfs
