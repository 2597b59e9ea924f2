// How a shard learns which storage nodes are slow. See journal/stragglers.md.
//
// A node's delay is the time by which its acknowledgement of a small append trails that of the
// fastest replica. It includes the node's network, CPU and queues, but not those of the writer.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "proto/segment.pb.h"

namespace epochfs {

class ClusterMap;

using NodeDelayReport = google::protobuf::RepeatedPtrField<pb::NodeDelay>;

// The delays that a client has measured since its last commit.
class NodeDelaySamples {
 public:
  void AddSample(NodeId node_id, Duration delay);
  // Moves each node's mean delay to `report`.
  void MoveToReport(NodeDelayReport& report);

 private:
  struct Sum {
    Duration total_delay{};
    int64_t sample_count = 0;
  };

  absl::btree_map<NodeId, Sum> sums_;
};

// Pools the reports of a shard's clients. Evidence decays, so an avoided node is tried again after
// 10 to 30 s. A node with little evidence is assumed to be like its failure domain.
class NodeDelayTable {
 public:
  // Ignores nodes that are not in `map`.
  void AddReport(const ClusterMap& map, const NodeDelayReport& report, TimePoint now);
  // Returns the nodes whose delay is well above the median, in ascending order of id. They are at
  // most a third of the nodes of `map`, so avoiding them adds at most half to the others' load.
  // The result is valid until the next call of either method.
  std::span<const NodeId> GetSlowNodes(const ClusterMap& map, TimePoint now);
  // Returns the sum of the estimated delays of `node_ids`, or 0 without any recent report.
  Duration GetTotalDelay(const ClusterMap& map, std::span<const NodeId> node_ids, TimePoint now);

 private:
  struct WeightedMean {
    void Merge(const WeightedMean& other);

    double delay_us = 0;
    double weight = 0;
  };

  void RefreshIfDue(const ClusterMap& map, TimePoint now);
  void EstimateDelays(const ClusterMap& map);

  absl::btree_map<NodeId, WeightedMean> means_;
  absl::flat_hash_map<NodeId, double> estimates_us_;
  std::vector<NodeId> slow_nodes_;
  TimePoint refresh_time_;
};

}  // namespace epochfs
