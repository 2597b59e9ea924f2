#include "metadata/files/stream_table.h"

#include <absl/container/flat_hash_set.h>

#include "map/accepted_loss.h"
#include "map/segment_grant.h"
#include "metadata/files/coding_queue.h"
#include "metadata/files/extent_purger.h"
#include "metadata/files/unclosed_files.h"
#include "metadata/files/unreadable_ranges.h"
#include "metadata/sessions/session_table.h"
#include "metadata/tables/inode_table.h"
#include "metadata/tables/link_table.h"
#include "metadata/versions/preserving_transaction.h"
#include "protocol/limits.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

// The keys are stream ids.
constexpr Partition kStreamPartition{Table::kStream};
constexpr size_t kMaxRegisteredSegmentCount = 16384;
constexpr int64_t kInitialReservedBytes = 256 * kKiB;  // A small file needs no further request.
// A mount loads up to 256 KiB and one readahead of pages beyond its reservation, and cannot refuse
// the stores to them.
constexpr int64_t kPageMarginBytes = 512 * kKiB;

int64_t GetHoleBytes(const pb::Attributes& file) {
  return static_cast<int64_t>(file.size() - file.allocated_bytes());
}

bool HasQuota(const pb::StoredStream& stream) {
  return stream.quota_id() != 0 || stream.user_quota_id() != 0;
}

void StoreStream(Transaction& transaction, const pb::StoredStream& stream) {
  PutMessage(transaction, kStreamPartition, EncodeKey(stream.stream_id()), stream);
}

void RaiseBarrier(pb::StoredInode& inode, uint64_t epoch) {
  inode.mutable_content()->set_barrier_epoch(std::max(inode.content().barrier_epoch(), epoch));
}

auto FindSegmentPosition(const SegmentGrants& segments, uint64_t segment_id) {
  return std::partition_point(segments.begin(), segments.end(), [&](const pb::SegmentGrant& grant) {
    return grant.segment_id() < segment_id;
  });
}

// The offset of `extent` is relative to `base_offset`.
Status ValidateExtent(const pb::StoredStream& stream, const pb::Extent& extent,
                      uint64_t base_offset) {
  const auto segment = FindSegmentPosition(stream.segments(), extent.segment_id());
  if (segment == stream.segments().end() || segment->segment_id() != extent.segment_id() ||
      segment->group_id() != extent.group_id()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "segment_id={} in group_id={} is not registered for stream_id={}",
                     extent.segment_id(), extent.group_id(), stream.stream_id());
  }
  if (extent.length() == 0 || extent.segment_offset() > kMaxFileSize) {
    return MakeError(ErrorCode::kInvalidArgument, "extent has length={} and segment_offset={}",
                     extent.length(), extent.segment_offset());
  }
  if (std::max(extent.offset(), extent.length()) > kMaxFileSize ||
      base_offset + extent.offset() + extent.length() > kMaxFileSize) {
    return MakeError(ErrorCode::kFileTooLarge,
                     "extent with offset={} and length={} exceeds the file size limit of {} bytes",
                     base_offset + extent.offset(), extent.length(), kMaxFileSize);
  }
  return {};
}

Status InsertExtents(const pb::CommitStreamRequest& commit, pb::StoredInode& inode,
                     ContentEditor& editor) {
  // An append is a single write, and replaces no extent.
  if (!commit.is_append() &&
      std::cmp_greater(commit.extents_size(), ContentEditor::kMaxChangedExtentCount)) {
    return MakeError(ErrorCode::kTooLarge, "extent_count={} exceeds {}", commit.extents_size(),
                     ContentEditor::kMaxChangedExtentCount);
  }
  pb::Attributes& attributes = *inode.mutable_attributes();
  const uint64_t base_offset = commit.is_append() ? attributes.size() : 0;
  if (std::ranges::all_of(commit.extents(), [&](const pb::Extent& extent) {
        return base_offset + extent.offset() >= attributes.size();
      })) {
    attributes.set_append_count(attributes.append_count() + 1);
  }
  for (pb::Extent extent : commit.extents()) {
    extent.set_offset(base_offset + extent.offset());
    RETURN_IF_ERROR(editor.InsertExtent(extent));
    MarkExtentReadable(*inode.mutable_content(), extent);
  }
  return {};
}

// Requires valid extents.
void RecordWrites(const pb::CommitStreamRequest& commit, const pb::StoredStream& stream,
                  const ShardContext& shard, pb::StoredInode& inode) {
  for (const pb::Extent& extent : commit.extents())
    RaiseBarrier(inode, FindSegmentPosition(stream.segments(), extent.segment_id())->epoch());
  pb::Attributes& attributes = *inode.mutable_attributes();
  attributes.set_content_version(attributes.content_version() + 1);
  // A shared write takes effect now, possibly after writes that their clients stamped later.
  const bool is_shared = stream.capability() == pb::CAPABILITY_SHARED_WRITE;
  attributes.set_mtime_ns(is_shared ? shard.clock.GenerateTimestamp() : commit.mtime_ns());
  attributes.set_ctime_ns(std::max(attributes.ctime_ns(), attributes.mtime_ns()));
}

void ConsumeReservation(Transaction& transaction, const pb::CommitStreamRequest& commit,
                        int64_t added_bytes, pb::StoredStream& stream) {
  int64_t reserved_bytes = stream.reserved_bytes();
  for (const pb::Extent& extent : commit.extents())
    reserved_bytes -= std::min(reserved_bytes, static_cast<int64_t>(extent.length()));
  // An overwrite must not consume what the holes in loaded pages still need.
  if (stream.is_page_stream())
    reserved_bytes = std::max<int64_t>(stream.reserved_bytes() - added_bytes, 0);
  ChargeReservation(transaction, stream, reserved_bytes);
  stream.set_reserved_bytes(reserved_bytes);
}

Status DeregisterFinishedSegments(const ShardContext& shard, Transaction& transaction,
                                  const pb::CommitStreamRequest& commit, pb::StoredStream& stream,
                                  SegmentLedger& ledger) {
  SegmentGrants& segments = *stream.mutable_segments();
  for (const uint64_t segment_id : commit.finished_segments()) {
    const auto segment = FindSegmentPosition(segments, segment_id);
    if (segment == segments.cend() || segment->segment_id() != segment_id) continue;
    segments.erase(segment);
    RETURN_IF_ERROR(DeregisterAndQueueSegment(shard, transaction, ledger, SegmentId{segment_id},
                                              /*is_unused=*/false));
  }
  return {};
}

Status RecordSentLengths(const pb::CommitStreamRequest& commit, const pb::StoredStream& stream,
                         SegmentLedger& ledger) {
  for (const pb::SentSegment& sent : commit.sent_segments()) {
    const auto segment = FindSegmentPosition(stream.segments(), sent.segment_id());
    if (segment == stream.segments().end() || segment->segment_id() != sent.segment_id()) continue;
    RETURN_IF_ERROR(ledger.RecordSentLength(SegmentId{sent.segment_id()}, sent.length()));
  }
  return {};
}

void CopyPageFlagToGrant(const pb::StoredStream& stream, CapabilityTable& capabilities) {
  capabilities.FindGrant(InstanceId{stream.instance_id()}, MakeStreamKey(InodeId{stream.inode()}))
      ->is_page_stream = stream.is_page_stream();
}

}  // namespace

Task<Status> StreamTable::LoadWriteGrants(SessionTable& sessions) {
  return ScanPartition(
      shard_.store, kStreamPartition,
      [this, &sessions](std::string_view, std::string_view value) -> Status {
        ASSIGN_OR_RETURN(const auto stream, ParseValue<pb::StoredStream>(value));
        if (const SessionPointer session = sessions.FindSession(InstanceId{stream.instance_id()})) {
          capabilities_.AddGrant(session->grants, MakeStreamKey(InodeId{stream.inode()}),
                                 stream.capability(), stream.stream_id());
          CopyPageFlagToGrant(stream, capabilities_);
          admitted_writes_.AddWrite(stream, stream.reserved_bytes());
        }
        return {};
      });
}

Result<std::optional<pb::StoredStream>> StreamTable::FindStream(Transaction& transaction,
                                                                StreamId stream_id) {
  return GetMessage<pb::StoredStream>(transaction, kStreamPartition, EncodeKey(stream_id));
}

Result<pb::StoredStream> StreamTable::LoadStream(Transaction& transaction, StreamId stream_id) {
  ASSIGN_OR_RETURN(auto stream, FindStream(transaction, stream_id));
  if (!stream) return MakeError(ErrorCode::kBadDescriptor, "stream_id={} is not open", stream_id);
  return *std::move(stream);
}

bool StreamTable::MayHaveLostWrites(const pb::StoredStream& stream, const ClusterMap& map) {
  if (stream.capability() != pb::CAPABILITY_EXCLUSIVE_WRITE) return false;
  return std::ranges::any_of(stream.segments(), [&](const pb::SegmentGrant& segment) {
    return MayHaveLostFileData(map, segment.group_id(), segment.group_version());
  });
}

Status StreamTable::CheckSpace() const {
  for (const PoolId pool_id : {PoolId::kData, PoolId::kFeed}) {
    if (!shard_.map().pool(pool_id).is_full()) continue;
    return MakeError(ErrorCode::kNoSpace, "the {} pool is full at epoch={}", GetPoolName(pool_id),
                     shard_.map().epoch());
  }
  return {};
}

std::vector<const ReplicaGroup*> StreamTable::ChooseGroupsForReserve(
    uint32_t count, std::span<const NodeId> avoided_nodes) const {
  const ClusterMap& map = shard_.map();
  std::vector<const ReplicaGroup*> groups =
      map.ChooseWritableGroups(shard_.runtime, PoolId::kData, count, avoided_nodes);
  if (!groups.empty()) return groups;
  // Groups with full nodes.
  for (const ReplicaGroup& group : map.groups(PoolId::kData)) {
    if (!group.is_retired && map.CountAvailableReplicas(group) == kReplicaCount) {
      groups.push_back(&group);
    }
  }
  if (groups.empty()) return groups;
  return {groups[shard_.runtime.GetRandom(groups.size())]};
}

void StreamTable::OpenStream(Transaction& transaction, GrantHolder& holder,
                             pb::Capability capability, uint64_t affinity_seed,
                             pb::StoredInode& inode, pb::StreamGrant& grant) {
  const InodeId inode_id{inode.attributes().inode()};
  const uint64_t stream_id = transaction.AllocateId();
  pb::StoredStream stream;
  stream.set_stream_id(stream_id);
  stream.set_inode(ToInteger(inode_id));
  stream.set_instance_id(ToInteger(holder.instance_id));
  stream.set_capability(capability);
  stream.set_uid(transaction.caller().uid());

  // Without a writable group the stream starts empty, and its writer asks for segments.
  ContentEditor editor(transaction, deletions_, inode);
  const GroupPreferences preferences{affinity_seed, shard_.storage.GetSlowNodes()};
  for (const ReplicaGroup* group : shard_.map().ChooseWritableGroups(
           shard_.runtime, PoolId::kData, kEmbeddedSegmentCount, {}, preferences)) {
    const SegmentId segment_id = inode.attributes().version() == 0
                                     ? MakeEmbeddedSegmentId(inode_id, grant.segments_size())
                                     : MakeSegmentId(shard_.shard_id, transaction.AllocateId());
    pb::SegmentGrant& segment = *grant.add_segments();
    segment = RegisterSegment(stream, editor.segments(), segment_id, *group, holder.instance_id);
    RaiseBarrier(inode, segment.epoch());
  }
  editor.FlushChanges();
  stream.set_quota_id(inode.quota_id());
  stream.set_user_quota_id(allowances_.FindUserQuotaId(inode.attributes().uid()));
  if (HasQuota(stream)) {
    allowances_.ReserveBytes(transaction, stream, /*min_bytes=*/0, kInitialReservedBytes);
    grant.set_reserved_bytes(stream.reserved_bytes());
  }
  StoreStream(transaction, stream);

  const Epoch barrier_epoch = capabilities_.GetBarrierEpoch(Epoch{inode.content().barrier_epoch()});
  grant.set_capability(capability);
  grant.set_stream_id(stream_id);
  grant.set_pending_snapshot_id(GetPendingSnapshotId(transaction));
  grant.set_barrier_epoch(ToInteger(barrier_epoch));
  transaction.OnCommit([this, &holder, inode_id, capability, stream_id, barrier_epoch] {
    capabilities_.ReportGrant(holder, inode_id, barrier_epoch);
    capabilities_.AddGrant(holder, MakeStreamKey(inode_id), capability, stream_id);
  });
}

Status StreamTable::MarkPageStream(Transaction& transaction, const pb::Attributes& file,
                                   pb::StreamGrant& grant) {
  ASSIGN_OR_RETURN(pb::StoredStream stream, LoadStream(transaction, StreamId{grant.stream_id()}));
  // The initial reservation has no margin, so the client must ask for one.
  if (grant.has_reserved_bytes() && stream.reserved_bytes() < GetHoleBytes(file))
    grant.set_reserved_bytes(0);
  stream.set_is_page_stream(true);
  StoreStream(transaction, stream);
  transaction.OnCommit([this, stream] { CopyPageFlagToGrant(stream, capabilities_); });
  return {};
}

Status StreamTable::InheritWrites(Transaction& transaction, InstanceId instance_id,
                                  InodeId inode_id, StreamId stream_id) {
  ASSIGN_OR_RETURN(const auto writer, UnclosedFiles::TakeFile(transaction, instance_id, inode_id));
  if (!writer) return {};
  ASSIGN_OR_RETURN(pb::StoredStream stream, LoadStream(transaction, stream_id));
  stream.set_has_writes(true);
  StoreStream(transaction, stream);
  return {};
}

void StreamTable::OpenShardStream(Transaction& transaction, StreamId stream_id) {
  pb::StoredStream stream;
  stream.set_stream_id(ToInteger(stream_id));
  StoreStream(transaction, stream);
}

Status StreamTable::AddSegments(Transaction& transaction, pb::StoredStream& stream,
                                std::span<const ReplicaGroup* const> groups, InstanceId writer_id,
                                SegmentGrants& grants) {
  if (groups.empty()) {
    return MakeError(ErrorCode::kUnavailable, "the data pool has no writable group at epoch={}",
                     shard_.map().epoch());
  }
  // The recovery of a stream that is at the limit must still get segments.
  if (writer_id == InstanceId{stream.instance_id()} &&
      stream.segments().size() + groups.size() > kMaxRegisteredSegmentCount) {
    return MakeError(ErrorCode::kTooLarge, "stream_id={} would exceed {} uncommitted segments",
                     stream.stream_id(), kMaxRegisteredSegmentCount);
  }
  pb::FileContent unchanged_content;  // Only embedded segments change the inode.
  SegmentLedger ledger(transaction, unchanged_content);
  for (const ReplicaGroup* group : groups) {
    const SegmentId segment_id = MakeSegmentId(shard_.shard_id, transaction.AllocateId());
    *grants.Add() = RegisterSegment(stream, ledger, segment_id, *group, writer_id);
  }
  deletions_.EnqueueDeletion(transaction, ledger.FlushChanges());
  StoreStream(transaction, stream);
  return {};
}

pb::SegmentGrant StreamTable::RegisterSegment(pb::StoredStream& stream, SegmentLedger& ledger,
                                              SegmentId segment_id, const ReplicaGroup& group,
                                              InstanceId writer_id) const {
  pb::SegmentGrant grant = IssueSegmentGrant(shard_.keyring, segment_id, group, writer_id);
  ledger.RegisterSegment(grant);
  SegmentGrants& segments = *stream.mutable_segments();
  const auto index = FindSegmentPosition(segments, grant.segment_id()) - segments.cbegin();
  (*segments.Add() = grant).clear_token();
  std::rotate(segments.pointer_begin() + index, segments.pointer_end() - 1, segments.pointer_end());
  return grant;
}

Result<int64_t> StreamTable::ReserveQuota(Transaction& transaction,
                                          const pb::ReserveQuotaRequest& request,
                                          const pb::Attributes& file, QuotaAdmission& admission) {
  ASSIGN_OR_RETURN(pb::StoredStream stream, LoadStream(transaction, StreamId{request.stream_id()}));
  if (!HasQuota(stream) ||
      std::max(request.min_bytes(), request.preferred_bytes()) > kMaxFileSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "stream_id={} with quota_id={} cannot reserve min_bytes={} preferred_bytes={}",
                     stream.stream_id(), stream.quota_id(), request.min_bytes(),
                     request.preferred_bytes());
  }
  // The client has committed its writes. A request that waits below must not wait for itself.
  admitted_writes_.RemoveWrite(StreamId{stream.stream_id()});
  auto min_bytes = static_cast<int64_t>(request.min_bytes());
  const int64_t margin_bytes =
      stream.is_page_stream()
          ? std::clamp<int64_t>(GetHoleBytes(file) - min_bytes, 0, kPageMarginBytes)
          : 0;
  // Loaded pages may rely on the current reservation.
  if (stream.is_page_stream())
    min_bytes =
        std::max(min_bytes + margin_bytes, std::min(stream.reserved_bytes(), GetHoleBytes(file)));
  if (min_bytes > stream.reserved_bytes()) {
    for (const uint64_t quota_id : GetQuotaIds(stream)) {
      RETURN_IF_ERROR(admission.CheckAllowance(
          transaction, quota_id, min_bytes - stream.reserved_bytes(), /*file_count=*/0));
    }
  }
  allowances_.ReserveBytes(transaction, stream, min_bytes,
                           static_cast<int64_t>(request.preferred_bytes()) + margin_bytes);
  StoreStream(transaction, stream);
  transaction.OnCommit([this, stream, min_bytes] { admitted_writes_.AddWrite(stream, min_bytes); });
  return stream.reserved_bytes() - margin_bytes;
}

Status StreamTable::ValidateWrites(Transaction& transaction, const pb::CommitStreamRequest& commit,
                                   const pb::StoredStream& stream,
                                   const pb::StoredInode& inode) const {
  if (commit.is_append() && stream.capability() != pb::CAPABILITY_SHARED_WRITE) {
    return MakeError(ErrorCode::kInvalidArgument, "is_append is set, but stream_id={} is exclusive",
                     stream.stream_id());
  }
  const pb::Attributes& attributes = inode.attributes();
  if (commit.has_expected_size() && commit.expected_size() != attributes.size()) {
    return MakeError(ErrorCode::kVersionMismatch, "inode={} has size={}, not expected_size={}",
                     attributes.inode(), attributes.size(), commit.expected_size());
  }
  const uint64_t base_offset = commit.is_append() ? attributes.size() : 0;
  for (pb::Extent extent : commit.extents()) {
    RETURN_IF_ERROR(ValidateExtent(stream, extent, base_offset));
    extent.set_offset(base_offset + extent.offset());
    RETURN_IF_ERROR(
        ExtentPurger::CheckInsertable(shard_.runtime, transaction, inode.content(), extent));
  }
  return {};
}

Status StreamTable::CommitStream(Transaction& transaction, const pb::CommitStreamRequest& commit,
                                 pb::FeedRecord::CloseReason close_reason, pb::StoredStream& stream,
                                 pb::StoredInode& inode,
                                 std::optional<uint64_t> bytes_before_insertion) {
  const bool has_writes = !commit.extents().empty();
  if (has_writes) stream.set_has_writes(true);
  const bool is_file_closed = stream.has_writes() && commit.is_last_close();
  const uint64_t old_allocated_bytes =
      bytes_before_insertion.value_or(inode.attributes().allocated_bytes());
  const uint32_t writer_uid = stream.uid();
  ContentEditor editor(transaction, deletions_, inode);
  if (has_writes) {
    RETURN_IF_ERROR(ValidateWrites(transaction, commit, stream, inode));
    if (!bytes_before_insertion) RETURN_IF_ERROR(InsertExtents(commit, inode, editor));
    RecordWrites(commit, stream, shard_, inode);
  }
  RETURN_IF_ERROR(RecordSentLengths(commit, stream, editor.segments()));
  if (commit.should_close()) {
    if (stream.has_writes() && !is_file_closed) UnclosedFiles::AddFile(transaction, stream);
    transaction.OnCommit([this, is_unclosed = stream.has_writes() && !is_file_closed,
                          inode_id = InodeId{stream.inode()},
                          writer_id = InstanceId{stream.instance_id()}] {
      if (is_unclosed) {
        capabilities_.AddUnclosedWriter(inode_id, writer_id);
      } else {
        capabilities_.RemoveUnclosedWriter(inode_id, writer_id);
      }
    });
    RaiseBarrier(inode, commit.header().epoch());
    const auto& unused_ids = commit.unused_segments();
    RETURN_IF_ERROR(CloseStream(transaction, stream, editor.segments(),
                                std::span(unused_ids.data(), unused_ids.size())));
  } else {
    stream.set_committed_sequence(std::max(stream.committed_sequence(), commit.through_sequence()));
    stream.set_committed_epoch(std::max(stream.committed_epoch(), commit.writer_epoch()));
    if (commit.has_next_uid()) stream.set_uid(commit.next_uid());
    const auto added_bytes =
        static_cast<int64_t>(inode.attributes().allocated_bytes() - old_allocated_bytes);
    const int64_t old_reserved_bytes = stream.reserved_bytes();
    ConsumeReservation(transaction, commit, added_bytes, stream);
    transaction.OnCommit([this, stream_id = StreamId{stream.stream_id()},
                          bytes = old_reserved_bytes - stream.reserved_bytes()] {
      admitted_writes_.RecordCommit(stream_id, bytes);
    });
    RETURN_IF_ERROR(
        DeregisterFinishedSegments(shard_, transaction, commit, stream, editor.segments()));
    StoreStream(transaction, stream);
  }
  editor.FlushChanges();
  if (!has_writes && !is_file_closed) {
    InodeTable::StoreSameVersion(transaction, inode);
    return {};
  }
  InodeTable::Store(transaction, inode);
  pb::FeedRecord record = MakeFeedRecord(pb::FeedRecord::WRITE, inode);
  if (is_file_closed) record.set_close_reason(close_reason);
  record.mutable_caller()->set_uid(writer_uid);
  record.mutable_caller()->set_instance_id(stream.instance_id());
  record.set_time_ns(shard_.clock.GenerateTimestamp());  // The ctime is from the write call.
  return AddInodeRecord(transaction, std::move(record));
}

Status StreamTable::CloseStream(Transaction& transaction, const pb::StoredStream& stream,
                                SegmentLedger& ledger,
                                std::span<const uint64_t> unused_segment_ids) {
  const absl::flat_hash_set<uint64_t> unused_ids(unused_segment_ids.begin(),
                                                 unused_segment_ids.end());
  for (const pb::SegmentGrant& segment : stream.segments()) {
    RETURN_IF_ERROR(DeregisterAndQueueSegment(shard_, transaction, ledger,
                                              SegmentId{segment.segment_id()},
                                              unused_ids.contains(segment.segment_id())));
  }
  ChargeReservation(transaction, stream, /*reserved_bytes=*/0);
  transaction.Delete(kStreamPartition, EncodeKey(stream.stream_id()));
  transaction.OnCommit([this, instance_id = InstanceId{stream.instance_id()},
                        inode_id = InodeId{stream.inode()},
                        stream_id = StreamId{stream.stream_id()}] {
    admitted_writes_.RemoveWrite(stream_id);
    capabilities_.RemoveGrant(instance_id, MakeStreamKey(inode_id));
  });
  return {};
}

}  // namespace epochfs
