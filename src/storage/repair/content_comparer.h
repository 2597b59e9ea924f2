#pragma once

#include <map>

#include "storage/node_epoch.h"
#include "storage/repair/orphan_collector.h"

namespace epochfs {

// The part of the scrub that finds replicas with valid checksums but different content, as on a
// disk from a clone of the cluster. It changes no replica: a majority may have copied the wrong
// one.
class ContentComparer {
 public:
  ContentComparer(const RpcClient& rpc, const NodeEpoch& node_epoch, LocalStore& store,
                  OrphanCollector& collector)
      : rpc_(rpc), node_epoch_(node_epoch), store_(store), collector_(collector) {}

  // Verifies the local replica, and compares it with the next member that has all of it. The
  // members form a cycle, so one comparison by each finds any difference.
  Task<> VerifyAndCompare(const Segment& segment);
  // Succeeds if the replicas on all `members` have equal checksums for the records that they share.
  // It reads no payload: the encoder verifies the local one against those checksums.
  Task<Status> ConfirmContent(const Segment& segment, GroupMembers members);
  // Forgets the differences that no longer exist. Runs until it is cancelled.
  Task<> RunRechecks();

  bool has_differences() const { return !differences_.empty(); }

 private:
  enum class Outcome : uint8_t { kEqual, kEqualPrefix, kDifferent, kUnknown };

  Task<Outcome> CompareWithNode(const Segment& segment, pb::VerifySegmentsResponse::Replica local,
                                NodeId node_id,
                                VerificationScope scope = VerificationScope::kRecords);
  Task<bool> IsResolved(SegmentKey key, NodeId node_id);

  const RpcClient& rpc_;
  const NodeEpoch& node_epoch_;
  LocalStore& store_;
  OrphanCollector& collector_;
  std::map<SegmentKey, NodeId> differences_;  // With the node that has the other content.
  std::map<NodeId, TimePoint> retry_times_;   // Of the nodes that did not answer.
};

}  // namespace epochfs
