#include "config/inventory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "config/cluster_layout.h"
#include "config/toml_reader.h"

namespace epochfs {
namespace {

constexpr uint32_t kDefaultBasePort = 7400;
constexpr uint32_t kMaxNodeCount = 10000;

constexpr std::pair<NodeRole, const char*> kCountKeys[] = {
    {NodeRole::kEtcd, "etcd_members"},
    {NodeRole::kMap, "map_servers"},
    {NodeRole::kMetadata, "metadata_servers"},
    {NodeRole::kStorage, "storage_nodes"}};

struct Host {
  TomlTable table;
  HostLayout layout;
  uint32_t base_port = kDefaultBasePort;
  std::map<NodeRole, uint32_t> node_counts;
};

// Reads the keys that the root table sets for every host and that a [[host]] table overrides.
Host ReadInheritedSettings(TomlTable table, Host host) {
  host.table = table;
  host.base_port = table.GetInteger("base_port", 1, UINT16_MAX, host.base_port);
  HostLayout& layout = host.layout;
  layout.listen_host = table.GetName("listen_host", layout.listen_host);
  layout.data_directory = table.GetPath("data_directory", layout.data_directory);
  layout.device_class = table.GetChoice("device_class", kDeviceClassNames, layout.device_class);
  layout.storage_quota_bytes =
      table.GetSize("storage_quota", kMinNodeQuota, layout.storage_quota_bytes);
  return host;
}

// Expands "store{08..10}" to store08, store09 and store10. Any other pattern is a single name.
std::vector<std::string> ExpandNameRange(const std::string& pattern) {
  const size_t open_index = pattern.find('{');
  const size_t close_index = pattern.find('}', open_index);
  if (close_index == std::string::npos) return {pattern};
  const std::pair<std::string, std::string> bounds = absl::StrSplit(
      pattern.substr(open_index + 1, close_index - open_index - 1), absl::MaxSplits("..", 1));
  uint32_t first = 0;
  uint32_t last = 0;
  if (!absl::SimpleAtoi(bounds.first, &first) || !absl::SimpleAtoi(bounds.second, &last) ||
      last < first || last - first >= kMaxNodeCount) {
    return {pattern};
  }
  std::vector<std::string> names;
  for (uint64_t number = first; number <= last; ++number) {
    names.push_back(fmt::format("{}{:0{}}{}", pattern.substr(0, open_index), number,
                                bounds.first.size(), pattern.substr(close_index + 1)));
  }
  return names;
}

Host ReadHost(TomlTable table, const std::string& name, const Host& defaults) {
  Host host = ReadInheritedSettings(table, defaults);
  host.layout.name = name;
  host.layout.address = table.GetName("address", name);
  host.layout.failure_domain = table.GetName("failure_domain", name);
  if (host.layout.listen_host.empty()) {
    // A host often resolves its own name to a loopback address.
    host.layout.listen_host = table.GetName("address", "0.0.0.0");
  }
  for (const auto& [role, key] : kCountKeys) {
    host.node_counts[role] = table.GetInteger(key, 0, kMaxNodesPerHostAndRole, 0);
  }
  return host;
}

std::vector<Host> ReadHosts(TomlTable root) {
  const Host defaults = ReadInheritedSettings(root, {.table = root});
  std::vector<Host> hosts;
  std::set<std::string> names;
  for (TomlTable table : root.GetTables("host")) {
    for (const std::string& name : ExpandNameRange(table.GetString("name"))) {
      if (!IsValidName(name)) {
        table.ReportError(
            "name",
            fmt::format("expected a host name or a range such as store{{1..9}}, got {:?}", name));
      } else if (!names.insert(name).second) {
        table.ReportError("name", fmt::format("host {:?} is listed twice", name));
      }
      if (hosts.size() == kMaxNodeCount) {
        table.ReportError("name", fmt::format("more than {} hosts", kMaxNodeCount));
        return {};
      }
      hosts.push_back(ReadHost(table, name, defaults));
    }
  }
  return hosts;
}

// Spreads `count` nodes of `role`, unless the inventory places that role. In order of priority: no
// failure domain gets a majority, the hosts' counts are even, and the domains' counts are even.
void PlaceByDefault(std::vector<Host>& hosts, NodeRole role, uint32_t count) {
  const auto has_role = [&](const Host& host) { return host.node_counts.at(role) > 0; };
  if (hosts.empty() || std::ranges::any_of(hosts, has_role)) return;
  std::map<std::string, uint32_t> domain_counts;
  const auto get_rank = [&](const Host& host) {
    const uint32_t domain_count = domain_counts[host.layout.failure_domain];
    return std::tuple(domain_count >= count / 2, host.node_counts.at(role), domain_count);
  };
  for (uint32_t index = 0; index < count; ++index) {
    Host& host = *std::ranges::min_element(hosts, {}, get_rank);
    ++host.node_counts[role];
    ++domain_counts[host.layout.failure_domain];
  }
}

void AddHosts(ClusterConfig& config, std::vector<Host>& hosts) {
  std::set<std::pair<std::string, uint32_t>> used_ports;
  for (Host& host : hosts) {
    host.layout.allocate_port = [&, port = host.base_port]() mutable -> Result<uint16_t> {
      if (config.nodes.size() == kMaxNodeCount) {
        return MakeError(ErrorCode::kInvalidArgument, "more than {} nodes", kMaxNodeCount);
      }
      if (port > UINT16_MAX || !used_ports.emplace(host.layout.address, port).second) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "port {} of {} is out of range or belongs to another host", port,
                         host.layout.address);
      }
      return port++;
    };
    for (const auto& [role, count] : host.node_counts) {
      const Status added = AddNodes(config, host.layout, role, count);
      if (!added) host.table.ReportError("name", added.error().message);
    }
  }
}

void ReadInventory(TomlTable root, ClusterConfig& config) {
  std::vector<Host> hosts = ReadHosts(root);
  PlaceByDefault(hosts, NodeRole::kEtcd, kEtcdMemberCount);
  PlaceByDefault(hosts, NodeRole::kMap, kMapServerCount);
  AddHosts(config, hosts);

  const size_t metadata_server_count = config.GetAddresses(NodeRole::kMetadata).size();
  config.shard_count = root.GetInteger("shard_count", 1, kMaxShardCount,
                                       std::min<size_t>(metadata_server_count, kMaxShardCount));
  if (metadata_server_count == 0) root.ReportError("[[host]]", "no host has metadata_servers");
  std::set<std::string> failure_domains;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == NodeRole::kStorage) failure_domains.insert(node.failure_domain);
  }
  if (failure_domains.size() < kMinFailureDomainCount) {
    root.ReportError("[[host]]", fmt::format("expected storage_nodes in at least {} failure "
                                             "domains, got {}",
                                             kMinFailureDomainCount, failure_domains.size()));
  }
}

}  // namespace

Result<ClusterConfig> ExpandInventory(const std::string& inventory_path) {
  ClusterConfig config{.require_encryption = true};
  RETURN_IF_ERROR(
      ReadTomlFile(inventory_path, [&](TomlTable root) { ReadInventory(root, config); }));
  return config;
}

}  // namespace epochfs
