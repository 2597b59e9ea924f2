// Expands node counts into configurations: names, ports and data directories.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/result.h"
#include "base/units.h"
#include "config/cluster_config.h"

namespace epochfs {

inline constexpr uint32_t kEtcdMemberCount = 5;
inline constexpr uint32_t kMapServerCount = 3;
inline constexpr uint32_t kMinFailureDomainCount = 3;
inline constexpr uint32_t kMaxNodesPerHostAndRole = 1024;
inline constexpr uint64_t kDefaultStorageQuota = 4 * kGiB;
inline constexpr const char* kDefaultDataDirectory = "nodes";

// What the nodes of one host have in common.
struct HostLayout {
  std::string name;  // Empty in a local cluster, where each node is its own failure domain.
  std::string address;
  std::string listen_host;
  std::string failure_domain;
  std::string data_directory = kDefaultDataDirectory;
  std::string device_class;
  uint64_t storage_quota_bytes = kDefaultStorageQuota;
  std::function<Result<uint16_t>()> allocate_port;
};

// Appends `count` nodes of `role` to `config`. Each takes two ports and the first unused name of
// the form "<role>-<index>".
Status AddNodes(ClusterConfig& config, const HostLayout& host, NodeRole role, uint32_t count);

// Returns a random address in 127.0.0.0/8. Each local cluster has its own, so that no cluster takes
// the ports of another one that is starting or stopped.
std::string ChooseLoopbackAddress(uint64_t random_value);

// Returns the layout of a local cluster on `loopback_address`. It allocates ports below the
// ephemeral range that are free on this machine and unused in `config`.
HostLayout MakeLocalHostLayout(const ClusterConfig& config, const std::string& loopback_address);

// Returns the node's configured memory budget, or its share of `host_memory_bytes`.
uint64_t GetMemoryBudget(const ClusterConfig& config, const NodeConfig& node,
                         uint64_t host_memory_bytes);

}  // namespace epochfs
