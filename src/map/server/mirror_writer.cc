#include "map/server/mirror_writer.h"

#include <absl/container/btree_set.h>

#include "map/map_methods.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

constexpr size_t kMirrorCount = 5;
constexpr Duration kMirrorTimeout = 500ms;

// Prefers distinct failure domains, then low node ids, so that the choice rarely changes.
absl::btree_map<InstanceId, Address> ChooseMirrors(const ClusterMap& map) {
  absl::btree_map<InstanceId, Address> mirrors;
  absl::btree_set<std::string> domains;
  for (const bool requires_new_domain : {true, false}) {
    for (const auto& [node_id, node] : map.nodes()) {
      if (mirrors.size() == kMirrorCount) return mirrors;
      if (node.is_up() && (domains.insert(node.failure_domain()).second || !requires_new_domain)) {
        mirrors.emplace(InstanceId{node.instance_id()}, node.address());
      }
    }
  }
  return mirrors;
}

}  // namespace

void MirrorWriter::Update(const ClusterMap& map, const BackupRecordSet& changed_records) {
  if (changed_records.lineage()) records_.set_lineage(*changed_records.lineage());
  for (const auto& [key, record] : changed_records.records()) {
    records_.Add(key, record.version(), record.value());
    for (auto& [instance_id, target] : targets_) target.is_current = false;
    records_changed_.NotifyAll();
  }
  const absl::btree_map<InstanceId, Address> mirrors = ChooseMirrors(map);
  std::erase_if(targets_, [&](const auto& entry) { return !mirrors.contains(entry.first); });
  for (const auto& [instance_id, address] : mirrors) {
    Target& target = targets_[instance_id];
    if (target.sender.empty()) target.sender.Spawn(RunSender(address, target));
  }
}

Task<> MirrorWriter::WaitUntilMirrored() {
  const auto should_wait = [this] {
    size_t current_count = 0;
    bool is_put_running = false;
    for (const auto& [instance_id, target] : targets_) {
      current_count += target.is_current ? 1 : 0;
      is_put_running |= !target.is_current && !target.has_failed;
    }
    return current_count < kReplicaCount && is_put_running;
  };
  const TimePoint deadline = rpc_.runtime().GetTime() + kMirrorTimeout;
  while (should_wait()) {
    if (!co_await rpc_.runtime().WaitUntil(put_finished_, deadline)) break;
  }
}

Task<Status> MirrorWriter::WaitForCopies(uint64_t commit_number, Duration timeout) {
  const auto count_copies = [&]() -> size_t {
    return std::ranges::count_if(
        targets_, [&](const auto& entry) { return entry.second.commit_number >= commit_number; });
  };
  const TimePoint deadline = rpc_.runtime().GetDeadline(timeout);
  while (count_copies() < kReplicaCount) {
    if (timeout > 0s && co_await rpc_.runtime().WaitUntil(put_finished_, deadline)) continue;
    co_return MakeError(ErrorCode::kUnavailable,
                        "{} storage nodes have a copy of commit_number={}; {} are needed",
                        count_copies(), commit_number, kReplicaCount);
  }
  co_return {};
}

Task<> MirrorWriter::RunSender(Address address, Target& target) {
  Backoff backoff(rpc_.runtime(), 20ms, 1s);
  while (true) {
    BackupRecordSet missing;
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
    const auto response = co_await rpc_.Call(kPutBackupRecords, address, missing.ToMessage());
    target.has_failed = !response;
    put_finished_.NotifyAll();
    if (response) {
      for (const auto& [key, record] : missing.records())
        target.stored_versions[key] = record.version();
      target.commit_number = missing.GetCommitNumber();
      backoff.Reset();
    } else {
      if (response.error().code == ErrorCode::kStale) report_rollback_(response.error().message);
      co_await backoff.Wait();
    }
  }
}

}  // namespace epochfs
