#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/files/deletion_queue.h"
#include "metadata/versions/cut_table.h"
#include "metadata/versions/retained_segments.h"
#include "shard/shard_router.h"

namespace epochfs {

// Takes a retained segment from a snapshot that does not show its file: the file had no link, or
// its only one was below an excluded directory. After an error, the snapshot keeps the segment.
class ExclusionChecker {
 public:
  ExclusionChecker(const ShardContext& shard, CutTable& cuts, DeletionQueue& deletions)
      : shard_(shard), cuts_(cuts), deletions_(deletions) {}

  static void RegisterMethods(const ShardRoutes<ExclusionChecker>& routes);
  // Runs until it is cancelled.
  Task<> Run();
  // Returns whether the snapshot does not show the file.
  Task<Result<bool>> IsFileHidden(uint64_t snapshot_id, InodeId inode_id);

 private:
  Task<Result<pb::CheckExclusionResponse>> CheckExclusion(CallContext& call,
                                                          const pb::CheckExclusionRequest& request);

  Task<Status> CheckSnapshot(uint64_t snapshot_id);
  Task<Status> CheckSegment(uint64_t snapshot_id, const RetainedSegment& segment);
  Task<Result<bool>> IsDirectoryExcluded(uint64_t snapshot_id, InodeId directory_id);

  const ShardContext& shard_;
  CutTable& cuts_;
  DeletionQueue& deletions_;
  InodeTable snapshot_inodes_{shard_.runtime};  // Unlike the live table, it has no locks.
  absl::flat_hash_map<std::pair<uint64_t, InodeId>, bool> excluded_directories_;  // By snapshot.
};

}  // namespace epochfs
