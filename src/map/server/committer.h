#pragma once

#include "map/map_history.h"
#include "map/server/backup.h"
#include "map/server/map_editor.h"
#include "map/server/mirror_writer.h"
#include "map/server/state_store.h"

namespace epochfs {

// The leader's state for one term. Callers edit the uncommitted state synchronously and then await
// Commit. All edits made during one write to etcd form the next batch, and at most one epoch.
// Nothing uncommitted may reach a reply before Commit has succeeded.
class Committer {
 public:
  Committer(const RpcClient& rpc, Leadership leadership);

  // Reads the state from etcd. Call it first.
  Task<Status> Load();
  // Writes batches and renews the leadership. Returns the error that ends the term.
  Task<Error> Run();
  // Makes Run return `reason` after one more batch.
  void EndTerm(std::string reason);

  // The committed map.
  MapHistory& history() { return history_; }
  const ClusterMap& committed_map() const { return history_.map(); }
  Condition& keys_changed() { return keys_changed_; }
  // The committed manifests and map.
  const BackupRecordSet& backup() const { return mirror_writer_.records(); }

  // The uncommitted state.
  const MapServiceState& state() const { return state_; }
  MapEditor& editor() { return editor_; }
  pb::ShardManifest& EditManifest(ShardId shard_id);
  uint64_t AllocateSegmentCounter();
  InstanceId AllocateInstanceId();
  // For a command that fails if it is applied twice. Its id is committed with its edits, so a later
  // leader also recognizes a retry. The id 0 is never recorded.
  bool HasAppliedRequest(uint64_t request_id) const;
  void RecordAppliedRequest(uint64_t request_id);

  // Fails once etcd is known to have lost state, until a restore.
  Status CheckNotHalted() const;
  // Halts the service and fails if a server has seen `epoch` but etcd has not.
  Status CheckNotBehind(Epoch epoch);
  // `reason` is the evidence that etcd has lost state.
  void Halt(std::string reason);
  // Makes the next batch store `state` instead of the current state, and end the term.
  void ReplaceState(MapServiceState state);

  // Starts a batch without waiting for it.
  void RequestCommit();
  // Waits until all earlier edits are committed and published. Success also proves that this server
  // was still the leader when the call started, which makes a read linearizable.
  Task<Status> Commit();
  Task<Result<pb::EpochResponse>> CommitAndGetEpoch();
  // Fails with kUnavailable unless the previous leader's mirrors show, within `timeout`, that etcd
  // has lost no commit. Until then, the manifests may be outdated and nothing may be deleted.
  Task<Status> WaitForVerification(Duration timeout = 1s);
  // Fails with kUnavailable unless three storage nodes have, or within `timeout` get, every edit
  // that is committed now. Only then is a restore certain to keep those edits.
  Task<Status> WaitForCopies(Duration timeout = 1s);
  std::vector<pb::HealthProblem> FindMirrorProblems() const {
    return mirror_writer_.FindProblems(committed_map());
  }
  uint64_t started_batch_count() const { return started_batch_count_; }
  uint64_t committed_batch_count() const { return committed_batch_count_; }

 private:
  pb::ShardManifest& AdvanceManifestVersion(ShardId shard_id);
  Task<Status> WriteBatch();
  Task<Status> WriteReplacement(MapServiceState state);
  void PublishDelta(const pb::MapDelta& delta);

  Runtime& runtime_;
  uint64_t cluster_id_;
  uint64_t term_id_;
  StateStore store_;
  MapHistory history_;
  MapServiceState state_;
  MapEditor editor_{state_};
  BackupKeys changed_keys_;
  bool has_manifest_edits_ = false;
  std::optional<MapServiceState> replacement_;
  uint64_t started_batch_count_ = 0;
  uint64_t committed_batch_count_ = 0;
  bool is_commit_requested_ = false;
  std::string end_reason_;  // If it is set, the next batch is the last.
  bool has_term_ended_ = false;
  Condition commit_requested_;
  Condition batch_ended_;
  Condition keys_changed_;
  MirrorWriter mirror_writer_;
};

}  // namespace epochfs
