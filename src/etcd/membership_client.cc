#include "etcd/membership_client.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "runtime/http_client.h"

namespace epochfs {
namespace {

using Json = nlohmann::json;

constexpr Duration kQueryTimeout = 1s;
constexpr Duration kMembershipChangeTimeout = 10s;

// The peer endpoint encodes an id as a number, and the gateway, whose ids are not needed, as "ID".
std::vector<EtcdMember> ParseMembers(const Json& list) {
  std::vector<EtcdMember> members;
  try {
    for (const Json& item : list) {
      members.push_back({.id = item.value("id", uint64_t{0}),
                         .name = item.value("name", ""),
                         .peer_url = item.at("peerURLs").at(0),
                         .is_joining = !item.contains("name"),
                         .has_run = item.contains("clientURLs")});
    }
  } catch (const Json::exception&) {
    members.clear();
  }
  return members;
}

Json ParseJson(const std::string& text) {
  return Json::parse(text, /*cb=*/nullptr, /*allow_exceptions=*/false);
}

}  // namespace

std::string FormatEtcdUrl(const Address& address) { return "https://" + address; }

Address GetPeerListenAddress(const NodeConfig& node) {
  return ReplaceHost(node.peer_address, GetHost(node.listen_address));
}

std::vector<NodeConfig> ListEtcdNodes(const ClusterConfig& config) {
  std::vector<NodeConfig> nodes = config.nodes;
  std::erase_if(nodes, [](const NodeConfig& node) { return node.role != NodeRole::kEtcd; });
  return nodes;
}

std::vector<std::string> ListPeerUrls(const std::vector<NodeConfig>& etcd_nodes) {
  std::vector<std::string> peer_urls;
  peer_urls.reserve(etcd_nodes.size());
  for (const NodeConfig& node : etcd_nodes) peer_urls.push_back(FormatEtcdUrl(node.peer_address));
  return peer_urls;
}

Task<Result<std::string>> MembershipClient::SendRequest(Address address, std::string target,
                                                        std::string body) {
  HttpClient client(runtime_, network_);
  CO_ASSIGN_OR_RETURN(
      HttpResponse response,
      co_await client.Send(address, {body.empty() ? "GET" : "POST", target, body},
                           body.empty() ? kQueryTimeout : kMembershipChangeTimeout));
  if (response.status_code == HttpResponse::kOk) co_return std::move(response.body);
  co_return MakeError(ErrorCode::kUnavailable, "{} returned status={}: {:.200}", target,
                      response.status_code, response.body);
}

Task<Status> MembershipClient::ReadLinearizably(const NodeConfig& node) {
  CO_RETURN_IF_ERROR(co_await SendRequest(node.address, "/v3/kv/range", R"({"key": "AA=="})"));
  co_return {};
}

Task<Result<std::vector<EtcdMember>>> MembershipClient::ListMembers(const NodeConfig& node) {
  CO_ASSIGN_OR_RETURN(const std::string list, co_await SendRequest(node.peer_address, "/members"));
  co_return ParseMembers(ParseJson(list));
}

Task<Result<EtcdMemberAddition>> MembershipClient::AddMember(const NodeConfig& node,
                                                             std::string peer_url) {
  const Json request = {{"peerURLs", Json::array({peer_url})}};
  CO_ASSIGN_OR_RETURN(const std::string body,
                      co_await SendRequest(node.address, "/v3/cluster/member/add", request.dump()));
  const Json response = ParseJson(body);
  if (!response.contains("members")) {
    co_return MakeError(ErrorCode::kCorrupt, "malformed response to member/add: {:.200}", body);
  }
  EtcdMemberAddition addition{.member_id = response.value("/member/ID"_json_pointer, "")};
  for (const EtcdMember& member : ParseMembers(response["members"]))
    addition.peer_urls.push_back(member.peer_url);
  co_return addition;
}

Task<Status> MembershipClient::RemoveMember(const NodeConfig& node, uint64_t member_id) {
  const Json request = {{"ID", std::to_string(member_id)}};
  CO_RETURN_IF_ERROR(
      co_await SendRequest(node.address, "/v3/cluster/member/remove", request.dump()));
  co_return {};
}

Task<Result<std::vector<std::string>>> MembershipClient::ReconcileMembers(const NodeConfig& node) {
  CO_RETURN_IF_ERROR(co_await ReadLinearizably(node));
  CO_ASSIGN_OR_RETURN(std::vector<EtcdMember> members, co_await ListMembers(node));
  std::vector<EtcdMember*> moved_members;
  std::vector<std::string> stale_urls;
  for (EtcdMember& member : members) {
    if (co_await HasMoved(member)) {
      moved_members.push_back(&member);
      CO_RETURN_IF_ERROR(co_await UpdatePeerUrl(node, members, member));
    } else if (co_await HasStalePeerUrl(member)) {
      stale_urls.push_back(member.peer_url);
    }
  }
  // The first pass has released the URLs of members that exchanged their addresses.
  for (EtcdMember* member : moved_members) {
    CO_RETURN_IF_ERROR(co_await UpdatePeerUrl(node, members, *member));
  }
  co_return stale_urls;
}

const NodeConfig* MembershipClient::FindNode(const EtcdMember& member) const {
  const auto node = std::ranges::find(etcd_nodes_, member.name, &NodeConfig::name);
  return node == etcd_nodes_.end() ? nullptr : &*node;
}

Task<bool> MembershipClient::HasStalePeerUrl(const EtcdMember& member) {
  const Address address(absl::StripPrefix(member.peer_url, FormatEtcdUrl("")));
  const auto url_owner = std::ranges::find(etcd_nodes_, address, &NodeConfig::peer_address);
  const bool is_configured = url_owner != etcd_nodes_.end();
  if (is_configured && (FindNode(member) == nullptr || url_owner->name == member.name))
    co_return false;
  if (!co_await SendRequest(address, "/members")) co_return true;
  co_return is_configured && (co_await FetchMemberId(*url_owner)).value_or(member.id) != member.id;
}

Task<bool> MembershipClient::HasMoved(const EtcdMember& member) {
  const NodeConfig* const node = FindNode(member);
  if (node == nullptr || member.peer_url == FormatEtcdUrl(node->peer_address)) co_return false;
  if (!co_await SendRequest(node->peer_address, "/members")) co_return false;
  if (const auto member_id = co_await FetchMemberId(*node)) co_return *member_id == member.id;
  // A member serves no client before it has reached the leader, which may have moved too.
  co_return co_await HasStalePeerUrl(member);
}

Task<std::optional<uint64_t>> MembershipClient::FetchMemberId(const NodeConfig& node) {
  const auto body = co_await runtime_.RunWithTimeout(
      SendRequest(node.address, "/v3/cluster/member/list", "{}"), kQueryTimeout);
  if (!body || !*body) co_return std::nullopt;
  const Json response = ParseJson(**body);
  const auto pointer = "/header/member_id"_json_pointer;
  uint64_t member_id = 0;
  if (!response.contains(pointer) || !response.at(pointer).is_string() ||
      !absl::SimpleAtoi(response.at(pointer).get<std::string>(), &member_id)) {
    co_return std::nullopt;
  }
  co_return member_id;
}

Task<Status> MembershipClient::UpdatePeerUrl(const NodeConfig& node,
                                             const std::vector<EtcdMember>& members,
                                             EtcdMember& member) {
  std::string peer_url = FormatEtcdUrl(FindNode(member)->peer_address);
  if (peer_url == member.peer_url) co_return {};
  if (std::ranges::count(members, peer_url, &EtcdMember::peer_url) > 0)
    peer_url.insert(peer_url.rfind(':') + 1, "0");
  if (peer_url == member.peer_url) co_return {};
  const Json update = {{"ID", std::to_string(member.id)}, {"peerURLs", Json::array({peer_url})}};
  CO_RETURN_IF_ERROR(
      co_await SendRequest(node.address, "/v3/cluster/member/update", update.dump()));
  LOG(kInfo, "etcd member {} has moved to peer_url={}", member.name, peer_url);
  member.peer_url = peer_url;
  co_return {};
}

Task<Result<std::vector<std::string>>> ReconcileEtcdMembers(Runtime& runtime, Network& network,
                                                            const ClusterConfig& config) {
  const std::vector<NodeConfig> etcd_nodes = ListEtcdNodes(config);
  co_return co_await MembershipClient(runtime, network, etcd_nodes)
      .ReconcileMembers(etcd_nodes[runtime.GetRandom(etcd_nodes.size())]);
}

}  // namespace epochfs
