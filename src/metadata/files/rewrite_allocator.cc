#include "metadata/files/rewrite_allocator.h"

namespace epochfs {

Task<Result<std::vector<pb::SegmentGrant>>> RewriteAllocator::AllocateSegments(
    uint32_t count, std::vector<NodeId> avoided_nodes) {
  SegmentGrants grants;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    grants.Clear();
    ASSIGN_OR_RETURN(pb::StoredStream stream, StreamTable::LoadStream(transaction, stream_id_));
    return streams_.AddSegments(transaction, stream, ChooseGroups(count, avoided_nodes),
                                shard_.rpc.instance_id(), grants);
  }));
  co_return std::vector(grants.begin(), grants.end());
}

std::vector<const ReplicaGroup*> RewriteAllocator::ChooseGroups(
    uint32_t count, std::span<const NodeId> avoided_nodes) const {
  const ClusterMap& map = shard_.map();
  std::vector<const ReplicaGroup*> groups =
      map.ChooseWritableGroups(shard_.runtime, PoolId::kData, count, avoided_nodes);
  if (!groups.empty()) return groups;
  // Groups with full nodes.
  for (const ReplicaGroup& group : map.groups(PoolId::kData)) {
    if (!group.is_retired && map.CountAvailableReplicas(group) == kReplicaCount) {
      groups.push_back(&group);
    }
  }
  if (groups.empty()) return groups;
  return {groups[shard_.runtime.GetRandom(groups.size())]};
}

}  // namespace epochfs
