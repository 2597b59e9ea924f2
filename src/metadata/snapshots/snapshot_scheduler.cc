#include "metadata/snapshots/snapshot_scheduler.h"

#include "map/health_problem.h"
#include "metadata/snapshots/snapshot_schedule.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

constexpr Duration kTickInterval = 1s;
// Lets the deletion queues drain, and the map clear a full flag, before the next snapshot expires.
constexpr Duration kSpaceCheckInterval = 15s;

}  // namespace

Task<> SnapshotScheduler::Run() {
  TaskScope creations;
  creations.Spawn(RunCreations());
  while (true) {
    co_await WaitForRules();
    co_await DeleteExpiredSnapshots();
    co_await FreeSpaceIfFull();
    co_await shard_.runtime.Sleep(kTickInterval);
  }
}

Task<> SnapshotScheduler::WaitForRules() {
  while (registry_.settings().schedule().rules().empty()) co_await registry_.WaitForChange();
}

Task<> SnapshotScheduler::RunCreations() {
  Backoff backoff(shard_.runtime, 5s, 1min);
  while (true) {
    co_await WaitForRules();
    const pb::SnapshotSchedule schedule = registry_.settings().schedule();
    Status status;
    for (const pb::SnapshotSchedule::Rule& rule : schedule.rules()) {
      if (status) status = co_await CreateIfDue(rule.interval());
    }
    creation_status_ = status;
    if (status) backoff.Reset();
    co_await shard_.runtime.Sleep(status ? kTickInterval : backoff.TakeNextDelay());
  }
}

Task<Status> SnapshotScheduler::CreateIfDue(const std::string& interval) {
  const std::string name = MakeScheduledName(interval, shard_.runtime.GetWallTimeNs());
  if (std::ranges::count(registry_.settings().last_scheduled_names(), name) > 0 ||
      registry_.FindListedSnapshot(name) != nullptr) {
    co_return {};
  }
  pb::StoredSnapshot stored;
  stored.mutable_snapshot()->set_name(name);
  stored.mutable_snapshot()->set_schedule_interval(interval);
  CO_RETURN_IF_ERROR(co_await lifecycle_.CreateSnapshot(std::move(stored)));
  co_return {};
}

std::vector<pb::Snapshot> SnapshotScheduler::ListScheduledSnapshots(
    const std::string& interval) const {
  std::vector<pb::Snapshot> snapshots;
  for (const auto& [snapshot_id, stored] : registry_.snapshots()) {
    if (IsListed(stored.snapshot()) && stored.snapshot().schedule_interval() == interval)
      snapshots.push_back(stored.snapshot());
  }
  return snapshots;
}

Task<> SnapshotScheduler::DeleteExpiredSnapshots() {
  std::vector<std::string> names;
  for (const pb::SnapshotSchedule::Rule& rule : registry_.settings().schedule().rules()) {
    const std::vector<pb::Snapshot> snapshots = ListScheduledSnapshots(rule.interval());
    for (size_t index = 0; index + rule.retention_count() < snapshots.size(); ++index)
      names.push_back(snapshots[index].name());
  }
  TaskScope deletions;
  for (std::string& name : names)
    deletions.Spawn(DeleteSnapshot(std::move(name), "the schedule keeps only newer ones"));
  co_await deletions.Join();
}

std::vector<uint64_t> SnapshotScheduler::ListExpirableIds() const {
  std::vector<uint64_t> snapshot_ids;
  for (const pb::SnapshotSchedule::Rule& rule : registry_.settings().schedule().rules()) {
    for (const pb::Snapshot& snapshot : ListScheduledSnapshots(rule.interval()))
      snapshot_ids.push_back(snapshot.id());
  }
  std::ranges::sort(snapshot_ids);
  return snapshot_ids;
}

Task<> SnapshotScheduler::FreeSpaceIfFull() {
  const ClusterMap& map = shard_.map();
  const auto should_free_space = [&] {
    return registry_.settings().schedule().should_expire_on_full_pool() &&
           (map.pool(PoolId::kData).is_full() || map.pool(PoolId::kMetadata).is_full());
  };
  const TimePoint start_time = shard_.runtime.GetTime();
  if (!should_free_space() || start_time < next_space_check_time_) co_return;
  const bool has_all_shards = co_await auditor_.AuditShards();
  next_space_check_time_ = shard_.runtime.GetDeadline(kSpaceCheckInterval);
  const std::vector<uint64_t> expirable_ids = ListExpirableIds();
  // An unfinished deletion may free enough.
  if (!has_all_shards || auditor_.has_unpurged_cut() || expirable_ids.empty()) co_return;
  const auto snapshot_id = co_await expiry_planner_.ChooseSnapshot(expirable_ids);
  // The shards spend at most half of their time on estimates.
  next_space_check_time_ = shard_.runtime.GetDeadline(
      std::max(kSpaceCheckInterval, shard_.runtime.GetTime() - start_time));
  // An administrator may have deleted a snapshot, or changed the schedule.
  if (!snapshot_id || !should_free_space() ||
      !std::ranges::includes(ListExpirableIds(), expirable_ids))
    co_return;
  co_await DeleteSnapshot(registry_.FindSnapshot(*snapshot_id)->snapshot().name(),
                          "a pool is full");
}

Task<> SnapshotScheduler::DeleteSnapshot(std::string name, std::string_view reason) {
  LOG(kInfo, "deleting snapshot name={:?}, because {}", name, reason);
  if (const Status status = co_await lifecycle_.DeleteSnapshot(name, /*request_token=*/0); !status)
    LOG(kWarning, "cannot delete snapshot name={:?}: {}", name, status.error().message);
}

void SnapshotScheduler::AddProblems(pb::ShardReport& report) const {
  if (creation_status_ || registry_.settings().schedule().rules().empty()) return;
  *report.add_problems() = MakeHealthWarning(
      pb::HealthProblem::SNAPSHOT_FAILED,
      fmt::format("a scheduled snapshot is overdue: {}", creation_status_.error().message),
      "resolve the other problems that `epochfs status` shows; the snapshot is then retried");
}

}  // namespace epochfs
