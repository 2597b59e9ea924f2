#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "proto/segment.pb.h"
#include "rpc/rpc_client.h"
#include "stream/node_health.h"

namespace epochfs {

class MapFollower;

struct SegmentLocation {
  SegmentId segment_id;
  GroupId group_id;
};

// One instance's access to the storage nodes. It has no task, timer or buffer while it is idle.
// It must outlive its calls and the writers that use it.
class StorageClient {
 public:
  StorageClient(const RpcClient& rpc, MapFollower& map_follower);

  // Returns exactly the bytes of the committed `extent`, with verified checksums. Spreads reads
  // over the replicas, hedges slow ones, and retries for as long as an outage lasts. Fails with
  // kNotFound if the segment was deleted, or kCorrupt if every copy is damaged.
  Task<Result<Bytes>> ReadExtent(pb::Extent extent);

  // Returns the logical range [offset, offset + length), with zeros for holes. `extents` are
  // ascending and do not overlap; parts outside the range are ignored. Fails like ReadExtent.
  Task<Result<Bytes>> ReadRange(std::span<const pb::Extent> extents, uint64_t offset,
                                uint64_t length);

  // Deletes deregistered segments, with one request for each node that is up; a node that is down
  // collects them after its restart. Idempotent: retry after an error. Requires Role::kServer.
  Task<Status> DeleteSegments(std::vector<SegmentLocation> segments);
};

}  // namespace epochfs
