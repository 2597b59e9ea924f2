// epochfs.toml: the nodes of a cluster and the location of its keys.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "rpc/keyring.h"
#include "rpc/server_options.h"
#include "runtime/network.h"

namespace epochfs {

inline constexpr const char* kConfigEnvironmentVariable = "EPOCHFS_CONFIG";
inline constexpr const char* kConfigFileName = "epochfs.toml";
inline constexpr uint64_t kMinNodeQuota = 16 * kMiB;
inline constexpr uint64_t kMinNodeMemoryBudget = 16 * kMiB;

enum class NodeRole : uint8_t { kEtcd, kMap, kMetadata, kStorage };
inline constexpr std::array<std::string_view, 4> kNodeRoleNames = {"etcd", "map", "metadata",
                                                                   "storage"};
inline constexpr std::array<std::string_view, 2> kDeviceClassNames = {"ssd", "hdd"};

constexpr std::string_view GetNodeRoleName(NodeRole role) {
  return kNodeRoleNames[ToInteger(role)];
}

// One [[node]] table.
struct NodeConfig {
  std::string name;  // Unique; letters, digits, '.', '_' and '-'.
  NodeRole role{};
  std::string host;  // Selects the node for `cluster up --host`. Empty in a local cluster.
  Address address;
  Address listen_address;   // Defaults to `address`.
  Address metrics_address;  // Empty disables the Prometheus endpoint.
  Address peer_address;     // etcd only.
  std::string data_directory;
  std::string failure_domain;        // Defaults to `host`, or to `name` without one.
  std::string device_class;          // Storage only.
  uint64_t quota_bytes = 0;          // Storage only.
  uint64_t memory_budget_bytes = 0;  // Storage and metadata. 0 derives it from the host's memory.

  bool operator==(const NodeConfig&) const = default;
};

struct ClusterConfig {
  // Resolves `relative_path` against the file's directory. An absolute path is only normalized.
  std::string ResolvePath(std::string_view relative_path) const;
  std::vector<Address> GetAddresses(NodeRole role) const;
  Result<NodeConfig> FindNode(std::string_view name) const;

  std::string path;  // The absolute path of the file.
  std::string key_directory = "keys";
  uint32_t shard_count = 0;  // Used only when the cluster first starts.
  // How long a storage node is down before its data is repaired elsewhere. 0 is the default.
  uint32_t repair_delay_seconds = 0;
  uint32_t directory_split_entries =
      0;  // DirectorySplitOptions::max_entry_count; 0 is the default.
  // Opens connections with RPC protocol 4 and refuses protocol 3, so that the network cannot read
  // names or content. A new cluster's file sets it. It is off in a file of release 0.2.0, which has
  // no protocol 4; add it after `cluster upgrade`. See journal/encryption-in-transit.md.
  bool require_encryption = false;
  // Spreads the reads of a file that many clients read at once over other storage nodes, so that
  // its three replicas do not limit them. It applies from feature level 2 on. See
  // journal/hot-read-relays.md.
  bool relay_hot_reads = true;
  std::vector<NodeConfig> nodes;

  bool operator==(const ClusterConfig&) const = default;
};

// An error names the file and the line at fault.
Result<ClusterConfig> LoadClusterConfig(const std::string& path);

// Returns the text of a configuration file, and of one [[node]] table to append to it.
std::string FormatClusterConfig(const ClusterConfig& config);
std::string FormatNodeConfig(const NodeConfig& node);

// Reads the key file of `role`, and applies `config.require_encryption` to the key.
Result<Keyring> LoadClusterKeyring(const ClusterConfig& config, Role role);

// What a client, a feed consumer or an administrator needs to reach a cluster.
struct ClusterAccess {
  std::vector<Address> map_addresses;
  Keyring keyring;
};

// Reads the configuration at `config_path` and the key file of `role`, and no other key.
Result<ClusterAccess> LoadClusterAccess(const std::string& config_path, Role role);

// Returns the options of `node`, with the server key.
Result<ServerOptions> LoadServerOptions(const ClusterConfig& config, const NodeConfig& node);

}  // namespace epochfs
