#include "config/cluster_config.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <set>

#include "base/size.h"
#include "base/version.h"
#include "config/key_files.h"
#include "config/toml_reader.h"

namespace epochfs {
namespace {

constexpr uint32_t kFormatVersion = 1;

std::string GetDefaultFailureDomain(const NodeConfig& node) {
  return node.host.empty() ? node.name : node.host;
}

NodeRole ReadNodeRole(TomlTable table) {
  const auto* const match =
      std::ranges::find(kNodeRoleNames, table.GetChoice("role", kNodeRoleNames));
  return match == kNodeRoleNames.end() ? NodeRole::kStorage
                                       : static_cast<NodeRole>(match - kNodeRoleNames.begin());
}

NodeConfig ReadNode(TomlTable table) {
  NodeConfig node{.name = table.GetName("name"),
                  .role = ReadNodeRole(table),
                  .host = table.GetName("host", ""),
                  .address = table.GetAddress("address"),
                  .data_directory = table.GetPath("data_directory")};
  node.listen_address = table.GetAddress("listen_address", node.address);
  node.failure_domain = table.GetName("failure_domain", GetDefaultFailureDomain(node));
  if (node.role == NodeRole::kEtcd) {
    node.peer_address = table.GetAddress("peer_address");
  } else {
    node.metrics_address = table.GetAddress("metrics_address", "");
  }
  if (node.role == NodeRole::kStorage) {
    node.device_class = table.GetChoice("device_class", kDeviceClassNames, "");
    node.quota_bytes = table.GetSize("quota", kMinNodeQuota);
  }
  if (node.role == NodeRole::kStorage || node.role == NodeRole::kMetadata) {
    node.memory_budget_bytes = table.GetSize("memory_budget", kMinNodeMemoryBudget, 0);
  }
  return node;
}

void ReadNodes(TomlTable root, ClusterConfig& config) {
  std::set<std::array<std::string, 3>> used_values;
  for (TomlTable table : root.GetTables("node")) {
    const NodeConfig& node = config.nodes.emplace_back(ReadNode(table));
    const auto require_unique = [&](const char* key, const std::string& scope,
                                    const std::string& value) {
      if (used_values.insert({key, scope, value}).second) return;
      table.ReportError(key, fmt::format("another node already has {:?}", value));
    };
    require_unique("name", "", node.name);
    require_unique("address", "", node.address);
    require_unique("data_directory", node.host, config.ResolvePath(node.data_directory + "/"));
  }
  if (config.GetAddresses(NodeRole::kMap).empty()) {
    root.ReportError("[[node]]", "expected at least one node with role = \"map\"");
  }
}

}  // namespace

std::string ClusterConfig::ResolvePath(std::string_view relative_path) const {
  return (std::filesystem::path(path).parent_path() / relative_path).lexically_normal();
}

std::vector<Address> ClusterConfig::GetAddresses(NodeRole role) const {
  std::vector<Address> addresses;
  for (const NodeConfig& node : nodes) {
    if (node.role == role) addresses.push_back(node.address);
  }
  return addresses;
}

Result<NodeConfig> ClusterConfig::FindNode(std::string_view name) const {
  const auto node = std::ranges::find(nodes, name, &NodeConfig::name);
  if (node != nodes.end()) return *node;
  return MakeError(ErrorCode::kNotFound, "{} has no node named {:?}", path, name);
}

Result<ClusterConfig> LoadClusterConfig(const std::string& path) {
  std::error_code error;
  ClusterConfig config{.path = std::filesystem::canonical(path, error)};
  if (error) return MakeSystemError(error.value(), path);
  RETURN_IF_ERROR(ReadTomlFile(path, [&](TomlTable root) {
    root.GetInteger("version", 1, kFormatVersion);
    config.key_directory = root.GetPath("key_directory", config.key_directory);
    config.shard_count = root.GetInteger("shard_count", 1, kMaxShardCount);
    config.repair_delay_seconds = root.GetInteger("repair_delay_seconds", 1, INT32_MAX, 0);
    config.directory_split_entries = root.GetInteger("directory_split_entries", 2, INT32_MAX, 0);
    config.require_encryption = root.GetBoolean("require_encryption", config.require_encryption);
    config.relay_hot_reads = root.GetBoolean("relay_hot_reads", config.relay_hot_reads);
    ReadNodes(root, config);
  }));
  return config;
}

std::string FormatClusterConfig(const ClusterConfig& config) {
  std::string text = fmt::format(
      "# An EpochFS cluster. Relative paths start at the directory of this file.\n"
      "version = {}\nkey_directory = {}\nshard_count = {}\n",
      kFormatVersion, QuoteTomlString(config.key_directory), config.shard_count);
  if (config.repair_delay_seconds != 0) {
    text += fmt::format("repair_delay_seconds = {}\n", config.repair_delay_seconds);
  }
  if (config.directory_split_entries != 0) {
    text += fmt::format("directory_split_entries = {}\n", config.directory_split_entries);
  }
  if (config.require_encryption) text += "require_encryption = true\n";
  if (!config.relay_hot_reads) text += "relay_hot_reads = false\n";
  for (const NodeConfig& node : config.nodes) text += FormatNodeConfig(node);
  return text;
}

std::string FormatNodeConfig(const NodeConfig& node) {
  std::string text = "\n[[node]]\n";
  const auto add_key = [&](const char* key, std::string_view value,
                           std::string_view default_value = "") {
    if (value != default_value) text += fmt::format("{} = {}\n", key, QuoteTomlString(value));
  };
  add_key("name", node.name);
  add_key("role", GetNodeRoleName(node.role));
  add_key("host", node.host);
  add_key("address", node.address);
  add_key("listen_address", node.listen_address, node.address);
  add_key("metrics_address", node.metrics_address);
  add_key("peer_address", node.peer_address);
  add_key("data_directory", node.data_directory);
  add_key("failure_domain", node.failure_domain, GetDefaultFailureDomain(node));
  add_key("device_class", node.device_class);
  add_key("quota", FormatExactSize(node.quota_bytes), FormatExactSize(0));
  add_key("memory_budget", FormatExactSize(node.memory_budget_bytes), FormatExactSize(0));
  return text;
}

Result<Keyring> LoadClusterKeyring(const ClusterConfig& config, Role role) {
  ASSIGN_OR_RETURN(Keyring keyring, LoadKeyring(config.ResolvePath(config.key_directory), role));
  keyring.set_requires_encryption(config.require_encryption);
  return keyring;
}

Result<ClusterAccess> LoadClusterAccess(const std::string& config_path, Role role) {
  ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterConfig(config_path));
  ASSIGN_OR_RETURN(Keyring keyring, LoadClusterKeyring(config, role));
  return ClusterAccess{config.GetAddresses(NodeRole::kMap), std::move(keyring)};
}

Result<ServerOptions> LoadServerOptions(const ClusterConfig& config, const NodeConfig& node) {
  ASSIGN_OR_RETURN(const Keyring keyring, LoadClusterKeyring(config, Role::kServer));
  return ServerOptions{.name = node.name,
                       .address = node.address,
                       .listen_address = node.listen_address,
                       .data_directory = config.ResolvePath(node.data_directory),
                       .failure_domain = node.failure_domain,
                       .map_addresses = config.GetAddresses(NodeRole::kMap),
                       .keyring = keyring,
                       .software_version = std::string(GetVersion())};
}

}  // namespace epochfs
