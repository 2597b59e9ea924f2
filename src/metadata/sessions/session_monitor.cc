#include "metadata/sessions/session_monitor.h"

#include "map/health_problem.h"
#include "map/server/placement/placement_rules.h"

namespace epochfs {
namespace {

constexpr Duration kTickInterval = 500ms;
constexpr Duration kLeaseMargin = 2s;
constexpr Duration kEvictionTimeout = kSessionLease + kLeaseMargin;
// For a client that sends requests but gets no responses, and for a writer whose last writes do
// not finish: it asks for segments, or reports a storage delay. Also for a mount's kernel update.
constexpr Duration kActiveClientTimeout = 60s;
constexpr Duration kOverdueRevocationAge = 3s;

bool HasHeldGrants(const Session& session) { return session.held_operation_count > 0; }

bool HasOverdueRevocation(const Session& session) {
  const GrantList& grants = session.grants.revoked_grants;
  return !grants.empty() &&
         grants.front().delivery_duration + grants.front().revocation_age >= kOverdueRevocationAge;
}

bool HasReceivedRevocation(const HeldGrant& grant) {
  return grant.revocation_number <= grant.holder->confirmed_revocation_count;
}

}  // namespace

Task<> SessionMonitor::Run() {
  TaskScope blocklist_request;
  while (true) {
    co_await shard_.runtime.Sleep(kTickInterval);
    if (sessions_.sessions().empty()) continue;
    std::ignore = co_await shard_.store.Execute([this](Transaction& transaction) {
      for (const auto& [instance_id, session] : sessions_.sessions())
        sessions_.StoreSilence(transaction, *session, kTickInterval);
      return Status{};
    });

    const StorageOutage outage = GetStorageOutage();
    std::vector<InstanceId> overdue_ids;
    for (const auto& [instance_id, session] : sessions_.sessions()) {
      if (session->is_evicted) continue;
      capabilities_.RecallGrants(session->grants);
      const bool has_missed_lease = AdvanceLeaseTimer(*session);
      const bool is_unreachable = AdvanceDeliveryTimers(*session);
      const bool has_outdated_kernel = AdvanceKernelCheckTimers(*session, outage);
      if (AdvanceRevocationTimers(*session, outage) || has_missed_lease || is_unreachable ||
          has_outdated_kernel) {
        overdue_ids.push_back(instance_id);
      }
    }
    std::erase_if(overdue_ids, shard_.is_refusing_instance);  // They can send no request.
    if (!overdue_ids.empty() && blocklist_request.empty()) {
      blocklist_request.Spawn(BlocklistInstances(std::move(overdue_ids)));
    }
  }
}

void SessionMonitor::AddProblems(pb::ShardReport& report) const {
  const auto add_problem = [&](bool (*is_affected)(const Session&), pb::HealthProblem::Code code,
                               const char* description, const char* advice) {
    std::vector<InstanceId> instance_ids;
    for (const auto& [instance_id, session] : sessions_.sessions()) {
      if (!session->is_evicted && is_affected(*session)) instance_ids.push_back(instance_id);
    }
    if (instance_ids.empty()) return;
    *report.add_problems() = MakeHealthWarning(
        code,
        fmt::format(
            "shard {}: client {}{} {}", shard_.shard_id, instance_ids.front(),
            instance_ids.size() > 1 ? fmt::format(" (and {} more)", instance_ids.size() - 1) : "",
            description),
        fmt::format("{}, or run `epochfs client evict {}`", advice, instance_ids.front()));
  };
  add_problem(HasHeldGrants, pb::HealthProblem::GRANTS_HELD,
              "holds back grants until it receives the map of their barrier epoch",
              "check the network of its host, which `epochfs client list` shows");
  add_problem(HasOverdueRevocation, pb::HealthProblem::REVOCATION_OVERDUE,
              "has not released a revoked grant, for which other clients wait",
              "wait for its automatic eviction");
}

SessionMonitor::StorageOutage SessionMonitor::GetStorageOutage() const {
  // An outdated map does not show the nodes that have failed since.
  if (!shard_.map_follower.IsSourceResponsive())
    return {.blocks_writes = true, .blocks_reads = true};
  const ClusterMap& map = shard_.map();
  const auto is_unreadable = [&](const ReplicaGroup& group) {
    return map.CountAvailableReplicas(group) < group.min_source_count();
  };
  return {.blocks_writes = AreFileWritesBlocked(shard_.runtime, map),
          .blocks_reads = std::ranges::any_of(map.groups(PoolId::kData), is_unreadable) ||
                          std::ranges::any_of(map.coded_groups(), is_unreadable)};
}

bool SessionMonitor::AdvanceLeaseTimer(Session& session) {
  session.idle_duration += kTickInterval;
  session.disconnected_duration = session.state == SessionState::kConnected
                                      ? Duration{}
                                      : session.disconnected_duration + kTickInterval;
  const bool is_silent = session.idle_duration > kEvictionTimeout;
  if (is_silent || session.disconnected_duration > kEvictionTimeout) SuspendSession(session);
  return is_silent || session.disconnected_duration > kActiveClientTimeout;
}

bool SessionMonitor::AdvanceDeliveryTimers(Session& session) {
  bool is_overdue = false;
  bool has_late_cache_revocation = false;
  for (HeldGrant& grant : session.grants.revoked_grants) {
    if (HasReceivedRevocation(grant)) continue;
    grant.delivery_duration += kTickInterval;
    is_overdue |= grant.delivery_duration > kActiveClientTimeout;
    has_late_cache_revocation |=
        IsCacheCapability(grant.capability) && grant.delivery_duration > kEvictionTimeout;
  }
  if (has_late_cache_revocation && shard_.runtime.GetTime() > session.lease_expiry + kLeaseMargin)
    SuspendSession(session);
  return is_overdue;
}

// The cache grants end without the map service, which may be unavailable.
void SessionMonitor::SuspendSession(Session& session) {
  if (session.state == SessionState::kExpired) return;
  shard_.runtime.ReachTracePoint("session.lease_expired");
  LOG(kWarning, "instance_id={} missed its lease on shard={}", session.instance_id(),
      shard_.shard_id);
  sessions_.SuspendSession(session);
}

bool SessionMonitor::AdvanceRevocationTimers(Session& session, StorageOutage outage) {
  // To release a write grant, the client needs the storage nodes and a commit by this shard.
  const bool is_delayed_by_servers =
      session.was_server_overloaded || session.has_delayed_stream_request ||
      session.storage_delay == pb::PollSessionRequest::OVERLOADED_NODES;
  bool is_overdue = false;
  for (HeldGrant& grant : session.grants.revoked_grants) {
    if (!HasReceivedRevocation(grant)) continue;
    if (IsWriteCapability(grant.capability)) {
      grant.is_writer_stalled |= session.storage_delay != pb::PollSessionRequest::NONE;
      // A kernel drops a page only once the read of it has ended.
      if (outage.blocks_writes || (grant.is_page_stream && outage.blocks_reads)) {
        grant.revocation_age = {};
        continue;
      }
      if (is_delayed_by_servers) continue;
    }
    const Duration timeout = grant.is_writer_stalled ? kActiveClientTimeout : kEvictionTimeout;
    if (grant.revocation_age == timeout && !is_overdue) {
      LOG(kWarning, "instance_id={} ignores the revocation of {} on inode={}",
          session.instance_id(), pb::Capability_Name(grant.capability), grant.key->inode_id);
    }
    grant.revocation_age += kTickInterval;
    is_overdue |= grant.revocation_age > timeout;
  }
  return is_overdue;
}

bool SessionMonitor::AdvanceKernelCheckTimers(Session& session, StorageOutage outage) {
  // A drop of pages waits for their reads and writebacks.
  const bool is_delayed_by_servers =
      outage.blocks_reads || outage.blocks_writes || session.was_server_overloaded ||
      session.storage_delay == pb::PollSessionRequest::OVERLOADED_NODES;
  if (session.kernel_check_ages.empty() || is_delayed_by_servers) return false;
  if (session.kernel_check_ages.front() == kActiveClientTimeout)
    LOG(kWarning, "instance_id={} does not update its kernel's cache", session.instance_id());
  for (Duration& age : session.kernel_check_ages) age += kTickInterval;
  return session.kernel_check_ages.front() > kActiveClientTimeout;
}

Task<> SessionMonitor::BlocklistInstances(std::vector<InstanceId> instance_ids) {
  std::vector<InstanceId> established_ids;
  for (const InstanceId instance_id : instance_ids) {
    const SessionPointer session = sessions_.FindSession(instance_id);
    if (session == nullptr) continue;
    if (session->is_established) {
      established_ids.push_back(instance_id);
      continue;
    }
    // The client may be healthy and unaware of this session.
    std::ignore = co_await shard_.store.Execute([&](Transaction& transaction) {
      if (session->state != SessionState::kExpired) return Status{};
      return sessions_.RemoveSession(transaction, *session);
    });
  }
  if (established_ids.empty()) co_return;

  // A short timeout lets a later tick omit the clients that have returned during an outage.
  pb::BlocklistRequest request;
  for (const InstanceId id : established_ids) request.add_instance_ids(ToInteger(id));
  const auto response = co_await shard_.map_service.Call(kBlocklist, std::move(request), 2s);
  if (!response) {
    LOG(kWarning, "shard={} cannot blocklist client_count={}: {}", shard_.shard_id,
        established_ids.size(), response.error().message);
    co_return;
  }
  co_await shard_.map_follower.WaitForEpoch(Epoch{response->epoch()});
}

}  // namespace epochfs
