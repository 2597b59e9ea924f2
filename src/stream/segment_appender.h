#pragma once

#include <bitset>
#include <list>
#include <optional>
#include <vector>

#include "proto/storage.pb.h"
#include "runtime/backoff.h"
#include "stream/storage_client.h"
#include "stream/storage_methods.h"

namespace epochfs {

// One part of a write, until all three replicas of one segment have synced it.
struct PendingRecord {
  bool is_small() const { return payload.size() <= kMaxSmallTransferSize; }

  pb::RecordHeader header;
  Bytes payload;
  uint32_t checksum = 0;
  pb::SpaceClass space_class{};
  // Set by the SegmentAppender that holds the record.
  uint64_t segment_offset = 0;
  std::bitset<kReplicaCount> synced_replicas;
  Epoch send_epoch{};
  TimePoint send_time;
  TimePoint first_sync_time;  // Valid if a replica has synced it.
  Duration service_time{};    // The maximum of the replicas that have synced it.
  bool did_first_sync_need_handshake = false;
  Status status;  // The first error since the record was last sent.
  NodeId failed_node{};
};

using PendingRecordList = std::list<PendingRecord>;

// Pipelines appends to the three replicas of one segment. It decides nothing: its owner inspects it
// after each notification of `changed`, and hedges, resends or abandons it.
class SegmentAppender {
 public:
  SegmentAppender(StorageClient& storage, pb::SegmentGrant grant, GroupMembers replicas, Lane lane,
                  const SlowReplicaPolicy& slow_replica_policy, Condition& changed);

  // Moves the first element of `records` to the end of the segment, and sends it.
  void AppendFirst(PendingRecordList& records);
  // Removes and returns the leading records that all replicas have synced.
  PendingRecordList TakeDurableRecords();
  // Removes and returns all records. The segment must not be used afterwards.
  PendingRecordList Abandon();
  // After a transient error: sends each record again to the replicas that have not synced it.
  void Resend();
  // Returns the time from which the first pending record waits for a straggler: `delay` after it
  // was sent, and at least twice the latency of its fastest replica. Returns nullopt until a
  // replica has synced it: the cause may be this process or a general overload. Requires
  // has_pending_records().
  std::optional<TimePoint> GetHedgeTime(Duration delay) const;
  // Records that the blocking nodes have caused a hedge.
  void ReportStragglers();
  // Asks the blocking nodes for the progress of their queues, which advances GetProgressTime.
  void ProbeQueues();

  // Returns the node whose error stopped the segment, or else those that have not synced the
  // first pending record. Requires has_pending_records().
  std::vector<NodeId> GetBlockingNodes() const;

  const pb::SegmentGrant& grant() const { return request_.grant(); }
  const GroupMembers& replicas() const { return replicas_; }
  uint64_t length() const { return length_; }
  uint64_t record_count() const { return record_count_; }
  uint64_t max_sequence() const { return max_sequence_; }
  bool has_pending_records() const { return !records_.empty(); }
  const PendingRecordList& pending_records() const { return records_; }
  // Requires has_pending_records().
  uint64_t pending_bytes() const { return length_ - records_.front().segment_offset; }
  // No write depends on a redundant segment: its pending records have a copy in another one.
  bool is_redundant() const { return is_redundant_; }
  void set_is_redundant(bool is_redundant) { is_redundant_ = is_redundant; }
  bool has_slow_replica() const { return slow_replica_detector_.has_slow_replica(); }
  // Returns when the first pending record was sent or its predecessor became durable, whichever is
  // later. A large record also makes progress while its blocking nodes sync those of other
  // segments: it is in their queues, and a resend would only add load. Requires
  // has_pending_records().
  TimePoint GetProgressTime() const;
  // The status of the first pending record, so the records before a refused one finish here instead
  // of consuming space elsewhere. Requires has_pending_records().
  const Status& status() const { return records_.front().status; }
  // The earliest time to call Resend after an error.
  TimePoint resend_time() const { return resend_time_; }

 private:
  void SendRecord(PendingRecord& record);
  Task<> SendToReplica(PendingRecord& record, size_t replica_index);
  Task<> ProbeQueue(NodeId node_id);
  void RecordSync(PendingRecord& record, size_t replica_index);

  StorageClient& storage_;
  GroupMembers replicas_;
  Lane lane_;
  Condition& changed_;
  pb::AppendRequest request_;  // Reused for every record.
  PendingRecordList records_;
  uint64_t length_ = 0;
  uint64_t record_count_ = 0;
  uint64_t max_sequence_ = 0;
  bool is_redundant_ = false;
  TimePoint progress_time_;
  TimePoint resend_time_;
  Backoff resend_backoff_;
  SlowReplicaDetector slow_replica_detector_;
  TaskScope calls_;
  TaskScope probes_;
};

}  // namespace epochfs
