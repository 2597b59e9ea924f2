#include "cli/cluster/etcd_member.h"

#include <fmt/format.h>
#include <unistd.h>

#include "cli/cluster/etcd_admission.h"
#include "cli/cluster/node_process.h"
#include "config/key_files.h"
#include "runtime/disk.h"
#include "runtime/tls/tls_network.h"

namespace epochfs {
namespace {

std::string FormatMemberList(const std::vector<NodeConfig>& etcd_nodes,
                             const InitialCluster& cluster) {
  std::vector<std::string> entries;
  for (const NodeConfig& node : etcd_nodes) {
    const std::string peer_url = FormatEtcdUrl(node.peer_address);
    if (std::ranges::count(cluster.peer_urls, peer_url) > 0) {
      entries.push_back(fmt::format("{}={}", node.name, peer_url));
    }
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

}  // namespace

Task<Status> ExecuteEtcdMember(Runtime& runtime, const ClusterConfig& config,
                               const NodeConfig& node) {
  std::vector<NodeConfig> etcd_nodes = config.nodes;
  std::erase_if(etcd_nodes, [](const NodeConfig& other) { return other.role != NodeRole::kEtcd; });
  const std::string data_directory = config.ResolvePath(node.data_directory);
  const TlsFiles tls_files = GetEtcdTlsFiles(config.ResolvePath(config.key_directory));
  CO_ASSIGN_OR_RETURN(const auto network, CreateTlsNetwork(runtime.network(), tls_files));
  InitialCluster cluster{"existing", ListPeerUrls(etcd_nodes)};
  const EtcdMemberContext context{runtime, *network, etcd_nodes, node};
  const std::string discarded_directory = data_directory + "/discarded";
  CO_RETURN_IF_ERROR(co_await runtime.disk().RemoveAll(discarded_directory));
  const std::string wal_directory = data_directory + "/member/wal";
  bool has_data = access(wal_directory.c_str(), F_OK) == 0;
  if (has_data && co_await HasQuorumWithoutMember(context)) {
    // A member cannot tell an old copy of its log from the current one, and must not vote with it.
    CO_RETURN_IF_ERROR(
        co_await runtime.disk().Rename(data_directory + "/member", discarded_directory));
    CO_RETURN_IF_ERROR(co_await runtime.disk().RemoveAll(discarded_directory));
    has_data = false;
  }
  if (has_data) {
    CO_ASSIGN_OR_RETURN(const EtcdLogPosition position,
                        co_await ReadEtcdLogPosition(runtime.disk(), wal_directory));
    CO_RETURN_IF_ERROR(co_await AdmitMemberWithData(context, position));
  } else {
    CO_ASSIGN_OR_RETURN(cluster, co_await AdmitMemberWithoutData(context));
  }
  setenv("NO_PROXY", "*", /*replace=*/1);  // Members connect to each other directly.
  co_return ExecuteProgram({
      "etcd",
      "--name=" + node.name,
      "--data-dir=" + data_directory,
      "--listen-client-urls=" + FormatEtcdUrl(node.listen_address),
      "--advertise-client-urls=" + FormatEtcdUrl(node.address),
      "--listen-peer-urls=" + FormatEtcdUrl(GetPeerListenAddress(node)),
      "--initial-advertise-peer-urls=" + FormatEtcdUrl(node.peer_address),
      "--initial-cluster=" + FormatMemberList(etcd_nodes, cluster),
      fmt::format("--initial-cluster-state={}", cluster.state),
      "--client-cert-auth",
      "--cert-file=" + tls_files.certificate_path,
      "--key-file=" + tls_files.private_key_path,
      "--trusted-ca-file=" + tls_files.certificate_path,
      "--peer-client-cert-auth",
      "--peer-cert-file=" + tls_files.certificate_path,
      "--peer-key-file=" + tls_files.private_key_path,
      "--peer-trusted-ca-file=" + tls_files.certificate_path,
      // The key authenticates a peer, whose source address can differ from its `peer_address`.
      "--experimental-peer-skip-client-san-verification",
      "--strict-reconfig-check=false",  // It forbids a replacement while another member is down.
      "--pre-vote",
      "--snapshot-count=10000",  // Bounds the log in memory.
      "--logger=zap",
      "--log-level=warn",
  });
}

}  // namespace epochfs
