#include "metadata/files/incremental_commits.h"

#include "metadata/files/unreadable_ranges.h"
#include "metadata/tables/extent_table.h"
#include "runtime/backoff.h"
#include "shard/keys.h"
#include "stream/extent_map.h"

namespace epochfs {
namespace {

// The keys are inode ids, and the values are of type pb::StoredCommit.
constexpr Partition kCommitPartition{Table::kStream, 1};
constexpr size_t kExtentsPerPage = 1024;
// The pages that await the journal together. Their number doubles from 1 up to this.
constexpr size_t kMaxPendingPageCount = 8;

// Returns the part of `commit` that describes its writes. The request itself does the rest.
pb::CommitStreamRequest ExtractWrites(const pb::CommitStreamRequest& commit,
                                      const pb::StoredStream& stream) {
  pb::CommitStreamRequest writes;
  writes.mutable_header()->set_request_id(commit.header().request_id());
  writes.set_inode(stream.inode());
  writes.set_stream_id(stream.stream_id());
  writes.set_through_sequence(commit.through_sequence());
  writes.set_writer_epoch(commit.writer_epoch());
  writes.set_mtime_ns(commit.mtime_ns());
  *writes.mutable_extents() = commit.extents();
  return writes;
}

}  // namespace

Task<Status> IncrementalCommits::Start() {
  CO_ASSIGN_OR_RETURN(auto rows,
                      co_await LoadPartition<pb::StoredCommit>(shard_.store, kCommitPartition));
  for (auto& [key, stored] : rows) SpawnCommit(std::move(stored));
  co_return {};
}

Status IncrementalCommits::CommitStream(Transaction& transaction,
                                        const pb::CommitStreamRequest& commit,
                                        pb::FeedRecord::CloseReason close_reason,
                                        pb::StoredStream& stream, pb::StoredInode& inode) {
  const InodeId inode_id{stream.inode()};
  if (locked_ids_.contains(inode_id)) return transaction.RetryAfter(WaitForCommit(inode_id));
  auto& applied_ids = *stream.mutable_applied_request_ids();
  if (const auto applied_id = std::ranges::find(applied_ids, commit.header().request_id());
      applied_id != applied_ids.end()) {
    applied_ids.erase(applied_id);
    pb::CommitStreamRequest remainder = commit;
    remainder.clear_extents();
    return streams_.CommitStream(transaction, remainder, close_reason, stream, inode);
  }
  const Status status = streams_.CommitStream(transaction, commit, close_reason, stream, inode);
  if (!HasErrorCode(status, ErrorCode::kTooLarge)) return status;
  return transaction.RetryAfter(JournalCommit(commit, StreamId{stream.stream_id()}));
}

Task<> IncrementalCommits::DrainForSnapshot(uint64_t snapshot_id) {
  drained_snapshot_id_ = std::max(drained_snapshot_id_, snapshot_id);
  while (!locked_ids_.empty()) co_await commit_ended_.Wait();
}

Task<> IncrementalCommits::JournalCommit(const pb::CommitStreamRequest& commit,
                                         StreamId stream_id) {
  std::ignore = co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    if (drained_snapshot_id_ != 0 && drained_snapshot_id_ == cuts_.pending_snapshot_id())
      return transaction.RetryAfter(cuts_.WaitUntilFinished(drained_snapshot_id_));
    ASSIGN_OR_RETURN(const pb::StoredStream stream,
                     StreamTable::LoadStream(transaction, stream_id));
    const InodeId inode_id{stream.inode()};
    if (locked_ids_.contains(inode_id) ||
        std::ranges::count(stream.applied_request_ids(), commit.header().request_id()) > 0) {
      return {};
    }
    ASSIGN_OR_RETURN(const pb::StoredInode inode,
                     inodes_.Load(transaction, inode_id, LockMode::kNone));
    RETURN_IF_ERROR(streams_.ValidateWrites(transaction, commit, stream, inode));
    pb::StoredCommit stored;
    *stored.mutable_writes() = ExtractWrites(commit, stream);
    stored.set_content_version(inode.attributes().content_version());
    stored.set_allocated_bytes(inode.attributes().allocated_bytes());
    PutMessage(transaction, kCommitPartition, EncodeKey(inode_id), stored);
    transaction.OnCommit(
        [this, stored = std::move(stored)] mutable { SpawnCommit(std::move(stored)); });
    return {};
  });
}

void IncrementalCommits::SpawnCommit(pb::StoredCommit stored) {
  const InodeId inode_id{stored.writes().inode()};
  locked_ids_.insert(inode_id);
  inodes_.locks().Acquire({.inode_id = inode_id});
  tasks_.Spawn(ApplyCommit(std::move(stored)));
}

Task<> IncrementalCommits::ApplyCommit(pb::StoredCommit stored) {
  const InodeId inode_id{stored.writes().inode()};
  Backoff backoff(shard_.runtime, 100ms, 5s);
  // A successor starts at the first extent again, which then replaces only itself.
  std::optional position = Position();
  for (size_t page_count = 1; position;
       page_count = std::min(2 * page_count, kMaxPendingPageCount)) {
    if (const Status status = co_await ApplyPages(stored, position, page_count); !status) {
      LOG(kError, "shard={} will retry the commit of inode={}: {}", shard_.shard_id, inode_id,
          status.error().message);
      co_await backoff.Wait();
    }
  }
}

Task<Status> IncrementalCommits::ApplyPages(const pb::StoredCommit& stored,
                                            std::optional<Position>& position, size_t page_count) {
  Status status;
  bool has_body_ended = false;
  Condition body_ended;
  const auto end_body = [&] {
    has_body_ended = true;
    body_ended.NotifyAll();
  };
  const auto execute_page = [&]() -> Task<> {
    std::optional<Position> next_position;
    const Status page_status =
        co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
          ASSIGN_OR_RETURN(next_position, ApplyPage(transaction, stored, *position));
          transaction.OnCommit([&] {
            position = next_position;
            end_body();
          });
          return {};
        });
    if (page_status) {
      shard_.runtime.ReachTracePoint(next_position ? "commit.page_applied"
                                                   : "commit.pages_completed");
    } else {
      status = page_status;
      end_body();
    }
  };
  TaskScope pages;
  for (; page_count > 0 && position && status; --page_count) {
    co_await shard_.runtime.Sleep(0s);
    co_await shard_.store.WaitForJournalHeadroom();
    // The feed record has the file's link.
    if (position->extent_index == stored.writes().extents_size())
      co_await inodes_.locks().ApplyDecisions(InodeId{stored.writes().inode()});
    pages.Spawn(execute_page());
    while (!std::exchange(has_body_ended, false)) co_await body_ended.Wait();
  }
  co_await pages.Join();
  co_return status;
}

Result<std::optional<IncrementalCommits::Position>> IncrementalCommits::ApplyPage(
    Transaction& transaction, const pb::StoredCommit& stored, Position position) {
  const pb::CommitStreamRequest& writes = stored.writes();
  const InodeId inode_id{writes.inode()};
  ASSIGN_OR_RETURN(auto stream, StreamTable::FindStream(transaction, StreamId{writes.stream_id()}));
  ASSIGN_OR_RETURN(auto inode, inodes_.Find(transaction, inode_id, LockMode::kNone));
  // Release 0.3.0 ignores the row, and may have served the shard since it was written.
  if (!stream || !inode || inode->attributes().content_version() != stored.content_version()) {
    EndCommit(transaction, inode_id);
    return std::nullopt;
  }
  if (position.extent_index == writes.extents_size()) {
    stream->add_applied_request_ids(writes.header().request_id());
    RETURN_IF_ERROR(streams_.CommitStream(transaction, writes, pb::FeedRecord::CLOSED, *stream,
                                          *inode, stored.allocated_bytes()));
    EndCommit(transaction, inode_id);
    return std::nullopt;
  }

  ContentEditor editor(transaction, deletions_, *inode);
  for (size_t remaining_count = kExtentsPerPage;
       remaining_count > 0 && position.extent_index < writes.extents_size();) {
    const pb::Extent& extent = writes.extents(position.extent_index);
    const uint64_t offset = std::max(position.offset, extent.offset());
    uint64_t end_offset = GetEndOffset(extent);
    ASSIGN_OR_RETURN(
        const std::vector<pb::Extent> replaced,
        ListExtents(transaction, inode->content(), offset, end_offset, remaining_count));
    if (replaced.size() == remaining_count)
      end_offset = std::min(end_offset, GetEndOffset(replaced.back()));
    RETURN_IF_ERROR(editor.InsertExtent(ClipExtent(extent, offset, end_offset)));
    remaining_count -= std::max<size_t>(replaced.size(), 1);
    position.offset = end_offset;
    if (end_offset < GetEndOffset(extent)) continue;
    MarkExtentReadable(*inode->mutable_content(), extent);
    position = {.extent_index = position.extent_index + 1};
  }
  editor.FlushChanges();
  InodeTable::StoreSameVersion(transaction, *inode);
  return position;
}

void IncrementalCommits::EndCommit(Transaction& transaction, InodeId inode_id) {
  transaction.Delete(kCommitPartition, EncodeKey(inode_id));
  transaction.OnCommit([this, inode_id] {
    locked_ids_.erase(inode_id);
    inodes_.locks().Release({.inode_id = inode_id});
    commit_ended_.NotifyAll();
  });
}

Task<> IncrementalCommits::WaitForCommit(InodeId inode_id) {
  while (locked_ids_.contains(inode_id)) co_await commit_ended_.Wait();
}

}  // namespace epochfs
