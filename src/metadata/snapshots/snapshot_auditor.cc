#include "metadata/snapshots/snapshot_auditor.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include "base/metrics.h"
#include "base/size.h"
#include "map/health_problem.h"
#include "metadata/peers/cut_methods.h"

namespace epochfs {
namespace {

constexpr Duration kAuditInterval = 10s;
// Without a snapshot, an audit only finds one whose record was lost.
constexpr int kIdleIntervalCount = 6;
constexpr Duration kListTimeout = 3s;

const Gauge kSnapshotCount("epochfs_snapshots", "Snapshots that clients can read.");
const Gauge kRetainedBytes("epochfs_snapshot_retained_bytes",
                           "Logical bytes of file data that only snapshots refer to.");

bool IsAnySpaceFull(const ClusterMap& map) {
  return map.pool(PoolId::kData).is_full() || map.pool(PoolId::kMetadata).is_full() ||
         std::ranges::any_of(map.nodes(), [](const auto& entry) { return entry.second.is_full(); });
}

}  // namespace

Task<> SnapshotAuditor::Run() {
  // The process may go on to serve another shard.
  const absl::Cleanup clear_metrics = [] {
    kSnapshotCount.Set(0);
    kRetainedBytes.Set(0);
  };
  for (uint64_t interval_count = 0;; ++interval_count) {
    co_await shard_.runtime.Sleep(kAuditInterval);
    const bool is_idle = registry_.snapshots().empty() && retained_bytes_.empty();
    if (shard_.feature_level() >= FeatureLevel::kLevel2 &&
        (!is_idle || interval_count % kIdleIntervalCount == 0)) {
      co_await AuditShards();
    }
  }
}

Task<bool> SnapshotAuditor::AuditShards() {
  uint64_t change_count = registry_.change_count();
  const ShardCuts shards =
      co_await CallAllShards(shard_, kListCuts, pb::ListCutsRequest(), kListTimeout);
  for (bool has_stored = true; std::exchange(has_stored, false); ++change_count) {
    std::ignore = co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
      // The responses may be older or newer than a concurrent creation or deletion.
      if (registry_.change_count() != change_count) return {};
      const std::optional<pb::StoredSnapshot> damaged = FindDamagedSnapshot(shards);
      if (!damaged) return {};
      transaction.DeclareDataRemoval();  // Only a listed snapshot can be deleted.
      RETURN_IF_ERROR(transaction.ReserveSpace());
      registry_.StoreSnapshot(transaction, *damaged);
      transaction.OnCommit([&has_stored, name = damaged->snapshot().name()] {
        LOG(kError, "a rollback has damaged snapshot name={:?}", name);
        has_stored = true;
      });
      return {};
    });
  }
  UpdateTotals(shards);
  const bool is_complete =
      std::ranges::all_of(shards, [](const auto& response) { return response.has_value(); });
  has_totals_ |= is_complete;
  co_return is_complete;
}

std::optional<pb::StoredSnapshot> SnapshotAuditor::FindDamagedSnapshot(
    const ShardCuts& shards) const {
  for (uint32_t shard_index = 0; shard_index < shards.size(); ++shard_index) {
    if (!shards[shard_index]) continue;
    absl::flat_hash_set<uint64_t> cut_ids;
    for (const pb::SnapshotCut& cut : shards[shard_index]->cuts()) {
      if (cut.is_deleted()) continue;
      cut_ids.insert(cut.snapshot_id());
      if (registry_.FindSnapshot(cut.snapshot_id()) == nullptr)
        return MakeRecoveredRecord(cut, shards.size());
    }
    for (const auto& [snapshot_id, stored] : registry_.snapshots()) {
      if (stored.snapshot().state() != pb::Snapshot::COMPLETE ||
          shard_index >= stored.snapshot().shard_count() || cut_ids.contains(snapshot_id)) {
        continue;
      }
      pb::StoredSnapshot damaged = stored;
      damaged.mutable_snapshot()->set_state(pb::Snapshot::DAMAGED);
      return damaged;
    }
  }
  return std::nullopt;
}

std::optional<pb::StoredSnapshot> SnapshotAuditor::MakeRecoveredRecord(const pb::SnapshotCut& cut,
                                                                       uint32_t shard_count) const {
  const Result<uint32_t> slot = registry_.ChooseSlot();
  if (!slot) return std::nullopt;
  const bool is_name_taken = std::ranges::any_of(registry_.snapshots(), [&](const auto& entry) {
    return entry.second.snapshot().name() == cut.name();
  });
  pb::StoredSnapshot stored;
  pb::Snapshot& snapshot = *stored.mutable_snapshot();
  snapshot.set_id(cut.snapshot_id());
  snapshot.set_name(is_name_taken ? fmt::format("damaged-{}", cut.snapshot_id()) : cut.name());
  snapshot.set_time_ns(cut.time_ns());
  snapshot.set_state(pb::Snapshot::DAMAGED);
  snapshot.set_slot(*slot);
  snapshot.set_shard_count(shard_count);
  return stored;
}

void SnapshotAuditor::UpdateTotals(const ShardCuts& shards) {
  retained_bytes_.clear();
  total_retained_bytes_ = 0;
  has_unpurged_cut_ = false;
  for (const auto& response : shards) {
    if (!response) continue;
    for (const pb::SnapshotCut& cut : response->cuts()) {
      retained_bytes_[cut.snapshot_id()] += cut.retained_bytes();
      total_retained_bytes_ += cut.retained_bytes();
      has_unpurged_cut_ |= cut.is_deleted();
    }
  }
  kRetainedBytes.Set(static_cast<double>(total_retained_bytes_));
  kSnapshotCount.Set(static_cast<double>(std::ranges::count_if(
      registry_.snapshots(), [](const auto& entry) { return IsListed(entry.second.snapshot()); })));
}

uint64_t SnapshotAuditor::GetRetainedBytes(uint64_t snapshot_id) const {
  const auto position = retained_bytes_.find(snapshot_id);
  return position == retained_bytes_.end() ? 0 : position->second;
}

void SnapshotAuditor::AddProblems(pb::ShardReport& report) const {
  const pb::Snapshot* damaged = nullptr;
  const pb::Snapshot* largest = nullptr;
  for (const auto& [snapshot_id, stored] : registry_.snapshots()) {
    if (!IsListed(stored.snapshot())) continue;
    if (stored.snapshot().state() == pb::Snapshot::DAMAGED) damaged = &stored.snapshot();
    if (largest == nullptr || GetRetainedBytes(snapshot_id) > GetRetainedBytes(largest->id()))
      largest = &stored.snapshot();
  }
  if (damaged != nullptr) {
    *report.add_problems() = MakeHealthWarning(
        pb::HealthProblem::SNAPSHOT_DAMAGED,
        fmt::format("the rollback of a shard has removed a part of snapshot {:?}", damaged->name()),
        "copy what you need from it, and remove it with `epochfs snapshot delete`");
  }
  if (largest == nullptr || total_retained_bytes_ == 0 || !IsAnySpaceFull(shard_.map())) return;
  *report.add_problems() = MakeHealthWarning(
      pb::HealthProblem::SNAPSHOTS_RETAIN_SPACE,
      fmt::format("snapshots retain {} of deleted data; {:?} is the last to have {} of it",
                  FormatSize(total_retained_bytes_), largest->name(),
                  FormatSize(GetRetainedBytes(largest->id()))),
      "see `epochfs snapshot list`, and remove the oldest with `epochfs snapshot delete`");
}

}  // namespace epochfs
