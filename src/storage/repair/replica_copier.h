#pragma once

#include <vector>

#include "rpc/rpc_client.h"
#include "storage/node_epoch.h"
#include "storage/repair/record_fetch.h"
#include "storage/store/local_store.h"

namespace epochfs {

// How the local replica of a group differs from another node's, within one page of its listing.
struct ReplicaDifference {
  static constexpr size_t kMaxLocalOnlyCount = 200'000;

  std::vector<SegmentSummary> longer_segments;  // As the other node has them.
  std::vector<SegmentKey> local_only_segments;  // Truncated to kMaxLocalOnlyCount.
  SegmentId next_segment_id{};                  // Starts the next page; 0 after the last page.
  std::vector<SegmentId> detached_segment_ids;  // With detached records on the other node.
};

// Copies records from other storage nodes into the local store. Replicas of a segment differ only
// in length, so any node's copy of a record is the right one. Each request names one
// version of the group, and fails if the other node has restarted since (storage_methods.h).
class ReplicaCopier {
 public:
  // Concurrent copies buffer at most `buffer_bytes`.
  ReplicaCopier(const RpcClient& rpc, const NodeEpoch& node_epoch, LocalStore& store,
                uint64_t buffer_bytes)
      : rpc_(rpc), node_epoch_(node_epoch), store_(store), buffer_(buffer_bytes) {}

  // Compares the segments of the versions before group.version, once `source` has adopted that
  // version, so that no writer can extend them any more. Lists only the buckets that differ.
  // `local_id` is the storage id of the local segments. `start_id` is 0 for the first page.
  Task<Result<ReplicaDifference>> ComparePage(const ReplicaGroup& group, GroupId local_id,
                                              NodeId source, SegmentId start_id);
  // Extends the local segment to target.length, unless `source` has deleted it meanwhile. If a
  // record is damaged at `source` and no other node supplies it, fails with kNotFound if the third
  // member has an intact disk and lacks that record, and otherwise with kCorrupt.
  // In a coded group, `source` is not used: see RebuildFragmentRecord.
  Task<Status> CopySegment(const ReplicaGroup& group, SegmentSummary target, NodeId source,
                           pb::SpaceClass space_class);
  // Extends the local segment for as long as this node or one of `sources` has the next record,
  // in the segment or detached from it.
  Task<Status> CopyDetachedRecords(const ReplicaGroup& group, SegmentId segment_id,
                                   std::span<const NodeId> sources, pb::SpaceClass space_class);
  std::vector<SegmentId> ListLocalDetachedSegments(GroupId group_id) const {
    return store_.detached_records().ListSegments(group_id);
  }
  // Replaces the local record at `offset` with the copy of any other member.
  Task<Status> RepairRecord(Segment& segment, uint64_t offset);

 private:
  struct RemotePage {
    absl::btree_map<SegmentId, SegmentSummary> segments;
    BucketDigests digests{};
    SegmentId next_segment_id{};
    std::vector<SegmentId> detached_segment_ids;
  };

  // Returns once `records` are synced. Skips them if the segment's deletion count has changed.
  Task<Status> AppendRecords(Segment& segment, uint32_t deletion_count,
                             std::span<const Record> records, pb::SpaceClass space_class);
  Task<Result<RemotePage>> ListRemoteSegments(const ReplicaGroup& group, GroupId local_id,
                                              NodeId source, SegmentId start_id);
  // Returns exactly one record, because each member may have damage in a different one.
  Task<Result<std::vector<Record>>> FetchRecordFromAnyMember(RecordQuery query);

  const RpcClient& rpc_;
  const NodeEpoch& node_epoch_;
  LocalStore& store_;
  Semaphore buffer_;
};

}  // namespace epochfs
