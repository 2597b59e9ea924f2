#include "map/server/committer.h"

#include "base/log.h"
#include "base/metrics.h"
#include "map/lineage.h"

namespace epochfs {
namespace {

// Each write to etcd repeats these ids.
constexpr size_t kMaxAppliedRequestCount = 128;

const Counter kEpochCount("epochfs_map_epochs_committed_total",
                          "Epochs that this leader committed.");
const LatencyHistogram kCommitLatency("epochfs_map_commit_seconds",
                                      "Time to write a batch to etcd.");

StateStore::Batch BuildBatch(const MapServiceState& state, const BackupRecordSet& changed_records) {
  StateStore::Batch batch;
  batch.feature_level = state.map.feature_level();
  batch.head.set_epoch(ToInteger(state.map.epoch()));
  *batch.head.mutable_counters() = state.counters;
  *batch.head.mutable_lineage() = state.lineage;
  batch.head.set_halt_reason(state.halt_reason);
  for (const uint64_t id : state.applied_request_ids) batch.head.add_applied_request_ids(id);
  for (const NodeId id : state.mirror_node_ids) batch.head.add_mirror_node_ids(ToInteger(id));
  for (const auto& [key, record] : changed_records.records()) {
    if (key != kMapServiceAuthority) batch.manifests.emplace_back(key, record.value());
  }
  return batch;
}

}  // namespace

Committer::Committer(const RpcClient& rpc, Leadership leadership)
    : runtime_(rpc.runtime()),
      cluster_id_(rpc.pool().keyring().GetClusterId()),
      term_id_(runtime_.GetRandom(UINT64_MAX)),
      store_(std::move(leadership)),
      mirror_writer_(rpc, [this](std::string reason) { Halt(std::move(reason)); }) {
  history_.RetainDeltas();
}

Task<Status> Committer::Load() {
  CO_ASSIGN_OR_RETURN(state_, co_await store_.Load(history_));
  if (const uint64_t stored_id = state_.lineage.cluster_id(); stored_id == 0) {
    state_.lineage.set_cluster_id(cluster_id_);
    state_.lineage.set_base_commit_number(1);  // Stands for the state of an earlier release.
  } else if (stored_id != cluster_id_) {
    co_return MakeError(ErrorCode::kCorrupt,
                        "etcd holds another cluster: it has cluster_id={:016x}, but server.key has "
                        "cluster_id={:016x}",
                        stored_id, cluster_id_);
  }
  mirror_writer_.RequireVerification(state_.map, state_.mirror_node_ids);
  mirror_writer_.Update(state_.map, EncodeBackup(state_, ListBackupKeys(state_)));
  co_await mirror_writer_.WaitUntilMirrored();  // Detects a rollback before any request is served.
  co_return {};
}

Task<Error> Committer::Run() {
  Status status;
  for (bool is_last_batch = false; status && !is_last_batch;) {
    if (!is_commit_requested_) {
      co_await runtime_.WaitUntil(commit_requested_, runtime_.GetTime() + kLeaderRenewalInterval);
    }
    co_await runtime_.WaitForIdle();
    is_commit_requested_ = false;
    ++started_batch_count_;
    is_last_batch = !end_reason_.empty();
    status = co_await (replacement_ ? WriteReplacement(*std::move(replacement_)) : WriteBatch());
    if (status) ++committed_batch_count_;
    batch_ended_.NotifyAll();
  }
  has_term_ended_ = true;
  co_return status ? Error{.code = ErrorCode::kUnavailable, .message = end_reason_}
                   : status.error();
}

pb::ShardManifest& Committer::EditManifest(ShardId shard_id) {
  has_manifest_edits_ = true;
  return AdvanceManifestVersion(shard_id);
}

pb::ShardManifest& Committer::AdvanceManifestVersion(ShardId shard_id) {
  changed_keys_.insert(shard_id);
  pb::ShardManifest& manifest = state_.manifests[shard_id];
  manifest.set_change_count(manifest.change_count() + 1);
  return manifest;
}

uint64_t Committer::AllocateSegmentCounter() {
  state_.counters.set_segment_counter(state_.counters.segment_counter() + 1);
  return state_.counters.segment_counter();
}

InstanceId Committer::AllocateInstanceId() {
  // An id needs no epoch, but the mirrors detect its loss only if a record's version advances.
  AdvanceManifestVersion(ShardId{0});
  return editor_.AllocateInstanceId();
}

bool Committer::HasAppliedRequest(uint64_t request_id) const {
  return std::ranges::count(state_.applied_request_ids, request_id) > 0;
}

void Committer::RecordAppliedRequest(uint64_t request_id) {
  std::vector<uint64_t>& ids = state_.applied_request_ids;
  if (request_id != 0) ids.push_back(request_id);
  if (ids.size() > kMaxAppliedRequestCount) ids.erase(ids.begin());
}

Status Committer::CheckNotHalted() const {
  if (state_.halt_reason.empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "etcd has lost state ({}); run `epochfs map restore`",
                   state_.halt_reason);
}

Status Committer::CheckNotBehind(Epoch epoch) {
  if (epoch > history_.epoch()) {
    Halt(fmt::format("a server has seen epoch={}, but etcd has epoch={}", epoch, history_.epoch()));
  }
  return CheckNotHalted();
}

void Committer::Halt(std::string reason) {
  if (!state_.halt_reason.empty()) return;
  state_.halt_reason = std::move(reason);
  RequestCommit();  // Fails if the evidence only shows that a newer leader exists.
}

void Committer::ReplaceState(MapServiceState state) {
  replacement_ = std::move(state);
  EndTerm("the state was restored");
}

void Committer::EndTerm(std::string reason) {
  end_reason_ = std::move(reason);
  RequestCommit();
}

void Committer::RequestCommit() {
  is_commit_requested_ = true;
  commit_requested_.NotifyAll();
}

Task<Status> Committer::Commit() {
  const uint64_t batch_number = started_batch_count_ + 1;
  RequestCommit();
  while (committed_batch_count_ < batch_number) {
    if (has_term_ended_)
      co_return MakeError(ErrorCode::kUnavailable, "the leader's term has ended");
    co_await batch_ended_.Wait();
  }
  co_return {};
}

Task<Result<pb::EpochResponse>> Committer::CommitAndGetEpoch() {
  CO_RETURN_IF_ERROR(co_await Commit());
  pb::EpochResponse response;
  response.set_epoch(ToInteger(history_.epoch()));
  co_return response;
}

Task<Status> Committer::WaitForVerification(Duration timeout) {
  CO_RETURN_IF_ERROR(co_await mirror_writer_.WaitForVerification(timeout));
  co_return CheckNotHalted();
}

Task<Status> Committer::WaitForCopies(Duration timeout) {
  CO_RETURN_IF_ERROR(co_await mirror_writer_.WaitForCopies(backup().GetCommitNumber(), timeout));
  co_return CheckNotHalted();
}

Task<Status> Committer::WriteBatch() {
  std::optional<pb::MapDelta> delta;
  if (editor_.has_edits()) delta = editor_.TakeDelta();
  if (delta) changed_keys_.insert(kMapServiceAuthority);
  state_.lineage.set_history_id(state_.map.history_id());
  if (!changed_keys_.empty()) AppendCommit(state_.lineage, term_id_);
  if (std::exchange(has_manifest_edits_, false)) {
    state_.lineage.set_shard_commit_number(GetCommitNumber(state_.lineage));
  }
  if (std::vector<NodeId> node_ids = mirror_writer_.ListWorkingMirrors(); !node_ids.empty())
    state_.mirror_node_ids = std::move(node_ids);
  const BackupRecordSet changed_records = EncodeBackup(state_, std::exchange(changed_keys_, {}));
  StateStore::Batch batch = BuildBatch(state_, changed_records);
  if (delta) {
    batch.is_snapshot = store_.IsSnapshotDue();
    batch.map_record =
        batch.is_snapshot ? state_.map.SerializeSnapshot() : delta->SerializeAsString();
  }

  const TimePoint start_time = runtime_.GetTime();
  CO_RETURN_IF_ERROR(co_await store_.Write(std::move(batch)));
  kCommitLatency.Observe(runtime_.GetTime() - start_time);
  if (!changed_records.records().empty()) {
    mirror_writer_.Update(state_.map, changed_records);
    co_await mirror_writer_.WaitUntilMirrored();
  }
  if (delta) PublishDelta(*delta);
  co_return {};
}

Task<Status> Committer::WriteReplacement(MapServiceState state) {
  // Overwrites the manifests that only the discarded state has.
  for (const auto& [shard_id, manifest] : state_.manifests) state.manifests.try_emplace(shard_id);
  StateStore::Batch batch = BuildBatch(state, {});
  for (const auto& [shard_id, manifest] : state.manifests) {
    batch.manifests.emplace_back(shard_id, manifest.SerializeAsString());
  }
  batch.is_snapshot = true;
  batch.map_record = state.map.SerializeSnapshot();
  co_return co_await store_.Write(std::move(batch));
}

void Committer::PublishDelta(const pb::MapDelta& delta) {
  runtime_.ReachTracePoint("map.epoch_committed");
  pb::MapUpdate update;
  update.set_first_delta_epoch(delta.epoch());
  update.add_deltas(delta.SerializeAsString());
  MapChange change;
  const Status status = history_.Apply(update, change);
  CHECK(status, "{}", status.error().message);
  kEpochCount.Increment();
  if (change.has_key_changes) keys_changed_.NotifyAll();
  for (const auto& [first, last] : change.blocklisted.ranges()) {
    for (uint64_t id = ToInteger(first); id <= ToInteger(last); ++id) {
      runtime_.RecordAuditEvent({.type = AuditEventType::kBlocklisted,
                                 .epoch = history_.epoch(),
                                 .instance_id = InstanceId{id}});
    }
  }
}

}  // namespace epochfs
