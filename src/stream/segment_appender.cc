#include "stream/segment_appender.h"

#include <algorithm>

#include "stream/storage_methods.h"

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
  if (records_.empty()) progress_time_ = storage_.runtime().GetTime();
  records_.splice(records_.end(), records, records.begin());
  PendingRecord& record = records_.back();
  record.segment_offset = length_;
  record.synced_replicas.reset();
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
  if (!durable_records.empty()) {
    const TimePoint now = storage_.runtime().GetTime();
    storage_.append_latency().AddSample(now - std::exchange(progress_time_, now));
    resend_backoff_.Reset();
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
  if (response) {
    storage_.suspect_nodes().Remove(node_id);
    slow_replica_detector_.AddSample(replica_index, start_time, storage_.runtime().GetTime());
    if (record.synced_replicas.set(replica_index).all()) changed_.NotifyAll();
  } else if (record.status) {
    record.status = std::unexpected(std::move(response).error());
    record.failed_node = node_id;
    changed_.NotifyAll();
  }
}

}  // namespace epochfs
