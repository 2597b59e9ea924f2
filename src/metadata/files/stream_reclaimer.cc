#include "metadata/files/stream_reclaimer.h"

#include "metadata/files/rewrite_allocator.h"
#include "metadata/files/unreadable_ranges.h"
#include "metadata/sessions/client_clock.h"
#include "protocol/limits.h"
#include "stream/stream_recovery.h"

namespace epochfs {
namespace {

// Storage nodes do not validate offsets, and an invalid one must not block the file.
void InsertValidExtent(ExtentMap& extents, const pb::Extent& extent) {
  if (extent.offset() <= kMaxFileSize - extent.length()) extents.Insert(extent);
}

// For a client of an earlier release, only the epoch of its segment dates a write.
uint64_t GetSendEpoch(const StreamWrite& write, const pb::StoredStream& stream) {
  const auto segment = std::ranges::find(stream.segments(), write.extents.front().segment_id(),
                                         &pb::SegmentGrant::segment_id);
  return std::max(write.writer_epoch, segment != stream.segments().end() ? segment->epoch() : 0);
}

// Returns whether the map at `epoch` has every accepted loss in the stream's groups.
bool FollowsAcceptedLosses(uint64_t epoch, const pb::StoredStream& stream, const ClusterMap& map) {
  return std::ranges::all_of(map.pool(PoolId::kData).accepted_losses(), [&](const auto& loss) {
    return epoch >= loss.group_version() ||
           std::ranges::count(stream.segments(), loss.group_id(), &pb::SegmentGrant::group_id) == 0;
  });
}

// Returns the extents of the recovered `writes` that follow every lost write, or nullopt if none is
// lost.
std::optional<ExtentMap> FindFinalExtents(const std::vector<StreamWrite>& writes,
                                          const pb::StoredStream& stream, const ClusterMap& map) {
  std::optional<ExtentMap> extents;
  uint64_t next_sequence = stream.committed_sequence() + 1;
  bool was_active_after_loss = FollowsAcceptedLosses(stream.committed_epoch(), stream, map);
  for (const StreamWrite& write : writes) {
    if (std::exchange(next_sequence, write.sequence + 1) != write.sequence) extents.emplace();
    was_active_after_loss |= FollowsAcceptedLosses(GetSendEpoch(write, stream), stream, map);
    if (!extents) continue;
    for (const pb::Extent& extent : write.extents) InsertValidExtent(*extents, extent);
  }
  if (!was_active_after_loss) extents.emplace();  // The last writes may be lost.
  return extents;
}

void RecordLostWrites(const std::optional<ExtentMap>& final_extents, SegmentId loss_segment_id,
                      pb::StoredInode& inode) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  inode.mutable_content()->set_may_have_lost_writes(true);
  if (!final_extents) return;
  MarkContentUnreadable(inode, *final_extents, loss_segment_id);
  attributes.set_content_version(attributes.content_version() + 1);
}

}  // namespace

Task<Status> StreamReclaimer::ReclaimStream(StreamId stream_id, Epoch blocklist_epoch) {
  pb::StoredStream stream;
  uint64_t file_size = 0;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(stream, StreamTable::LoadStream(transaction, stream_id));
    ASSIGN_OR_RETURN(const pb::StoredInode inode,
                     inodes_.Load(transaction, InodeId{stream.inode()}, LockMode::kNone));
    file_size = inode.attributes().size();
    return {};
  }));
  pb::CommitStreamRequest commit;
  commit.mutable_header()->set_epoch(ToInteger(blocklist_epoch));
  commit.set_should_close(true);
  std::optional<ExtentMap> final_extents = ExtentMap();
  // A write of a shared stream is acknowledged only by its commit.
  if (stream.capability() == pb::CAPABILITY_EXCLUSIVE_WRITE) {
    commit.set_is_last_close(true);  // UnclosedFiles reports a file that may have readers.
    CO_RETURN_IF_ERROR(
        co_await RecoverWrites(stream, file_size, blocklist_epoch, commit, final_extents));
  }
  shard_.runtime.ReachTracePoint("eviction.stream_recovered");

  co_await inodes_.locks().ApplyDecisions(InodeId{stream.inode()});
  // Only the active instance of the shard can journal this, so exactly one result takes effect.
  co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(stream, StreamTable::LoadStream(transaction, stream_id));
    ASSIGN_OR_RETURN(pb::StoredInode inode,
                     inodes_.Load(transaction, InodeId{stream.inode()}, LockMode::kNone));
    transaction.OnCommit([this] { unclosed_files_.RequestScan(); });
    RETURN_IF_ERROR(
        commits_.CommitStream(transaction, commit, pb::FeedRecord::EVICTED, stream, inode));
    if (StreamTable::MayHaveLostWrites(stream, shard_.map())) {
      RecordLostWrites(final_extents, MakeSegmentId(shard_.shard_id, transaction.AllocateId()),
                       inode);
      InodeTable::StoreSameVersion(transaction, inode);
    }
    return {};
  });
}

Task<Status> StreamReclaimer::RecoverWrites(const pb::StoredStream& stream, uint64_t file_size,
                                            Epoch blocklist_epoch, pb::CommitStreamRequest& commit,
                                            std::optional<ExtentMap>& final_extents) {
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
                          .is_writer_trusted = false,
                          .file_size = file_size};
  const bool may_have_lost_writes = StreamTable::MayHaveLostWrites(stream, shard_.map());
  request.should_skip_lost_writes = may_have_lost_writes;
  CO_ASSIGN_OR_RETURN(const std::vector<StreamWrite> writes,
                      co_await RecoverStream(shard_.storage, std::move(request), &allocator));
  if (StreamTable::MayHaveLostWrites(stream, shard_.map())) {
    if (!may_have_lost_writes) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "a loss was accepted during the recovery of stream_id={}", stream_id);
    }
    final_extents = FindFinalExtents(writes, stream, shard_.map());
  }
  ExtentMap extents;
  for (const StreamWrite& write : writes) {
    for (const pb::Extent& extent : write.extents) InsertValidExtent(extents, extent);
    commit.set_mtime_ns(write.mtime_ns);
  }
  for (pb::Extent& extent : extents.GetExtents()) *commit.add_extents() = std::move(extent);
  ObserveClientTimestamp(shard_, commit.mtime_ns());
  co_return Status{};
}

}  // namespace epochfs
