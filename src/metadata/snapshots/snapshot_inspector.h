#pragma once

#include "metadata/snapshots/exclusion_checker.h"
#include "proto/snapshot_check.pb.h"

namespace epochfs {

// Checks for fsck that undo rows and retained segments agree with the rows that list them, and that
// each segment of each preserved file version still exists. Each check is one transaction, so
// concurrent changes cause no false report.
class SnapshotInspector {
 public:
  SnapshotInspector(const ShardContext& shard, CutTable& cuts, ExclusionChecker& exclusions)
      : shard_(shard), cuts_(cuts), exclusions_(exclusions) {}

  static void RegisterMethods(const ShardRoutes<SnapshotInspector>& routes);

 private:
  using Response = pb::CheckSnapshotRowsResponse;

  // One page of a file's extents in a snapshot.
  struct FilePage {
    std::string snapshot_name;
    std::vector<pb::Extent> existing_extents;
    std::optional<SegmentId> missing_segment_id;
    uint64_t next_offset = 0;  // 0 at the end.
  };

  Task<Result<Response>> CheckRows(CallContext& call, const pb::CheckSnapshotRowsRequest& request);
  // Checks the row at `cursor` or the next one of its partition, and advances `cursor`. Returns
  // false at the end of the partition.
  Task<Result<bool>> CheckNextRow(Table table, pb::SnapshotRowCursor& cursor, Response& response);
  // Returns a description of the row's problem, or an empty string.
  Result<std::string> FindRowProblem(Transaction& transaction, Partition partition,
                                     std::string_view key, std::string_view value) const;
  Result<bool> IsUndoRowListed(Transaction& transaction, Partition undo_partition,
                               std::string_view undo_key) const;
  // Returns FilePage::next_offset.
  Task<Result<uint64_t>> CheckFile(uint64_t snapshot_id, InodeId inode_id, uint64_t offset,
                                   Response& response);
  Task<Result<FilePage>> ReadFilePage(uint64_t snapshot_id, InodeId inode_id, uint64_t offset);

  const ShardContext& shard_;
  CutTable& cuts_;
  ExclusionChecker& exclusions_;
  InodeTable inodes_{shard_.runtime};  // Without locks.
};

}  // namespace epochfs
