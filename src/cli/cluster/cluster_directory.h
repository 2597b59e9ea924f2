// A cluster directory holds epochfs.toml, keys/, logs/, run/ and, by default, the data in nodes/.
#pragma once

#include <optional>
#include <string>

#include "config/cluster_config.h"
#include "runtime/runtime.h"

namespace epochfs {

// The size of a local cluster. An unset field takes its default, or the existing cluster's value.
struct LocalClusterSize {
  std::optional<uint32_t> metadata_server_count;
  std::optional<uint32_t> storage_node_count;
  std::optional<uint64_t> storage_quota_bytes;
};

Result<ClusterConfig> LoadClusterDirectory(const std::string& directory);

// Writes new keys and `config`. Fails if `directory` already holds a cluster or its data.
Result<ClusterConfig> CreateClusterDirectory(Runtime& runtime, const std::string& directory,
                                             const ClusterConfig& config);

// Writes new keys over those of the cluster in `directory`. Fails if one of its nodes runs here.
// With `is_etcd_only`, it replaces only etcd's certificate, and only that certificate's users
// count.
Status ReplaceClusterKeys(Runtime& runtime, const std::string& directory, bool is_etcd_only);

// Loads the cluster in `directory`, which must agree with `size`, or creates one on loopback.
Result<ClusterConfig> LoadOrCreateLocalCluster(Runtime& runtime, const std::string& directory,
                                               const LocalClusterSize& size);

// Appends a node to the configuration of a local cluster, and returns the result, in which
// it is the last node. A storage node's default quota is that of the previous one.
Result<ClusterConfig> AddLocalNode(const std::string& directory, NodeRole role,
                                   std::optional<uint64_t> quota_bytes = {});

}  // namespace epochfs
