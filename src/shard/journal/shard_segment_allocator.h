#pragma once

#include "map/map_service_client.h"
#include "stream/stream_types.h"

namespace epochfs {

// The streams of one writer of a shard.
inline constexpr StreamId kJournalStreamId{1};
inline constexpr StreamId kCheckpointStreamId{2};

// Registers the segments of one of a shard's streams in its manifest.
class ShardSegmentAllocator final : public SegmentAllocator {
 public:
  // `map_service` has the identity of the shard's writer.
  ShardSegmentAllocator(MapServiceClient& map_service, ShardId shard_id, StreamId stream_id)
      : map_service_(map_service), shard_id_(shard_id), stream_id_(stream_id) {}

  Task<Result<std::vector<pb::SegmentGrant>>> AllocateSegments(
      uint32_t count, std::vector<NodeId> avoided_nodes) override;
  // Returns for how long the map service has left requests without a grant.
  Duration GetWaitDuration() const;

 private:
  MapServiceClient& map_service_;
  ShardId shard_id_;
  StreamId stream_id_;
  std::optional<TimePoint> wait_start_time_;
};

}  // namespace epochfs
