#pragma once

#include "metadata/files/stream_table.h"
#include "stream/stream_types.h"

namespace epochfs {

// Adds segments to an open stream for data that the shard itself copies. It also works on a full
// pool, because such copies use the storage nodes' repair reserve.
class RewriteAllocator : public SegmentAllocator {
 public:
  RewriteAllocator(const ShardContext& shard, StreamTable& streams, StreamId stream_id)
      : shard_(shard), streams_(streams), stream_id_(stream_id) {}

  Task<Result<std::vector<pb::SegmentGrant>>> AllocateSegments(
      uint32_t count, std::vector<NodeId> avoided_nodes) override;

 private:
  const ShardContext& shard_;
  StreamTable& streams_;
  StreamId stream_id_;
};

}  // namespace epochfs
