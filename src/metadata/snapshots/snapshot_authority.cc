#include "metadata/snapshots/snapshot_authority.h"

#include <absl/strings/ascii.h>

#include "metadata/peers/cut_methods.h"
#include "metadata/snapshots/snapshot_schedule.h"
#include "protocol/inspection_methods.h"
#include "protocol/limits.h"
#include "protocol/snapshot_methods.h"

namespace epochfs {
namespace {

Status ValidateSnapshotName(std::string_view name) {
  RETURN_IF_ERROR(ValidateName(name));
  if (std::ranges::none_of(name, absl::ascii_iscntrl)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "name={:?} has a control character", name);
}

}  // namespace

void SnapshotAuthority::RegisterMethods(const ShardRoutes<SnapshotAuthority>& routes) {
  routes.Add(kCreateSnapshot, &SnapshotAuthority::CreateSnapshot);
  routes.Add(kDeleteSnapshot, &SnapshotAuthority::DeleteSnapshot);
  routes.Add(kSetSnapshotSchedule, &SnapshotAuthority::SetSchedule);
  routes.Add(kListSnapshots, &SnapshotAuthority::ListSnapshots);
  routes.Add(kGetSnapshotTotals, &SnapshotAuthority::GetTotals);
  routes.Add(kFindSnapshots, &SnapshotAuthority::FindSnapshots);
  routes.Add(kGetSnapshotState, &SnapshotAuthority::GetSnapshotState);
}

Task<Status> SnapshotAuthority::Start() {
  if (shard_.shard_id != kSnapshotAuthorityShard) co_return {};
  CO_RETURN_IF_ERROR(co_await registry_.Load(shard_.store));
  lifecycle_.Start();
  tasks_.Spawn(auditor_.Run());
  tasks_.Spawn(scheduler_.Run());
  co_return {};
}

void SnapshotAuthority::AddProblems(pb::ShardReport& report) const {
  auditor_.AddProblems(report);
  scheduler_.AddProblems(report);
}

Status SnapshotAuthority::CheckIsAuthority() const {
  if (shard_.shard_id == kSnapshotAuthorityShard) return {};
  return MakeError(ErrorCode::kInvalidArgument, "shard={} is not the snapshot authority",
                   shard_.shard_id);
}

Task<Result<pb::CreateSnapshotResponse>> SnapshotAuthority::CreateSnapshot(
    CallContext& /*call*/, const pb::CreateSnapshotRequest& request) {
  CO_RETURN_IF_ERROR(CheckIsAuthority());
  CO_RETURN_IF_ERROR(ValidateSnapshotName(request.name()));
  pb::StoredSnapshot stored;
  stored.mutable_snapshot()->set_name(request.name());
  // A request without a token is the retry of no other.
  stored.set_request_token(request.request_token() != 0 ? request.request_token()
                                                        : shard_.runtime.GetRandom(UINT64_MAX) + 1);
  pb::CreateSnapshotResponse response;
  CO_ASSIGN_OR_RETURN(*response.mutable_snapshot(),
                      co_await lifecycle_.CreateSnapshot(std::move(stored)));
  co_return response;
}

Task<Result<pb::EmptySnapshotResponse>> SnapshotAuthority::DeleteSnapshot(
    CallContext& /*call*/, const pb::DeleteSnapshotRequest& request) {
  CO_RETURN_IF_ERROR(CheckIsAuthority());
  CO_RETURN_IF_ERROR(co_await lifecycle_.DeleteSnapshot(request.name(), request.request_token()));
  co_return pb::EmptySnapshotResponse();
}

Task<Result<pb::EmptySnapshotResponse>> SnapshotAuthority::SetSchedule(
    CallContext& /*call*/, const pb::SetSnapshotScheduleRequest& request) {
  CO_RETURN_IF_ERROR(CheckIsAuthority());
  CO_RETURN_IF_ERROR(ValidateSchedule(request.schedule()));
  CO_RETURN_IF_ERROR(co_await RequireSnapshotSupport(shard_));
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(transaction.ReserveOverwriteSpace());  // A shorter schedule frees a full pool.
    pb::SnapshotSettings settings = registry_.settings();
    *settings.mutable_schedule() = request.schedule();
    registry_.StoreSettings(transaction, std::move(settings));
    return {};
  }));
  co_return pb::EmptySnapshotResponse();
}

Task<Result<pb::ListSnapshotsResponse>> SnapshotAuthority::ListSnapshots(
    CallContext& /*call*/, const pb::ListSnapshotsRequest& /*request*/) {
  CO_RETURN_IF_ERROR(CheckIsAuthority());
  pb::ListSnapshotsResponse response;
  response.set_has_all_retained_bytes(shard_.feature_level() < FeatureLevel::kLevel2 ||
                                      co_await auditor_.AuditShards());
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
    transaction.DependOnEarlierWrites();
    *response.mutable_schedule() = registry_.settings().schedule();
    response.clear_snapshots();
    for (const auto& [snapshot_id, stored] : registry_.snapshots()) {
      pb::Snapshot& snapshot = *response.add_snapshots() = stored.snapshot();
      snapshot.set_retained_bytes(auditor_.GetRetainedBytes(snapshot_id));
    }
    return Status{};
  }));
  co_return response;
}

Task<Result<pb::SnapshotTotals>> SnapshotAuthority::GetTotals(
    CallContext& /*call*/, const pb::GetSnapshotTotalsRequest& /*request*/) {
  CO_RETURN_IF_ERROR(CheckIsAuthority());
  if (!registry_.snapshots().empty() && !auditor_.has_totals() &&
      !co_await auditor_.AuditShards()) {
    co_return MakeError(ErrorCode::kUnavailable, "a shard has not reported its retained bytes");
  }
  pb::SnapshotTotals totals;
  for (const auto& [snapshot_id, stored] : registry_.snapshots()) {
    if (!IsListed(stored.snapshot())) continue;
    if (totals.snapshot_count() == 0) totals.set_oldest_name(stored.snapshot().name());
    totals.set_newest_name(stored.snapshot().name());
    totals.set_snapshot_count(totals.snapshot_count() + 1);
  }
  totals.set_retained_bytes(auditor_.total_retained_bytes());
  co_return totals;
}

Task<Result<pb::FindSnapshotsResponse>> SnapshotAuthority::FindSnapshots(
    CallContext& call, const pb::EmptyRequest& request) {
  const auto body = [this](Transaction& transaction, RequestContext& /*context*/,
                           pb::FindSnapshotsResponse& response) -> Status {
    RETURN_IF_ERROR(CheckIsAuthority());
    transaction.DependOnEarlierWrites();
    response.set_lease_ns(kSnapshotListLease.count());
    for (const auto& [snapshot_id, stored] : registry_.snapshots()) {
      if (IsListed(stored.snapshot())) *response.add_snapshots() = stored.snapshot();
    }
    return {};
  };
  return executor_.ExecuteQuery<pb::FindSnapshotsResponse>(call, request.header(), body);
}

Task<Result<pb::GetSnapshotStateResponse>> SnapshotAuthority::GetSnapshotState(
    CallContext& /*call*/, const pb::SnapshotIdRequest& request) {
  pb::GetSnapshotStateResponse response;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
    transaction.DependOnEarlierWrites();
    if (const pb::StoredSnapshot* stored = registry_.FindSnapshot(request.snapshot_id())) {
      response.set_is_readable(IsListed(stored->snapshot()));
      response.set_shard_count(stored->snapshot().shard_count());
    }
    return CheckIsAuthority();
  }));
  co_return response;
}

}  // namespace epochfs
