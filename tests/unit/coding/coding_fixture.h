#pragma once

#include "map/map_methods.h"
#include "stream/storage_client.h"
#include "support/client_files.h"
#include "support/namespace_fixture.h"

namespace epochfs {

// A simulated cluster of one shard, and the expected content of its files.
class CodingFixture : public NamespaceFixture {
 public:
  static constexpr size_t kFileSize = 100 * kKiB + 7;

  explicit CodingFixture(size_t node_count = 6, const StorageNodeOptions& storage = {},
                         uint64_t seed = 1);

  const ClusterMap& map() { return cluster().map(); }
  std::map<std::string, std::string>& files() { return files_; }

  Status SetCoding(bool is_enabled, uint64_t delay_seconds = 0, uint64_t min_size_bytes = 4 * kKiB);
  std::string DrawContent(size_t size);
  // Creates "/f<n>" and returns that path.
  std::string AddFile(size_t size = kFileSize);
  void RemoveFile(const std::string& path);
  // Enables coding, and returns once every file is coded and the replicas are gone.
  void CodeAllFiles();
  // Reads every file through a new client.
  void ExpectFilesIntact();
  // Waits until the nodes store nothing but the replicas or the fragments of the files.
  void ExpectNoGarbage();

  pb::ClusterStatus GetStatus();
  // Advances virtual time, and evaluates `predicate` outside any task once a second.
  [[nodiscard]] bool RunUntil(const std::function<bool()>& predicate, Duration timeout = 3min);
  pb::Extent GetFirstExtent(const std::string& path);
  // Its stripe_id is 0 unless the first segment of the file is coded.
  pb::StripeLocation FindStripe(const std::string& path);
  ReplicaGroup GetCodedGroup(const std::string& path);
  SimulatedProcess& GetProcess(NodeId node_id) { return cluster().GetProcess(node_id); }
  uint64_t GetStoredLength(NodeId node_id, GroupId storage_id, uint64_t segment_id);

  Status ChangeNode(NodeId node_id, pb::ChangeNodeRequest::Action action);
  // Each stops the node, and waits until the map shows that.
  void StopNode(NodeId node_id);
  void LoseNode(NodeId node_id);
  void RestartWithEmptyDisk(NodeId node_id);
  // Runs `action` inside the process that next reaches the trace point.
  void AtTracePoint(std::string name, std::function<void(SimulatedProcess&)> action);
  void RunUntilTracePoint(std::string_view name);

  template <typename Request, typename Response>
  Result<Response> CallNode(const Method<Request, Response>& method, NodeId node_id,
                            const Request& request, CallOptions options = {}) {
    return simulator().Run(
        rpc().Call(method, map().FindNode(node_id)->address(), request, std::move(options)));
  }

  pb::BackupRecords BackUpMap();
  // Stops all servers, and deletes every copy of the map.
  void LoseMap();
  void RestoreMapWithForce(const pb::BackupRecords& backup);

 private:
  std::map<std::string, std::string> files_;
  size_t added_file_count_ = 0;
};

// A reader in the driver process whose map advances only through UpdateMap.
class StaleReader {
 public:
  explicit StaleReader(CodingFixture& fixture) : fixture_(fixture) { UpdateMap(); }

  void UpdateMap() {
    follower_.Apply(
        fixture_.simulator().Run(fixture_.cluster().client().Call(kWatchMap, {})).value());
  }
  StorageClient& storage() { return storage_; }

 private:
  CodingFixture& fixture_;
  MapFollower follower_{fixture_.rpc(), {}};
  StorageClient storage_{fixture_.rpc(), follower_};
};

}  // namespace epochfs
