#pragma once

#include "metadata/files/incremental_commits.h"
#include "metadata/sessions/session_table.h"
#include "metadata/versions/cut_table.h"
#include "shard/shard_router.h"

namespace epochfs {

// A shard's side of the rounds that create a snapshot, and of its deletion. The state of the rounds
// is in memory only, so a failover fails the attempt.
class CutService {
 public:
  // `finish_cross_shard_changes` is NamespaceService::FinishCrossShardChanges.
  CutService(const ShardContext& shard, CutTable& cuts, SessionTable& sessions,
             HolderChecks& checks, IncrementalCommits& commits,
             std::function<Task<>()> finish_cross_shard_changes)
      : shard_(shard),
        cuts_(cuts),
        sessions_(sessions),
        checks_(checks),
        commits_(commits),
        finish_cross_shard_changes_(std::move(finish_cross_shard_changes)) {}

  static void RegisterMethods(const ShardRoutes<CutService>& routes);

 private:
  Task<Result<pb::EmptySnapshotResponse>> SynchronizeWriters(
      CallContext& call, const pb::SynchronizeWritersRequest& request);
  Task<Result<pb::FreezeShardResponse>> FreezeShard(CallContext& call,
                                                    const pb::SnapshotIdRequest& request);
  Task<Result<pb::EmptySnapshotResponse>> CutShard(CallContext& call,
                                                   const pb::CutShardRequest& request);
  Task<Result<pb::EmptySnapshotResponse>> DeleteCut(CallContext& call,
                                                    const pb::SnapshotIdRequest& request);
  Task<Result<pb::ListCutsResponse>> ListCuts(CallContext& call,
                                              const pb::ListCutsRequest& request);

  // Returns once the client commits synchronously, or has no exclusive stream. Revokes the
  // streams of a client that does not answer.
  Task<> SynchronizeSession(SessionPointer session, uint64_t snapshot_id);
  // Fails unless `snapshot_id` is pending, and equals the `completed_id` of a round.
  Status CheckRound(uint64_t snapshot_id, uint64_t completed_id) const;

  const ShardContext& shard_;
  CutTable& cuts_;
  SessionTable& sessions_;
  HolderChecks& checks_;
  IncrementalCommits& commits_;
  std::function<Task<>()> finish_cross_shard_changes_;
  uint64_t synchronized_snapshot_id_ = 0;
  uint64_t frozen_snapshot_id_ = 0;
};

}  // namespace epochfs
