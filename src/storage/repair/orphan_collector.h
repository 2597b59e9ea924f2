#pragma once

#include <span>

#include "map/cluster_map.h"
#include "map/map_service_client.h"
#include "storage/store/local_store.h"

namespace epochfs {

// Deletes segments that their authority has declared unreferenced.
Task<Status> DeleteUnreferencedSegments(Runtime& runtime, LocalStore& store,
                                        std::span<const SegmentKey> keys);

// Deletes segments whose deletion the node missed, or that a crash, a late append or a copy
// restored. It deletes only what a segment's authority confirms to be unreferenced.
class OrphanCollector {
 public:
  struct ReferenceCheck {
    std::vector<SegmentKey> unreferenced_keys;
    std::vector<SegmentKey> unanswered_keys;
  };

  OrphanCollector(const RpcClient& rpc, MapServiceClient& map_client, const ClusterMap& map,
                  LocalStore& store)
      : rpc_(rpc), map_client_(map_client), map_(map), store_(store) {}

  // Asks the authorities of `keys`, and deletes nothing.
  Task<ReferenceCheck> CheckReferences(std::vector<SegmentKey> keys);
  // Checks `keys` soon. Beyond a limit, they are left to the next pass.
  void AddCandidates(std::span<const SegmentKey> keys);

  // Each runs until it is cancelled.
  Task<> RunCandidateChecks();
  // Checks all segments, at a throttled rate and with `interval` between passes.
  Task<> RunPasses(Duration interval);

 private:
  // Returns the keys that need another attempt.
  Task<std::vector<SegmentKey>> CollectSegments(std::vector<SegmentKey> keys);
  Task<Result<google::protobuf::RepeatedField<uint64_t>>> FindUnreferenced(
      ShardId authority, google::protobuf::RepeatedField<uint64_t> segment_ids);

  const RpcClient& rpc_;
  MapServiceClient& map_client_;
  const ClusterMap& map_;
  LocalStore& store_;
  absl::btree_set<SegmentKey> candidates_;
  Condition candidates_added_;
};

}  // namespace epochfs
