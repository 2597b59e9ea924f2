#include "map/server/mirror_writer.h"

#include <fmt/format.h>

#include "map/map_methods.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

constexpr size_t kMirrorCount = 5;
constexpr Duration kMirrorTimeout = 500ms;
// How long a node counts as failing after a put has failed or exceeded kMirrorTimeout.
constexpr Duration kFailureRetention = 1min;
constexpr Duration kMinReplacementInterval = 100ms;
constexpr Duration kMaxRetryDelay = 1s;

using DomainSet = absl::btree_set<std::string_view>;

}  // namespace

void MirrorWriter::RequireVerification(const ClusterMap& map, std::span<const NodeId> node_ids) {
  for (const NodeId node_id : node_ids) {
    if (const pb::NodeInfo* node = map.FindNode(node_id); node != nullptr)
      awaited_nodes_[node_id] = node->failure_domain();
  }
}

bool MirrorWriter::IsVerified() const {
  DomainSet domains;
  for (const auto& [node_id, domain] : awaited_nodes_) domains.insert(domain);
  return domains.size() < kReplicaCount;
}

bool MirrorWriter::AreCopiesSpread(uint64_t commit_number) const {
  DomainSet working_domains;
  DomainSet current_domains;
  for (const Candidate& candidate : candidates_) {
    if (!IsFailing(candidate)) working_domains.insert(candidate.failure_domain);
    const auto entry = targets_.find(candidate.instance_id);
    if (entry == targets_.end()) continue;
    const Target& target = entry->second;
    if (std::max(target.commit_number, target.missed_commit_number) >= commit_number)
      current_domains.insert(candidate.failure_domain);
    if (current_domains.size() == kReplicaCount) return true;
  }
  return current_domains.size() >= working_domains.size();
}

// Prefers distinct failure domains, then low node ids, so that the choice rarely changes.
void MirrorWriter::ListCandidates(const ClusterMap& map) {
  candidates_.clear();
  std::vector<Candidate> others;
  DomainSet domains;
  for (const auto& [node_id, node] : map.nodes()) {
    if (!node.is_up()) continue;
    (domains.insert(node.failure_domain()).second ? candidates_ : others)
        .emplace_back(node_id, InstanceId{node.instance_id()}, node.name(), node.failure_domain(),
                      node.address(),
                      node.starts().empty() ? pb::NodeStart() : *node.starts().rbegin());
  }
  std::ranges::move(others, std::back_inserter(candidates_));
}

TimePoint MirrorWriter::GetFailureExpiry(const Candidate& candidate) const {
  const auto entry = failure_expiries_.find(candidate.name);
  const bool has_failed =
      entry != failure_expiries_.end() && entry->second.first == candidate.instance_id;
  return has_failed ? entry->second.second : TimePoint::min();
}

bool MirrorWriter::IsFailing(const Candidate& candidate) const {
  return GetFailureExpiry(candidate) > rpc_.runtime().GetTime();
}

void MirrorWriter::RecordFailure(const Candidate& candidate) {
  failure_expiries_[candidate.name] = {candidate.instance_id,
                                       rpc_.runtime().GetDeadline(kFailureRetention)};
  has_new_failure_ = true;
  failure_recorded_.NotifyAll();
}

// A failing node among the first five stays a target, because it may hold the only evidence of a
// rollback. The spares are the other nodes whose last failure is the oldest, but first a working
// one of each failure domain that has no working mirror.
void MirrorWriter::ChooseTargets() {
  std::vector<const Candidate*> chosen;
  size_t target_count = kMirrorCount;
  for (const Candidate& candidate : candidates_) {
    if (chosen.size() < kMirrorCount && IsFailing(candidate)) ++target_count;
    chosen.push_back(&candidate);
  }
  if (chosen.size() > target_count) {
    if (target_count > kMirrorCount) {
      std::ranges::sort(
          chosen.begin() + kMirrorCount, chosen.end(), {},
          [this](const Candidate* spare) { return std::pair(GetFailureExpiry(*spare), spare); });
      DomainSet domains;
      auto next_spare = chosen.begin() + kMirrorCount;
      for (auto entry = chosen.begin(); entry != chosen.end(); ++entry) {
        if (IsFailing(**entry) || !domains.insert((*entry)->failure_domain).second) continue;
        if (entry >= next_spare) std::rotate(next_spare++, entry, entry + 1);
      }
    }
    chosen.resize(target_count);
  }
  for (const Candidate& candidate : candidates_) {
    if (awaited_nodes_.contains(candidate.node_id) && !IsVerified()) chosen.push_back(&candidate);
  }
  std::erase_if(targets_, [&](const auto& entry) {
    return std::ranges::count(chosen, entry.first, &Candidate::instance_id) == 0;
  });
  for (const Candidate* candidate : chosen) {
    Target& target = targets_[candidate->instance_id];
    if (target.sender.empty()) target.sender.Spawn(RunSender(*candidate, target));
  }
}

Task<> MirrorWriter::ReplaceFailingTargets() {
  while (true) {
    while (!std::exchange(has_new_failure_, false)) co_await failure_recorded_.Wait();
    ChooseTargets();
    co_await rpc_.runtime().Sleep(kMinReplacementInterval);
  }
}

void MirrorWriter::Update(const ClusterMap& map, const BackupRecordSet& changed_records) {
  if (changed_records.lineage()) records_.set_lineage(*changed_records.lineage());
  records_.RaiseFeatureLevel(changed_records.feature_level());
  for (const auto& [key, record] : changed_records.records()) {
    records_.Add(key, record.version(), record.value());
    for (auto& [instance_id, target] : targets_) target.is_current = false;
    records_changed_.NotifyAll();
  }
  absl::erase_if(awaited_nodes_, [&](const auto& entry) {
    const pb::NodeInfo* node = map.FindNode(entry.first);
    return node == nullptr || node->is_lost();
  });
  ListCandidates(map);
  ChooseTargets();
  if (replacement_task_.empty()) replacement_task_.Spawn(ReplaceFailingTargets());
}

Task<Status> MirrorWriter::WaitForVerification(Duration timeout) {
  const TimePoint deadline = rpc_.runtime().GetDeadline(timeout);
  while (!IsVerified()) {
    if (timeout > 0s && co_await rpc_.runtime().WaitUntil(put_finished_, deadline)) continue;
    co_return MakeError(ErrorCode::kUnavailable,
                        "{} storage nodes with a copy of the map have not verified the leader",
                        awaited_nodes_.size());
  }
  co_return {};
}

std::vector<NodeId> MirrorWriter::ListWorkingMirrors() const {
  std::vector<NodeId> node_ids;
  DomainSet domains;
  for (const Candidate& candidate : candidates_) {
    const auto entry = targets_.find(candidate.instance_id);
    if (entry == targets_.end() || !entry->second.has_accepted_put) continue;
    node_ids.push_back(candidate.node_id);
    domains.insert(candidate.failure_domain);
  }
  if (!IsVerified() || domains.size() < kReplicaCount) node_ids.clear();
  return node_ids;
}

Task<> MirrorWriter::WaitUntilMirrored() {
  const auto should_wait = [this] {
    size_t current_count = 0;
    bool is_put_running = false;
    for (const auto& [instance_id, target] : targets_) {
      current_count += target.is_current ? 1 : 0;
      is_put_running |= !target.is_current && target.put_status.has_value();
    }
    return is_put_running &&
           (current_count < kReplicaCount || !AreCopiesSpread(records_.GetCommitNumber()));
  };
  const TimePoint deadline = rpc_.runtime().GetTime() + kMirrorTimeout;
  while (should_wait()) {
    if (co_await rpc_.runtime().WaitUntil(put_finished_, deadline)) continue;
    for (const Candidate& candidate : candidates_) {
      const auto entry = targets_.find(candidate.instance_id);
      if (entry != targets_.end() && !entry->second.is_current) RecordFailure(candidate);
    }
    break;
  }
}

Task<Status> MirrorWriter::WaitForCopies(uint64_t commit_number, Duration timeout) {
  const auto count_copies = [&]() -> size_t {
    const size_t working_count = std::ranges::count_if(
        candidates_, [this](const Candidate& candidate) { return !IsFailing(candidate); });
    return std::ranges::count_if(targets_, [&](const auto& entry) {
      const Target& target = entry.second;
      return target.commit_number >= commit_number ||
             (working_count < kReplicaCount && target.missed_commit_number >= commit_number);
    });
  };
  const TimePoint deadline = rpc_.runtime().GetDeadline(timeout);
  while (count_copies() < kReplicaCount || !AreCopiesSpread(commit_number)) {
    if (timeout > 0s && co_await rpc_.runtime().WaitUntil(put_finished_, deadline)) continue;
    co_return MakeError(ErrorCode::kUnavailable,
                        "{} storage nodes have a copy of commit_number={}; {} in distinct failure "
                        "domains are needed",
                        count_copies(), commit_number, kReplicaCount);
  }
  co_return {};
}

std::vector<pb::HealthProblem> MirrorWriter::FindProblems(const ClusterMap& map) const {
  std::vector<pb::HealthProblem> problems;
  std::vector<std::string_view> down_names;
  DomainSet down_domains;
  for (const auto& [node_id, domain] : awaited_nodes_) {
    const pb::NodeInfo* node = map.FindNode(node_id);
    if (node == nullptr || node->is_up()) continue;
    down_names.push_back(node->name());
    down_domains.insert(domain);
  }
  if (down_domains.size() >= kReplicaCount) {
    problems.push_back(MakeHealthWarning(
        pb::HealthProblem::NODE_DOWN,
        fmt::format("the storage nodes {} have the latest copies of the map, so shards wait",
                    fmt::join(down_names, ", ")),
        "start those of all but two failure domains, or if a disk is gone: `epochfs node lost "
        "NAME`"));
  }
  for (const Candidate& candidate : candidates_) {
    const auto entry = targets_.find(candidate.instance_id);
    if (entry == targets_.end()) continue;
    const Status& status = entry->second.put_status;
    if (!HasErrorCode(status, ErrorCode::kNoSpace) && !HasErrorCode(status, ErrorCode::kIo))
      continue;
    problems.push_back(
        MakeHealthWarning(pb::HealthProblem::NODE_FULL,
                          fmt::format("storage node {} cannot write its copy of the map: {}",
                                      candidate.name, status.error().message),
                          "free space on its disk; shards may wait until three nodes have a copy"));
  }
  return problems;
}

Task<> MirrorWriter::RunSender(Candidate candidate, Target& target) {
  Runtime& runtime = rpc_.runtime();
  Backoff backoff(runtime, 20ms, kMaxRetryDelay);
  while (true) {
    BackupRecordSet missing;
    missing.RaiseFeatureLevel(records_.feature_level());
    if (records_.lineage()) missing.set_lineage(*records_.lineage());
    for (const auto& [key, record] : records_.records()) {
      if (target.stored_versions[key] < record.version())
        missing.Add(key, record.version(), record.value());
    }
    target.is_current = missing.records().empty();
    if (target.is_current) {
      co_await records_changed_.Wait();
      continue;
    }
    pb::BackupRecords request = missing.ToMessage();
    *request.mutable_node_start() = candidate.start;
    const auto response = co_await rpc_.Call(kPutBackupRecords, candidate.address, request);
    target.put_status = response ? Status() : std::unexpected(response.error());
    if (!response && response.error().code != ErrorCode::kStale) RecordFailure(candidate);
    target.has_accepted_put = response || response.error().code == ErrorCode::kNoSpace;
    if (target.has_accepted_put) awaited_nodes_.erase(candidate.node_id);
    put_finished_.NotifyAll();
    if (response) {
      for (const auto& [key, record] : missing.records())
        target.stored_versions[key] = record.version();
      target.commit_number = missing.GetCommitNumber();
      backoff.Reset();
    } else if (response.error().code == ErrorCode::kNoSpace) {
      target.missed_commit_number = missing.GetCommitNumber();
      if (target.missed_commit_number == records_.GetCommitNumber())
        co_await runtime.WaitUntil(records_changed_, runtime.GetDeadline(kMaxRetryDelay));
    } else {
      if (response.error().code == ErrorCode::kStale) report_rollback_(response.error().message);
      co_await backoff.Wait();
    }
  }
}

}  // namespace epochfs
