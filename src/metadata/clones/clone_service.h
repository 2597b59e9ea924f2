#pragma once

#include "metadata/clones/share_authority.h"
#include "metadata/clones/share_holder.h"
#include "metadata/files/file_compactor.h"
#include "metadata/files/file_operations.h"

namespace epochfs {

// Serves pb::CloneRangeRequest on the shard of the destination.
class CloneService {
 public:
  struct Dependencies {
    InodeTable& inodes;
    CapabilityTable& capabilities;
    RequestExecutor& executor;
    FileOperations& files;
    DeletionQueue& deletions;
    AllowanceTable& allowances;
    FileCompactor& compactor;
    ShareAuthority& authority;
    ShareHolder& holder;
  };

  CloneService(const ShardContext& shard, const Dependencies& dependencies)
      : shard_(shard), services_(dependencies) {}

  static void RegisterMethods(const ShardRoutes<CloneService>& routes);

 private:
  // One request, across all runs of its body.
  struct Clone {
    const pb::CloneRangeRequest& request;
    SegmentShares local_shares;
    SegmentShares foreign_shares;
    ShareHolder::Claim claim;
    QuotaAdmission admission;
  };

  Task<Result<pb::CloneRangeResponse>> CloneRange(CallContext& call,
                                                  const pb::CloneRangeRequest& request);
  Status RunClone(Transaction& transaction, RequestContext& context, Clone& clone,
                  pb::CloneRangeResponse& response);
  // Returns whether the file's state allows a clone instead of writes.
  Result<bool> CanReplaceRange(Transaction& transaction, RequestContext& context,
                               const pb::CloneRangeRequest& request, const pb::StoredInode& inode);
  // Returns the offset of the first extent whose segment cannot be shared, or the range's end.
  Result<uint64_t> ShareSegments(Transaction& transaction, const Clone& clone,
                                 const SegmentShares& unheld_shares);
  Status ReplaceRange(Transaction& transaction, Clone& clone, uint64_t end_offset,
                      pb::StoredInode& inode);

  const ShardContext& shard_;
  const Dependencies services_;
};

}  // namespace epochfs
