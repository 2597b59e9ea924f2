#include "etcd/admission.h"

#include <map>
#include <optional>

#include "base/log.h"
#include "etcd/announcement.h"
#include "etcd/join_lock.h"
#include "runtime/backoff.h"
#include "runtime/metrics_server.h"

namespace epochfs {
namespace {

constexpr Duration kMaxWaitForFollowers = 10s;
constexpr Duration kMaxWaitForElection = 15s;
// A member does not answer for up to this long while it executes etcd.
constexpr Duration kMaxWaitForMinority = 10s;
// A restarted member lists itself without client URLs for up to this long, during its replay.
constexpr Duration kMaxReplayDuration = 5s;
// How long a majority must have no data before the other members give up their logs.
constexpr Duration kLostMajorityTimeout = 10s;
// A member that does not answer may have the newest log, or may never return.
constexpr Duration kMaxWaitForAllLogs = 60s;
// The chosen majority has no quorum if one of its disks holds a member id that was removed since.
constexpr Duration kMaxWaitForChosenMajority = 2 * kMaxWaitForAllLogs;

// The answer of another member.
struct PeerState {
  const NodeConfig* node;
  bool has_no_data = false;
  std::vector<EtcdMember> members;              // Empty unless its etcd is running.
  std::optional<EtcdLogPosition> log_position;  // Set while it waits to start with its data.
  uint64_t nonce = 0;                           // Set with has_no_data.
  std::optional<uint64_t> token;                // Set once it has seen the nonces of all members.

  bool has_answered() const { return has_no_data || !members.empty() || log_position; }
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
      std::vector<Task<Status>> reads;
      reads.reserve(peers.size());
      for (const PeerState& peer : peers) reads.push_back(client_.ReadLinearizably(*peer.node));
      const auto results = co_await WaitForAll(std::move(reads));
      for (size_t index = 0; index < results.size(); ++index) {
        if (results[index]) co_return peers[index].node;
      }
      co_await backoff.Wait();
    }
    co_return nullptr;
  }

  Task<Result<bool>> AdmitWithData(EtcdLogPosition position, uint64_t member_id) {
    position.cluster_id %= kAnnouncedValueLimit;
    MetricsServer announcement(runtime_, network_, [&] { return FormatAnnouncement(position); });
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
      const std::vector<EtcdMember> members = (co_await QueryPeer(quorum_peer)).members;
      if (members.empty()) continue;
      if (member_id == 0 || std::ranges::count(members, member_id, &EtcdMember::id) > 0)
        co_return true;
      // etcd panics on every member that applies the attributes of an unknown member id.
      LOG(kWarning, "the etcd quorum does not list member_id={:x}; {} discards its log", member_id,
          node_.name);
      co_return false;
    }
  }

  Task<Result<InitialCluster>> AdmitWithoutData() {
    MetricsServer announcement(runtime_, network_, [this] {
      return FormatAnnouncement(MemberWithoutData{nonce_, token_});
    });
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
        const Result<InitialCluster> joined = co_await ReplaceMember(*peer.node, is_peer_waiting);
        if (joined) co_return joined;
        if (joined.error().code == ErrorCode::kBusy) break;
        LOG(kWarning, "replacement through {} failed: {}", peer.node->name, joined.error().message);
      }
      co_await backoff.Wait();
    }
  }

 private:
  Task<PeerState> QueryPeer(const NodeConfig* node) {
    const Result<std::vector<EtcdMember>> members = co_await client_.ListMembers(*node);
    if (members) co_return {.node = node, .members = *members};
    if (members.error().code != ErrorCode::kUnavailable) co_return {.node = node};
    const Result<std::string> text = co_await client_.SendRequest(node->peer_address, "/metrics");
    const std::optional<MemberAnnouncement> announcement = ParseAnnouncement(text.value_or(""));
    if (!announcement) co_return {.node = node};
    if (const auto* member = std::get_if<MemberWithoutData>(&*announcement))
      co_return {.node = node, .has_no_data = true, .nonce = member->nonce, .token = member->token};
    co_return {.node = node, .log_position = std::get<EtcdLogPosition>(*announcement)};
  }

  Task<std::vector<PeerState>> QueryPeers() {
    std::vector<Task<PeerState>> queries;
    for (const NodeConfig& node : etcd_nodes_) {
      if (node.name != node_.name) queries.push_back(QueryPeer(&node));
    }
    std::vector<PeerState> peers = co_await WaitForAll(std::move(queries));
    for (const PeerState& peer : peers) {
      if (peer.has_answered()) answer_times_[peer.node] = runtime_.GetTime();
      const auto member = std::ranges::find(peer.members, FormatEtcdUrl(peer.node->peer_address),
                                            &EtcdMember::peer_url);
      if (member != peer.members.end() && !member->has_run) {
        joining_times_.try_emplace(peer.node, runtime_.GetTime());
      } else {
        joining_times_.erase(peer.node);
      }
    }
    co_return peers;
  }

  // Such a member has no log, and the others' logs may not have committed its addition.
  bool IsStuckInJoin(const PeerState& peer) const {
    const auto entry = joining_times_.find(peer.node);
    return entry != joining_times_.end() && runtime_.GetTime() - entry->second > kMaxReplayDuration;
  }

  // The majority consists of the running members with logs, and then of those with the newest logs.
  bool IsInChosenMajority(const std::vector<PeerState>& peers, EtcdLogPosition position) const {
    const size_t rank = std::ranges::count_if(peers, [&](const PeerState& peer) {
      if (!peer.log_position) return !peer.members.empty() && !IsStuckInJoin(peer);
      return std::tie(*peer.log_position, peer.node->name) > std::tie(position, node_.name);
    });
    return rank <= etcd_nodes_.size() / 2;
  }

  const EtcdMember* FindOwnMember(const PeerState& peer) const {
    const auto member = std::ranges::find(peer.members, peer_url_, &EtcdMember::peer_url);
    return member == peer.members.end() ? nullptr : &*member;
  }

  bool IsReplacementRequired(const PeerState& peer) const {
    const EtcdMember* const member = FindOwnMember(peer);
    return !peer.members.empty() &&
           (!token_ || member == nullptr || member->has_run || member->is_joining);
  }

  void UpdateToken(const std::vector<PeerState>& peers) {
    if (!std::ranges::all_of(peers, &PeerState::has_no_data)) return;
    uint64_t token = nonce_;
    for (const PeerState& peer : peers) token ^= peer.nonce;
    token_ = token;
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

  // etcd compares its initial cluster with the list of any one member, which may be a follower.
  Task<> WaitForFollowers(const InitialCluster& cluster, const std::string& member_id) {
    const auto is_behind = [&](const PeerState& peer) {
      // One that is about to run lists an old membership until it has replayed its log.
      if (peer.members.empty()) {
        const auto answer_time = answer_times_.find(peer.node);
        return !peer.has_no_data && answer_time != answer_times_.end() &&
               runtime_.GetTime() - answer_time->second < kMaxWaitForMinority;
      }
      const EtcdMember* const member = FindOwnMember(peer);
      return member == nullptr || std::to_string(member->id) != member_id ||
             peer.members.size() != cluster.peer_urls.size();
    };
    const TimePoint deadline = runtime_.GetTime() + kMaxWaitForFollowers;
    Backoff backoff(runtime_, 20ms, 200ms);
    while (runtime_.GetTime() < deadline && std::ranges::any_of(co_await QueryPeers(), is_behind)) {
      co_await backoff.Wait();
    }
  }

  Task<Result<InitialCluster>> ReplaceMember(const NodeConfig& node, bool is_peer_waiting) {
    CO_ASSIGN_OR_RETURN(const std::vector<EtcdMember> members,
                        co_await join_lock_.Acquire(node, is_peer_waiting));
    for (const EtcdMember& member : members) {
      // A member that has moved to another address keeps its name.
      const bool is_own = member.peer_url == peer_url_ || member.name == node_.name;
      // Another member may have moved away from this address.
      if (is_own && co_await client_.HasMoved(member)) continue;
      if (!is_own) {
        if (client_.FindNode(member) != nullptr) continue;
        if (!co_await client_.HasStalePeerUrl(member)) continue;
      }
      CO_RETURN_IF_ERROR(co_await join_lock_.Renew(node));
      CO_RETURN_IF_ERROR(co_await client_.RemoveMember(node, member.id));
      LOG(kInfo, "removed the previous etcd member_id={:x} of {}", member.id, member.name);
    }
    CO_RETURN_IF_ERROR(co_await join_lock_.Renew(node));
    // A later update could fall between this member's addition and its start.
    CO_RETURN_IF_ERROR(co_await client_.ReconcileMembers(node));
    CO_RETURN_IF_ERROR(co_await join_lock_.Renew(node));
    CO_ASSIGN_OR_RETURN(const EtcdMemberAddition addition,
                        co_await client_.AddMember(node, peer_url_));
    const InitialCluster cluster{.state = "existing", .peer_urls = addition.peer_urls};
    co_await WaitForFollowers(cluster, addition.member_id);
    // Other errors do not prevent the start, because the quorum may now need this member.
    const Status renewal = co_await join_lock_.Renew(node);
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
  JoinLock join_lock_{runtime_, network_, client_, peer_url_};
  const uint64_t nonce_ = runtime_.GetRandom(kAnnouncedValueLimit);
  std::optional<uint64_t> token_;
  std::map<const NodeConfig*, TimePoint> answer_times_;  // Of each peer's latest answer.
  // Since when each running peer has listed itself as a member that has never run.
  std::map<const NodeConfig*, TimePoint> joining_times_;
};

}  // namespace

Task<bool> HasQuorumWithoutMember(const EtcdMemberContext& context) {
  co_return co_await MemberAdmission(context).FindPeerWithQuorum() != nullptr;
}

Task<Result<bool>> AdmitMemberWithData(const EtcdMemberContext& context, EtcdLogSummary log) {
  co_return co_await MemberAdmission(context).AdmitWithData(log.position, log.member_id);
}

Task<Result<InitialCluster>> AdmitMemberWithoutData(const EtcdMemberContext& context) {
  co_return co_await MemberAdmission(context).AdmitWithoutData();
}

}  // namespace epochfs
