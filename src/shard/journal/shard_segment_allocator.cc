#include "shard/journal/shard_segment_allocator.h"

namespace epochfs {

Task<Result<std::vector<pb::SegmentGrant>>> ShardSegmentAllocator::AllocateSegments(
    uint32_t count, std::vector<NodeId> avoided_nodes) {
  pb::RegisterShardSegmentsRequest request;
  request.set_shard_id(ToInteger(shard_id_));
  request.set_stream_id(ToInteger(stream_id_));
  request.set_count(count);
  for (const NodeId node_id : avoided_nodes) request.add_avoided_node_ids(ToInteger(node_id));
  if (!wait_start_time_) wait_start_time_ = map_service_.runtime().GetTime();
  auto response = co_await map_service_.Call(kRegisterShardSegments, std::move(request));
  // A manifest at its segment limit has room again after the next checkpoint.
  if (HasErrorCode(response, ErrorCode::kTooLarge)) response.error().code = ErrorCode::kUnavailable;
  CO_RETURN_IF_ERROR(response);
  wait_start_time_.reset();
  co_return std::vector(response->grants().begin(), response->grants().end());
}

Duration ShardSegmentAllocator::GetWaitDuration() const {
  return wait_start_time_ ? map_service_.runtime().GetTime() - *wait_start_time_ : 0s;
}

}  // namespace epochfs
