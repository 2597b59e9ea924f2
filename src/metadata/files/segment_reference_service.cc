#include "metadata/files/segment_reference_service.h"

#include "feed/server/feed_tables.h"
#include "metadata/files/segment_ledger.h"
#include "runtime/for_each.h"
#include "stream/storage_methods.h"

namespace epochfs {
namespace {

constexpr size_t kSegmentCheckConcurrency = 64;

}  // namespace

void SegmentReferenceService::RegisterMethods(const ShardRoutes<SegmentReferenceService>& routes) {
  routes.Add(kFindUnreferencedSegments, &SegmentReferenceService::FindUnreferencedSegments);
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
    return Status{};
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

Result<bool> SegmentReferenceService::IsSegmentReferenced(Transaction& transaction,
                                                          SegmentId segment_id) {
  pb::FileContent content;
  if (const std::optional<InodeId> inode_id = FindEmbeddingInode(segment_id)) {
    ASSIGN_OR_RETURN(auto inode, inodes_.Find(transaction, *inode_id, LockMode::kNone));
    if (inode) content = std::move(*inode->mutable_content());
  }
  SegmentLedger ledger(transaction, content);
  ASSIGN_OR_RETURN(const pb::SegmentUsage* usage, ledger.FindUsage(segment_id));
  if (usage != nullptr) return true;
  return FeedArchiveIndex(transaction).HasSegment(segment_id);
}

}  // namespace epochfs
