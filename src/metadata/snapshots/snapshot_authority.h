#pragma once

#include "metadata/sessions/request_executor.h"
#include "metadata/snapshots/snapshot_scheduler.h"
#include "proto/snapshot_check.pb.h"
#include "shard/shard_router.h"

namespace epochfs {

// Serves the list of snapshots and its changes. It is idle except on kSnapshotAuthorityShard.
class SnapshotAuthority {
 public:
  SnapshotAuthority(const ShardContext& shard, RequestExecutor& executor)
      : shard_(shard), executor_(executor) {}

  static void RegisterMethods(const ShardRoutes<SnapshotAuthority>& routes);
  Task<Status> Start();
  void AddProblems(pb::ShardReport& report) const;

 private:
  Task<Result<pb::CreateSnapshotResponse>> CreateSnapshot(CallContext& call,
                                                          const pb::CreateSnapshotRequest& request);
  Task<Result<pb::EmptySnapshotResponse>> DeleteSnapshot(CallContext& call,
                                                         const pb::DeleteSnapshotRequest& request);
  Task<Result<pb::EmptySnapshotResponse>> SetSchedule(
      CallContext& call, const pb::SetSnapshotScheduleRequest& request);
  Task<Result<pb::ListSnapshotsResponse>> ListSnapshots(CallContext& call,
                                                        const pb::ListSnapshotsRequest& request);
  Task<Result<pb::SnapshotTotals>> GetTotals(CallContext& call,
                                             const pb::GetSnapshotTotalsRequest& request);
  Task<Result<pb::FindSnapshotsResponse>> FindSnapshots(CallContext& call,
                                                        const pb::EmptyRequest& request);
  Task<Result<pb::GetSnapshotStateResponse>> GetSnapshotState(CallContext& call,
                                                              const pb::SnapshotIdRequest& request);

  Status CheckIsAuthority() const;

  const ShardContext& shard_;
  RequestExecutor& executor_;
  SnapshotRegistry registry_;
  SnapshotLifecycle lifecycle_{shard_, registry_};
  SnapshotAuditor auditor_{shard_, registry_};
  SnapshotScheduler scheduler_{shard_, registry_, lifecycle_, auditor_};
  TaskScope tasks_;
};

}  // namespace epochfs
