#pragma once

#include "map/segment_grant.h"
#include "stream/storage_methods.h"
#include "support/storage_cluster_fixture.h"
#include "unit/storage/test_records.h"

namespace epochfs {

struct StorageClusterOptions {
  size_t node_count = 3;
  StorageNodeOptions node{.quota_bytes = 64 * kMiB, .memory_budget_bytes = 4 * kMiB};
  MapServerOptions map_server;
};

// A healthy storage cluster, and a client instance that sends single requests to chosen nodes.
class NodeFixture {
 public:
  explicit NodeFixture(uint64_t seed = 1, const StorageClusterOptions& options = {});
  ~NodeFixture() { simulator_.Shutdown(); }

  Simulator& simulator() { return simulator_; }
  StorageClusterFixture& cluster() { return cluster_; }
  const ClusterMap& map() const { return cluster_.map(); }
  const RpcClient& writer() const { return writer_; }
  const RpcClient& server() const { return server_; }

  SimulatedProcess& GetProcess(NodeId node_id) const { return cluster_.GetProcess(node_id); }
  Address GetAddress(NodeId node_id) const { return map().FindNode(node_id)->address(); }
  // Returns a grant to writer() for a new segment, at the group's current version.
  pb::SegmentGrant GrantSegment(GroupId group_id);

  static pb::AppendRequest MakeAppendRequest(const pb::SegmentGrant& grant, uint64_t offset,
                                             size_t length);
  Task<Status> SendAppend(NodeId node_id, pb::AppendRequest request, size_t length);
  Task<Status> Append(NodeId node_id, const pb::SegmentGrant& grant, uint64_t offset,
                      size_t length);
  Task<Status> AppendToAllMembers(pb::SegmentGrant grant, uint64_t offset, size_t length);
  // Reads from offset 0. Also fails the test if the bytes differ from MakePayload.
  Task<Status> ReadAndCompare(NodeId node_id, pb::SegmentGrant grant, size_t length);
  // Sends recovery's query, with the epoch and the group version of map().
  Task<Result<uint64_t>> FenceSegment(NodeId node_id, pb::SegmentGrant grant);
  Task<Status> DeleteSegment(NodeId node_id, pb::SegmentGrant grant);

  // Each returns once map() reflects the change.
  Task<> BlocklistWriter();
  Task<> ChangeNode(NodeId node_id, pb::ChangeNodeRequest::Action action);
  // Crashes the node, replaces its disk if `snapshot` is given, and waits for its start.
  Task<> RestartNode(NodeId node_id,
                     std::optional<SimulatedDisk::Snapshot> snapshot = std::nullopt);
  Task<> RestartWithEmptyDisk(NodeId node_id) {
    return RestartNode(node_id, SimulatedDisk::Snapshot());
  }
  void CrashAndCorruptIndex(NodeId node_id) const;
  // Until the network heals.
  void WithholdMaps(NodeId node_id);

 private:
  Identity RegisterWriter();

  Simulator simulator_;
  StorageClusterFixture cluster_;
  ConnectionPool writer_pool_{simulator_.driver(), MapServiceFixture::GetKeyring(Role::kClient)};
  RpcClient writer_{writer_pool_, RegisterWriter()};
  RpcClient server_{cluster_.pool()};
  uint64_t segment_count_ = 0;
};

}  // namespace epochfs
