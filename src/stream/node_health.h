#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "map/replica_group.h"
#include "rpc/rpc_client.h"

namespace epochfs {

// Estimates a timeout from the smoothed mean and deviation of latency samples.
class LatencyEstimator {
 public:
  void AddSample(Duration latency);
  // Returns a latency that few requests exceed, at least `minimum`.
  Duration GetTimeout(Duration minimum) const;

 private:
  Duration mean_{};
  Duration deviation_{};
};

// When a writer leaves a segment for a spare because one replica is slow. The default is never.
struct SlowReplicaPolicy {
  uint32_t max_segment_count = 0;  // Left between two calls of StreamWriter::SealSegment.
  // A window of samples ends once it has both.
  Duration min_window_duration{};
  int64_t min_sample_count = 1;  // Of each replica.
  // A slow replica's mean latency exceeds the fastest one's by half, and by this much more.
  Duration margin{};
};

// Detects a replica that is persistently slower than its peers, which get the same appends at the
// same times. Load and delays that affect all replicas alike do not trigger it.
class SlowReplicaDetector {
 public:
  explicit SlowReplicaDetector(const SlowReplicaPolicy& policy) : policy_(policy) {}

  void AddSample(size_t replica_index, TimePoint start_time, TimePoint end_time);
  // The result of the last complete window of samples.
  bool has_slow_replica() const { return has_slow_replica_; }

 private:
  SlowReplicaPolicy policy_;
  std::array<Duration, kReplicaCount> latency_sums_{};
  std::array<int64_t, kReplicaCount> sample_counts_{};
  TimePoint window_start_time_ = TimePoint::max();
  bool has_slow_replica_ = false;
};

// Limits requests that duplicate a slow one to a burst plus a tenth of the completed requests and
// a small constant rate, so that overload does not amplify itself.
class RetryBudget {
 public:
  void RecordSuccess();
  bool TryConsume(TimePoint now);

 private:
  static constexpr double kCapacity = 256;
  double balance_ = kCapacity;
  TimePoint refill_time_;
};

// An instance's recent requests to one storage node.
struct NodeActivity {
  // Whether a request needs no handshake. The idle timeout counts from the start of a request.
  bool IsConnected(TimePoint now) const {
    return now < response_time + (kIdleConnectionTimeout - 10s);
  }

  TimePoint response_time = TimePoint::min();
  TimePoint late_time = TimePoint::min();         // Of the first late request after a response.
  TimePoint bulk_append_time = TimePoint::min();  // Its last known sync of a large record.
  uint32_t pending_read_count = 0;
};

// The storage nodes that recently failed or delayed a request of this instance. It is only a hint
// for choosing segments and replicas: a suspect node is still used if there is no alternative.
class SuspectNodes {
 public:
  void Add(NodeId node_id, TimePoint now);
  void Remove(NodeId node_id) { expiry_times_.erase(node_id); }
  bool Contains(NodeId node_id, TimePoint now) const;
  std::vector<NodeId> GetNodes(TimePoint now) const;
  bool empty() const { return expiry_times_.empty(); }

 private:
  absl::btree_map<NodeId, TimePoint> expiry_times_;
};

}  // namespace epochfs
