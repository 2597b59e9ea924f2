#include "map/server/failure_detector.h"

#include <algorithm>

#include "map/replica_group.h"

namespace epochfs {
namespace {

// The time that servers get to find a new leader, or to start along with it.
constexpr Duration kDiscoveryGrace = 3s;
constexpr Duration kMinLeaderPause = 1s;
constexpr Duration kStabilityDelay = 1s;
// Extends the heartbeat timeout until another server confirms the silence.
constexpr Duration kUnconfirmedSilenceGrace = 20s;
constexpr int kLateIntervalCount = 2;

constexpr size_t kMinSilentDomainNodeCount = 4;
constexpr Duration kMinDomainSilence = kLateIntervalCount * kMetadataHeartbeatTiming.interval;

constexpr int kHeartbeatsPerAddressCheck = 4;
// If no address has answered for this long, the map servers' own network is at fault.
constexpr Duration kAnswerLifetime = 10s;

constexpr Duration kPeerReportLifetime = 5s;
constexpr Duration kMinPeerReportSpan = 10s;
constexpr int kMinReportingDomainCount = 2;

}  // namespace

void FailureDetector::Tick(Duration sleep_duration) {
  observed_time_ += kTickInterval;
  if (sleep_duration < kMinLeaderPause) return FailNodesOfSilentDomains();
  for (auto& [name, domain] : domains_) domain.heartbeat_time = observed_time_ + kDiscoveryGrace;
  for (auto& [instance_id, server] : servers_) {
    if (!HasTimedOut(server)) {
      server.failure_time = std::max(server.failure_time, observed_time_ + kDiscoveryGrace);
    }
  }
}

void FailureDetector::FailNodesOfSilentDomains() {
  for (auto& [name, domain] : domains_) domain.node_count = domain.silent_node_count = 0;
  for (const auto& [instance_id, server] : servers_) {
    if (!server.is_storage_node()) continue;
    ++server.domain->node_count;
    if (server.is_silence_confirmed) ++server.domain->silent_node_count;
  }
  const auto is_working = [](const auto& entry) {
    return entry.second.node_count > 2 * entry.second.silent_node_count;
  };
  // Otherwise writers would gain nothing, and the cause may be an overload of the whole cluster.
  if (std::cmp_less(std::ranges::count_if(domains_, is_working), kReplicaCount)) return;
  for (auto& [instance_id, server] : servers_) {
    const Domain& domain = *server.domain;
    if (server.is_storage_node() && server.is_silence_confirmed &&
        domain.node_count >= kMinSilentDomainNodeCount &&
        2 * domain.silent_node_count > domain.node_count &&
        IsDomainSilent(domain, kMetadataHeartbeatTiming.timeout)) {
      server.failure_time = std::min(server.failure_time, observed_time_);
    }
  }
}

void FailureDetector::ScheduleDomainProbe(Domain& domain) {
  if (domain.node_count < kMinSilentDomainNodeCount || observed_time_ < domain.next_probe_time ||
      !IsDomainSilent(domain, kMinDomainSilence)) {
    return;
  }
  domain.next_probe_time = observed_time_ + kStorageHeartbeatTiming.interval;
  for (auto& [instance_id, server] : servers_) {
    if (server.domain == &domain) server.next_probe_time = observed_time_;
  }
}

bool FailureDetector::IsDomainSilent(const Domain& domain, Duration min_duration) const {
  return !domain.heartbeat_time || observed_time_ - *domain.heartbeat_time >= min_duration;
}

void FailureDetector::Add(InstanceId instance_id, HeartbeatTiming timing,
                          const std::string& failure_domain) {
  servers_[instance_id] = {.timing = timing,
                           .domain = &domains_[failure_domain],
                           .failure_time = observed_time_ + kDiscoveryGrace + timing.timeout,
                           .next_probe_time = observed_time_ + (kDiscoveryGrace / 2)};
}

void FailureDetector::RecordHeartbeat(InstanceId instance_id, Duration disk_stall_duration) {
  Server& server = servers_.at(instance_id);
  const bool is_new = !server.heartbeat_time && !server.is_inherited;
  if (is_new || observed_time_ >= server.failure_time - kStabilityDelay) {
    server.stable_time = observed_time_ + kStabilityDelay;
  }
  server.heartbeat_time = observed_time_;
  server.domain->heartbeat_time = std::max(server.domain->heartbeat_time, server.heartbeat_time);
  server.was_address_silent_at_heartbeat = server.is_address_silent;
  server.is_silence_confirmed = false;
  server.disk_stall_duration = disk_stall_duration;
  server.failure_time = observed_time_ + server.timing.timeout;
  server.next_probe_time = observed_time_ + kLateIntervalCount * server.timing.interval;
}

void FailureDetector::RecordUnansweredPings(InstanceId instance_id, Duration duration) {
  Server& server = servers_.at(instance_id);
  if (server.heartbeat_time || duration < kLateIntervalCount * server.timing.interval) return;
  if (!server.was_probed) server.next_probe_time = observed_time_;
  if (duration >= server.timing.timeout)
    server.failure_time = std::min(server.failure_time, observed_time_);
}

void FailureDetector::RecordRefusedConnection(InstanceId instance_id) {
  Server& server = servers_.at(instance_id);
  server.failure_time = observed_time_;
  server.is_silence_confirmed = true;
  server.is_address_silent = true;
}

void FailureDetector::RecordAddressCheck(InstanceId instance_id, bool has_answered) {
  Server& server = servers_.at(instance_id);
  server.next_address_check_time =
      observed_time_ + kHeartbeatsPerAddressCheck * server.timing.interval;
  if (has_answered) {
    server.has_ever_answered = true;
    server.is_address_silent = false;
    last_answer_time_ = observed_time_;
  } else if (IsHeartbeatRecent(server)) {
    server.is_address_silent = true;
  }
}

void FailureDetector::ConfirmSilence(InstanceId instance_id) {
  Server& server = servers_.at(instance_id);
  if (!IsHeartbeatRecent(server) || IsDomainSilent(*server.domain, kMinDomainSilence))
    server.is_silence_confirmed = true;
}

void FailureDetector::RecordPeerTimeout(InstanceId instance_id,
                                        const std::string& reporter_failure_domain) {
  auto [entry, is_new] =
      servers_.at(instance_id).reports_by_domain.try_emplace(reporter_failure_domain);
  PeerReports& reports = entry->second;
  if (is_new || observed_time_ - reports.last_time > kPeerReportLifetime) {
    reports.first_time = observed_time_;
  }
  reports.last_time = observed_time_;
}

Liveness FailureDetector::GetLiveness(InstanceId instance_id) const {
  const Server& server = servers_.at(instance_id);
  const auto domain_count = std::ranges::count_if(server.reports_by_domain, [&](const auto& entry) {
    const PeerReports& reports = entry.second;
    return observed_time_ - reports.last_time <= kPeerReportLifetime &&
           reports.last_time - reports.first_time >= kMinPeerReportSpan;
  });
  if (HasTimedOut(server) || IsDiskHung(instance_id) || IsUnreachable(instance_id) ||
      domain_count >= kMinReportingDomainCount) {
    return Liveness::kFailed;
  }
  return IsHeartbeatRecent(server) ? Liveness::kAlive : Liveness::kUnknown;
}

Duration FailureDetector::GetHeartbeatDelay(InstanceId instance_id) const {
  const Server& server = servers_.at(instance_id);
  if (!server.heartbeat_time) return {};
  return std::max(observed_time_ - *server.heartbeat_time - server.timing.interval, 0ns);
}

bool FailureDetector::IsDiskHung(InstanceId instance_id) const {
  const auto entry = servers_.find(instance_id);
  return entry != servers_.end() && !HasTimedOut(entry->second) &&
         entry->second.disk_stall_duration >= kDiskHangTimeout;
}

bool FailureDetector::IsUnreachable(InstanceId instance_id) const {
  const auto entry = servers_.find(instance_id);
  return entry != servers_.end() && entry->second.is_address_silent &&
         !HasTimedOut(entry->second) && last_answer_time_ &&
         observed_time_ - *last_answer_time_ <= kAnswerLifetime;
}

bool FailureDetector::MayHaveExited(InstanceId instance_id) const {
  const auto entry = servers_.find(instance_id);
  return entry != servers_.end() && entry->second.has_ever_answered &&
         entry->second.is_address_silent && !entry->second.was_address_silent_at_heartbeat;
}

bool FailureDetector::IsAddressUnverified(InstanceId instance_id) const {
  const auto entry = servers_.find(instance_id);
  return entry != servers_.end() && !entry->second.has_ever_answered &&
         entry->second.next_address_check_time > 0s;
}

bool FailureDetector::IsStable(InstanceId instance_id) const {
  return GetLiveness(instance_id) == Liveness::kAlive && !IsAddressUnverified(instance_id) &&
         observed_time_ >= servers_.at(instance_id).stable_time;
}

std::vector<InstanceId> FailureDetector::TakeInstancesToProbe() {
  const auto is_due = [this](const Server& server) {
    return observed_time_ >= server.next_probe_time && !HasTimedOut(server);
  };
  for (const auto& [instance_id, server] : servers_) {
    if (is_due(server)) ScheduleDomainProbe(*server.domain);
  }
  std::vector<InstanceId> instance_ids;
  for (auto& [instance_id, server] : servers_) {
    if (is_due(server)) {
      server.next_probe_time = observed_time_ + server.timing.interval;
      server.was_probed = true;
      instance_ids.push_back(instance_id);
    }
  }
  return instance_ids;
}

std::vector<InstanceId> FailureDetector::TakeAddressesToCheck() {
  std::vector<InstanceId> instance_ids;
  for (auto& [instance_id, server] : servers_) {
    if (observed_time_ >= server.next_address_check_time && IsHeartbeatRecent(server)) {
      server.next_address_check_time = Duration::max();
      instance_ids.push_back(instance_id);
    }
  }
  return instance_ids;
}

bool FailureDetector::HasTimedOut(const Server& server) const {
  return observed_time_ >=
         server.failure_time + (server.is_silence_confirmed ? 0s : kUnconfirmedSilenceGrace);
}

bool FailureDetector::IsHeartbeatRecent(const Server& server) const {
  return server.heartbeat_time &&
         observed_time_ - *server.heartbeat_time <= kLateIntervalCount * server.timing.interval;
}

}  // namespace epochfs
