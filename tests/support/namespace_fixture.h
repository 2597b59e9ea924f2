#pragma once

#include <deque>
#include <map>

#include "feed/feed_client.h"
#include "inspection/fsck.h"
#include "proto/feed_record.pb.h"
#include "support/path_operation.h"
#include "support/simulated_cluster.h"

namespace epochfs {

using NamespaceSnapshot = std::map<std::string, pb::Attributes>;  // By path; the root's is "".
using ShardFeeds = std::vector<std::deque<pb::FeedRecord>>;

// A simulated cluster with a server for each shard and one more, and the directories /a to /d with
// mode 0777, which are on different shards if there are enough. Each call uses a random client, so
// every test also checks that cached state is revoked.
class NamespaceFixture {
 public:
  static constexpr const char* kConsumerName = "test";  // Registered before the first mutation.

  explicit NamespaceFixture(uint32_t shard_count, uint64_t seed = 1, size_t client_count = 2)
      : NamespaceFixture({.shard_count = shard_count, .metadata_server_count = shard_count + 1}, {},
                         seed, client_count) {}
  NamespaceFixture(const SimulatedClusterOptions& options, const ClientOptions& client_options,
                   uint64_t seed, size_t client_count);

  // Returns 0 or an errno.
  int Execute(const PathOperation& operation, const Credentials& caller = {});
  void ExpectSuccess(const std::vector<PathOperation>& operations, const Credentials& caller = {});
  pb::Attributes GetAttributes(const std::string& path);
  InodeId GetInodeId(const std::string& path) { return InodeId{GetAttributes(path).inode()}; }
  // Crashes, pauses or isolates one metadata server for a random duration.
  void InjectRandomFault();
  NamespaceSnapshot TakeSnapshot();
  ShardFeeds ReadFeeds();
  // Reads the cluster unless `source` is given.
  FsckReport RunFsck(InodeSource* source = nullptr);
  // Expects that fsck finds nothing, and that the feeds reproduce the namespace in several random
  // interleavings.
  void ExpectConsistency() { ExpectConsistency(ReadFeeds()); }
  void ExpectConsistency(const ShardFeeds& feeds);

  Simulator& simulator() { return simulator_; }
  SimulatedCluster& cluster() { return cluster_; }
  const std::vector<Client*>& clients() const { return clients_; }
  Client& DrawClient() { return *clients_[simulator_.random().DrawInteger(clients_.size())]; }
  FeedClient& feed_client() { return *feed_; }
  InodeSource& inode_source() { return inode_source_; }
  const RpcClient& rpc() const { return rpc_; }

 private:
  Task<Status> AddSubtree(std::string path, pb::Attributes attributes, NamespaceSnapshot& snapshot);

  Simulator simulator_;
  SimulatedCluster cluster_;
  RpcClient rpc_{cluster_.pool()};
  ClusterInodeSource inode_source_{rpc_, cluster_.follower()};
  ConnectionPool feed_pool_{simulator_.driver(), MapServiceFixture::GetKeyring(Role::kAdmin)};
  std::unique_ptr<FeedClient> feed_;
  std::vector<Client*> clients_;
};

}  // namespace epochfs
