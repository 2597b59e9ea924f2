#include "stream/segment_appender.h"

#include <algorithm>

namespace epochfs {
namespace {

// Only detects a dead connection: the writer leaves a slow segment much earlier if it can.
constexpr Duration kAppendTimeout = 10s;

}  // namespace

SegmentAppender::SegmentAppender(StorageClient& storage, pb::SegmentGrant grant,
                                 GroupMembers replicas, Lane lane,
                                 const SlowReplicaPolicy& slow_replica_policy, Condition& changed)
    : storage_(storage),
      replicas_(replicas),
      lane_(lane),
      changed_(changed),
      resend_backoff_(storage.runtime(), 20ms, 500ms),
      slow_replica_detector_(slow_replica_policy) {
  *request_.mutable_grant() = std::move(grant);
  request_.set_is_bulk(lane == Lane::kData);
}

void SegmentAppender::AppendFirst(PendingRecordList& records) {
  const TimePoint now = storage_.runtime().GetTime();
  if (records_.empty()) progress_time_ = now;
  records_.splice(records_.end(), records, records.begin());
  PendingRecord& record = records_.back();
  record.segment_offset = length_;
  record.synced_replicas.reset();
  record.service_time = {};
  record.send_time = now;
  record.send_epoch = storage_.GetEpoch();
  storage_.affinity().AddWrittenBytes(record.payload.size());
  length_ += record.payload.size();
  ++record_count_;
  max_sequence_ = std::max(max_sequence_, record.header.sequence());
  SendRecord(record);
}

PendingRecordList SegmentAppender::TakeDurableRecords() {
  PendingRecordList durable_records;
  while (!records_.empty() && records_.front().synced_replicas.all()) {
    durable_records.splice(durable_records.end(), records_, records_.begin());
    storage_.retry_budget().RecordSuccess();
  }
  if (durable_records.empty()) return durable_records;
  const TimePoint now = storage_.runtime().GetTime();
  const Duration wait_duration = now - std::exchange(progress_time_, now);
  resend_backoff_.Reset();
  if (is_redundant_) return durable_records;  // They may have been durable for a long time.
  storage_.GetAppendLatency(durable_records.front().is_small()).AddSample(wait_duration);
  for (const PendingRecord& record : durable_records) {
    if (!record.is_small()) continue;
    storage_.append_hedge_policy().RecordSuccess(now - record.send_time, record.payload.size());
  }
  return durable_records;
}

PendingRecordList SegmentAppender::Abandon() {
  calls_.Cancel();
  return std::exchange(records_, {});
}

void SegmentAppender::Resend() {
  storage_.runtime().ReachTracePoint("stream.resent_to_same_segment");
  calls_.Cancel();
  resend_time_ = storage_.runtime().GetTime() + resend_backoff_.TakeNextDelay();
  for (PendingRecord& record : records_) SendRecord(record);
}

std::optional<TimePoint> SegmentAppender::GetHedgeTime(Duration delay) const {
  const PendingRecord& record = records_.front();
  if (record.synced_replicas.none()) return std::nullopt;
  return record.send_time + std::max(delay, 2 * (record.first_sync_time - record.send_time));
}

void SegmentAppender::ReportStragglers() {
  const TimePoint now = storage_.runtime().GetTime();
  for (const NodeId node_id : GetBlockingNodes()) {
    storage_.MarkLateForAppends(node_id);
    // The stream may end before the response arrives, so this estimates the remaining time.
    storage_.delay_samples().AddSample(node_id, 2 * (now - records_.front().first_sync_time));
  }
}

void SegmentAppender::ProbeQueues() {
  if (!probes_.empty()) return;
  for (const NodeId node_id : GetBlockingNodes()) probes_.Spawn(ProbeQueue(node_id));
}

// Uses the control lane, because the data lane's connection may be full of appends.
Task<> SegmentAppender::ProbeQueue(NodeId node_id) {
  const pb::GetQueueProgressRequest request;
  const auto response = co_await storage_.CallNode(kGetQueueProgress, node_id, request, {});
  if (!response || !response->has_idle_ns()) co_return;
  storage_.GetActivity(node_id).bulk_append_time =
      storage_.runtime().GetTime() - Duration(response->idle_ns());
}

TimePoint SegmentAppender::GetProgressTime() const {
  if (records_.front().is_small()) return progress_time_;
  TimePoint queue_progress_time = storage_.runtime().GetTime();
  for (const NodeId node_id : GetBlockingNodes()) {
    queue_progress_time =
        std::min(queue_progress_time, storage_.GetActivity(node_id).bulk_append_time);
  }
  return std::max(progress_time_, queue_progress_time);
}

std::vector<NodeId> SegmentAppender::GetBlockingNodes() const {
  if (!status()) return {records_.front().failed_node};
  std::vector<NodeId> nodes;
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (!records_.front().synced_replicas[index]) nodes.push_back(replicas_[index]);
  }
  return nodes;
}

void SegmentAppender::SendRecord(PendingRecord& record) {
  record.status = {};
  request_.set_epoch(ToInteger(storage_.GetEpoch()));
  request_.set_segment_offset(record.segment_offset);
  request_.set_space_class(record.space_class);
  request_.set_checksum(record.checksum);
  *request_.mutable_header() = record.header;
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (!record.synced_replicas[index]) calls_.Spawn(SendToReplica(record, index));
  }
}

Task<> SegmentAppender::SendToReplica(PendingRecord& record, size_t replica_index) {
  const NodeId node_id = replicas_[replica_index];
  // A journal's timeouts also tell the map service about failed nodes.
  CallOptions options{.timeout = kAppendTimeout,
                      .lane = lane_,
                      .should_wait_while_responsive = lane_ == Lane::kData};
  options.payload.push_back(record.payload);
  options.payload_crc = record.checksum;
  const TimePoint start_time = storage_.runtime().GetTime();
  request_.set_node_id(ToInteger(node_id));
  auto response = co_await storage_.CallNode(kAppend, node_id, request_, std::move(options));
  if (HasErrorCode(response, ErrorCode::kStale)) {
    // The header needs a newer writer_epoch, and a changed record needs another segment.
    co_await storage_.WaitForEpoch(Epoch{ToInteger(record.send_epoch) + 1});
    response.error().code = ErrorCode::kVersionMismatch;
  }
  if (response) {
    if (response->is_namespace_full()) storage_.CountFullNodeResponse();
    const TimePoint end_time = storage_.runtime().GetTime();
    slow_replica_detector_.AddSample(replica_index, start_time, end_time);
    record.service_time = std::max<Duration>(
        record.service_time, response->has_service_time_us() ? response->service_time_us() * 1us
                                                             : end_time - start_time);
    RecordSync(record, replica_index);
  } else if (record.status) {
    record.status = std::unexpected(std::move(response).error());
    record.failed_node = node_id;
    changed_.NotifyAll();
  }
}

void SegmentAppender::RecordSync(PendingRecord& record, size_t replica_index) {
  const NodeId node_id = replicas_[replica_index];
  const TimePoint now = storage_.runtime().GetTime();
  const bool is_first_sync = record.synced_replicas.none();
  NodeActivity& activity = storage_.GetActivity(node_id);
  if (is_first_sync) {
    record.first_sync_time = now;
    record.did_first_sync_need_handshake = !activity.IsConnected(now);
  }
  if (!record.is_small()) {
    activity.bulk_append_time = now;
  } else if (activity.IsConnected(now) || record.did_first_sync_need_handshake) {
    // A handshake that only this replica needed would be no delay of the node.
    storage_.delay_samples().AddSample(node_id, now - record.first_sync_time);
  }
  activity.response_time = now;
  storage_.suspect_nodes().Remove(node_id);
  if (now - record.send_time < storage_.append_hedge_policy().GetDelay()) {
    storage_.late_append_nodes().Remove(node_id);
  }
  // The first sync determines GetHedgeTime.
  if (record.synced_replicas.set(replica_index).all() || is_first_sync) changed_.NotifyAll();
}

}  // namespace epochfs
