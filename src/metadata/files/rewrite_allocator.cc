#include "metadata/files/rewrite_allocator.h"

namespace epochfs {

Task<Result<std::vector<pb::SegmentGrant>>> RewriteAllocator::AllocateSegments(
    uint32_t count, std::vector<NodeId> avoided_nodes) {
  SegmentGrants grants;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    grants.Clear();
    ASSIGN_OR_RETURN(pb::StoredStream stream, StreamTable::LoadStream(transaction, stream_id_));
    return streams_.AddSegments(transaction, stream,
                                streams_.ChooseGroupsForReserve(count, avoided_nodes),
                                shard_.rpc.instance_id(), grants);
  }));
  co_return std::vector(grants.begin(), grants.end());
}

}  // namespace epochfs
