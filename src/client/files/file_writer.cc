#include "client/files/file_writer.h"

#include <unistd.h>

#include "base/metrics.h"
#include "client/namespace/pending_mutation.h"
#include "client/requests.h"
#include "protocol/permissions.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

// The release can block on a page whose read waits for the write.
constexpr Duration kPageReleaseTimeout = 10s;
// More would delay other clients' requests in the shard's queue. See journal/snapshots.md.
constexpr size_t kShardCommitConcurrency = 64;
constexpr Duration kMinPageDropGracePeriod = 20ms;
constexpr Duration kMaxPageDropGracePeriod = 2s;

const Counter kWrittenBytes("epochfs_client_written_bytes_total", "Bytes of successful writes.");
const Counter kCancelledWriteCount("epochfs_client_cancelled_writes_total",
                                   "Writes that failed and were cancelled at their shard.");

}  // namespace

Task<Result<uint64_t>> FileWriter::Write(std::shared_ptr<OpenFile> file, const Credentials& writer,
                                         std::optional<uint64_t> offset, WriteData data,
                                         WriteCondition condition) {
  CO_RETURN_IF_ERROR(file->CheckAccessMode(W_OK));
  if (data.empty()) co_return offset.value_or(0);
  CachedInode& inode = file->inode();
  inode.last_uid = file->opener().uid();
  const uint64_t shared_change_count = inode.shared_change_count;
  CO_ASSIGN_OR_RETURN(const uint64_t written_offset,
                      co_await WriteWithinQuota(*file, writer, offset, std::move(data), condition));
  if (inode.shared_change_count != shared_change_count) {
    co_await CommitAcknowledgedWrites(inode.id);
    CO_RETURN_IF_ERROR(co_await RefreshMounts(inode.id, /*has_content_change=*/true));
  }
  co_return written_offset;
}

// Under a page grant, other mounts have no pages.
Task<Status> FileWriter::RefreshMounts(InodeId inode_id, bool has_content_change) {
  const bool has_page_grant = ExcludesOtherPages(inode_id);
  return SendMountRefresh(inode_id, /*should_drop_pages=*/has_content_change && !has_page_grant,
                          /*should_send_attributes=*/true);
}

Task<Status> FileWriter::SendMountRefresh(InodeId inode_id, bool should_drop_pages,
                                          bool should_send_attributes) {
  auto request = MakeUserRequest<pb::RefreshMountsRequest>(cache_.GetInode(inode_id)->last_uid);
  request.set_inode(ToInteger(inode_id));
  request.set_should_drop_pages(should_drop_pages);
  request.set_should_send_attributes(should_send_attributes);
  const auto reply =
      co_await sessions_.GetSession(inode_id).Query(metadata_methods::kRefreshMounts, request);
  if (reply || reply.error().code == ErrorCode::kStale) co_return {};  // Nobody has it open.
  co_return std::unexpected(reply.error());
}

// A mount cannot drop a page whose read waits for the end of `stream`.
Task<Result<bool>> FileWriter::TryDropPagesOfOtherMounts(InodeId inode_id, FileStream& stream,
                                                         Duration grace_period) {
  const auto wait_for_revocation = [&]() -> Task<> {
    co_await stream.WaitForCloseRequest();
    co_await context_.runtime.Sleep(grace_period);
  };
  const std::optional<Status> status = co_await RunUntil(
      SendMountRefresh(inode_id, /*should_drop_pages=*/true, /*should_send_attributes=*/false),
      wait_for_revocation());
  CO_RETURN_IF_ERROR(status.value_or(Status()));
  co_return status.has_value();
}

Task<bool> FileWriter::TryClosePageStream(InodeId inode_id) {
  const std::shared_ptr<FileStream> stream = FindStream(inode_id);
  if (!stream || !stream->is_page_stream()) co_return false;
  CloseStream(inode_id);
  co_return co_await RunUntil(stream->WaitUntilClosed(),
                              context_.runtime.Sleep(kPageReleaseTimeout));
}

Task<Result<uint64_t>> FileWriter::WriteWithinQuota(const OpenFile& file, const Credentials& writer,
                                                    std::optional<uint64_t> offset, WriteData data,
                                                    WriteCondition condition) {
  PendingOperations::Guard lazy_write;
  if (data.is_lazy()) {
    lazy_write = lazy_writes_.Begin(ToInteger(file.inode().id));
    co_await file.inode().write_mutex.Acquire();  // Waits for a page stream that is being opened.
    co_await TryClosePageStream(file.inode().id);
  }
  const Result<uint64_t> result = co_await TryWrite(file, writer, offset, data, condition);
  if (!HasErrorCode(result, ErrorCode::kQuotaExceeded)) co_return result;
  // The end of a page grant frees the quota that is reserved for loaded holes without a store.
  if (!co_await TryClosePageStream(file.inode().id)) co_return result;
  co_return co_await TryWrite(file, writer, offset, std::move(data), condition);
}

Task<Result<uint64_t>> FileWriter::TryWrite(const OpenFile& file, const Credentials& writer,
                                            std::optional<uint64_t> offset, WriteData data,
                                            WriteCondition condition) {
  Semaphore::Permit permit = co_await file.inode().write_mutex.Acquire();
  CO_ASSIGN_OR_RETURN(UsedStream used, co_await AcquireStream(file));
  // Another client ends the stream before it adds a privilege, so these attributes show them all.
  while (HasPrivilegesToRemove(writer, file.inode().attributes)) {
    used.use.reset();  // The removal revokes other writers, which may be waiting for this stream.
    CO_RETURN_IF_ERROR(co_await RemovePrivileges(file, writer));
    CO_ASSIGN_OR_RETURN(used, co_await AcquireStream(file));
  }
  if (data.is_lazy() &&
      used.stream->is_page_stream()) {  // A failed load would fail its writebacks.
    co_return MakeError(WriteData::kLoadErrorCode, "inode={} has a page grant", file.inode().id);
  }
  CO_RETURN_IF_ERROR(
      co_await used.stream->UseReservation(used.stream->GetRequiredQuota(offset, data.size())));
  const std::optional<uint64_t> end_offset = used.stream->GetAppendOffset();
  const bool should_check_at_shard = condition == WriteCondition::kAtEnd && !end_offset;
  if (condition != WriteCondition::kNone && !should_check_at_shard && offset != end_offset) {
    co_return MakeError(ErrorCode::kVersionMismatch, "offset={} may not be the end of inode={}",
                        *offset, file.inode().id);
  }
  const InodeId inode_id = file.inode().id;
  if (used.stream->is_page_stream() && IsPoolFull()) {  // The shard would keep granting segments.
    CloseStream(inode_id);
    co_return MakeError(ErrorCode::kNoSpace, "the data pool has no space for inode={}", inode_id);
  }
  // Another mount can open the file without ending a page grant.
  if (used.stream->is_page_stream() && (!used.stream->is_page_grant_started() ||
                                        offset.value_or(*end_offset) + data.size() > *end_offset))
    ++file.inode().shared_change_count;
  CO_RETURN_IF_ERROR(co_await used.stream->ReserveBesidePages(offset, data.size()));
  co_return co_await WriteToStream(file, std::move(used), offset, std::move(data),
                                   should_check_at_shard, pb::SPACE_CLASS_FILE_DATA,
                                   std::move(permit));
}

Task<Status> FileWriter::AcquirePageGrant(std::shared_ptr<OpenFile> file,
                                          const PageReleaseHandler& release_pages) {
  CO_RETURN_IF_ERROR(file->CheckAccessMode(W_OK));
  const InodeId inode_id = file->inode().id;
  Duration grace_period = kMinPageDropGracePeriod;
  while (true) {
    Semaphore::Permit permit = co_await file->inode().write_mutex.Acquire();
    if (HasPageGrant(inode_id)) co_return {};
    const std::shared_ptr<FileStream> stream = FindStream(inode_id);
    if (!stream && lazy_writes_.Contains(ToInteger(inode_id))) {
      permit.reset();
      co_await lazy_writes_.WaitForEnd(ToInteger(inode_id), ToInteger(inode_id));
      continue;
    }
    if (!stream) {
      const uint64_t shared_change_count = file->inode().shared_change_count;
      CO_ASSIGN_OR_RETURN(const UsedStream used, co_await OpenStream(*file, &release_pages));
      Result<bool> has_only_pages = file->inode().shared_change_count == shared_change_count;
      if (!*has_only_pages)
        has_only_pages = co_await TryDropPagesOfOtherMounts(inode_id, *used.stream, grace_period);
      if (has_only_pages == false) {
        grace_period = std::min(2 * grace_period, kMaxPageDropGracePeriod);
        continue;
      }
      const Status status = has_only_pages ? co_await used.stream->StartPageGrant()
                                           : std::unexpected(has_only_pages.error());
      if (!status) CloseStream(inode_id);
      co_return status;
    }
    // A new stream would drop the pages, and with them the data of direct I/O in progress.
    if (stream->is_page_stream() && !stream->is_close_requested()) {
      const FileStream::Use use = stream->AcquireUse();
      if (co_await stream->ReserveMorePages() && HasPageGrant(inode_id)) co_return {};
    }
    permit.reset();  // The writebacks of an earlier page stream need it.
    CloseStream(inode_id);
    co_await stream->WaitUntilClosed();
  }
}

bool FileWriter::HasPageGrant(InodeId inode_id) const {
  const std::shared_ptr<FileStream> stream = FindStream(inode_id);
  return stream && stream->AcceptsPages();
}

bool FileWriter::ExcludesOtherPages(InodeId inode_id) const {
  const std::shared_ptr<FileStream> stream = FindStream(inode_id);
  return stream && stream->is_page_grant_started();
}

void FileWriter::RecordPageRead(InodeId inode_id, uint64_t length) {
  if (const std::shared_ptr<FileStream> stream = FindStream(inode_id))
    stream->RecordPageRead(length);
}

void FileWriter::InvalidateHoleCount(InodeId inode_id) {
  if (const std::shared_ptr<FileStream> stream = FindStream(inode_id))
    stream->InvalidateHoleCount();
}

Task<Status> FileWriter::WriteBackPages(std::shared_ptr<OpenFile> file, uint64_t offset,
                                        Bytes data) {
  CO_RETURN_IF_ERROR(file->CheckAccessMode(W_OK));
  const InodeId inode_id = file->inode().id;
  Semaphore::Permit permit = co_await file->inode().write_mutex.Acquire();
  const std::shared_ptr<FileStream> stream = FindStream(inode_id);
  if (!stream || !stream->is_page_stream() || stream->is_closing()) {
    co_return MakeError(ErrorCode::kIo, "the page grant on inode={} has ended", inode_id);
  }
  UsedStream used{.stream = stream, .use = stream->AcquireUse()};
  if (IsPoolFull()) CloseStream(inode_id);  // Otherwise the same pages could be written forever.
  const uint64_t size = *stream->GetAppendOffset();
  if (offset >= size || data.empty()) co_return {};
  data = data.Slice(0, std::min<uint64_t>(data.size(), size - offset));
  const uint64_t max_filled_bytes = std::min(stream->GetRequiredQuota(offset, data.size()),
                                             size - file->inode().attributes.allocated_bytes());
  // The stores have already happened, so a quota can refuse only later ones.
  if (!co_await stream->UseReservation(max_filled_bytes)) CloseStream(inode_id);
  CO_RETURN_IF_ERROR(co_await WriteToStream(*file, std::move(used), offset, std::move(data),
                                            /*is_end_required=*/false, pb::SPACE_CLASS_MAPPED_PAGES,
                                            std::move(permit)));
  co_return {};
}

bool FileWriter::IsPoolFull() const {
  return context_.map_follower.map().pool(PoolId::kData).is_full();
}

Task<Result<uint64_t>> FileWriter::WriteToStream(const OpenFile& file, UsedStream used,
                                                 std::optional<uint64_t> offset, WriteData data,
                                                 bool is_end_required, pb::SpaceClass space_class,
                                                 Semaphore::Permit write_permit) {
  const InodeId inode_id = file.inode().id;
  const size_t length = data.size();
  if (used.stream->is_page_stream()) co_await used.stream->SwitchUser(file.opener().uid());
  const Result<uint64_t> result = co_await used.stream->Write(
      offset, std::move(data), is_end_required, space_class, std::move(write_permit));
  used.use.reset();
  if (result) {
    context_.activity.GetTotals(file.opener().uid()).written_bytes += length;
    kWrittenBytes.Increment(static_cast<double>(length));
    co_return result;
  }
  // An exclusive stream checks the size limit before it sends any data.
  if (result.error().code == ErrorCode::kFileTooLarge && used.stream->GetAppendOffset())
    co_return result;
  // The write may exist on storage. Until the stream is closed, a recovery could still apply it.
  if (result.error().code == ErrorCode::kBlocklisted) context_.evicted.Set();
  context_.runtime.ReachTracePoint("client.cancelling_write");
  CloseStream(inode_id);
  if (!used.stream->CanWriteBackPages()) co_await used.stream->WaitUntilClosed();
  kCancelledWriteCount.Increment();
  co_return result;
}

Task<Status> FileWriter::RemovePrivileges(const OpenFile& file, const Credentials& writer) {
  auto request = MakeInodeRequest<pb::SetAttributesRequest>(writer, file.inode().id);
  request.set_write_token(file.write_token());
  PendingMutation mutation(cache_, sessions_.GetSession(file.inode().id));
  mutation.DeclareChangedInode(&file.inode());
  CO_RETURN_IF_ERROR(co_await mutation.Send(metadata_methods::kSetAttributes, request));
  co_return {};
}

Task<Result<FileWriter::UsedStream>> FileWriter::AcquireStream(const OpenFile& file) {
  if (const std::shared_ptr<FileStream> stream = FindStream(file.inode().id)) {
    // A page stream switches its user instead: its writebacks need the caller's write_mutex.
    if (stream->uid() != file.opener().uid() && !stream->is_page_stream()) {
      CloseStream(file.inode().id);
    } else if (!stream->is_closing()) {
      co_return UsedStream{.stream = stream, .use = stream->AcquireUse()};
    }
    co_await stream->WaitUntilClosed();
  }
  co_return co_await OpenStream(file, /*release_pages=*/nullptr);
}

Task<Result<FileWriter::UsedStream>> FileWriter::OpenStream(
    const OpenFile& file, const PageReleaseHandler* release_pages) {
  const InodeReference inode = &file.inode();
  co_await WaitForCloseReports(inode->id);  // A late one would include this stream's writes.
  auto request = MakeInodeRequest<pb::OpenStreamRequest>(file.opener(), inode->id);
  request.set_write_token(file.write_token());
  request.set_is_page_stream(release_pages != nullptr);
  request.mutable_header()->set_affinity_seed(context_.storage.TakeAffinitySeed());
  PendingMutation mutation(cache_, sessions_.GetSession(inode->id));
  mutation.DeclareChangedInode(inode);
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await mutation.Send(metadata_methods::kOpenStream, request));
  co_return AddStream(file, reply.message.stream(), reply.stamp, release_pages);
}

FileWriter::UsedStream FileWriter::AddStream(const OpenFile& file, const pb::StreamGrant& grant,
                                             CallStamp stamp,
                                             const PageReleaseHandler* release_pages) {
  const InodeId inode_id = file.inode().id;
  ShardSession& session = sessions_.GetSession(inode_id);
  const auto stream =
      std::make_shared<FileStream>(context_, session, cache_, &file.inode(), grant, release_pages);
  stream->set_uid(file.opener().uid());
  streams_[inode_id] = stream;
  unclosed_files_.erase(inode_id);
  UsedStream used{.stream = stream, .use = stream->AcquireUse()};
  if (!session.calls().IsCurrent(MakeStreamKey(inode_id), grant.stream_id(), stamp.call_number))
    CloseStream(inode_id);
  return used;
}

Task<> FileWriter::CommitWrites(InodeId inode_id) {
  if (const std::shared_ptr<FileStream> stream = FindStream(inode_id))
    co_await stream->CommitWrites();
}

Task<> FileWriter::CommitAcknowledgedWrites(InodeId inode_id) {
  if (const std::shared_ptr<FileStream> stream = FindStream(inode_id))
    co_await stream->CommitAcknowledgedWrites(/*should_close=*/false);
}

Task<> FileWriter::CommitShardWrites(ShardId shard_id) {
  std::vector<InodeId> inode_ids;
  for (auto entry = streams_.lower_bound(MakeInodeId(shard_id, 0));
       entry != streams_.end() && GetShard(entry->first) == shard_id; ++entry) {
    inode_ids.push_back(entry->first);
  }
  std::ignore = co_await ForEachConcurrently(inode_ids, kShardCommitConcurrency,
                                             [this](InodeId inode_id) -> Task<Status> {
                                               co_await CommitAcknowledgedWrites(inode_id);
                                               co_return {};
                                             });
}

std::optional<pb::StreamPosition> FileWriter::GetNextCommitPosition(InodeId inode_id) const {
  const std::shared_ptr<FileStream> stream = FindStream(inode_id);
  return stream ? stream->GetNextCommitPosition() : std::nullopt;
}

Task<> FileWriter::RunWithoutStream(CachedInode& inode, Task<> task) {
  const PendingOperations::Guard page_grant_block = lazy_writes_.Begin(ToInteger(inode.id));
  co_await inode.write_mutex.Acquire();  // Waits for a page stream that is being opened.
  co_await TryClosePageStream(inode.id);
  const Semaphore::Permit permit = co_await inode.write_mutex.Acquire();
  if (const auto stream = FindStream(inode.id); stream && !stream->is_page_stream()) {
    CloseStream(inode.id);
    co_await stream->WaitUntilClosed();
  }
  co_await std::move(task);
}

void FileWriter::CloseStream(InodeId inode_id) {
  if (context_.evicted.is_set()) return;
  std::shared_ptr<FileStream> stream = FindStream(inode_id);
  if (stream && !stream->is_close_requested())
    closing_streams_.Spawn(CloseAndRemove(inode_id, std::move(stream)));
}

void FileWriter::CloseStreamLater(InodeId inode_id) {
  if (context_.evicted.is_set()) return;
  if (const std::shared_ptr<FileStream> stream = FindStream(inode_id)) {
    stream->MarkFileClosed();
    closing_streams_.Spawn(CloseAfterDeferral(inode_id, stream->id()));
  } else if (unclosed_files_.erase(inode_id) > 0) {
    closing_streams_.Spawn(ReportFileClose(inode_id));
  }
}

Task<Status> FileWriter::FlushClose(InodeId inode_id) {
  if (const auto stream = FindStream(inode_id); stream && stream->is_file_closed())
    CloseStream(inode_id);
  const auto wait_for_lease_end = [&]() -> Task<> {
    const ShardSession& session = sessions_.GetSession(inode_id);
    while (context_.runtime.GetTime() < session.lease_expiry())
      co_await context_.runtime.Sleep(session.lease_expiry() - context_.runtime.GetTime());
  };
  co_await RunUntil(FinishPreviousClose(inode_id), wait_for_lease_end());
  co_return {};
}

// The release of pages can wait for the caller's truncation. A report cannot: it revokes only
// the file's readers, which release their grants at once.
Task<> FileWriter::FinishPreviousClose(InodeId inode_id) {
  const std::shared_ptr<FileStream> stream = FindStream(inode_id);
  if (stream && stream->is_file_closed() && stream->is_close_requested()) {
    if (stream->is_closing()) {
      co_await stream->WaitUntilClosed();
    } else if (cache_.GetInode(inode_id)->writable_open_count > 0) {
      stream->MarkFileReopened();  // It is still releasing its pages.
    }
  }
  co_await WaitForCloseReports(inode_id);
}

Task<> FileWriter::WaitForCloseReports(InodeId inode_id) {
  return close_reports_.WaitForEnd(ToInteger(inode_id), ToInteger(inode_id));
}

void FileWriter::RecordChange(const CachedInode& inode) {
  const std::shared_ptr<FileStream> stream = FindStream(inode.id);
  if (context_.evicted.is_set() || (stream && !stream->is_file_closed())) return;
  if (inode.writable_open_count > 0) {
    unclosed_files_.insert(inode.id);
  } else {
    closing_streams_.Spawn(ReportFileClose(inode.id));
  }
}

Task<> FileWriter::CloseAfterDeferral(InodeId inode_id, StreamId stream_id) {
  co_await sessions_.GetSession(inode_id).DeferCall();
  const std::shared_ptr<FileStream> stream = FindStream(inode_id);
  if (stream && stream->id() == stream_id) CloseStream(inode_id);
}

Task<> FileWriter::CloseAndRemove(InodeId inode_id, std::shared_ptr<FileStream> stream) {
  co_await stream->Close();
  streams_.erase(inode_id);
  if (!stream->is_file_closed()) {
    unclosed_files_.insert(inode_id);
  } else if (!stream->has_reported_file_close()) {
    co_await ReportFileClose(inode_id);
  }
}

Task<> FileWriter::ReportFileClose(InodeId inode_id) {
  auto request = MakeUserRequest<pb::CloseFileRequest>(cache_.GetInode(inode_id)->last_uid);
  request.set_inode(ToInteger(inode_id));
  const PendingOperations::Guard report = close_reports_.Begin(ToInteger(inode_id));
  // After a failure, the shard reports the file when this instance ends.
  std::ignore =
      co_await sessions_.GetSession(inode_id).Mutate(metadata_methods::kCloseFile, request);
}

Task<> FileWriter::CloseAllStreams() {
  for (const InodeId inode_id : std::exchange(unclosed_files_, {})) {
    if (!interrupted_files_.contains(inode_id)) closing_streams_.Spawn(ReportFileClose(inode_id));
  }
  for (const auto& [inode_id, stream] : streams_) {
    if (!interrupted_files_.contains(inode_id)) stream->MarkFileClosed();
    CloseStream(inode_id);
  }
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

bool FileWriter::IsReleaseDelayedByLargeWrite(ShardId shard_id) const {
  for (auto entry = streams_.lower_bound(MakeInodeId(shard_id, 0));
       entry != streams_.end() && GetShard(entry->first) == shard_id; ++entry) {
    if (entry->second->IsCloseDelayedByLargeWrite()) return true;
  }
  return false;
}

std::shared_ptr<FileStream> FileWriter::FindStream(InodeId inode_id) const {
  const auto iterator = streams_.find(inode_id);
  return iterator == streams_.end() ? nullptr : iterator->second;
}

}  // namespace epochfs
