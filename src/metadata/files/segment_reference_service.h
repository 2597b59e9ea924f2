#pragma once

#include "metadata/tables/inode_table.h"
#include "proto/storage.pb.h"
#include "shard/shard_context.h"
#include "shard/shard_router.h"
#include "stream/coding/stripe_methods.h"

namespace epochfs {

// Serves kFindUnreferencedSegments for the shard's files and its feed archive, and kLocateSegment.
class SegmentReferenceService {
 public:
  SegmentReferenceService(const ShardContext& shard, InodeTable& inodes)
      : shard_(shard), inodes_(inodes) {}

  static void RegisterMethods(const ShardRoutes<SegmentReferenceService>& routes);

 private:
  Task<Result<pb::FindUnreferencedSegmentsResponse>> FindUnreferencedSegments(
      CallContext& call, const pb::FindUnreferencedSegmentsRequest& request);
  Task<Result<pb::LocateSegmentResponse>> LocateSegment(CallContext& call,
                                                        const pb::LocateSegmentRequest& request);
  Result<bool> IsSegmentReferenced(Transaction& transaction, SegmentId segment_id);

  const ShardContext& shard_;
  InodeTable& inodes_;
};

}  // namespace epochfs
