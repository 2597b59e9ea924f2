// Reads and changes etcd's member list, and compares it with the configured nodes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "runtime/runtime.h"

namespace epochfs {

struct EtcdMember {
  uint64_t id = 0;
  std::string name;
  std::string peer_url;
  bool is_joining = false;  // Added to a running cluster, and not started yet.
  bool has_run = false;
};

struct EtcdMemberAddition {
  std::string member_id;
  std::vector<std::string> peer_urls;  // Of all members, the new one included.
};

std::string FormatEtcdUrl(const Address& address);
Address GetPeerListenAddress(const NodeConfig& node);
std::vector<NodeConfig> ListEtcdNodes(const ClusterConfig& config);
std::vector<std::string> ListPeerUrls(const std::vector<NodeConfig>& etcd_nodes);

// A `node` parameter is the member that gets the request.
class MembershipClient {
 public:
  MembershipClient(Runtime& runtime, Network& network, const std::vector<NodeConfig>& etcd_nodes)
      : runtime_(runtime), network_(network), etcd_nodes_(etcd_nodes) {}

  // Sends a POST with `body`, or a GET without one. Any status but 200 is kUnavailable.
  Task<Result<std::string>> SendRequest(Address address, std::string target, std::string body = "");
  // Succeeds only with a quorum. Afterwards, the list of `node` is current.
  Task<Status> ReadLinearizably(const NodeConfig& node);
  // Needs no quorum. The result is empty if the response is malformed.
  Task<Result<std::vector<EtcdMember>>> ListMembers(const NodeConfig& node);
  Task<Result<EtcdMemberAddition>> AddMember(const NodeConfig& node, std::string peer_url);
  Task<Status> RemoveMember(const NodeConfig& node, uint64_t member_id);
  // See ReconcileEtcdMembers.
  Task<Result<std::vector<std::string>>> ReconcileMembers(const NodeConfig& node);

  // Returns the configured node with the name of `member`, or nullptr.
  const NodeConfig* FindNode(const EtcdMember& member) const;
  // Whether `member` is known not to run at its peer URL, which is not the configured one. One that
  // answers there is not stale: this host's configuration may be outdated.
  Task<bool> HasStalePeerUrl(const EtcdMember& member);
  // Whether `member` runs at the address configured for its name, which etcd does not know yet.
  Task<bool> HasMoved(const EtcdMember& member);

 private:
  // Returns the id of the member that serves clients at the address of `node`. Needs no quorum.
  Task<std::optional<uint64_t>> FetchMemberId(const NodeConfig& node);
  // Gives `member`, one of `members`, its configured peer URL. etcd refuses a URL that another
  // member still has, so the port then gets a leading zero, which names the same address.
  Task<Status> UpdatePeerUrl(const NodeConfig& node, const std::vector<EtcdMember>& members,
                             EtcdMember& member);

  Runtime& runtime_;
  Network& network_;
  const std::vector<NodeConfig>& etcd_nodes_;
};

// Tells etcd the new peer URL of each member that has moved with its data. Returns the peer URLs of
// the remaining members that neither run there nor have them in `config`. Needs a quorum.
Task<Result<std::vector<std::string>>> ReconcileEtcdMembers(Runtime& runtime, Network& network,
                                                            const ClusterConfig& config);

}  // namespace epochfs
