#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "map/replica_group.h"
#include "proto/segment.pb.h"
#include "rpc/rpc_client.h"
#include "stream/coding/stripe_locator.h"
#include "stream/group_affinity.h"
#include "stream/hedge_policy.h"
#include "stream/node_delays.h"
#include "stream/node_health.h"

namespace epochfs {

class ClusterMap;
class MapFollower;
class MapServiceClient;

struct SegmentLocation {
  SegmentId segment_id;
  GroupId group_id;
};

// In descending order of preference.
enum class NodeHealth : uint8_t { kHealthy, kSuspect, kDown };

// One instance's access to the storage nodes. It has no task, timer or buffer while it is idle.
// It must outlive its calls and the writers that use it.
class StorageClient {
 public:
  using NodeList = absl::InlinedVector<NodeId, 2 * kReplicaCount>;

  // A server passes `failure_reporter`, so that its failed requests help to detect failed nodes.
  StorageClient(RpcClient rpc, MapFollower& map_follower,
                MapServiceClient* failure_reporter = nullptr)
      : rpc_(std::move(rpc)), map_follower_(map_follower), failure_reporter_(failure_reporter) {}

  // Returns exactly the bytes of the committed `extent`, with verified checksums. Spreads reads
  // over the replicas, hedges slow ones, and retries for as long as an outage lasts. Reads
  // the stripe of a coded segment instead. Fails with
  // kNotFound if the segment was deleted, or kCorrupt if every copy is damaged.
  Task<Result<Bytes>> ReadExtent(pb::Extent extent);

  // Returns the logical range [offset, offset + length), with zeros for holes. `extents` are
  // ascending and do not overlap; parts outside the range are ignored. Fails like ReadExtent.
  Task<Result<Bytes>> ReadRange(std::span<const pb::Extent> extents, uint64_t offset,
                                uint64_t length);

  // Deletes deregistered segments, with one request for each node that is up; a node that is down
  // collects them after its restart. Idempotent: retry after an error. Requires Role::kServer.
  // The requests start `request_interval` apart.
  Task<Status> DeleteSegments(std::vector<SegmentLocation> segments,
                              Duration request_interval = {});

  // For a client's requests that open a stream, and for its commits.
  uint64_t TakeAffinitySeed();
  NodeDelaySamples& delay_samples() { return delay_samples_; }
  // For a shard: see NodeDelayTable.
  void AddDelayReport(const NodeDelayReport& report) {
    delay_table_.AddReport(map(), report, runtime().GetTime());
  }
  std::span<const NodeId> GetSlowNodes() {
    return delay_table_.GetSlowNodes(map(), runtime().GetTime());
  }
  Duration GetTotalDelay(std::span<const NodeId> node_ids) {
    return delay_table_.GetTotalDelay(map(), node_ids, runtime().GetTime());
  }

  // For a shard: the responses with AppendResponse.is_namespace_full.
  void CountFullNodeResponse() { ++full_node_response_count_; }
  uint64_t full_node_response_count() const { return full_node_response_count_; }

  // The remaining methods serve the writer and recovery.

  // Sends `request` to a node of the current map, once.
  template <typename Request, typename Response>
  Task<Result<Response>> CallNode(const Method<Request, Response>& method, NodeId node_id,
                                  const Request& request, CallOptions options) const {
    const Address* address = FindAddress(node_id);
    if (address == nullptr) {
      co_return MakeError(ErrorCode::kUnavailable, "node_id={} is not in the map", node_id);
    }
    auto response = co_await rpc_.Call(method, *address, request, std::move(options));
    if (!response) ReportFailure(node_id, response.error().code);
    co_return response;
  }

  const ClusterMap& map() const;
  Epoch GetEpoch() const;
  Task<> WaitForEpoch(Epoch epoch);
  // Returns nullptr for an unknown group. The pointer is valid until the next suspension.
  const ReplicaGroup* FindGroup(GroupId group_id) const;
  // Returns a group's members by health, then by expected latency and otherwise at random, followed
  // by its former members.
  NodeList ListReadSources(GroupId group_id);
  NodeHealth GetNodeHealth(NodeId node_id) const;
  void MarkSuspect(NodeId node_id) { MarkLate(node_id, suspect_nodes_); }
  void MarkLateForAppends(NodeId node_id) { MarkLate(node_id, late_append_nodes_); }
  // Affects only ListReadSources: one slow read is no reason for writers to change segments.
  void MarkSlowForReads(NodeId node_id) { MarkLate(node_id, slow_read_nodes_); }

  bool IsSlowForReads(NodeId node_id) const;

  StripeLocator& stripe_locator() { return stripe_locator_; }
  Runtime& runtime() const { return rpc_.runtime(); }
  SuspectNodes& suspect_nodes() { return suspect_nodes_; }
  // The nodes that caused a hedge. New segments avoid them, but open ones stay.
  SuspectNodes& late_append_nodes() { return late_append_nodes_; }
  // The reference stays valid.
  NodeActivity& GetActivity(NodeId node_id) { return activities_[node_id]; }
  GroupAffinity& affinity() { return affinity_; }
  HedgePolicy& append_hedge_policy() { return append_hedge_policy_; }
  HedgePolicy& read_hedge_policy() { return read_hedge_policy_; }
  LatencyEstimator& GetAppendLatency(bool is_small) {
    return is_small ? small_append_latency_ : bulk_append_latency_;
  }
  LatencyEstimator& read_latency() { return read_latency_; }
  RetryBudget& retry_budget() { return retry_budget_; }

 private:
  // Also has the node probed if it was late before, and has not responded since.
  void MarkLate(NodeId node_id, SuspectNodes& nodes);
  const Address* FindAddress(NodeId node_id) const;
  void ReportFailure(NodeId node_id, ErrorCode error_code) const;
  Task<Status> DeleteFromNode(NodeId node_id, std::vector<SegmentLocation> segments,
                              Duration delay);

  RpcClient rpc_;
  MapFollower& map_follower_;
  MapServiceClient* failure_reporter_;
  StripeLocator stripe_locator_{rpc_, map_follower_};
  SuspectNodes suspect_nodes_;
  SuspectNodes slow_read_nodes_;
  SuspectNodes late_append_nodes_;
  absl::node_hash_map<NodeId, NodeActivity> activities_;
  uint64_t full_node_response_count_ = 0;
  NodeDelaySamples delay_samples_;
  NodeDelayTable delay_table_;
  GroupAffinity affinity_{runtime()};
  HedgePolicy append_hedge_policy_;
  HedgePolicy read_hedge_policy_;
  LatencyEstimator small_append_latency_;
  LatencyEstimator bulk_append_latency_;
  LatencyEstimator read_latency_;
  RetryBudget retry_budget_;
};

}  // namespace epochfs
