#include "metadata/snapshots/cut_service.h"

#include "metadata/peers/cut_methods.h"
#include "metadata/snapshots/snapshot_records.h"
#include "metadata/versions/preserving_transaction.h"
#include "metadata/versions/retained_segments.h"

namespace epochfs {
namespace {

constexpr Duration kSessionPollInterval = 100ms;
// Covers the commits of a client with tens of thousands of streams.
constexpr Duration kCheckTimeout = 10s;
// Lets the next round arrive after the slowest shard has used all of kSynchronizationTimeout.
constexpr Duration kRoundMargin = 5s;
// Lets the authority receive the cause of a failure before its own timeout.
constexpr Duration kReplyMargin = 1s;

bool HasExclusiveStream(Session& session) {
  return std::ranges::any_of(session.grants.ListWriteGrants(), [](const HeldGrant* grant) {
    return grant->capability == pb::CAPABILITY_EXCLUSIVE_WRITE;
  });
}

void RevokeExclusiveStreams(Session& session) {
  for (HeldGrant* grant : session.grants.ListWriteGrants()) {
    if (grant->capability == pb::CAPABILITY_EXCLUSIVE_WRITE) CapabilityTable::RevokeGrant(*grant);
  }
}

}  // namespace

void CutService::RegisterMethods(const ShardRoutes<CutService>& routes) {
  routes.Add(kSynchronizeWriters, &CutService::SynchronizeWriters);
  routes.Add(kFreezeShard, &CutService::FreezeShard);
  routes.Add(kCutShard, &CutService::CutShard);
  routes.Add(kDeleteCut, &CutService::DeleteCut);
  routes.Add(kListCuts, &CutService::ListCuts);
}

Task<Result<pb::EmptySnapshotResponse>> CutService::SynchronizeWriters(
    CallContext& /*call*/, const pb::SynchronizeWritersRequest& request) {
  const uint64_t snapshot_id = request.snapshot_id();
  if (InstanceId{request.writer_instance_id()} != shard_.rpc.instance_id()) {
    co_return MakeError(ErrorCode::kVersionMismatch, "writer_instance_id={} was replaced by {}",
                        request.writer_instance_id(), shard_.rpc.instance_id());
  }
  CO_RETURN_IF_ERROR(co_await RequireSnapshotSupport(shard_));
  CO_RETURN_IF_ERROR(cuts_.BeginRounds(snapshot_id, kSynchronizationTimeout + kRoundMargin));
  // Each later StreamGrant names the snapshot.
  absl::btree_set<InstanceId> awaited_ids;
  const auto synchronize = [&](SessionPointer session) -> Task<> {
    awaited_ids.insert(session->instance_id());
    co_await SynchronizeSession(session, snapshot_id);
    awaited_ids.erase(session->instance_id());
  };
  TaskScope synchronizations;
  for (const auto& [instance_id, session] : sessions_.sessions())
    synchronizations.Spawn(synchronize(session));
  const auto wait_for_commits = [&]() -> Task<> {
    co_await synchronizations.Join();
    co_await commits_.DrainForSnapshot(snapshot_id);
  };
  const bool is_synchronized = co_await RunUntil(
      wait_for_commits(), shard_.runtime.Sleep(kSynchronizationTimeout - kReplyMargin));
  CO_RETURN_IF_ERROR(CheckRound(snapshot_id, snapshot_id));
  if (!awaited_ids.empty()) {
    co_return MakeError(
        ErrorCode::kBusy,
        "the writes of client {0} are not committed; if it hangs, run `epochfs client evict {0}`",
        *awaited_ids.begin());
  }
  if (!is_synchronized) {
    co_return MakeError(ErrorCode::kBusy,
                        "shard={} is still committing the overwrite of a fragmented file",
                        shard_.shard_id);
  }
  synchronized_snapshot_id_ = snapshot_id;
  shard_.runtime.ReachTracePoint("snapshot.synchronized");
  co_return pb::EmptySnapshotResponse();
}

Task<> CutService::SynchronizeSession(SessionPointer session, uint64_t snapshot_id) {
  pb::Revocation check;
  check.set_check(pb::Revocation::SYNCHRONOUS_COMMITS);
  check.set_inode(ToInteger(MakeInodeId(shard_.shard_id, 0)));  // Names only the shard.
  check.set_pending_snapshot_id(snapshot_id);
  // A new session id discards the queued check. An eviction ends with the recovery of the streams.
  const TimePoint revocation_time = shard_.runtime.GetDeadline(kCheckTimeout);
  const auto wait_until_check_is_obsolete = [&](uint64_t session_id) -> Task<> {
    do {
      co_await shard_.runtime.Sleep(kSessionPollInterval);
      // SessionMonitor then decides whether the client or the servers cause the delay.
      if (shard_.runtime.GetTime() >= revocation_time) RevokeExclusiveStreams(*session);
    } while (session->session_id == session_id && HasExclusiveStream(*session));
  };
  while (HasExclusiveStream(*session)) {
    const std::optional<bool> is_answered =
        co_await RunUntil(checks_.QueryHolder(session->grants, check, TimePoint::max()),
                          wait_until_check_is_obsolete(session->session_id));
    if (is_answered.value_or(false)) co_return;
  }
}

Task<Result<pb::FreezeShardResponse>> CutService::FreezeShard(
    CallContext& /*call*/, const pb::SnapshotIdRequest& request) {
  const uint64_t snapshot_id = request.snapshot_id();
  CO_RETURN_IF_ERROR(CheckRound(snapshot_id, synchronized_snapshot_id_));
  cuts_.Freeze(kMaxFreezeDuration);
  shard_.runtime.ReachTracePoint("snapshot.freezing");
  co_await RunUntil(finish_cross_shard_changes_(), cuts_.WaitUntilFinished(snapshot_id));
  pb::FreezeShardResponse response;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const bool has_used_exclusion, HasUsedExclusion(transaction));
    response.set_may_have_exclusions(has_used_exclusion);
    return {};
  }));
  CO_RETURN_IF_ERROR(CheckRound(snapshot_id, snapshot_id));
  frozen_snapshot_id_ = snapshot_id;
  response.set_shard_count(shard_.map().shard_count());
  shard_.runtime.ReachTracePoint("snapshot.frozen");
  co_return response;
}

Task<Result<pb::EmptySnapshotResponse>> CutService::CutShard(CallContext& /*call*/,
                                                             const pb::CutShardRequest& request) {
  const pb::SnapshotCut& cut = request.cut();
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    transaction.DependOnEarlierWrites();
    if (cuts_.FindLiveCut(cut.snapshot_id()) != nullptr) return {};
    RETURN_IF_ERROR(CheckRound(cut.snapshot_id(), frozen_snapshot_id_));
    RETURN_IF_ERROR(
        AddSnapshotRecord(shard_, transaction, pb::FeedRecord::CUT, cut.snapshot_id(), cut.name()));
    cuts_.AddCut(transaction, cut);
    transaction.OnCommit([this] { shard_.runtime.ReachTracePoint("snapshot.cutting"); });
    return {};
  }));
  shard_.runtime.ReachTracePoint("snapshot.cut");
  co_return pb::EmptySnapshotResponse();
}

Status CutService::CheckRound(uint64_t snapshot_id, uint64_t completed_id) const {
  if (snapshot_id != 0 && snapshot_id == completed_id && snapshot_id == cuts_.pending_snapshot_id())
    return {};
  return MakeError(ErrorCode::kVersionMismatch,
                   "a timeout or a failover has ended the rounds of snapshot_id={}", snapshot_id);
}

Task<Result<pb::EmptySnapshotResponse>> CutService::DeleteCut(
    CallContext& /*call*/, const pb::SnapshotIdRequest& request) {
  cuts_.FinishRounds(request.snapshot_id());  // A delayed CutShard then fails.
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    transaction.DependOnEarlierWrites();
    const pb::SnapshotCut* cut = cuts_.FindLiveCut(request.snapshot_id());
    if (cut == nullptr) return {};
    transaction.DeclareDataRemoval();
    RETURN_IF_ERROR(transaction.ReserveSpace());
    cuts_.MarkDeleted(transaction, *cut);
    return {};
  }));
  shard_.runtime.ReachTracePoint("snapshot.cut_deleted");
  co_return pb::EmptySnapshotResponse();
}

Task<Result<pb::ListCutsResponse>> CutService::ListCuts(CallContext& /*call*/,
                                                        const pb::ListCutsRequest& /*request*/) {
  pb::ListCutsResponse response;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
    transaction.DependOnEarlierWrites();
    response.Clear();
    for (const CutTable::Cuts* cuts : {&cuts_.live_cuts(), &cuts_.deleted_cuts()}) {
      for (const auto& [snapshot_id, cut] : *cuts) *response.add_cuts() = cut;
    }
    return Status{};
  }));
  co_return response;
}

}  // namespace epochfs
