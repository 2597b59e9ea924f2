// The rules that group creation, repair and rebalancing share.
#pragma once

#include "map/server/map_editor.h"
#include "runtime/runtime.h"

namespace epochfs {

using NodeList = std::vector<const pb::NodeInfo*>;

// The groups of one pool that a node copies at once.
inline constexpr int kMaxIncomingGroupCount = 4;

// Counts the failure domains of the nodes that satisfy `predicate`.
size_t CountFailureDomains(const ClusterMap& map,
                           absl::FunctionRef<bool(const pb::NodeInfo&)> predicate);

// Returns the nodes that may receive a group of the pool: in, writable and of its device class.
NodeList ListEligibleNodes(const ClusterMap& map, PoolId pool_id);

// True if the node has space for file data. One that is down counts until it is out, lost or
// flagged as full.
bool HasFileDataSpace(const pb::NodeInfo& node);

// True if the nodes that are up and in span three failure domains, but those with space for file
// data do not.
bool AreRunningNodesFull(const ClusterMap& map);

// True if the data pool has no writable group and is not full, so that writes wait.
bool AreFileWritesBlocked(Runtime& runtime, const ClusterMap& map);

// True if the group would have no two members in one failure domain with `node` as a new member at
// `index`. A former member of another index qualifies only while its successor is available.
bool CanReplaceMember(const ClusterMap& map, const ReplicaGroup& group, size_t index,
                      const pb::NodeInfo& node);

// True if the member at `index` has the failure domain of another member, as it can after an edit
// of the configuration.
bool SharesFailureDomain(const ClusterMap& map, const ReplicaGroup& group, size_t index);

// Returns the members and former members that are down, but not lost. Each may have records that no
// other node has.
NodeList ListAwaitedNodes(const ClusterMap& map, const ReplicaGroup& group);

// True if every member of the group has been declared lost.
bool AreAllMembersLost(const ClusterMap& map, const ReplicaGroup& group);

// Makes `node_id` the member at `index`. It is untrusted, unless it is a trusted former member. The
// replaced member keeps its data.
void ReplaceMember(MapEditor& editor, ReplicaGroup group, size_t index, NodeId node_id);

// Marks the member at `index` as trusted. Once all are, the group has no former members.
void TrustMember(ReplicaGroup& group, size_t index);

}  // namespace epochfs
