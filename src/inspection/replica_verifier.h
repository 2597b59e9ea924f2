#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "inspection/fsck_report.h"
#include "map/cluster_map.h"
#include "map/map_follower.h"
#include "proto/segment.pb.h"
#include "rpc/rpc_client.h"
#include "stream/coding/stripe_locator.h"

namespace epochfs {

// Has every member of a segment's group read its replica or fragment from disk and verify the
// checksums. A node that does not answer is reported once, and not asked again.
class ReplicaVerifier {
 public:
  ReplicaVerifier(const RpcClient& rpc, MapFollower& map_follower, FsckReport& report)
      : rpc_(rpc), map_(map_follower.map()), locator_(rpc, map_follower), report_(report) {}

  // Describes each replica that is corrupt or does not reach the end of `extent`. A short replica
  // on a node that is still copying the group is no damage, provided that an intact one exists.
  // Also reports replicas that are intact but have different content. For a coded segment, it
  // checks the fragments in the same way, and recomputes the parity of one random range.
  // A segment that it has recently found intact up to the end of `extent` is not read again.
  Task<std::vector<std::string>> FindDamage(const pb::Extent& extent);

 private:
  static constexpr uint64_t kMaxConcurrentSegmentCount = 64;
  static constexpr size_t kMaxIntactSegmentCount = 262144;

  enum class ReplicaState : uint8_t { kIntact, kPending, kDamaged, kUnavailable };

  struct Findings {
    bool is_coded = false;
    std::vector<std::string> damage;
    std::map<uint32_t, std::vector<std::string>> node_names_by_checksum;  // Of intact replicas.
    std::optional<uint64_t> min_length;                                   // Of intact replicas.
  };

  // Each sets `intact_length`, up to which the segment is intact if there is no damage.
  Task<std::vector<std::string>> VerifySegment(const pb::Extent& extent, uint64_t& intact_length);
  Task<std::vector<std::string>> FindReplicaDamage(const pb::Extent& extent,
                                                   uint64_t& intact_length);
  Task<std::vector<std::string>> FindStripeDamage(const pb::Extent& extent,
                                                  const pb::StripeLocation& stripe);
  // Verifies `extent` on each member, under that member's storage id.
  Task<std::vector<ReplicaState>> VerifyMembers(const ReplicaGroup& group, pb::Extent extent,
                                                Findings& findings);
  // Reads one range of the fragments on `holder_ids`, which has NodeId{0} for a missing one.
  Task<bool> IsParityValid(const ReplicaGroup& group, GroupMembers holder_ids, pb::Extent fragment);
  // Adds a description to `findings` if the result is kDamaged.
  Task<ReplicaState> VerifyReplica(NodeId node_id, pb::Extent extent, Findings& findings);
  Task<Result<ReplicaState>> QueryReplica(const pb::NodeInfo& node, const pb::Extent& extent,
                                          Findings& findings);

  const RpcClient& rpc_;
  const ClusterMap& map_;
  StripeLocator locator_;
  FsckReport& report_;
  Semaphore segment_permits_{kMaxConcurrentSegmentCount};
  std::set<NodeId> unavailable_nodes_;
  absl::flat_hash_map<uint64_t, uint64_t> intact_lengths_;  // By segment id.
  std::set<uint64_t> active_segment_ids_;
  Condition segment_ended_;
};

}  // namespace epochfs
