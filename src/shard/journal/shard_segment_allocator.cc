#include "shard/journal/shard_segment_allocator.h"

namespace epochfs {

Task<Result<std::vector<pb::SegmentGrant>>> ShardSegmentAllocator::AllocateSegments(
    uint32_t count, std::vector<NodeId> avoided_nodes) {
  pb::RegisterShardSegmentsRequest request;
  request.set_shard_id(ToInteger(shard_id_));
  request.set_stream_id(ToInteger(stream_id_));
  request.set_count(count);
  for (const NodeId node_id : avoided_nodes) request.add_avoided_node_ids(ToInteger(node_id));
  auto response = co_await map_service_.Call(kRegisterShardSegments, std::move(request));
  // A manifest at its segment limit has room again after the next checkpoint.
  if (HasErrorCode(response, ErrorCode::kTooLarge)) response.error().code = ErrorCode::kUnavailable;
  CO_RETURN_IF_ERROR(response);
  co_return std::vector(response->grants().begin(), response->grants().end());
}

}  // namespace epochfs
