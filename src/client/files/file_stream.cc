#include "client/files/file_stream.h"

#include "client/namespace/pending_mutation.h"
#include "client/requests.h"
#include "map/server/placement/placement_rules.h"
#include "protocol/limits.h"

namespace epochfs {
namespace {

// Thousands of scattered lost pages take longer to report than a revocation may, and an eviction
// would lose the mount's other stores and locks too.
constexpr Duration kLossReportTimeout = 8s;
// These bound the work of a recovery, the size of a commit and the delay of a feed record.
constexpr Duration kCommitInterval = 3s;
constexpr size_t kMaxUncommittedExtentCount = 512;
// While a replica is down, a recovery copies the last uncommitted writes. A write of this size fits
// the repair reserve of the smallest full node.
constexpr size_t kMaxUncommittedWriteSize = 2 * kMiB;

// Lets a faulting thread use its page before a contending client takes the file back.
constexpr Duration kMinPageGrantDuration = 5ms;

constexpr Duration kNoSpaceRetryDelay = 200ms;
// Later segments are placed without regard to latency, which evens out the use of space.
constexpr uint64_t kMinBulkFileSize = kMiB;
// Each reservation interrupts the writes for two commits, so it grows with the stream.
constexpr uint64_t kReservationGrowthFactor = 8;
constexpr uint64_t kMaxPreferredReservation = kGiB;
// Lets an instruction that needs several pages finish, however small the reservation is.
constexpr uint64_t kMinPageReadBytes = 256 * kKiB;
constexpr uint64_t kMinPageGrantReservation = 4 * kKiB;

void AddSentSegments(const StreamWriter& writer, pb::CommitStreamRequest& request) {
  for (const auto& [segment_id, length] : writer.ListSentLengths()) {
    pb::SentSegment& segment = *request.add_sent_segments();
    segment.set_segment_id(ToInteger(segment_id));
    segment.set_length(length);
  }
}

}  // namespace

FileStream::FileStream(InstanceContext& context, ShardSession& session, InodeCache& cache,
                       InodeReference inode, const pb::StreamGrant& grant,
                       const PageReleaseHandler* release_pages)
    : context_(context),
      session_(session),
      cache_(cache),
      inode_(std::move(inode)),
      id_(StreamId{grant.stream_id()}),
      is_shared_(grant.capability() == pb::CAPABILITY_SHARED_WRITE),
      barrier_epoch_(Epoch{grant.barrier_epoch()}),
      release_pages_(release_pages),
      writer_(context.storage, *this, id_, {grant.segments().begin(), grant.segments().end()}) {
  writer_.EnableHedging();
  context.synchronous_commits.RecordPending(GetShard(inode_->id), grant.pending_snapshot_id());
  if (grant.has_reserved_bytes()) fillable_bytes_ = reserved_bytes_ = grant.reserved_bytes();
}

FileStream::Use FileStream::AcquireUse() {
  CHECK(!is_closing_, "stream_id={}", id_);
  ++use_count_;
  return Use(this);
}

void FileStream::UseReleaser::operator()(FileStream* stream) const {
  if (--stream->use_count_ == 0) stream->pending_end_offset_ = 0;
  stream->use_ended_.NotifyAll();
}

std::optional<uint64_t> FileStream::GetAppendOffset() const {
  if (is_shared_) return std::nullopt;
  return std::max(inode_->GetVisibleAttributes().size(), pending_end_offset_);
}

bool FileStream::AcceptsPages() const {
  return accepts_pages_ && is_page_grant_started_ &&
         std::min(page_read_bytes_, hole_bytes_) <= std::max(fillable_bytes_, kMinPageReadBytes);
}

Task<Status> FileStream::RenewReservation(uint64_t min_bytes, uint64_t min_fillable_bytes) {
  while (use_count_ > 1) co_await use_ended_.Wait();
  co_await CommitAcknowledgedWrites(/*should_close=*/false);
  const uint64_t filled_bytes = hole_bytes_ - std::min(hole_bytes_, GetHoleBytes());
  min_bytes = std::max(min_bytes + filled_bytes, min_fillable_bytes) - filled_bytes;
  const uint64_t expected_bytes =
      kReservationGrowthFactor * (used_bytes_ + min_bytes) + (is_page_stream() ? hole_bytes_ : 0);
  auto request = MakeUserRequest<pb::ReserveQuotaRequest>(uid_);
  request.set_inode(ToInteger(inode_->id));
  request.set_stream_id(ToInteger(id_));
  request.set_min_bytes(min_bytes);
  request.set_preferred_bytes(std::min(expected_bytes, kMaxPreferredReservation));
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await session_.Mutate(metadata_methods::kReserveQuota, request));
  reserved_bytes_ = reply.message.reserved_bytes();
  fillable_bytes_ = filled_bytes + reserved_bytes_;
  co_return {};
}

Task<Status> FileStream::ReserveMorePages() {
  return RenewReservation(/*min_bytes=*/0,
                          std::min(page_read_bytes_ + kMinPageReadBytes, hole_bytes_));
}

// Stores to a file without holes cannot increase its usage.
Task<Status> FileStream::StartPageGrant() {
  if (GetHoleBytes() > 0) CO_RETURN_IF_ERROR(co_await UseReservation(kMinPageGrantReservation));
  is_page_grant_started_ = true;
  open_time_ = context_.runtime.GetTime();
  co_return {};
}

uint64_t FileStream::GetRequiredQuota(std::optional<uint64_t> offset, uint64_t length) const {
  if (!is_page_stream() || !has_quota() || !offset) return length;
  const uint64_t size = *GetAppendOffset();
  if (*offset >= size) return length;
  const uint64_t inner_bytes = std::min(length, size - *offset);
  uint64_t hole_bytes = inner_bytes;
  for (const pb::Extent& extent : inode_->layout.FindExtents(*offset, inner_bytes))
    hole_bytes -= extent.length();
  return length - inner_bytes + std::min(hole_bytes, size - inode_->attributes.allocated_bytes());
}

Task<Status> FileStream::ReserveBesidePages(std::optional<uint64_t> offset, uint64_t length) {
  if (!is_page_stream() || !has_quota()) co_return {};
  const uint64_t size = *GetAppendOffset();
  const uint64_t start_offset = offset.value_or(size);
  if (start_offset > kMaxFileSize - length) co_return {};  // Write refuses it.
  const uint64_t inner_bytes = std::min(length, size - std::min(size, start_offset));
  const uint64_t quota_bytes = GetRequiredQuota(offset, length);
  const uint64_t filled_bytes = quota_bytes - (length - inner_bytes);
  const uint64_t new_hole_bytes = start_offset - std::min(size, start_offset);
  // The shard's margin covers new holes only from the next renewal on.
  const uint64_t outer_bytes =
      length - inner_bytes + std::min(new_hole_bytes, 2 * kMinPageReadBytes);
  const uint64_t required_bytes =
      std::min(page_read_bytes_ + filled_bytes, hole_bytes_) + outer_bytes;
  if (required_bytes > fillable_bytes_) {
    CO_RETURN_IF_ERROR(co_await RenewReservation(quota_bytes, required_bytes));
    reserved_bytes_ -= quota_bytes;
  }
  fillable_bytes_ -= outer_bytes;
  page_read_bytes_ += filled_bytes;
  hole_bytes_ += new_hole_bytes;
  co_return {};
}

Task<Status> FileStream::UseReservation(uint64_t length) {
  if (length > reserved_bytes_) CO_RETURN_IF_ERROR(co_await RenewReservation(length));
  reserved_bytes_ -= length;
  used_bytes_ += length;
  co_return {};
}

Task<> FileStream::SwitchUser(uint32_t uid) {
  if (uid == uid_) co_return;
  while (use_count_ > 1) co_await use_ended_.Wait();
  co_await CommitAcknowledgedWrites(/*should_close=*/false, uid);
  uid_ = uid;
}

Task<Result<uint64_t>> FileStream::Write(std::optional<uint64_t> offset, WriteData data,
                                         bool is_end_required, pb::SpaceClass space_class,
                                         Semaphore::Permit write_permit) {
  // A refusal fails every pending write, so none of them may be a writeback.
  const bool is_beside_pages = is_page_stream() && space_class == pb::SPACE_CLASS_FILE_DATA;
  while (is_beside_pages && use_count_ > 1) co_await use_ended_.Wait();
  if (inode_->layout.uncommitted_extent_count() >= kMaxUncommittedExtentCount) {
    co_await CommitAcknowledgedWrites(/*should_close=*/false);
  }
  co_await context_.gate.PassBarrier(inode_->id, barrier_epoch_);
  CO_RETURN_IF_ERROR(writeback_refusal_);
  if (!offset) offset = GetAppendOffset();
  const uint64_t stream_offset = offset.value_or(0);
  if (stream_offset > kMaxFileSize - data.size()) {
    co_return MakeError(ErrorCode::kFileTooLarge,
                        "offset={} with length={} exceeds the file size limit of {}", stream_offset,
                        data.size(), kMaxFileSize);
  }
  pending_end_offset_ = std::max(pending_end_offset_, stream_offset + data.size());
  if (!data.is_lazy() && !is_beside_pages) write_permit.reset();
  const bool should_commit = data.size() > kMaxUncommittedWriteSize;
  const Result<StreamWrite> result = co_await writer_.Write(
      stream_offset, context_.clock.GenerateTimestamp(), std::move(data), space_class);
  if (!result) {
    if (!CanWriteBackPages() || result.error().code != ErrorCode::kNoSpace) {
      failed_.Set();
    } else if (is_beside_pages) {
      context_.runtime.ReachTracePoint("client.write_beside_pages_refused");
      co_await CancelRefusedWrite();
    } else {
      writeback_refusal_ = std::unexpected(result.error());
      if (!report_timer_.is_armed()) {
        context_.runtime.StartTimer(report_timer_, context_.runtime.GetDeadline(kLossReportTimeout),
                                    [this] { failed_.Set(); });
      }
    }
    co_return std::unexpected(result.error());
  }
  const StreamWrite& write = *result;
  completed_sequence_ = write.sequence;
  if (is_shared_)
    co_return co_await CommitSharedWrite(write, /*is_append=*/!offset, is_end_required);
  // A snapshot must have every write that an application has seen.
  const bool is_hidden = context_.synchronous_commits.GetPendingId(GetShard(inode_->id)) != 0 ||
                         inode_->layout.has_uncommitted_hidden_write();
  for (const pb::Extent& extent : write.extents)
    inode_->layout.AddWrite(extent, write.mtime_ns, is_hidden);
  if (!commit_timer_.is_armed()) ScheduleCommit();
  if (should_commit || is_hidden) co_await CommitAcknowledgedWrites(/*should_close=*/false);
  co_return stream_offset;
}

// Unlike the end of the stream, this keeps the page grant for the stores that are still unwritten.
Task<> FileStream::CancelRefusedWrite() {
  writer_.Resume();
  pending_end_offset_ = 0;
  has_refused_write_ = true;
  co_await CommitAcknowledgedWrites(/*should_close=*/false);
}

std::optional<pb::StreamPosition> FileStream::GetNextCommitPosition() const {
  if (use_count_ > 0 || inode_->layout.uncommitted_extent_count() == 0) return std::nullopt;
  pb::StreamPosition position;
  position.set_stream_id(ToInteger(id_));
  position.set_sequence(completed_sequence_);
  return position;
}

Task<> FileStream::CommitWrites() {
  while (use_count_ > 0) co_await use_ended_.Wait();
  // A recovery must not apply a refused writeback after a later change, such as a truncation.
  if (!writeback_refusal_ && !writer_.status()) co_return co_await CancelRefusedWrite();
  co_await CommitAcknowledgedWrites(/*should_close=*/false);
}

Task<> FileStream::ReleasePages() {
  // The grant starts with its first reservation.
  while (!is_page_grant_started_ && use_count_ > 0) co_await use_ended_.Wait();
  const Duration remaining_time = open_time_ + kMinPageGrantDuration - context_.runtime.GetTime();
  if (remaining_time > 0s) co_await context_.runtime.Sleep(remaining_time);
  accepts_pages_ = false;
  // The handler waits for the writes in progress, and a failed write waits for the stream's end.
  if (*release_pages_) co_await RunUntil((*release_pages_)(inode_->id), failed_.Wait());
}

Task<> FileStream::Close() {
  close_requested_.Set();
  if (is_page_stream()) co_await ReleasePages();
  is_closing_ = true;
  while (use_count_ > 0) co_await use_ended_.Wait();
  co_await CommitAcknowledgedWrites(/*should_close=*/true);
  closed_.Set();
}

Task<Result<std::vector<pb::SegmentGrant>>> FileStream::AllocateSegments(
    uint32_t count, std::vector<NodeId> avoided_nodes) {
  auto request = MakeUserRequest<pb::AddSegmentsRequest>(uid_);
  request.set_inode(ToInteger(inode_->id));
  request.set_stream_id(ToInteger(id_));
  request.set_segment_count(count);
  request.set_is_bulk(pending_end_offset_ >= kMinBulkFileSize);
  request.set_is_page_stream(is_page_stream());
  for (const NodeId node_id : avoided_nodes) request.add_avoided_nodes(ToInteger(node_id));
  // Cancelling this mutation is safe: closing the stream deregisters whatever it has added.
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await session_.Mutate(metadata_methods::kAddSegments, request));
  co_return std::vector(reply.message.segments().begin(), reply.message.segments().end());
}

bool FileStream::HasSpaceOnOtherNodes(std::span<const NodeId> full_nodes) const {
  const auto has_space = [&](const pb::NodeInfo& node) {
    return HasFileDataSpace(node) && std::ranges::count(full_nodes, NodeId{node.node_id()}) == 0;
  };
  return CountFailureDomains(context_.map_follower.map(), has_space) >= kReplicaCount;
}

void FileStream::ScheduleCommit() {
  context_.runtime.StartTimer(commit_timer_, context_.runtime.GetDeadline(kCommitInterval), [this] {
    if (background_commit_.empty()) {
      background_commit_.Spawn(CommitAcknowledgedWrites(/*should_close=*/false));
    } else {
      ScheduleCommit();
    }
  });
}

Task<> FileStream::CommitAcknowledgedWrites(bool should_close, std::optional<uint32_t> next_uid) {
  const Semaphore::Permit permit = co_await commit_mutex_.Acquire();
  const bool is_required = std::exchange(has_refused_write_, false) || should_close || next_uid;
  if (closed_.is_set() || (!is_required && inode_->layout.uncommitted_extent_count() == 0))
    co_return;
  pb::CommitStreamRequest request =
      MakeCommitRequest(completed_sequence_, /*should_finish_segments=*/!should_close);
  request.mutable_header()->add_exempt_inodes(ToInteger(inode_->id));
  if (next_uid) request.set_next_uid(*next_uid);
  if (should_close) {
    request.set_should_close(true);
    AddSentSegments(writer_, request);
    // A shared stream's release must not wait for the revocation of the file's readers.
    has_reported_file_close_ = is_file_closed_ && !is_shared_;
    request.set_is_last_close(has_reported_file_close_);
    for (const SegmentId segment_id : writer_.GetUnusedSegments())
      request.add_unused_segments(ToInteger(segment_id));
  }
  request.set_pending_snapshot_id(context_.synchronous_commits.GetPendingId(GetShard(inode_->id)));
  inode_->layout.StartCommit(request);
  inode_->version_before_commit = inode_->attributes.version();

  auto reply = co_await session_.Mutate(metadata_methods::kCommitStream, request);
  while (!reply) {
    if (reply.error().code != ErrorCode::kNoSpace) {
      // The writes are durable, and the end of the instance makes the shard recover them.
      LOG(kError, "commit of stream_id={} failed: {}", id_, reply.error().message);
      context_.evicted.Set();
    }
    co_await context_.runtime.Sleep(kNoSpaceRetryDelay);
    reply = co_await session_.Mutate(metadata_methods::kCommitStream, request);
  }

  context_.synchronous_commits.RecordFinished(GetShard(inode_->id),
                                              reply->message.finished_snapshot_id());
  const uint64_t content_version = inode_->attributes.content_version();
  for (const pb::Attributes& attributes : reply->message.header().changed_inodes()) {
    if (request.extents_size() > 0 && attributes.content_version() == content_version + 1) {
      // Nothing else has changed the content, so the known extents stay valid.
      inode_->layout.MergeCommit();
      inode_->attributes.set_content_version(attributes.content_version());
    }
    inode_->UpdateAttributes(attributes);
  }
  inode_->layout.FinishCommit();
  inode_->version_before_commit.reset();
  inode_->changed.NotifyAll();
}

Task<Result<uint64_t>> FileStream::CommitSharedWrite(const StreamWrite& write, bool is_append,
                                                     bool is_end_required) {
  pb::CommitStreamRequest request =
      MakeCommitRequest(write.sequence, /*should_finish_segments=*/use_count_ == 1);
  request.mutable_extents()->Add(write.extents.begin(), write.extents.end());
  request.set_is_append(is_append);
  if (is_end_required) request.set_expected_size(write.offset());
  PendingMutation mutation(cache_, session_);
  mutation.DeclareChangedInode(inode_);
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await mutation.Send(metadata_methods::kCommitStream, request));
  co_return is_append ? reply.message.append_offset() : write.offset();
}

pb::CommitStreamRequest FileStream::MakeCommitRequest(uint64_t through_sequence,
                                                      bool should_finish_segments) {
  auto request = MakeUserRequest<pb::CommitStreamRequest>(uid_);
  request.set_inode(ToInteger(inode_->id));
  request.set_stream_id(ToInteger(id_));
  request.set_through_sequence(through_sequence);
  if (through_sequence == writer_.acknowledged_sequence())
    request.set_writer_epoch(ToInteger(context_.storage.GetEpoch()));
  context_.storage.delay_samples().MoveToReport(*request.mutable_node_delays());
  if (should_finish_segments) {
    AddSentSegments(writer_, request);
    for (const SegmentId segment_id : writer_.TakeFinishedSegments(through_sequence))
      request.add_finished_segments(ToInteger(segment_id));
  }
  return request;
}

}  // namespace epochfs
