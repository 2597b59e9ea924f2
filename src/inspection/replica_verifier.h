#pragma once

#include <set>

#include "inspection/fsck_report.h"
#include "map/cluster_map.h"
#include "proto/segment.pb.h"
#include "rpc/rpc_client.h"

namespace epochfs {

// Has every member of a segment's group read its replica from disk and verify the checksums.
// A node that does not answer is reported once, and not asked again.
class ReplicaVerifier {
 public:
  ReplicaVerifier(const RpcClient& rpc, const ClusterMap& map, FsckReport& report)
      : rpc_(rpc), map_(map), report_(report) {}

  // Describes each replica that is corrupt or does not reach the end of `extent`.
  Task<std::vector<std::string>> FindDamage(const pb::Extent& extent);

 private:
  static constexpr uint64_t kMaxConcurrentSegmentCount = 64;

  Task<> VerifyReplica(NodeId node_id, const pb::Extent& extent, std::vector<std::string>& damage);

  const RpcClient& rpc_;
  const ClusterMap& map_;
  FsckReport& report_;
  Semaphore segment_permits_{kMaxConcurrentSegmentCount};
  std::set<NodeId> unavailable_nodes_;
};

}  // namespace epochfs
