#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>

#include "client/files/file_stream.h"
#include "client/files/open_file.h"
#include "runtime/pending_operations.h"

namespace epochfs {

// The write path of one instance: obtains a stream for a file on demand, and closes it at the last
// close of the file, at a revocation or after an error.
class FileWriter {
 public:
  // A stream that stays open while this exists.
  struct UsedStream {
    std::shared_ptr<FileStream> stream;
    FileStream::Use use;
  };

  FileWriter(InstanceContext& context, ShardSessions& sessions, InodeCache& cache)
      : context_(context), sessions_(sessions), cache_(cache) {}

  // See Client::Write. Only the end of the instance may cancel the task.
  Task<Result<uint64_t>> Write(std::shared_ptr<OpenFile> file, const Credentials& writer,
                               std::optional<uint64_t> offset, WriteData data,
                               WriteCondition condition);
  // See Client. The same rule of cancellation applies. `release_pages` must outlive the instance.
  Task<Status> AcquirePageGrant(std::shared_ptr<OpenFile> file,
                                const PageReleaseHandler& release_pages);
  bool HasPageGrant(InodeId inode_id) const;
  // Returns whether a page grant, even one that is ending, keeps other mounts from having pages.
  bool ExcludesOtherPages(InodeId inode_id) const;
  void RecordPageRead(InodeId inode_id, uint64_t length);
  void InvalidateHoleCount(InodeId inode_id);  // See FileStream.
  Task<Status> WriteBackPages(std::shared_ptr<OpenFile> file, uint64_t offset, Bytes data);
  // Takes over the stream in a reply. If it is already revoked, it closes after this one use.
  UsedStream AddStream(const OpenFile& file, const pb::StreamGrant& grant, CallStamp stamp,
                       const PageReleaseHandler* release_pages = nullptr);
  // Call after a change that has increased the file's shared_change_count, without its write_mutex
  // or a use of its stream. Waits until the other mounts' kernels have the change.
  Task<Status> RefreshMounts(InodeId inode_id, bool has_content_change);
  // Commits every write that has started. The caller holds the file's write_mutex.
  Task<> CommitWrites(InodeId inode_id);
  // See FileStream.
  Task<> CommitAcknowledgedWrites(InodeId inode_id);
  // The same for all files of a shard.
  Task<> CommitShardWrites(ShardId shard_id);
  std::optional<pb::StreamPosition> GetNextCommitPosition(InodeId inode_id) const;

  // Closes the file's stream, and opens no other one until `task` has run. A page stream stays if
  // its release times out. The caller does not hold the file's write_mutex.
  Task<> RunWithoutStream(CachedInode& inode, Task<> task);
  // Starts to close the file's stream, if it has one.
  void CloseStream(InodeId inode_id);
  // The same at the file's last close, which it reports for the feed. The stream closes together
  // with the next mutation, which is usually a rename or a create.
  void CloseStreamLater(InodeId inode_id);
  // Sends a report that CloseStreamLater has deferred, and waits for it while the lease lasts.
  Task<Status> FlushClose(InodeId inode_id);
  // Call before a truncation, which the report of an earlier open's close must not include.
  Task<> FinishPreviousClose(InodeId inode_id);
  // These two make the last close report a truncation, or a creation without a stream, to the feed.
  void RecordChange(const CachedInode& inode);
  void RecordUnclosedFile(InodeId inode_id) { unclosed_files_.insert(inode_id); }
  // CloseAllStreams then leaves the report of the file to its shard, as after an eviction.
  void RecordInterruptedWriter(InodeId inode_id) { interrupted_files_.insert(inode_id); }
  Task<> CloseAllStreams();
  void HandleRevocation(const pb::Revocation& revocation);
  bool HasStream(ShardId shard_id) const;
  bool IsReleaseDelayedByLargeWrite(ShardId shard_id) const;

 private:
  std::shared_ptr<FileStream> FindStream(InodeId inode_id) const;
  Task<Status> SendMountRefresh(InodeId inode_id, bool should_drop_pages,
                                bool should_send_attributes);
  // Returns false if the new page `stream` has been revoked for `grace_period` before the end.
  Task<Result<bool>> TryDropPagesOfOtherMounts(InodeId inode_id, FileStream& stream,
                                               Duration grace_period);
  // Returns false if the file has no page stream, or after a timeout.
  Task<bool> TryClosePageStream(InodeId inode_id);
  Task<Result<uint64_t>> WriteWithinQuota(const OpenFile& file, const Credentials& writer,
                                          std::optional<uint64_t> offset, WriteData data,
                                          WriteCondition condition);
  Task<Result<uint64_t>> TryWrite(const OpenFile& file, const Credentials& writer,
                                  std::optional<uint64_t> offset, WriteData data,
                                  WriteCondition condition);
  Task<Status> RemovePrivileges(const OpenFile& file, const Credentials& writer);
  Task<Result<UsedStream>> AcquireStream(const OpenFile& file);
  Task<Result<UsedStream>> OpenStream(const OpenFile& file,
                                      const PageReleaseHandler* release_pages);
  Task<Result<uint64_t>> WriteToStream(const OpenFile& file, UsedStream used,
                                       std::optional<uint64_t> offset, WriteData data,
                                       bool is_end_required, pb::SpaceClass space_class,
                                       Semaphore::Permit write_permit);
  bool IsPoolFull() const;
  Task<> CloseAfterDeferral(InodeId inode_id, StreamId stream_id);
  Task<> ReportFileClose(InodeId inode_id);
  Task<> WaitForCloseReports(InodeId inode_id);
  Task<> CloseAndRemove(InodeId inode_id, std::shared_ptr<FileStream> stream);

  InstanceContext& context_;
  ShardSessions& sessions_;
  InodeCache& cache_;
  absl::btree_map<InodeId, std::shared_ptr<FileStream>> streams_;
  absl::btree_set<InodeId> unclosed_files_;  // Open for writing, and their stream is closed.
  absl::btree_set<InodeId> interrupted_files_;
  PendingOperations close_reports_;  // The CloseFile requests. The keys are inode ids.
  PendingOperations lazy_writes_;    // Each prevents a new page grant on its inode.
  TaskScope closing_streams_;
};

}  // namespace epochfs
