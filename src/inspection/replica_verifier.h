#pragma once

#include <map>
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

  // Describes each replica that is corrupt or does not reach the end of `extent`. A short replica
  // on a node that is still copying the group is no damage, provided that an intact one exists.
  // Also reports replicas that are intact but have different content.
  Task<std::vector<std::string>> FindDamage(const pb::Extent& extent);

 private:
  static constexpr uint64_t kMaxConcurrentSegmentCount = 64;

  enum class ReplicaState : uint8_t { kIntact, kPending, kDamaged, kUnavailable };

  struct Findings {
    std::vector<std::string> damage;
    std::map<uint32_t, std::vector<std::string>> node_names_by_checksum;  // Of intact replicas.
  };

  // Adds a description to `findings` if the result is kDamaged.
  Task<ReplicaState> VerifyReplica(NodeId node_id, const pb::Extent& extent, Findings& findings);
  Task<Result<ReplicaState>> QueryReplica(const pb::NodeInfo& node, const pb::Extent& extent,
                                          Findings& findings);

  const RpcClient& rpc_;
  const ClusterMap& map_;
  FsckReport& report_;
  Semaphore segment_permits_{kMaxConcurrentSegmentCount};
  std::set<NodeId> unavailable_nodes_;
};

}  // namespace epochfs
