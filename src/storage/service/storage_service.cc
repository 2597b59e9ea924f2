#include "storage/service/storage_service.h"

#include <algorithm>
#include <functional>

#include "base/metrics.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

// A response with more slices than this is copied into one buffer.
constexpr size_t kMaxResponseSliceCount = 64;
constexpr size_t kVerifyConcurrency = 4;

const Counter kReadBytes("epochfs_storage_read_bytes_total", "Payload bytes returned to readers.");

template <typename Message>
SegmentKey ToSegmentKey(const Message& message) {
  return {GroupId{message.group_id()}, SegmentId{message.segment_id()}};
}

Result<std::vector<SegmentKey>> ToSegmentKeys(
    const google::protobuf::RepeatedPtrField<pb::SegmentReference>& references) {
  if (std::cmp_greater(references.size(), kMaxSegmentBatchSize)) {
    return MakeError(ErrorCode::kInvalidArgument, "segment_count={} exceeds the limit of {}",
                     references.size(), kMaxSegmentBatchSize);
  }
  std::vector<SegmentKey> keys(references.size());
  std::ranges::transform(references, keys.begin(), ToSegmentKey<pb::SegmentReference>);
  return keys;
}

Status CheckReadAccess(Role role, PoolId pool_id) {
  if (ContainsRole(Role::kServer | Role::kAdmin, role) ||
      pool_id == (role == Role::kConsumer ? PoolId::kFeed : PoolId::kData)) {
    return {};
  }
  return MakeError(ErrorCode::kNotPermitted, "role={} may not read pool={}", GetRoleName(role),
                   GetPoolName(pool_id));
}

void AddRecordInfo(pb::QuerySegmentResponse& response, const Record& record) {
  pb::RecordInfo& info = *response.add_records();
  info.set_segment_offset(record.segment_offset);
  info.set_length(record.payload.size());
  info.mutable_header()->ParseFromString(record.metadata);
  info.set_checksum(record.checksum());
}

void SetResponsePayload(CallContext& context, BytesList payload) {
  context.response_payload = payload.size() > kMaxResponseSliceCount
                                 ? BytesList{Concatenate(payload)}
                                 : std::move(payload);
}

}  // namespace

template <typename Request, typename Response>
void StorageService::RegisterVersionedMethod(
    RpcServer& server, const Method<Request, Response>& method,
    Task<Result<Response>> (StorageService::*handler)(CallContext&, const Request&)) {
  server.Register(
      method,
      [this, handler](CallContext& context, const Request& request) -> Task<Result<Response>> {
        const auto check_recipient = [&] {
          return node_epoch_.CheckRecipient(NodeId{request.node_id()}, GroupId{request.group_id()},
                                            request.group_version());
        };
        CO_RETURN_IF_ERROR(co_await WaitForAdoption(Epoch{request.group_version()}));
        CO_RETURN_IF_ERROR(check_recipient());
        Result<Response> response = co_await (this->*handler)(context, request);
        // A node that has left the group meanwhile may have deleted its replica.
        CO_RETURN_IF_ERROR(check_recipient());
        co_return response;
      });
}

void StorageService::RegisterMethods(RpcServer& server) {
  server.Register(kAppend, std::bind_front(&AppendHandler::Append, &append_handler_));
  server.Register(kCheckWriter, std::bind_front(&AppendHandler::CheckWriter, &append_handler_));
  server.Register(kGetQueueProgress,
                  std::bind_front(&AppendHandler::GetQueueProgress, &append_handler_));
  server.Register(kReadSegment, std::bind_front(&StorageService::ReadSegment, this));
  RegisterVersionedMethod(server, kQuerySegment, &StorageService::QuerySegment);
  server.Register(kDeleteSegments, std::bind_front(&StorageService::DeleteSegments, this));
  RegisterVersionedMethod(server, kListSegments, &StorageService::ListSegments);
  server.Register(kVerifySegments, std::bind_front(&StorageService::VerifySegments, this));
}

Task<Result<pb::ReadSegmentResponse>> StorageService::ReadSegment(
    CallContext& context, const pb::ReadSegmentRequest& request) {
  const auto operation = read_poll_policy_.StartOperation(context.is_latency_bound);
  if (request.length() > kMaxReadSize) {
    co_return MakeError(ErrorCode::kInvalidArgument, "length={} exceeds the limit of {}",
                        request.length(), kMaxReadSize);
  }
  const SegmentKey key = ToSegmentKey(request);
  CO_RETURN_IF_ERROR(CheckReadAccess(context.role, GetPool(key.group_id)));
  if (const std::optional<uint64_t> history_id = cluster_id_file_.history_id();
      !history_id || (request.has_history_id() && request.history_id() != *history_id) ||
      (request.start_id() != 0 && request.start_id() != disk_identity_.start().start_id())) {
    CO_RETURN_IF_ERROR(CheckDiskIsAdopted());
  }
  if (request.is_relayed()) co_return co_await RelayRead(context, request);
  if (const std::optional<NodeId> relay_id =
          context.role == Role::kClient
              ? read_redirector_.ChooseRelay(node_epoch_.map(), context.instance_id, request,
                                             runtime_.GetTime())
              : std::nullopt) {
    pb::ReadSegmentResponse response;
    response.set_relay_node_id(ToInteger(*relay_id));
    co_return response;
  }
  // Trust is checked first: the bytes may arrive by catch-up just after they were found missing.
  const bool is_trusted = group_tracker_.IsReplicaComplete(key.group_id);
  CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await store_.LoadSegment(key));
  store_.defragmenter().ScheduleCheck(*segment);
  context.response_permit = co_await read_buffer_.Acquire(request.length());
  if (context.is_cancelled) co_return MakeError(ErrorCode::kTimeout, "the read was cancelled");
  Result<BytesList> payload =
      co_await store_.reader().ReadPayload(*segment, request.segment_offset(), request.length());
  if (HasErrorCode(payload, ErrorCode::kNotFound)) {
    group_tracker_.RequestComparison(key.group_id);
    if (!is_trusted) payload.error().code = ErrorCode::kUntrusted;
  }
  if (!payload) co_return std::unexpected(std::move(payload).error());
  SetResponsePayload(context, *std::move(payload));
  kReadBytes.Increment(static_cast<double>(request.length()));
  co_return pb::ReadSegmentResponse();
}

Task<Result<pb::ReadSegmentResponse>> StorageService::RelayRead(
    CallContext& context, const pb::ReadSegmentRequest& request) {
  CO_RETURN_IF_ERROR(CheckDiskIsAdopted());
  // Without a permit, so that a slow group does not delay the readers of other groups.
  CO_ASSIGN_OR_RETURN(Bytes data, co_await read_relay_.ReadRange(request));
  context.response_permit = co_await relay_buffer_.Acquire(request.length());
  context.response_payload = {std::move(data)};
  co_return pb::ReadSegmentResponse();
}

Task<Result<pb::QuerySegmentResponse>> StorageService::QuerySegment(
    CallContext& context, const pb::QuerySegmentRequest& request) {
  const SegmentKey key = ToSegmentKey(request);
  if (request.should_fence()) {
    CO_RETURN_IF_ERROR(co_await WaitForAdoption(Epoch{request.epoch()}));
    CO_RETURN_IF_ERROR(CheckTrust(key.group_id));
  }
  CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await store_.LoadSegment(key));
  pb::QuerySegmentResponse response;
  if (const InstanceId writer_id{request.writer_instance_id()}; writer_id != InstanceId{}) {
    response.set_writer_idle_ns(
        append_handler_.writer_activity().GetIdleDuration(writer_id, runtime_.GetTime()) / 1ns);
  }
  if (request.should_include_detached() && request.start_offset() >= segment->length()) {
    const Semaphore::Permit permit = co_await read_buffer_.Acquire(kMaxRecordSize);
    const std::vector<Record> records =
        co_await store_.ReadDetachedRecord(key, request.start_offset());
    // Otherwise the segment is checked again: it may have got the record during the read.
    if (!records.empty()) {
      response.set_length(segment->length());
      AddRecordInfo(response, records.front());
      if (request.should_include_payload()) context.response_payload = {records.front().payload};
      co_return response;
    }
  }
  response.set_length(segment->length());
  if (request.max_record_count() == 0 || request.start_offset() >= response.length()) {
    co_return response;
  }
  const Semaphore::Permit permit = co_await read_buffer_.Acquire(
      std::min(response.length() - request.start_offset(), kMaxReadSize));
  CO_ASSIGN_OR_RETURN(const std::vector<Record> records,
                      co_await store_.reader().ReadRecords(*segment, request.start_offset(),
                                                           request.max_record_count()));
  BytesList payload;
  for (const Record& record : records) {
    if (record.segment_offset >= response.length()) break;
    AddRecordInfo(response, record);
    if (request.should_include_payload()) payload.push_back(record.payload);
  }
  SetResponsePayload(context, std::move(payload));
  co_return response;
}

Task<Result<pb::DeleteSegmentsResponse>> StorageService::DeleteSegments(
    CallContext& /*context*/, const pb::DeleteSegmentsRequest& request) {
  CO_ASSIGN_OR_RETURN(const std::vector<SegmentKey> keys, ToSegmentKeys(request.segments()));
  CO_RETURN_IF_ERROR(CheckDiskIsAdopted());
  CO_RETURN_IF_ERROR(co_await DeleteUnreferencedSegments(runtime_, store_, keys));
  co_return pb::DeleteSegmentsResponse();
}

Task<Result<pb::ListSegmentsResponse>> StorageService::ListSegments(
    CallContext& /*context*/, const pb::ListSegmentsRequest& request) {
  const GroupId group_id{request.group_id()};
  const bool has_digests = !request.bucket_digests().empty();
  if (has_digests && request.bucket_digests_size() != kBucketCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "digest_count={}, expected {}",
                        request.bucket_digests_size(), kBucketCount);
  }
  BucketDigests digests{};
  std::ranges::copy(request.bucket_digests(), digests.begin());
  pb::ListSegmentsResponse response;
  // Before the listing: detached records are discarded only after their segments have got them.
  if (request.start_segment_id() == 0) {
    for (const SegmentId id : store_.detached_records().ListSegments(group_id)) {
      response.add_detached_segment_ids(ToInteger(id));
    }
  }
  CO_ASSIGN_OR_RETURN(
      const SegmentPage page,
      co_await store_.ListSegments(group_id, SegmentId{request.start_segment_id()}, digests));
  for (const SegmentSummary& segment : page.segments) {
    pb::SegmentInfo& info = *response.add_segments();
    info.set_segment_id(ToInteger(segment.segment_id));
    info.set_length(segment.length);
    info.set_group_version(segment.group_version);
  }
  response.set_next_segment_id(ToInteger(page.next_segment_id));
  if (has_digests) {
    digests = store_.usage().GetGroupUsage(group_id).bucket_digests;
    response.mutable_bucket_digests()->Add(digests.begin(), digests.end());
  }
  co_return response;
}

Task<Result<pb::VerifySegmentsResponse>> StorageService::VerifySegments(
    CallContext& /*context*/, const pb::VerifySegmentsRequest& request) {
  CO_ASSIGN_OR_RETURN(const std::vector<SegmentKey> keys, ToSegmentKeys(request.segments()));
  CO_RETURN_IF_ERROR(CheckDiskIsAdopted());
  pb::VerifySegmentsResponse response;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      keys, kVerifyConcurrency, [&](const SegmentKey& key) -> Task<Status> {
        const uint64_t min_length = request.segments(response.replicas_size()).min_length();
        pb::VerifySegmentsResponse::Replica& replica = *response.add_replicas();
        CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await store_.LoadSegment(key));
        if (segment->length() < min_length) group_tracker_.RequestComparison(key.group_id);
        if (request.is_for_coding()) store_.PostponeCompaction(*segment);
        replica = co_await store_.reader().VerifySegment(
            *segment, min_length,
            request.is_for_coding() ? VerificationScope::kHeaders : VerificationScope::kRecords);
        co_return {};
      }));
  co_return response;
}

Task<Status> StorageService::WaitForAdoption(Epoch epoch) {
  return node_epoch_.WaitForAdoption(epoch, runtime_.GetTime() + kParkTimeout);
}

Status StorageService::CheckDiskIsAdopted() const {
  if (is_disk_adopted_) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "the node has not checked its disk against the map yet");
}

Status StorageService::CheckTrust(GroupId group_id) const {
  if (group_tracker_.IsReplicaComplete(group_id)) return {};
  return MakeError(ErrorCode::kUntrusted, "node_id={} is not a trusted member of group_id={}",
                   node_epoch_.node_id(), group_id);
}

}  // namespace epochfs
