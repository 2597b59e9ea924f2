#include "metadata/files/coding_queue.h"

#include "shard/keys.h"

namespace epochfs {

const pb::CodingPolicy* FindActiveCodingPolicy(const ShardContext& shard) {
  const pb::CodingPolicy& policy = shard.map().pool(PoolId::kData).coding();
  return policy.scan_epoch() != 0 && shard.feature_level() >= FeatureLevel::kLevel2 ? &policy
                                                                                    : nullptr;
}

bool ShouldCodeSegment(const ShardContext& shard, const pb::SegmentUsage& usage) {
  const pb::CodingPolicy& policy = shard.map().pool(PoolId::kData).coding();
  return GetAuthority(SegmentId{usage.segment_id()}) == shard.shard_id && !usage.is_registered() &&
         !usage.has_stripe() && usage.committed_length() >= policy.min_size_bytes();
}

void EnqueueCodingTask(const ShardContext& shard, Transaction& transaction, uint64_t segment_id,
                       uint32_t failure_count) {
  pb::StoredCodingTask task;
  task.set_segment_id(segment_id);
  task.set_time_ns(shard.runtime.GetWallTimeNs());
  task.set_failure_count(failure_count);
  PutMessage(transaction, GetWaitingPartition(failure_count), EncodeKey(transaction.AllocateId()),
             task);
}

Status DeregisterAndQueueSegment(const ShardContext& shard, Transaction& transaction,
                                 SegmentLedger& ledger, SegmentId segment_id, bool is_unused) {
  RETURN_IF_ERROR(ledger.DeregisterSegment(segment_id, is_unused));
  if (FindActiveCodingPolicy(shard) == nullptr) return {};
  ASSIGN_OR_RETURN(const pb::SegmentUsage* usage, ledger.GetUsage(segment_id));
  if (ShouldCodeSegment(shard, *usage)) EnqueueCodingTask(shard, transaction, usage->segment_id());
  return {};
}

}  // namespace epochfs
