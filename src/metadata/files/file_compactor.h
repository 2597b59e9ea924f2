#pragma once

#include <absl/container/btree_set.h>

#include "metadata/files/stream_table.h"
#include "metadata/inode_table.h"

namespace epochfs {

// Rewrites fragmented files in the background, one bounded window at a time. It merges small
// adjacent extents, and empties the segments whose bytes are mostly overwritten. It never delays a
// writer: a window is discarded if the file has changed. Of the attributes, it changes only
// content_version, and it adds no feed record.
class FileCompactor {
 public:
  FileCompactor(const ShardContext& shard, InodeTable& inodes, CapabilityTable& capabilities,
                StreamTable& streams, DeletionQueue& deletions)
      : shard_(shard),
        inodes_(inodes),
        capabilities_(capabilities),
        streams_(streams),
        deletions_(deletions) {}

  // Schedules the compaction of `inode` if it is fragmented. The schedule is not journaled.
  void ScheduleIfFragmented(const pb::StoredInode& inode);
  // Runs until it is cancelled.
  Task<> Run();

 private:
  // Adjacent extents that are rewritten as one.
  using ExtentRun = std::vector<pb::Extent>;
  struct Window {
    uint64_t content_version = 0;
    uint64_t file_bytes = 0;  // The allocated_bytes of the whole file.
    std::vector<ExtentRun> runs;
    std::optional<uint64_t> next_offset;  // Absent in the last window.
  };

  Task<Status> CompactFile(InodeId inode_id);
  // Fails with kBusy if the file has a writer.
  Result<pb::StoredInode> LoadIdleFile(Transaction& transaction, InodeId inode_id);
  Result<Window> PlanWindow(Transaction& transaction, InodeId inode_id, uint64_t offset);
  Task<Result<std::vector<pb::Extent>>> CopyRuns(const Window& window);
  Task<Status> CommitWindow(InodeId inode_id, const Window& window,
                            const std::vector<pb::Extent>& copies);
  Task<> DiscardCopies();

  const ShardContext& shard_;
  InodeTable& inodes_;
  CapabilityTable& capabilities_;
  StreamTable& streams_;
  DeletionQueue& deletions_;
  absl::btree_set<InodeId> scheduled_ids_;
  Condition file_scheduled_;
};

}  // namespace epochfs
