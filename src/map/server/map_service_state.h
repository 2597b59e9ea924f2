#pragma once

#include <string>
#include <vector>

#include "map/cluster_map.h"
#include "proto/map_service.pb.h"
#include "proto/map_state.pb.h"

namespace epochfs {

// Everything that the map service keeps in etcd.
struct MapServiceState {
  ClusterMap map;
  pb::IdCounters counters;
  absl::btree_map<ShardId, pb::ShardManifest> manifests;
  pb::Lineage lineage;
  std::string halt_reason;                    // See pb::MapHeadRecord.
  std::vector<uint64_t> applied_request_ids;  // The same.
  std::vector<NodeId> mirror_node_ids;        // The same.
};

}  // namespace epochfs
