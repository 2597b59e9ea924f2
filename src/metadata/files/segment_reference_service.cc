#include "metadata/files/segment_reference_service.h"

#include "feed/server/feed_tables.h"
#include "metadata/files/segment_ledger.h"
#include "metadata/files/segment_lookup.h"
#include "metadata/files/share_tokens.h"
#include "runtime/for_each.h"
#include "stream/storage_methods.h"

namespace epochfs {
namespace {

constexpr size_t kSegmentCheckConcurrency = 64;

}  // namespace

void SegmentReferenceService::RegisterMethods(const ShardRoutes<SegmentReferenceService>& routes) {
  routes.Add(kFindUnreferencedSegments, &SegmentReferenceService::FindUnreferencedSegments);
  routes.Add(kLocateSegment, &SegmentReferenceService::LocateSegment);
}

Task<Result<pb::FindUnreferencedSegmentsResponse>>
SegmentReferenceService::FindUnreferencedSegments(
    CallContext& /*call*/, const pb::FindUnreferencedSegmentsRequest& request) {
  if (std::cmp_greater(request.segment_ids_size(), kMaxSegmentBatchSize)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "segment_ids has {} elements; the limit is {}",
                        request.segment_ids_size(), kMaxSegmentBatchSize);
  }
  uint64_t first_unissued_id = 0;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
    first_unissued_id = ToInteger(MakeSegmentId(shard_.shard_id, transaction.GetFirstUnissuedId()));
    return CheckSharesAreKnown(transaction);
  }));

  // Each segment has its own transaction, because every cache miss restarts one.
  pb::FindUnreferencedSegmentsResponse response;
  const auto check_segment = [&](uint64_t id) -> Task<Status> {
    const SegmentId segment_id{id};
    const std::optional<InodeId> inode_id = FindEmbeddingInode(segment_id);
    const uint64_t allocated_id =
        inode_id ? ToInteger(MakeSegmentId(shard_.shard_id, GetCounter(*inode_id))) : id;
    if (GetAuthority(segment_id) != shard_.shard_id || allocated_id >= first_unissued_id) {
      co_return Status{};
    }
    bool is_referenced = true;
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
      ASSIGN_OR_RETURN(is_referenced, IsSegmentReferenced(transaction, segment_id));
      return {};
    }));
    if (!is_referenced) response.add_segment_ids(id);
    co_return Status{};
  };
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(request.segment_ids(), kSegmentCheckConcurrency, check_segment));
  co_return response;
}

Task<Result<pb::LocateSegmentResponse>> SegmentReferenceService::LocateSegment(
    CallContext& /*call*/, const pb::LocateSegmentRequest& request) {
  const SegmentId segment_id{request.segment_id()};
  if (GetAuthority(segment_id) != shard_.shard_id) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "shard={} is not the authority of segment_id={}", shard_.shard_id,
                        segment_id);
  }
  std::optional<pb::SegmentUsage> usage;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(usage, FindSegmentUsage(transaction, inodes_, segment_id));
    return {};
  }));
  pb::LocateSegmentResponse response;
  response.set_is_referenced(usage.has_value());
  if (usage && usage->has_stripe()) *response.mutable_stripe() = usage->stripe();
  response.set_epoch(ToInteger(shard_.map().epoch()));
  co_return response;
}

Result<bool> SegmentReferenceService::IsSegmentReferenced(Transaction& transaction,
                                                          SegmentId segment_id) {
  ASSIGN_OR_RETURN(const auto usage, FindSegmentUsage(transaction, inodes_, segment_id));
  if (usage) return !usage->are_replicas_released();
  return FeedArchiveIndex(transaction).HasSegment(segment_id);
}

}  // namespace epochfs
