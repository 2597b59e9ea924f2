#include "metadata/files/stream_reclaimer.h"

#include "metadata/files/rewrite_allocator.h"
#include "metadata/sessions/client_clock.h"
#include "protocol/limits.h"
#include "stream/extent_map.h"
#include "stream/stream_recovery.h"

namespace epochfs {

Task<Status> StreamReclaimer::ReclaimStream(StreamId stream_id, Epoch blocklist_epoch) {
  pb::StoredStream stream;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(stream, StreamTable::LoadStream(transaction, stream_id));
    return {};
  }));
  pb::CommitStreamRequest commit;
  commit.mutable_header()->set_epoch(ToInteger(blocklist_epoch));
  commit.set_should_close(true);
  // A write of a shared stream is acknowledged only by its commit.
  if (stream.capability() == pb::CAPABILITY_EXCLUSIVE_WRITE) {
    commit.set_is_last_close(true);  // UnclosedFiles reports a file that may have readers.
    CO_RETURN_IF_ERROR(co_await RecoverWrites(stream, blocklist_epoch, commit));
  }
  shard_.runtime.ReachTracePoint("eviction.stream_recovered");

  // Only the active instance of the shard can journal this, so exactly one result takes effect.
  co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(stream, StreamTable::LoadStream(transaction, stream_id));
    ASSIGN_OR_RETURN(pb::StoredInode inode,
                     inodes_.Load(transaction, InodeId{stream.inode()}, LockMode::kNone));
    if (StreamTable::MayHaveLostWrites(stream, shard_.map()))
      inode.mutable_content()->set_may_have_lost_writes(true);
    transaction.OnCommit([this] { unclosed_files_.RequestScan(); });
    return streams_.CommitStream(transaction, commit, pb::FeedRecord::EVICTED, stream, inode);
  });
}

Task<Status> StreamReclaimer::RecoverWrites(const pb::StoredStream& stream, Epoch blocklist_epoch,
                                            pb::CommitStreamRequest& commit) {
  Semaphore::Permit permit = co_await recovery_permits_.Acquire();
  // A recovery that waits for an unavailable group must not delay the other files.
  Timer permit_timer;
  shard_.runtime.StartTimer(permit_timer, shard_.runtime.GetDeadline(2s), [&] { permit.reset(); });

  const StreamId stream_id{stream.stream_id()};
  RewriteAllocator allocator(shard_, streams_, stream_id);
  RecoveryRequest request{.stream_id = stream_id,
                          .segments = {stream.segments().begin(), stream.segments().end()},
                          .committed_sequence = stream.committed_sequence(),
                          .blocklist_epoch = blocklist_epoch,
                          .is_writer_trusted = false};
  request.should_skip_lost_writes = StreamTable::MayHaveLostWrites(stream, shard_.map());
  CO_ASSIGN_OR_RETURN(const std::vector<StreamWrite> writes,
                      co_await RecoverStream(shard_.storage, std::move(request), &allocator));
  ExtentMap extents;
  for (const StreamWrite& write : writes) {
    for (const pb::Extent& extent : write.extents) {
      // Storage nodes do not validate offsets, and an invalid one must not block the file.
      if (extent.offset() <= kMaxFileSize - extent.length()) extents.Insert(extent);
    }
    commit.set_mtime_ns(write.mtime_ns);
  }
  for (pb::Extent& extent : extents.GetExtents()) *commit.add_extents() = std::move(extent);
  ObserveClientTimestamp(shard_, commit.mtime_ns());
  co_return Status{};
}

}  // namespace epochfs
