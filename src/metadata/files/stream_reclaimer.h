#pragma once

#include "metadata/files/incremental_commits.h"
#include "metadata/files/unclosed_files.h"
#include "metadata/tables/inode_table.h"
#include "stream/extent_map.h"

namespace epochfs {

// Closes the streams of blocklisted clients.
class StreamReclaimer {
 public:
  StreamReclaimer(const ShardContext& shard, InodeTable& inodes, StreamTable& streams,
                  IncrementalCommits& commits, UnclosedFiles& unclosed_files)
      : shard_(shard),
        inodes_(inodes),
        streams_(streams),
        commits_(commits),
        unclosed_files_(unclosed_files) {}

  // Commits every acknowledged write of the stream, raises the file's barrier to `blocklist_epoch`
  // and ends the write grant. Requires that the shard rejects the writer's requests, and that the
  // writer's cache grants have ended. After an error, the caller retries.
  Task<Status> ReclaimStream(StreamId stream_id, Epoch blocklist_epoch);

 private:
  static constexpr uint64_t kMaxRecoveryCount = 256;

  // Adds the writes after the stream's last commit to `commit`. If the stream may have lost
  // writes, sets `final_extents` to the writes that follow them, or to nullopt if none is lost.
  Task<Status> RecoverWrites(const pb::StoredStream& stream, uint64_t file_size,
                             Epoch blocklist_epoch, pb::CommitStreamRequest& commit,
                             std::optional<ExtentMap>& final_extents);

  const ShardContext& shard_;
  InodeTable& inodes_;
  StreamTable& streams_;
  IncrementalCommits& commits_;
  UnclosedFiles& unclosed_files_;
  Semaphore recovery_permits_{kMaxRecoveryCount};
};

}  // namespace epochfs
