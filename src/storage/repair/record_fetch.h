// Reads whole records from other storage nodes.
#pragma once

#include "map/cluster_map.h"
#include "rpc/rpc_client.h"
#include "storage/store/record.h"

namespace epochfs {

// The records of a segment from `offset` on.
struct RecordQuery {
  ReplicaGroup group;
  GroupId storage_id;
  SegmentId segment_id;
  uint64_t registered_version;  // The group's version when the segment was registered.
  uint64_t offset;
  uint32_t max_count;
  bool should_include_detached = false;
};

// Fails with kUnavailable unless the node is up.
Result<Address> GetNodeAddress(const ClusterMap& map, NodeId node_id);

// Returns the verified records that `source` has, at query.group.version.
Task<Result<std::vector<Record>>> FetchRecords(const RpcClient& rpc, const ClusterMap& map,
                                               NodeId source, RecordQuery query);

// Returns the storage id of a member or else of a former member.
inline GroupId GetStorageIdOfNode(const ReplicaGroup& group, NodeId node_id) {
  const size_t former_index =
      std::ranges::find(group.former_node_ids, node_id) - group.former_node_ids.begin();
  return group.GetStorageId(
      group.FindMemberIndex(node_id).value_or(former_index % group.member_count()));
}

}  // namespace epochfs
