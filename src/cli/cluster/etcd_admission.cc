#include "cli/cluster/etcd_admission.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/metrics.h"
#include "map/server/etcd_store.h"
#include "runtime/backoff.h"
#include "runtime/http_client.h"
#include "runtime/metrics_server.h"

namespace epochfs {
namespace {

using Json = nlohmann::json;

constexpr const char* kNoDataMetricName = "epochfs_etcd_member_has_no_data";
constexpr const char* kLogTermMetricName = "epochfs_etcd_member_log_term";
constexpr const char* kLogIndexMetricName = "epochfs_etcd_member_log_index";
constexpr const char* kClusterIdMetricName = "epochfs_etcd_member_cluster_id";
constexpr const char* kNonceMetricName = "epochfs_etcd_member_bootstrap_nonce";
constexpr const char* kTokenMetricName = "epochfs_etcd_member_bootstrap_token";
constexpr const char* kReadRequest = R"({"key": "AA=="})";
// A gauge represents every integer below this exactly.
constexpr uint64_t kGaugeModulus = uint64_t{1} << 48;
constexpr Duration kQueryTimeout = 1s;
constexpr Duration kMembershipChangeTimeout = 10s;
// etcd refuses to join if the membership changes between its addition and its start, so members
// join one at a time. This key names the latest one to begin, as "<previous id> <peer URL>".
constexpr const char* kJoinLockKey = "member-join-lock";
// The holder appends this to the value after a failed attempt, if another member is waiting.
constexpr const char* kJoinLockReleaseSuffix = " released";
// Limits the wait for a lock holder that has failed. Each write of the key restarts it.
constexpr Duration kJoinLockTimeout = 20s;
constexpr Duration kJoinLockRenewalInterval = 5s;
constexpr Duration kMaxWaitForFollowers = 10s;
constexpr Duration kMaxWaitForElection = 15s;
// A member does not answer for up to this long while it executes etcd.
constexpr Duration kMaxWaitForMinority = 10s;
// How long a majority must have no data before the other members give up their logs.
constexpr Duration kLostMajorityTimeout = 10s;
// A member that does not answer may have the newest log, or may never return.
constexpr Duration kMaxWaitForAllLogs = 60s;
// The chosen majority has no quorum if one of its disks holds a member id that was removed since.
constexpr Duration kMaxWaitForChosenMajority = 2 * kMaxWaitForAllLogs;

struct Member {
  uint64_t id = 0;
  std::string name;
  std::string peer_url;
  bool is_joining = false;  // Added to a running cluster, and not started yet.
  bool has_run = false;
};

// The answer of another member.
struct PeerState {
  const NodeConfig* node;
  bool has_no_data = false;
  std::vector<Member> members;                  // Empty unless its etcd is running.
  std::optional<EtcdLogPosition> log_position;  // Set while it waits to start with its data.
  uint64_t nonce = 0;                           // Set with has_no_data.
  std::optional<uint64_t> token;                // Set once it has seen the nonces of all members.

  bool has_answered() const { return has_no_data || !members.empty() || log_position; }
};

void SetGauge(const char* name, const char* description, uint64_t value) {
  Gauge(name, description).Set(static_cast<double>(value));
}

std::optional<uint64_t> ParseGauge(const std::string& metrics, const char* name) {
  for (const auto line : absl::StrSplit(metrics, '\n')) {
    const std::pair<std::string, std::string> sample = absl::StrSplit(line, ' ');
    double value = 0;
    if (sample.first == name && absl::SimpleAtod(sample.second, &value)) {
      return static_cast<uint64_t>(value);
    }
  }
  return std::nullopt;
}

// The peer endpoint encodes an id as a number, and the gateway, whose ids are not needed, as "ID".
std::vector<Member> ParseMembers(const Json& list) {
  std::vector<Member> members;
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

// Compares etcd's membership with the configured nodes.
class MembershipClient {
 public:
  MembershipClient(Runtime& runtime, Network& network, const std::vector<NodeConfig>& etcd_nodes)
      : runtime_(runtime), network_(network), etcd_nodes_(etcd_nodes) {}

  // Sends a POST with `body`, or a GET without one. Any status but 200 is kUnavailable.
  Task<Result<std::string>> SendRequest(Address address, std::string target,
                                        std::string body = "") {
    HttpClient client(runtime_, network_);
    CO_ASSIGN_OR_RETURN(
        HttpResponse response,
        co_await client.Send(address, {body.empty() ? "GET" : "POST", target, body},
                             body.empty() ? kQueryTimeout : kMembershipChangeTimeout));
    if (response.status_code == HttpResponse::kOk) co_return std::move(response.body);
    co_return MakeError(ErrorCode::kUnavailable, "{} returned status={}: {:.200}", target,
                        response.status_code, response.body);
  }

  const NodeConfig* FindNode(const Member& member) const {
    const auto node = std::ranges::find(etcd_nodes_, member.name, &NodeConfig::name);
    return node == etcd_nodes_.end() ? nullptr : &*node;
  }

  // Whether `member` is known not to run at its peer URL, which is not the configured one. One that
  // answers there is not stale: this host's configuration may be outdated.
  Task<bool> HasStalePeerUrl(const Member& member) {
    const Address address(absl::StripPrefix(member.peer_url, FormatEtcdUrl("")));
    const auto url_owner = std::ranges::find(etcd_nodes_, address, &NodeConfig::peer_address);
    const bool is_configured = url_owner != etcd_nodes_.end();
    if (is_configured && (FindNode(member) == nullptr || url_owner->name == member.name))
      co_return false;
    if (!co_await SendRequest(address, "/members")) co_return true;
    co_return is_configured &&
        (co_await FetchMemberId(*url_owner)).value_or(member.id) != member.id;
  }

  // Whether `member` runs at the address configured for its name, which etcd does not know yet.
  Task<bool> HasMoved(const Member& member) {
    const NodeConfig* const node = FindNode(member);
    if (node == nullptr || member.peer_url == FormatEtcdUrl(node->peer_address)) co_return false;
    if (!co_await SendRequest(node->peer_address, "/members")) co_return false;
    if (const auto member_id = co_await FetchMemberId(*node)) co_return *member_id == member.id;
    // A member serves no client before it has reached the leader, which may have moved too.
    co_return co_await HasStalePeerUrl(member);
  }

  // See ReconcileEtcdMembers. Sends the updates to `node`.
  Task<Result<std::vector<std::string>>> ReconcileMembers(const NodeConfig& node) {
    // After a linearizable read, the member's list is current.
    CO_RETURN_IF_ERROR(co_await SendRequest(node.address, "/v3/kv/range", kReadRequest));
    CO_ASSIGN_OR_RETURN(const std::string list,
                        co_await SendRequest(node.peer_address, "/members"));
    std::vector<Member> members = ParseMembers(ParseJson(list));
    std::vector<Member*> moved_members;
    std::vector<std::string> stale_urls;
    for (Member& member : members) {
      if (co_await HasMoved(member)) {
        moved_members.push_back(&member);
        CO_RETURN_IF_ERROR(co_await UpdatePeerUrl(node, members, member));
      } else if (co_await HasStalePeerUrl(member)) {
        stale_urls.push_back(member.peer_url);
      }
    }
    // The first pass has released the URLs of members that exchanged their addresses.
    for (Member* member : moved_members) {
      CO_RETURN_IF_ERROR(co_await UpdatePeerUrl(node, members, *member));
    }
    co_return stale_urls;
  }

 private:
  // Returns the id of the member that serves clients at the address of `node`. Needs no quorum.
  Task<std::optional<uint64_t>> FetchMemberId(const NodeConfig& node) {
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

  // Gives `member`, one of `members`, its configured peer URL. etcd refuses a URL that another
  // member still has, so the port then gets a leading zero, which names the same address.
  Task<Status> UpdatePeerUrl(const NodeConfig& node, const std::vector<Member>& members,
                             Member& member) {
    std::string peer_url = FormatEtcdUrl(FindNode(member)->peer_address);
    if (peer_url == member.peer_url) co_return {};
    if (std::ranges::count(members, peer_url, &Member::peer_url) > 0)
      peer_url.insert(peer_url.rfind(':') + 1, "0");
    if (peer_url == member.peer_url) co_return {};
    const Json update = {{"ID", std::to_string(member.id)}, {"peerURLs", Json::array({peer_url})}};
    CO_RETURN_IF_ERROR(
        co_await SendRequest(node.address, "/v3/cluster/member/update", update.dump()));
    LOG(kInfo, "etcd member {} has moved to peer_url={}", member.name, peer_url);
    member.peer_url = peer_url;
    co_return {};
  }

  Runtime& runtime_;
  Network& network_;
  const std::vector<NodeConfig>& etcd_nodes_;
};

// Decides how a member enters the cluster.
class MemberAdmission {
 public:
  explicit MemberAdmission(const EtcdMemberContext& context)
      : runtime_(context.runtime),
        network_(context.network),
        etcd_nodes_(context.etcd_nodes),
        node_(context.node) {}

  // Returns another member on which a linearizable read has succeeded, or nullptr.
  Task<const NodeConfig*> FindPeerWithQuorum() {
    // Reads fail during an election, which the end of this member's previous process can cause.
    const TimePoint deadline = runtime_.GetDeadline(kMaxWaitForElection);
    Backoff backoff(runtime_, 20ms, 200ms);
    while (runtime_.GetTime() < deadline) {
      std::vector<PeerState> peers = co_await QueryPeers();
      std::erase_if(peers, [](const PeerState& peer) { return peer.members.empty(); });
      if (peers.size() <= etcd_nodes_.size() / 2) co_return nullptr;  // A read would only time out.
      std::vector<Task<Result<std::string>>> reads;
      reads.reserve(peers.size());
      for (const PeerState& peer : peers) {
        reads.push_back(client_.SendRequest(peer.node->address, "/v3/kv/range", kReadRequest));
      }
      const auto results = co_await WaitForAll(std::move(reads));
      for (size_t index = 0; index < results.size(); ++index) {
        if (results[index]) co_return peers[index].node;
      }
      co_await backoff.Wait();
    }
    co_return nullptr;
  }

  Task<Result<bool>> AdmitWithData(EtcdLogPosition position, uint64_t member_id) {
    position.cluster_id %= kGaugeModulus;
    SetGauge(kLogTermMetricName, "The last Raft term of a waiting etcd member.", position.term);
    SetGauge(kLogIndexMetricName, "The last Raft index of a waiting etcd member.", position.index);
    SetGauge(kClusterIdMetricName, "The cluster of a waiting etcd member.", position.cluster_id);
    MetricsServer announcement(runtime_, network_);
    CO_RETURN_IF_ERROR(announcement.Listen(GetPeerListenAddress(node_)));
    LOG(kInfo,
        "{} has log_term={} log_index={}; waiting for a majority of the etcd members, and up to "
        "{} s longer for all",
        node_.name, position.term, position.index, ToSeconds(kMaxWaitForAllLogs));
    TimePoint last_minority_time = runtime_.GetTime();
    TimePoint majority_expiry_time = runtime_.GetTime();
    TimePoint discard_time = runtime_.GetDeadline(kLostMajorityTimeout);
    for (Backoff backoff(runtime_, 20ms, 200ms);; co_await backoff.Wait()) {
      std::vector<PeerState> peers = co_await QueryPeers();
      // The members of another cluster count as silent until they have discarded their logs.
      size_t unrelated_count = std::erase_if(peers, [&](const PeerState& peer) {
        return peer.log_position && peer.log_position->cluster_id != position.cluster_id;
      });
      unrelated_count += std::ranges::count_if(peers, &PeerState::has_no_data);
      if (unrelated_count > etcd_nodes_.size() / 2) {
        if (runtime_.GetTime() >= discard_time) co_return false;
        continue;
      }
      discard_time = runtime_.GetDeadline(kLostMajorityTimeout);
      const size_t answer_count = 1 + std::ranges::count_if(peers, &PeerState::has_answered);
      // A member does not answer while it executes etcd, which must not restart the wait.
      if (answer_count > etcd_nodes_.size() / 2) {
        majority_expiry_time = runtime_.GetDeadline(kMaxWaitForMinority);
      }
      if (runtime_.GetTime() >= majority_expiry_time) last_minority_time = runtime_.GetTime();
      const Duration elapsed = runtime_.GetTime() - last_minority_time;
      const bool are_logs_known =
          answer_count == etcd_nodes_.size() || elapsed > kMaxWaitForAllLogs;
      if (are_logs_known && IsInChosenMajority(peers, position)) co_return true;
      if (elapsed > kMaxWaitForChosenMajority) co_return true;
      const NodeConfig* const quorum_peer = co_await FindPeerWithQuorum();
      if (quorum_peer == nullptr) continue;
      // Unlike the lists in `peers`, this one follows a linearizable read, so it is current.
      const std::vector<Member> members = (co_await QueryPeer(quorum_peer)).members;
      if (members.empty()) continue;
      if (member_id == 0 || std::ranges::count(members, member_id, &Member::id) > 0) co_return true;
      // etcd panics on every member that applies the attributes of an unknown member id.
      LOG(kWarning, "the etcd quorum does not list member_id={:x}; {} discards its log", member_id,
          node_.name);
      co_return false;
    }
  }

  Task<Result<InitialCluster>> AdmitWithoutData() {
    SetGauge(kNoDataMetricName, "1 while an etcd member without data waits for the others.", 1);
    SetGauge(kNonceMetricName, "This member's part of the token of a new etcd cluster.", nonce_);
    MetricsServer announcement(runtime_, network_);
    CO_RETURN_IF_ERROR(announcement.Listen(GetPeerListenAddress(node_)));
    LOG(kInfo,
        "{} has no data; waiting for a quorum of the etcd members. A new etcd cluster needs all of "
        "them: if a majority has lost its data, start or restart each of the others",
        node_.name);
    Backoff backoff(runtime_, 20ms, 200ms);
    // A restarting member lists an old membership until it has replayed its log, so a bootstrap
    // needs two consecutive rounds of answers that allow it.
    bool was_bootstrap_allowed = false;
    while (true) {
      const std::vector<PeerState> peers = co_await QueryPeers();
      UpdateToken(peers);
      const bool is_bootstrap_allowed = IsBootstrapAllowed(peers);
      if (is_bootstrap_allowed && was_bootstrap_allowed) {
        co_return InitialCluster{"new", ListPeerUrls(etcd_nodes_), token_.value_or(0)};
      }
      was_bootstrap_allowed = is_bootstrap_allowed;
      const bool is_peer_waiting = std::ranges::any_of(peers, &PeerState::has_no_data);
      for (const PeerState& peer : peers) {
        if (!IsReplacementRequired(peer)) continue;
        const Result<InitialCluster> joined = co_await ReplaceMember(peer.node, is_peer_waiting);
        if (joined) co_return joined;
        if (joined.error().code == ErrorCode::kBusy) break;
        LOG(kWarning, "replacement through {} failed: {}", peer.node->name, joined.error().message);
      }
      co_await backoff.Wait();
    }
  }

 private:
  Task<PeerState> QueryPeer(const NodeConfig* node) {
    const Result<std::string> members =
        co_await client_.SendRequest(node->peer_address, "/members");
    if (members) co_return {.node = node, .members = ParseMembers(ParseJson(*members))};
    if (members.error().code != ErrorCode::kUnavailable) co_return {.node = node};
    const Result<std::string> metrics =
        co_await client_.SendRequest(node->peer_address, "/metrics");
    if (!metrics) co_return {.node = node};
    if (metrics->contains(kNoDataMetricName)) {
      co_return {.node = node,
                 .has_no_data = true,
                 .nonce = ParseGauge(*metrics, kNonceMetricName).value_or(0),
                 .token = ParseGauge(*metrics, kTokenMetricName)};
    }
    const std::optional<uint64_t> term = ParseGauge(*metrics, kLogTermMetricName);
    const std::optional<uint64_t> index = ParseGauge(*metrics, kLogIndexMetricName);
    const std::optional<uint64_t> cluster_id = ParseGauge(*metrics, kClusterIdMetricName);
    if (term && index && cluster_id)
      co_return {.node = node, .log_position = EtcdLogPosition{*term, *index, *cluster_id}};
    co_return {.node = node};
  }

  Task<std::vector<PeerState>> QueryPeers() {
    std::vector<Task<PeerState>> queries;
    for (const NodeConfig& node : etcd_nodes_) {
      if (node.name != node_.name) queries.push_back(QueryPeer(&node));
    }
    std::vector<PeerState> peers = co_await WaitForAll(std::move(queries));
    for (const PeerState& peer : peers) {
      if (peer.has_answered()) answer_times_[peer.node] = runtime_.GetTime();
    }
    co_return peers;
  }

  // The majority consists of the running members, and then of those with the newest logs.
  bool IsInChosenMajority(const std::vector<PeerState>& peers, EtcdLogPosition position) const {
    const size_t rank = std::ranges::count_if(peers, [&](const PeerState& peer) {
      if (!peer.log_position) return !peer.members.empty();
      return std::tie(*peer.log_position, peer.node->name) > std::tie(position, node_.name);
    });
    return rank <= etcd_nodes_.size() / 2;
  }

  const Member* FindOwnMember(const PeerState& peer) const {
    const auto member = std::ranges::find(peer.members, peer_url_, &Member::peer_url);
    return member == peer.members.end() ? nullptr : &*member;
  }

  bool IsReplacementRequired(const PeerState& peer) const {
    const Member* const member = FindOwnMember(peer);
    return !peer.members.empty() &&
           (!token_ || member == nullptr || member->has_run || member->is_joining);
  }

  void UpdateToken(const std::vector<PeerState>& peers) {
    if (!std::ranges::all_of(peers, &PeerState::has_no_data)) return;
    uint64_t token = nonce_;
    for (const PeerState& peer : peers) token ^= peer.nonce;
    token_ = token;
    SetGauge(kTokenMetricName, "The token of a new etcd cluster, as this member sees it.", token);
  }

  bool IsBootstrapAllowed(const std::vector<PeerState>& peers) const {
    bool has_bootstrap_begun = false;
    for (const PeerState& peer : peers) {
      if (IsReplacementRequired(peer)) return false;
      has_bootstrap_begun |= !peer.members.empty();
    }
    // The first member starts only once all have the token, because it then stops announcing.
    return token_ && (has_bootstrap_begun || std::ranges::all_of(peers, [&](const PeerState& peer) {
                        return peer.token == token_;
                      }));
  }

  // Fails with kVersionMismatch unless the lock key still has `lock_revision_`.
  Task<Status> WriteJoinLock(const NodeConfig* node, std::string value) {
    const auto store = CreateEtcdStore(runtime_, network_, {node->address});
    const ConsensusStore::Transaction transaction{.guard_key = kJoinLockKey,
                                                  .guard_revision = lock_revision_,
                                                  .puts = {{kJoinLockKey, value}}};
    const TimePoint start_time = runtime_.GetTime();
    CO_ASSIGN_OR_RETURN(lock_revision_, co_await store->Commit(transaction));
    lock_value_ = std::move(value);
    lock_revision_time_ = start_time;
    co_return {};
  }

  // Precedes each step of a join, so that the lock does not time out during the step.
  Task<Status> RenewJoinLock(const NodeConfig* node) {
    if (runtime_.GetTime() - lock_revision_time_ < kJoinLockRenewalInterval) co_return {};
    co_return co_await WriteJoinLock(node, lock_value_);
  }

  // Returns the state of `node` as of the acquisition. Fails with kBusy while another member joins.
  Task<Result<PeerState>> AcquireJoinLock(const NodeConfig* node, bool is_peer_waiting) {
    const auto store = CreateEtcdStore(runtime_, network_, {node->address});
    const std::string key = kJoinLockKey;
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await store->ReadRange({key, key + '\0'}, kMembershipChangeTimeout));
    const ConsensusStore::Entry lock = entries.empty() ? ConsensusStore::Entry() : entries.front();
    const PeerState peer = co_await QueryPeer(node);  // At least as new as the linearizable read.
    if (peer.members.empty()) co_return MakeError(ErrorCode::kUnavailable, "no member list");
    const auto [previous_id, holder_url] =
        std::pair<std::string, std::string>(absl::StrSplit(lock.value, ' '));
    if (std::exchange(lock_revision_, lock.revision) != lock.revision) {
      lock_revision_time_ = runtime_.GetTime();
    }
    const bool has_holder_joined = std::ranges::any_of(peer.members, [&](const Member& member) {
      return member.peer_url == holder_url && member.has_run &&
             std::to_string(member.id) != previous_id;
    });
    if (!entries.empty() && !has_holder_joined &&
        runtime_.GetTime() - lock_revision_time_ < kJoinLockTimeout) {
      const bool is_released = lock.value.ends_with(kJoinLockReleaseSuffix);
      if (holder_url != peer_url_ && !is_released) {
        co_return MakeError(ErrorCode::kBusy, "{} is joining", holder_url);
      }
      // A member that fails after each acquisition must not starve the others.
      if (holder_url == peer_url_ && is_peer_waiting) {
        if (!is_released) {
          CO_RETURN_IF_ERROR(co_await WriteJoinLock(node, lock.value + kJoinLockReleaseSuffix));
        }
        co_return MakeError(ErrorCode::kBusy, "the join lock is released to another member");
      }
    }
    const Member* const member = FindOwnMember(peer);
    const std::string value = fmt::format("{} {}", member == nullptr ? 0 : member->id, peer_url_);
    CO_RETURN_IF_ERROR(co_await WriteJoinLock(node, value));
    co_return peer;
  }

  // etcd compares its initial cluster with the list of any one member, which may be a follower.
  Task<> WaitForFollowers(const InitialCluster& cluster, const std::string& member_id) {
    const auto is_behind = [&](const PeerState& peer) {
      // One that is about to run lists an old membership until it has replayed its log.
      if (peer.members.empty()) {
        const auto answer_time = answer_times_.find(peer.node);
        return !peer.has_no_data && answer_time != answer_times_.end() &&
               runtime_.GetTime() - answer_time->second < kMaxWaitForMinority;
      }
      const Member* const member = FindOwnMember(peer);
      return member == nullptr || std::to_string(member->id) != member_id ||
             peer.members.size() != cluster.peer_urls.size();
    };
    const TimePoint deadline = runtime_.GetTime() + kMaxWaitForFollowers;
    Backoff backoff(runtime_, 20ms, 200ms);
    while (runtime_.GetTime() < deadline && std::ranges::any_of(co_await QueryPeers(), is_behind)) {
      co_await backoff.Wait();
    }
  }

  Task<Result<InitialCluster>> ReplaceMember(const NodeConfig* node, bool is_peer_waiting) {
    CO_ASSIGN_OR_RETURN(const PeerState peer, co_await AcquireJoinLock(node, is_peer_waiting));
    for (const Member& member : peer.members) {
      // A member that has moved to another address keeps its name.
      const bool is_own = member.peer_url == peer_url_ || member.name == node_.name;
      // Another member may have moved away from this address.
      if (is_own && co_await client_.HasMoved(member)) continue;
      if (!is_own) {
        if (client_.FindNode(member) != nullptr) continue;
        if (!co_await client_.HasStalePeerUrl(member)) continue;
      }
      CO_RETURN_IF_ERROR(co_await RenewJoinLock(node));
      const Json removal = {{"ID", std::to_string(member.id)}};
      CO_RETURN_IF_ERROR(co_await client_.SendRequest(peer.node->address,
                                                      "/v3/cluster/member/remove", removal.dump()));
      LOG(kInfo, "removed the previous etcd member_id={:x} of {}", member.id, member.name);
    }
    CO_RETURN_IF_ERROR(co_await RenewJoinLock(node));
    // A later update could fall between this member's addition and its start.
    CO_RETURN_IF_ERROR(co_await client_.ReconcileMembers(*peer.node));
    CO_RETURN_IF_ERROR(co_await RenewJoinLock(node));
    const Json addition = {{"peerURLs", Json::array({peer_url_})}};
    CO_ASSIGN_OR_RETURN(const std::string body,
                        co_await client_.SendRequest(peer.node->address, "/v3/cluster/member/add",
                                                     addition.dump()));
    const Json response = ParseJson(body);
    if (!response.contains("members")) {
      co_return MakeError(ErrorCode::kCorrupt, "malformed response to member/add: {:.200}", body);
    }
    InitialCluster cluster{.state = "existing"};
    for (const Member& member : ParseMembers(response["members"])) {
      cluster.peer_urls.push_back(member.peer_url);
    }
    co_await WaitForFollowers(cluster, response.value("/member/ID"_json_pointer, ""));
    // Other errors do not prevent the start, because the quorum may now need this member.
    const Status renewal = co_await RenewJoinLock(node);
    if (HasErrorCode(renewal, ErrorCode::kVersionMismatch))
      co_return std::unexpected(renewal.error());
    co_return cluster;
  }

  Runtime& runtime_;
  Network& network_;
  const std::vector<NodeConfig>& etcd_nodes_;
  const NodeConfig& node_;
  MembershipClient client_{runtime_, network_, etcd_nodes_};
  const std::string peer_url_ = FormatEtcdUrl(node_.peer_address);
  const uint64_t nonce_ = runtime_.GetRandom(kGaugeModulus);
  std::optional<uint64_t> token_;
  std::map<const NodeConfig*, TimePoint> answer_times_;  // Of each peer's latest answer.
  int64_t lock_revision_ = 0;     // The latest that this member has read or written.
  TimePoint lock_revision_time_;  // When it first read, or began to write, that revision.
  std::string lock_value_;        // Of this member's latest write.
};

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

Task<bool> HasQuorumWithoutMember(const EtcdMemberContext& context) {
  co_return co_await MemberAdmission(context).FindPeerWithQuorum() != nullptr;
}

Task<Result<bool>> AdmitMemberWithData(const EtcdMemberContext& context, EtcdLogSummary log) {
  co_return co_await MemberAdmission(context).AdmitWithData(log.position, log.member_id);
}

Task<Result<InitialCluster>> AdmitMemberWithoutData(const EtcdMemberContext& context) {
  co_return co_await MemberAdmission(context).AdmitWithoutData();
}

Task<Result<std::vector<std::string>>> ReconcileEtcdMembers(Runtime& runtime, Network& network,
                                                            const ClusterConfig& config) {
  const std::vector<NodeConfig> etcd_nodes = ListEtcdNodes(config);
  co_return co_await MembershipClient(runtime, network, etcd_nodes)
      .ReconcileMembers(etcd_nodes[runtime.GetRandom(etcd_nodes.size())]);
}

}  // namespace epochfs
