#include "client/files/file_writer.h"

#include <unistd.h>

#include "base/metrics.h"
#include "client/namespace/pending_mutation.h"
#include "client/requests.h"

namespace epochfs {
namespace {

const Counter kWrittenBytes("epochfs_client_written_bytes_total", "Bytes of successful writes.");
const Counter kCancelledWriteCount("epochfs_client_cancelled_writes_total",
                                   "Writes that failed and were cancelled at their shard.");

}  // namespace

Task<Result<uint64_t>> FileWriter::Write(std::shared_ptr<OpenFile> file,
                                         std::optional<uint64_t> offset, Bytes data,
                                         WriteCondition condition) {
  CO_RETURN_IF_ERROR(file->CheckAccessMode(W_OK));
  const size_t length = data.size();
  if (length == 0) co_return offset.value_or(0);
  Semaphore::Permit permit = co_await file->inode().write_mutex.Acquire();
  CO_ASSIGN_OR_RETURN(UsedStream used, co_await AcquireStream(*file));
  const std::optional<uint64_t> end_offset = used.stream->GetAppendOffset();
  const bool should_check_at_shard = condition == WriteCondition::kAtEnd && !end_offset;
  if (condition != WriteCondition::kNone && !should_check_at_shard && offset != end_offset) {
    co_return MakeError(ErrorCode::kVersionMismatch, "offset={} may not be the end of inode={}",
                        *offset, file->inode().id);
  }
  const Result<uint64_t> result = co_await used.stream->Write(
      offset, std::move(data), should_check_at_shard, std::move(permit));
  used.use.reset();
  if (result) {
    kWrittenBytes.Increment(static_cast<double>(length));
    co_return result;
  }
  // The write may exist on storage. Until the stream is closed, a recovery could still apply it.
  if (result.error().code == ErrorCode::kBlocklisted) context_.evicted.Set();
  context_.runtime.ReachTracePoint("client.cancelling_write");
  CloseStream(file->inode().id);
  co_await used.stream->WaitUntilClosed();
  kCancelledWriteCount.Increment();
  co_return result;
}

Task<Result<FileWriter::UsedStream>> FileWriter::AcquireStream(const OpenFile& file) {
  const InodeReference inode = &file.inode();
  if (const std::shared_ptr<FileStream> stream = FindStream(inode->id)) {
    if (!stream->is_closing()) co_return UsedStream{.stream = stream, .use = stream->AcquireUse()};
    co_await stream->WaitUntilClosed();
  }
  auto request = MakeInodeRequest<pb::OpenStreamRequest>(file.opener(), inode->id);
  request.set_write_token(file.write_token());
  PendingMutation mutation(cache_, sessions_.GetSession(inode->id));
  mutation.DeclareChangedInode(inode);
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await mutation.Send(metadata_methods::kOpenStream, request));
  co_return AddStream(inode, reply.message.stream(), reply.stamp);
}

FileWriter::UsedStream FileWriter::AddStream(InodeReference inode, const pb::StreamGrant& grant,
                                             CallStamp stamp) {
  const InodeId inode_id = inode->id;
  ShardSession& session = sessions_.GetSession(inode_id);
  const auto stream =
      std::make_shared<FileStream>(context_, session, cache_, std::move(inode), grant);
  streams_[inode_id] = stream;
  UsedStream used{.stream = stream, .use = stream->AcquireUse()};
  if (!session.calls().IsCurrent(MakeStreamKey(inode_id), grant.stream_id(), stamp.call_number))
    CloseStream(inode_id);
  return used;
}

Task<> FileWriter::CommitWrites(InodeId inode_id) {
  if (const std::shared_ptr<FileStream> stream = FindStream(inode_id))
    co_await stream->CommitWrites();
}

std::optional<pb::StreamPosition> FileWriter::GetNextCommitPosition(InodeId inode_id) const {
  const std::shared_ptr<FileStream> stream = FindStream(inode_id);
  return stream ? stream->GetNextCommitPosition() : std::nullopt;
}

void FileWriter::CloseStream(InodeId inode_id) {
  if (context_.evicted.is_set()) return;
  std::shared_ptr<FileStream> stream = FindStream(inode_id);
  if (stream && !stream->is_closing())
    closing_streams_.Spawn(CloseAndRemove(inode_id, std::move(stream)));
}

void FileWriter::CloseStreamLater(InodeId inode_id) {
  if (context_.evicted.is_set()) return;
  if (const std::shared_ptr<FileStream> stream = FindStream(inode_id))
    closing_streams_.Spawn(CloseAfterDeferral(inode_id, stream->id()));
}

Task<> FileWriter::CloseAfterDeferral(InodeId inode_id, StreamId stream_id) {
  co_await sessions_.GetSession(inode_id).DeferCall();
  const std::shared_ptr<FileStream> stream = FindStream(inode_id);
  if (stream && stream->id() == stream_id) CloseStream(inode_id);
}

Task<> FileWriter::CloseAndRemove(InodeId inode_id, std::shared_ptr<FileStream> stream) {
  co_await stream->Close();
  streams_.erase(inode_id);
}

Task<> FileWriter::CloseAllStreams() {
  for (const auto& [inode_id, stream] : streams_) CloseStream(inode_id);
  co_await closing_streams_.Join();
}

void FileWriter::HandleRevocation(const pb::Revocation& revocation) {
  const InodeId inode_id{revocation.inode()};
  const std::shared_ptr<FileStream> stream = FindStream(inode_id);
  if (stream && stream->id() == StreamId{revocation.sequence()}) {
    CloseStream(inode_id);
  } else {
    sessions_.GetSession(inode_id).calls().RecordEnd(MakeStreamKey(inode_id),
                                                     revocation.sequence());
  }
}

bool FileWriter::HasStream(ShardId shard_id) const {
  const auto iterator = streams_.lower_bound(MakeInodeId(shard_id, 0));
  return iterator != streams_.end() && GetShard(iterator->first) == shard_id;
}

std::shared_ptr<FileStream> FileWriter::FindStream(InodeId inode_id) const {
  const auto iterator = streams_.find(inode_id);
  return iterator == streams_.end() ? nullptr : iterator->second;
}

}  // namespace epochfs
