#include "cli/cluster/etcd_member.h"

#include <fmt/format.h>
#include <unistd.h>

#include "cli/cluster/node_process.h"
#include "config/key_files.h"
#include "etcd/admission.h"
#include "etcd/membership_client.h"
#include "runtime/disk.h"
#include "runtime/tls/tls_network.h"

namespace epochfs {
namespace {

std::string FormatMemberList(const std::vector<NodeConfig>& etcd_nodes,
                             const InitialCluster& cluster) {
  std::vector<std::string> entries;
  for (const std::string& peer_url : cluster.peer_urls) {
    const auto node = std::ranges::find(etcd_nodes, peer_url, [](const NodeConfig& candidate) {
      return FormatEtcdUrl(candidate.peer_address);
    });
    // etcd requires every member, also one that has not yet left its previous address.
    entries.push_back(node == etcd_nodes.end()
                          ? fmt::format("unlisted-{}={}", entries.size(), peer_url)
                          : fmt::format("{}={}", node->name, peer_url));
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

}  // namespace

Task<Status> ExecuteEtcdMember(Runtime& runtime, const ClusterConfig& config,
                               const NodeConfig& node) {
  const std::vector<NodeConfig> etcd_nodes = ListEtcdNodes(config);
  const std::string data_directory = config.ResolvePath(node.data_directory);
  const TlsFiles tls_files = GetEtcdTlsFiles(config.ResolvePath(config.key_directory));
  CO_ASSIGN_OR_RETURN(const auto network, CreateTlsNetwork(runtime.network(), tls_files));
  InitialCluster cluster{"existing", ListPeerUrls(etcd_nodes)};
  const EtcdMemberContext context{runtime, *network, etcd_nodes, node};
  const std::string discarded_directory = data_directory + "/discarded";
  CO_RETURN_IF_ERROR(co_await runtime.disk().RemoveAll(discarded_directory));
  const std::string wal_directory = data_directory + "/member/wal";
  const bool has_data = access(wal_directory.c_str(), F_OK) == 0;
  // A member cannot tell an old copy of its log from the current one, and must not vote with it.
  bool should_keep_data = has_data && !co_await HasQuorumWithoutMember(context);
  if (should_keep_data) {
    CO_ASSIGN_OR_RETURN(const EtcdLogSummary log,
                        co_await ReadEtcdLogSummary(runtime.disk(), wal_directory));
    CO_ASSIGN_OR_RETURN(should_keep_data, co_await AdmitMemberWithData(context, log));
  }
  if (has_data && !should_keep_data) {
    CO_RETURN_IF_ERROR(
        co_await runtime.disk().Rename(data_directory + "/member", discarded_directory));
    CO_RETURN_IF_ERROR(co_await runtime.disk().RemoveAll(discarded_directory));
  }
  if (!should_keep_data) {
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
      fmt::format("--initial-cluster-token={}", cluster.token),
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
