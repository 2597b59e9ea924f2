#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "metadata/clones/segment_shares.h"
#include "metadata/files/deletion_queue.h"
#include "shard/shard_router.h"

namespace epochfs {

// Lets other files, of any shard, refer to the segments of this shard.
class ShareAuthority {
 public:
  ShareAuthority(const ShardContext& shard, InodeTable& inodes, DeletionQueue& deletions)
      : shard_(shard), inodes_(inodes), deletions_(deletions) {}

  static void RegisterMethods(const ShardRoutes<ShareAuthority>& routes);

  // Returns false as kShareSegments would refuse. Otherwise the segment then has a usage row, which
  // has the share's token unless `holder` is this shard. It may store the segment's inode.
  Result<bool> TryShare(Transaction& transaction, ShardId holder, const pb::SegmentShare& share);
  // Adds the missing tokens. After its own rollback, the shard may lack the row of a stored
  // segment.
  Task<Status> Restore(ShardId holder, const SegmentShares& shares, bool may_have_lost_rows);
  // Removes the tokens that `holder` denies, which a delayed request or a rollback has left.
  Task<Status> RemoveDeniedTokens(ShardId holder);
  // Repeats that for all holders until it is cancelled.
  Task<> RunAudits();

 private:
  using SharesResult = Task<Result<pb::SharesResponse>>;

  SharesResult ShareSegments(CallContext& call, const pb::SharesRequest& request);
  SharesResult ReleaseSegments(CallContext& call, const pb::SharesRequest& request);
  SharesResult RestoreShares(CallContext& call, const pb::SharesRequest& request);
  SharesResult FindMissingShares(CallContext& call, const pb::SharesRequest& request);

  Task<Status> Release(ShardId holder, const SegmentShares& shares);
  void RecordReleasedTokens(ShardId holder, const SegmentShares& shares);

  const ShardContext& shard_;
  InodeTable& inodes_;
  DeletionQueue& deletions_;
  // The latest tokens that holders have released. A holder sends no request for such a token, so
  // one that still arrives or waits has been abandoned.
  absl::flat_hash_set<std::pair<ShardId, uint64_t>> released_tokens_;
  std::deque<std::pair<ShardId, uint64_t>> release_order_;
};

}  // namespace epochfs
