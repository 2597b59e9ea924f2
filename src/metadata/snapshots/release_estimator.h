#pragma once

#include "metadata/files/file_compactor.h"
#include "metadata/versions/cut_table.h"
#include "proto/snapshot_space.pb.h"
#include "shard/shard_router.h"

namespace epochfs {

// Tells the snapshot authority what this shard would free if some snapshots were deleted.
class ReleaseEstimator {
 public:
  ReleaseEstimator(const ShardContext& shard, const CutTable& cuts, InodeTable& inodes,
                   const FileCompactor& compactor)
      : shard_(shard), cuts_(cuts), inodes_(inodes), compactor_(compactor) {}

  static void RegisterMethods(const ShardRoutes<ReleaseEstimator>& routes);

 private:
  class Page;

  Task<Result<pb::EstimateReleaseResponse>> EstimateRelease(
      CallContext& call, const pb::EstimateReleaseRequest& request);

  const ShardContext& shard_;
  const CutTable& cuts_;
  InodeTable& inodes_;
  const FileCompactor& compactor_;
};

}  // namespace epochfs
