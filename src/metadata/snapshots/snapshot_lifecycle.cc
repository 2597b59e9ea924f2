#include "metadata/snapshots/snapshot_lifecycle.h"

#include "base/metrics.h"
#include "metadata/peers/cut_methods.h"
#include "metadata/snapshots/cut_rounds.h"
#include "metadata/snapshots/snapshot_records.h"
#include "metadata/snapshots/snapshot_schedule.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

// No attempt starts later than this after the first.
constexpr Duration kCreationTimeout = 45s;
// Also covers a client's clock that runs slower than this server's.
constexpr Duration kLeaseWaitDuration = kSnapshotListLease + 100ms;
constexpr int kMaxDeletionTokenCount = 64;

const LatencyHistogram kCreationLatency("epochfs_snapshot_creation_seconds",
                                        "Duration of the attempts that created a snapshot.");
const Counter kFailedAttemptCount("epochfs_snapshot_failed_attempts_total",
                                  "Attempts to create a snapshot that were abandoned.");

std::unexpected<Error> MakeNameConflictError(std::string_view name) {
  return MakeError(ErrorCode::kAlreadyExists, "snapshot name={:?} already exists", name);
}

}  // namespace

void SnapshotLifecycle::Start() {
  std::vector<uint64_t> unlisted_ids;
  for (const auto& [snapshot_id, stored] : registry_.snapshots()) {
    if (!IsListed(stored.snapshot())) unlisted_ids.push_back(snapshot_id);
    if (stored.snapshot().state() == pb::Snapshot::PENDING) failed_snapshot_id_ = snapshot_id;
  }
  for (const uint64_t snapshot_id : unlisted_ids) tasks_.Spawn(RunDeletion(snapshot_id));
}

Task<Result<pb::Snapshot>> SnapshotLifecycle::CreateSnapshot(pb::StoredSnapshot stored) {
  const std::string name = stored.snapshot().name();
  const auto [position, is_new] = creations_.try_emplace(name, std::make_shared<Creation>());
  const std::shared_ptr<Creation> creation = position->second;
  if (is_new) {
    creation->request_token = stored.request_token();
    tasks_.Spawn([this, creation, name, stored]() -> Task<> {
      creation->result = co_await RunCreation(stored);
      creations_.erase(name);
      creation->finished.Set();
    });
  }
  if (creation->request_token != stored.request_token()) co_return MakeNameConflictError(name);
  co_await creation->finished.Wait();
  co_return creation->result;
}

Task<Result<pb::Snapshot>> SnapshotLifecycle::RunCreation(pb::StoredSnapshot stored) {
  CO_RETURN_IF_ERROR(co_await RequireSnapshotSupport(shard_));
  Runtime& runtime = shard_.runtime;
  const TimePoint deadline = runtime.GetDeadline(kCreationTimeout);
  const std::string name = stored.snapshot().name();
  std::optional<pb::StoredSnapshot> existing;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
    transaction.DependOnEarlierWrites();
    if (const pb::StoredSnapshot* listed = registry_.FindListedSnapshot(name)) existing = *listed;
    return Status{};
  }));
  if (existing && existing->request_token() == stored.request_token())
    co_return existing->snapshot();
  if (existing) co_return MakeNameConflictError(name);

  const Semaphore::Permit permit = co_await creation_mutex_.Acquire();
  std::string cause = "a shard is unavailable";
  // That removal needs every shard, so an unavailable one does not disturb the others again.
  for (Backoff backoff(runtime, 100ms, 10s);
       co_await RunUntil(WaitUntilRemoved(failed_snapshot_id_),
                         runtime.Sleep(std::max<Duration>(deadline - runtime.GetTime(), 1s)));
       co_await backoff.Wait()) {
    const TimePoint start_time = runtime.GetTime();
    CO_RETURN_IF_ERROR(co_await AddPendingSnapshot(stored));
    const Status status = co_await CompleteSnapshot(stored);
    if (status) {
      kCreationLatency.Observe(runtime.GetTime() - start_time);
      co_return stored.snapshot();
    }
    runtime.ReachTracePoint("snapshot.attempt_failed");
    kFailedAttemptCount.Increment();
    cause = status.error().message;
    LOG(kWarning, "an attempt to create snapshot name={:?} failed: {}", name, cause);
    failed_snapshot_id_ = stored.snapshot().id();
    tasks_.Spawn(RunDeletion(failed_snapshot_id_));
    if (status.error().code == ErrorCode::kNoSpace) co_return std::unexpected(status.error());
    if (runtime.GetTime() >= deadline) break;
  }
  co_return MakeError(ErrorCode::kBusy, "cannot create snapshot name={:?}: {}", name, cause);
}

Task<Status> SnapshotLifecycle::AddPendingSnapshot(pb::StoredSnapshot& stored) {
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(transaction.ReserveSpace());
    ASSIGN_OR_RETURN(const uint32_t slot, registry_.ChooseSlot());
    pb::Snapshot& snapshot = *stored.mutable_snapshot();
    snapshot.set_id(transaction.AllocateId());
    snapshot.set_slot(slot);
    snapshot.set_state(pb::Snapshot::PENDING);
    snapshot.set_time_ns(shard_.clock.GenerateTimestamp());
    registry_.StoreSnapshot(transaction, stored);
    return {};
  }));
  shard_.runtime.ReachTracePoint("snapshot.pending");
  co_return {};
}

Task<Status> SnapshotLifecycle::CompleteSnapshot(pb::StoredSnapshot& stored) {
  pb::Snapshot& snapshot = *stored.mutable_snapshot();
  CO_RETURN_IF_ERROR(co_await RunCutRounds(shard_, snapshot));
  snapshot.set_state(pb::Snapshot::COMPLETE);
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(AddSnapshotRecord(shard_, transaction, pb::FeedRecord::COMPLETE, snapshot.id(),
                                      snapshot.name()));
    registry_.StoreSnapshot(transaction, stored);
    if (!snapshot.schedule_interval().empty())
      registry_.StoreSettings(transaction, RecordScheduledSnapshot(registry_.settings(), snapshot));
    return {};
  }));
  shard_.runtime.ReachTracePoint("snapshot.completed");
  LOG(kInfo, "created snapshot name={:?} with snapshot_id={}", snapshot.name(), snapshot.id());
  co_return {};
}

Task<> SnapshotLifecycle::WaitUntilRemoved(uint64_t snapshot_id) {
  while (registry_.FindSnapshot(snapshot_id) != nullptr) co_await registry_.WaitForChange();
}

Task<Status> SnapshotLifecycle::DeleteSnapshot(std::string name, uint64_t request_token) {
  uint64_t snapshot_id = 0;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    transaction.DependOnEarlierWrites();
    pb::SnapshotSettings settings = registry_.settings();
    auto& tokens = *settings.mutable_recent_deletion_tokens();
    if (std::ranges::count(tokens, request_token) > 0) return {};
    const pb::StoredSnapshot* stored = registry_.FindListedSnapshot(name);
    if (stored == nullptr)
      return MakeError(ErrorCode::kNotFound, "snapshot name={:?} does not exist", name);
    snapshot_id = stored->snapshot().id();
    RETURN_IF_ERROR(MarkDeleting(transaction, *stored));
    if (request_token != 0) {
      if (tokens.size() == kMaxDeletionTokenCount) tokens.erase(tokens.begin());
      tokens.Add(request_token);
      registry_.StoreSettings(transaction, std::move(settings));
    }
    transaction.OnCommit([this, snapshot_id] { tasks_.Spawn(RunDeletion(snapshot_id)); });
    return {};
  }));
  shard_.runtime.ReachTracePoint("snapshot.unlisted");
  co_await shard_.runtime.Sleep(kLeaseWaitDuration);
  // No client reads it any more, so an unavailable shard need not delay the caller.
  co_await RunUntil(WaitUntilRemoved(snapshot_id), shard_.runtime.Sleep(2s));
  co_return {};
}

Status SnapshotLifecycle::MarkDeleting(Transaction& transaction, pb::StoredSnapshot stored) {
  pb::Snapshot& snapshot = *stored.mutable_snapshot();
  transaction.DeclareDataRemoval();
  RETURN_IF_ERROR(AddSnapshotRecord(shard_, transaction, pb::FeedRecord::DELETED, snapshot.id(),
                                    snapshot.name()));
  snapshot.set_state(pb::Snapshot::DELETING);
  registry_.StoreSnapshot(transaction, std::move(stored));
  return {};
}

Task<> SnapshotLifecycle::RunDeletion(uint64_t snapshot_id) {
  for (Backoff backoff(shard_.runtime, 1s, 1min);; co_await backoff.Wait()) {
    const Status status = co_await TryDeletion(snapshot_id);
    if (status) co_return;
    LOG(kWarning, "will retry the deletion of snapshot_id={}: {}", snapshot_id,
        status.error().message);
  }
}

Task<Status> SnapshotLifecycle::TryDeletion(uint64_t snapshot_id) {
  bool was_pending = false;
  // No cut is deleted before the decision is durable.
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    transaction.DependOnEarlierWrites();
    const pb::StoredSnapshot& stored = *registry_.FindSnapshot(snapshot_id);
    was_pending = stored.snapshot().state() == pb::Snapshot::PENDING;
    return was_pending ? MarkDeleting(transaction, stored) : Status{};
  }));
  if (!was_pending) co_await shard_.runtime.Sleep(kLeaseWaitDuration);
  pb::SnapshotIdRequest request;
  request.set_snapshot_id(snapshot_id);
  for (const auto& response : co_await CallAllShards(shard_, kDeleteCut, request))
    CO_RETURN_IF_ERROR(response);
  shard_.runtime.ReachTracePoint("snapshot.all_cuts_deleted");
  co_return co_await shard_.store.Execute([&](Transaction& transaction) {
    registry_.RemoveSnapshot(transaction, snapshot_id);
    return Status{};
  });
}

}  // namespace epochfs
