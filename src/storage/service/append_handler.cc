#include "storage/service/append_handler.h"

#include "base/metrics.h"
#include "map/segment_grant.h"
#include "storage/coding/fragment_record.h"

namespace epochfs {
namespace {

constexpr size_t kMinBulkRecordSize = 256 * kKiB;

const Counter kAppendedBytes("epochfs_storage_appended_bytes_total",
                             "Payload bytes of acknowledged appends.");
const LatencyHistogram kAppendLatency("epochfs_storage_append_seconds",
                                      "Time from an append's arrival to its acknowledgement.");

Counter DefineRejectionCounter(const char* reason) {
  return {"epochfs_storage_rejected_appends_total", "Appends refused.", {"reason", reason}};
}
const Counter kBlocklistedCount = DefineRejectionCounter("blocklisted");
const Counter kNoSpaceCount = DefineRejectionCounter("no_space");
const Counter kOtherRejectionCount = DefineRejectionCounter("other");

const Counter& GetRejectionCounter(ErrorCode code) {
  if (code == ErrorCode::kBlocklisted) return kBlocklistedCount;
  return code == ErrorCode::kNoSpace ? kNoSpaceCount : kOtherRejectionCount;
}

// The kernel splits a 1 MiB write from an unaligned buffer within its last page. As a small commit,
// that remainder would make the WriteScheduler split the same writer's next record.
bool IsBulkData(const Segment& segment, size_t payload_size) {
  if (payload_size < kDiskBlockSize && !segment.records().empty()) {
    payload_size = segment.records().back().payload_size;
  }
  return payload_size >= kMinBulkRecordSize;
}

// Feed blocks and checkpoints outlive most files, so they would keep data containers from dying.
LogKind ChooseLog(PoolId pool_id, bool is_bulk, const Segment& segment, size_t payload_size) {
  if (pool_id == PoolId::kData) {
    return IsBulkData(segment, payload_size) ? LogKind::kBulkData : LogKind::kData;
  }
  return pool_id == PoolId::kMetadata && !is_bulk ? LogKind::kJournal : LogKind::kBackground;
}

// Recovery takes a record from before an accepted loss for one that a lost write may have replaced.
Status CheckWriterEpoch(const ClusterMap& map, const pb::RecordHeader& header) {
  for (const pb::AcceptedLoss& loss : map.pool(PoolId::kData).accepted_losses()) {
    if (header.writer_epoch() >= loss.group_version()) continue;
    return MakeError(ErrorCode::kStale, "writer_epoch={} precedes the loss accepted at epoch={}",
                     header.writer_epoch(), loss.group_version());
  }
  return {};
}

}  // namespace

Task<Result<pb::AppendResponse>> AppendHandler::Append(CallContext& context,
                                                       const pb::AppendRequest& request) {
  const TimePoint start_time = runtime_.GetTime();
  const size_t payload_size = context.payload.size();
  const SegmentId segment_id{request.grant().segment_id()};
  CO_ASSIGN_OR_RETURN(Record record, ValidateRequest(context, request));

  const auto operation = busy_poll_policy_.StartOperation(context.is_latency_bound);
  Semaphore& mutex = admission_mutexes_.try_emplace(segment_id, 1).first->second;
  Semaphore::Permit permit = co_await mutex.Acquire();
  Semaphore::Permit queue_permit;
  const Result<Admission> admission =
      co_await Admit(context, request, std::move(record), queue_permit);
  permit.reset();
  if (mutex.is_idle()) admission_mutexes_.erase(segment_id);
  if (!admission) {
    GetRejectionCounter(admission.error().code).Increment();
    co_return std::unexpected(admission.error());
  }

  const Status status = co_await WaitForCommit(admission->commit);
  if (status) {
    runtime_.RecordAuditEvent({.type = AuditEventType::kAppendApplied,
                               .epoch = node_epoch_.adopted_epoch(),
                               .instance_id = context.instance_id,
                               .object_id = ToInteger(segment_id),
                               .group_id = GroupId{request.grant().group_id()},
                               .end_offset = request.segment_offset() + payload_size});
  }
  node_epoch_.FinishAppend(admission->epoch);
  if (!status) {
    const bool is_disk_full = status.error().code == ErrorCode::kNoSpace;
    co_return MakeError(is_disk_full ? ErrorCode::kNoSpace : ErrorCode::kUnavailable,
                        "cannot write segment_id={}: {}", segment_id, status.error().message);
  }
  if (admission->is_duplicate) CO_RETURN_IF_ERROR(co_await CheckDuplicate(request, payload_size));
  if (request.header().has_fragment()) runtime_.ReachTracePoint("coding.fragment_synced");
  if (context.role == Role::kClient) repair_throttle_.RecordClientWrite();
  if (payload_size > kMaxSmallTransferSize) last_bulk_sync_time_ = runtime_.GetTime();
  heartbeats_.AddWrittenBytes(payload_size);
  kAppendedBytes.Increment(static_cast<double>(payload_size));
  const Duration service_time = runtime_.GetTime() - start_time;
  kAppendLatency.Observe(service_time);
  pb::AppendResponse response;
  response.set_service_time_us(service_time / 1us);
  response.set_is_namespace_full(request.space_class() == pb::SPACE_CLASS_JOURNAL &&
                                 store_.ExceedsNamespaceLimit());
  co_return response;
}

Task<Result<pb::AppendResponse>> AppendHandler::CheckWriter(CallContext& context,
                                                            const pb::AppendRequest& request) {
  const Epoch epoch{std::max(request.epoch(), request.grant().epoch())};
  CO_RETURN_IF_ERROR(co_await node_epoch_.WaitForMap(epoch, runtime_.GetDeadline(kParkTimeout)));
  CO_RETURN_IF_ERROR(CheckFence(context.instance_id, request));
  co_return pb::AppendResponse();
}

Task<Result<pb::GetQueueProgressResponse>> AppendHandler::GetQueueProgress(
    CallContext& /*context*/, const pb::GetQueueProgressRequest& /*request*/) const {
  pb::GetQueueProgressResponse response;
  if (last_bulk_sync_time_)
    response.set_idle_ns((runtime_.GetTime() - *last_bulk_sync_time_) / 1ns);
  co_return response;
}

Result<Record> AppendHandler::ValidateRequest(CallContext& context,
                                              const pb::AppendRequest& request) const {
  if (!VerifySegmentGrant(keyring_, request.grant(), context.instance_id)) {
    return MakeError(ErrorCode::kNotPermitted, "segment_id={} is not granted to instance_id={}",
                     request.grant().segment_id(), context.instance_id);
  }
  const pb::SpaceClass max_class =
      context.role == Role::kServer ? pb::SpaceClass_MAX : pb::SPACE_CLASS_MAPPED_PAGES;
  if (request.space_class() < pb::SpaceClass_MIN || request.space_class() > max_class) {
    return MakeError(ErrorCode::kNotPermitted, "role={} may not use space_class={}",
                     GetRoleName(context.role), static_cast<int>(request.space_class()));
  }
  return ValidateRecord({.segment_offset = request.segment_offset(),
                         .group_version = request.grant().group_version(),
                         .metadata = request.header().SerializeAsString(),
                         .payload = std::exchange(context.payload, {})},
                        request.checksum());
}

Task<Result<AppendHandler::Admission>> AppendHandler::Admit(const CallContext& context,
                                                            const pb::AppendRequest& request,
                                                            Record record,
                                                            Semaphore::Permit& queue_permit) {
  const TimePoint deadline = runtime_.GetDeadline(kParkTimeout);
  const pb::SegmentGrant& grant = request.grant();
  const Result<SegmentPtr> segment =
      co_await store_.LoadSegment({GroupId{grant.group_id()}, SegmentId{grant.segment_id()}});
  if (!segment) co_return MakeError(ErrorCode::kUnavailable, "{}", segment.error().message);
  const Epoch epoch{std::max(request.epoch(), grant.epoch())};
  const bool needs_permit = GetPool(GroupId{grant.group_id()}) == PoolId::kData &&
                            record.payload.size() > kMaxSmallTransferSize;
  while (true) {
    CO_RETURN_IF_ERROR(co_await node_epoch_.WaitForMap(epoch, deadline));
    if (needs_permit) {
      queue_permit = co_await queued_bulk_bytes_.Acquire(record.payload.size());
      if (context.is_cancelled) {
        runtime_.ReachTracePoint("storage.cancelled_append_dropped");
        co_return MakeError(ErrorCode::kUnavailable, "the append to segment_id={} was cancelled",
                            grant.segment_id());
      }
    }
    Result<Admission> admission = TryAdmit(context, request, record, **segment);
    if (!HasErrorCode(admission, ErrorCode::kWouldBlock)) co_return admission;
    queue_permit.reset();
    if (runtime_.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kUnavailable, "{}", admission.error().message);
    }
    co_await store_.WaitForSpace();
  }
}

Task<Status> AppendHandler::CheckDuplicate(const pb::AppendRequest& request, size_t payload_size) {
  const SegmentKey key{GroupId{request.grant().group_id()},
                       SegmentId{request.grant().segment_id()}};
  const uint64_t offset = request.segment_offset();
  const Result<SegmentPtr> segment = co_await store_.LoadSegment(key);
  if (!segment) co_return MakeError(ErrorCode::kUnavailable, "{}", segment.error().message);
  const auto records = co_await store_.reader().ReadRecords(**segment, offset, /*max_count=*/1);
  if ((*segment)->length() == 0) co_return {};  // It was deleted after the admission.
  if (!records) co_return MakeError(ErrorCode::kUnavailable, "{}", records.error().message);
  if (!records->empty() && records->front().segment_offset == offset &&
      records->front().payload.size() == payload_size &&
      records->front().checksum() == request.checksum()) {
    co_return {};
  }
  co_return MakeError(ErrorCode::kOffsetMismatch, "segment_id={} has other content at offset={}",
                      key.segment_id, offset);
}

Status AppendHandler::CheckFence(InstanceId writer, const pb::AppendRequest& request) {
  const ClusterMap& map = node_epoch_.map();
  if (map.IsBlocklisted(writer)) {
    runtime_.ReachTracePoint("storage.blocklisted_append_rejected");
    return MakeError(ErrorCode::kBlocklisted, "instance_id={} is blocklisted at epoch={}", writer,
                     map.epoch());
  }
  const GroupId group_id{request.grant().group_id()};
  const NodeId node_id{request.node_id()};
  RETURN_IF_ERROR(node_epoch_.CheckRecipient(node_id, group_id, request.grant().group_version()));
  if (!map.FindGroup(group_id)->HasMemberAt(node_id, group_id)) {
    return MakeError(ErrorCode::kVersionMismatch, "node_id={} is not in group_id={} at epoch={}",
                     node_id, group_id, map.epoch());
  }
  if (GetPool(group_id) == PoolId::kMetadata)
    writer_activity_.RecordRequest(writer, runtime_.GetTime());
  return {};
}

// The order of the checks matters. A duplicate must not be acknowledged to a blocklisted writer or
// at an old version, because catch-up may have copied it after recovery saw a shorter length.
Result<AppendHandler::Admission> AppendHandler::TryAdmit(const CallContext& context,
                                                         const pb::AppendRequest& request,
                                                         const Record& record, Segment& segment) {
  RETURN_IF_ERROR(CheckFence(context.instance_id, request));
  const ClusterMap& map = node_epoch_.map();
  const PoolId pool_id = GetPool(segment.key().group_id);
  if (pool_id == PoolId::kData) RETURN_IF_ERROR(CheckWriterEpoch(map, request.header()));
  if (request.space_class() == pb::SPACE_CLASS_FILE_DATA && map.pool(pool_id).is_full() &&
      record.segment_offset >= segment.admitted_length()) {
    return MakeError(ErrorCode::kNoSpace, "pool={} is full at epoch={}", GetPoolName(pool_id),
                     map.epoch());
  }
  const ReplicaGroup& group = *map.FindGroup(segment.key().group_id);
  if (group.is_coded()) {
    RETURN_IF_ERROR(CheckFragmentRecord(group.code, segment.key().group_id,
                                        request.header().fragment(), record.checksum()));
  }
  // Fragments are cold, and no client waits for them.
  const LogKind log = group.is_coded()
                          ? LogKind::kBackground
                          : ChooseLog(pool_id, request.is_bulk(), segment, record.payload.size());
  const bool is_duplicate = record.segment_offset < segment.admitted_length();
  // A shard uses the same class for compaction.
  const bool is_writeback =
      request.space_class() == pb::SPACE_CLASS_MAPPED_PAGES && context.role != Role::kServer;
  ASSIGN_OR_RETURN(CommitPtr commit,
                   store_.Append(segment, record, request.space_class(), log, is_writeback));
  return Admission{std::move(commit), node_epoch_.AdmitAppend(), is_duplicate};
}

}  // namespace epochfs
