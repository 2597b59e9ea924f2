#include "config/cluster_layout.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <algorithm>
#include <set>

#include "base/file_descriptor.h"

namespace epochfs {
namespace {

constexpr uint16_t kFirstLocalPort = 20000;
constexpr uint16_t kFirstEphemeralPort = 32768;

std::string ChooseNodeName(const ClusterConfig& config, NodeRole role) {
  for (auto index = std::ranges::count(config.nodes, role, &NodeConfig::role);; ++index) {
    std::string name = fmt::format("{}-{}", GetNodeRoleName(role), index);
    if (!config.FindNode(name)) return name;
  }
}

bool IsPortFree(const std::string& ip_address, uint16_t port) {
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  return inet_pton(AF_INET, ip_address.c_str(), &address.sin_addr) == 1 &&
         bind(probe.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0;
}

}  // namespace

Status AddNodes(ClusterConfig& config, const HostLayout& host, NodeRole role, uint32_t count) {
  for (uint32_t index = 0; index < count; ++index) {
    ASSIGN_OR_RETURN(const uint16_t port, host.allocate_port());
    ASSIGN_OR_RETURN(const uint16_t second_port, host.allocate_port());
    const std::string name = ChooseNodeName(config, role);
    NodeConfig node{.name = name,
                    .role = role,
                    .host = host.name,
                    .address = fmt::format("{}:{}", host.address, port),
                    .listen_address = fmt::format("{}:{}", host.listen_host, port),
                    .data_directory = fmt::format("{}/{}", host.data_directory, name),
                    .failure_domain = host.name.empty() ? name : host.failure_domain};
    if (role == NodeRole::kStorage) {
      node.device_class = host.device_class;
      node.quota_bytes = host.storage_quota_bytes;
    }
    if (role == NodeRole::kEtcd) {
      node.peer_address = fmt::format("{}:{}", host.address, second_port);
    } else {
      node.metrics_address = fmt::format("{}:{}", host.listen_host, second_port);
    }
    config.nodes.push_back(std::move(node));
  }
  return {};
}

std::string ChooseLoopbackAddress(uint64_t random_value) {
  const auto get_octet = [&](int shift) { return 1 + (random_value >> shift & 0xffff) % 254; };
  return fmt::format("127.{}.{}.{}", get_octet(0), get_octet(16), get_octet(32));
}

HostLayout MakeLocalHostLayout(const ClusterConfig& config, const std::string& loopback_address) {
  std::set<Address> used_addresses;
  for (const NodeConfig& node : config.nodes) {
    used_addresses.insert({node.listen_address, node.metrics_address, node.peer_address});
  }
  auto allocate_port = [=, next_port = kFirstLocalPort]() mutable -> Result<uint16_t> {
    while (next_port < kFirstEphemeralPort) {
      const uint16_t port = next_port++;
      if (!used_addresses.contains(fmt::format("{}:{}", loopback_address, port)) &&
          IsPortFree(loopback_address, port)) {
        return port;
      }
    }
    return MakeError(ErrorCode::kBusy, "{} has no free port from {} to {}", loopback_address,
                     kFirstLocalPort, kFirstEphemeralPort - 1);
  };
  return {.address = loopback_address,
          .listen_host = loopback_address,
          .allocate_port = std::move(allocate_port)};
}

uint64_t GetMemoryBudget(const ClusterConfig& config, const NodeConfig& node,
                         uint64_t host_memory_bytes) {
  if (node.memory_budget_bytes != 0) return node.memory_budget_bytes;
  const auto sibling_count = std::ranges::count_if(config.nodes, [&](const NodeConfig& other) {
    return other.host == node.host && other.role == node.role;
  });
  // Storage nodes share a quarter of the memory and metadata servers an eighth. The rest is left to
  // clients, connections and the page cache.
  const bool is_storage = node.role == NodeRole::kStorage;
  return std::clamp<uint64_t>(host_memory_bytes / (is_storage ? 4 : 8) / sibling_count,
                              kMinNodeMemoryBudget, is_storage ? kGiB : 4 * kGiB);
}

}  // namespace epochfs
