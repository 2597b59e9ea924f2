#include "shard/server/shard_host.h"

#include <absl/cleanup/cleanup.h>

#include "map/shard_call.h"
#include "runtime/wait_for_first.h"
#include "shard/journal/journal_reader.h"
#include "shard/server/shard_methods.h"

namespace epochfs {
namespace {

// A standby reads the journal in few large pieces, at the cost of this much lag.
constexpr Duration kStandbyPollInterval = 100ms;
constexpr uint64_t kMaxReadyLagBytes = 32 * kMiB;
// A server that was briefly down usually gets its roles back.
constexpr Duration kUnusedReplicaRetention = 2min;

std::string GetReplicaDirectory(const ServerResources& server, ShardId shard_id) {
  return fmt::format("{}/shard-{}", server.server_options.data_directory, shard_id);
}

}  // namespace

ShardHost::ShardHost(ServerResources& server, ShardId shard_id)
    : server_(server),
      shard_id_(shard_id),
      replica_(server.storage, GetReplicaDirectory(server, shard_id)) {}

Task<Status> ShardHost::Run(InstanceId instance_id) {
  instance_id_ = instance_id;
  while (true) {
    const ShardRole role = GetRole();
    const Status status =
        co_await WaitForFirst(replica_.WaitForFailure(), WaitForRoleChange(role), RunRole(role));
    if (status) continue;
    if (!HasErrorCode(replica_.failure(), ErrorCode::kCorrupt)) co_return status;
    LOG(kError, "discarding a damaged replica: {}", replica_.failure().error().message);
    server_.runtime.ReachTracePoint("shard.damaged_replica_discarded");
    CO_RETURN_IF_ERROR(co_await replica_.Discard());
    if (role.is_active()) {
      co_return MakeError(ErrorCode::kRetry, "shard={} needs a new writer", shard_id_);
    }
  }
}

const pb::ShardAssignment& ShardHost::GetAssignment() const {
  return *server_.map_follower.map().FindShard(shard_id_);
}

ShardHost::ShardRole ShardHost::GetRole() const {
  const pb::ShardAssignment& assignment = GetAssignment();
  if (InstanceId{assignment.active().instance_id()} == instance_id_) {
    return {.writer_instance_id = InstanceId{assignment.writer_instance_id()}};
  }
  return {.is_standby = InstanceId{assignment.standby().instance_id()} == instance_id_};
}

Task<Status> ShardHost::WaitForRoleChange(ShardRole role) {
  while (GetRole() == role) co_await server_.map_follower.history().epoch_advanced().Wait();
  co_return {};
}

Task<Status> ShardHost::RunRole(ShardRole role) {
  if (role.is_standby) co_return co_await RunStandby();
  if (role.is_active()) {
    const Status status = co_await RunActive();
    if (!HasErrorCode(status, ErrorCode::kBlocklisted)) co_return status;
    server_.runtime.ReachTracePoint("shard.fenced");
    server_.map_follower.Refresh();
  } else {
    CO_RETURN_IF_ERROR(co_await DiscardUnusedReplica());
  }
  co_return co_await WaitForRoleChange(role);
}

Task<Status> ShardHost::RunActive() {
  const InstanceId writer_instance_id = GetRole().writer_instance_id;
  ShardActivation activation(server_, replica_, GetAssignment());
  activation_ = &activation;
  const absl::Cleanup end_activation = [&] {
    activation_ = nullptr;
    if (activation.are_earlier_leases_over()) stopped_writer_instance_id_ = writer_instance_id;
    writer_stopped_.NotifyAll();
  };
  CO_RETURN_IF_ERROR(co_await replica_.Open(server_.GetShardMemoryBudget().replica));
  co_return co_await activation.Run();
}

Task<Status> ShardHost::RunStandby() {
  const absl::Cleanup end_standby = [this] { SetStandbyReady(false); };
  CO_RETURN_IF_ERROR(co_await replica_.Open(server_.GetShardMemoryBudget().replica));
  CO_RETURN_IF_ERROR(co_await replica_.RemoveSnapshot());
  pb::FollowJournalRequest request;
  request.set_shard_id(ToInteger(shard_id_));
  request.set_format_version(kJournalFormatVersion);
  for (;; co_await server_.runtime.Sleep(kStandbyPollInterval)) {
    *request.mutable_position() = replica_.position();
    CO_ASSIGN_OR_RETURN(
        const pb::ShardImage image,
        co_await CallShard(server_.rpc, server_.map_follower, shard_id_, kFollowJournal, request,
                           {.hold_duration = kMaxFollowDuration}));
    if (const Status status = co_await replica_.CatchUp(image); !status) {
      LOG(kInfo, "the standby of shard={} retries: {}", shard_id_, status.error().message);
    }
    // Otherwise a restart would find the journal trimmed, and download the whole checkpoint.
    if (image.checkpoint_size_bytes() > server_.options.max_checkpoint_interval_bytes) {
      replica_.RequestSync(image.checkpoint_offset());
    }
    SetStandbyReady(replica_.position().offset() >= image.end_offset() &&
                    image.end_offset() - image.begin_offset() <= kMaxReadyLagBytes);
  }
}

// Until another server serves the shard, this replica may have the only copy of some batches.
Task<Status> ShardHost::DiscardUnusedReplica() {
  pb::FollowJournalRequest request;  // Without a position, the writer does not track the caller.
  request.set_shard_id(ToInteger(shard_id_));
  request.set_format_version(kJournalFormatVersion);
  while (true) {
    co_await server_.runtime.Sleep(kUnusedReplicaRetention);
    if (!co_await HasReplicaFiles()) break;
    if (co_await CallShard(server_.rpc, server_.map_follower, shard_id_, kFollowJournal, request)) {
      break;
    }
  }
  co_return co_await replica_.Discard();
}

Task<bool> ShardHost::HasReplicaFiles() {
  const auto names =
      co_await server_.runtime.disk().ListDirectory(GetReplicaDirectory(server_, shard_id_));
  co_return !HasErrorCode(names, ErrorCode::kNotFound);
}

void ShardHost::SetStandbyReady(bool is_ready) {
  if (std::exchange(is_standby_ready_, is_ready) != is_ready) server_.readiness_changed.NotifyAll();
}

void ShardHost::SetMemoryBudget(const ShardMemoryBudget& budget) {
  replica_.SetMemoryBudget(budget.replica);
  if (activation_ != nullptr) activation_->SetMemoryBudget(budget);
}

void ShardHost::AddReport(pb::HeartbeatRequest& heartbeat) const {
  if (takeover_requester_id_ != InstanceId{} &&
      takeover_requester_id_ == InstanceId{GetAssignment().writer_instance_id()}) {
    pb::ShardReport& report = *heartbeat.add_shards();
    report.set_shard_id(ToInteger(shard_id_));
    report.set_writer_instance_id(ToInteger(takeover_requester_id_));
  }
  if (activation_ == nullptr && !is_standby_ready_) return;
  pb::ShardReport& report = *heartbeat.add_shards();
  report.set_shard_id(ToInteger(shard_id_));
  report.set_is_ready(is_standby_ready_);
  if (activation_ != nullptr) activation_->FillReport(report);
}

Task<Result<pb::ShardImage>> ShardHost::FollowJournal(const pb::FollowJournalRequest& request) {
  if (activation_ == nullptr || !activation_->is_serving()) {
    co_return ShardRouter::MakeInactiveError(shard_id_);
  }
  if (const uint32_t version =
          kJournalFormats.GetVersion(server_.map_follower.map().feature_level());
      request.format_version() < version) {
    co_return MakeError(ErrorCode::kUnsupported, "the journal of shard={} has format_version={}",
                        shard_id_, version);
  }
  co_return co_await activation_->FollowJournal(request.position());
}

Task<Result<pb::JournalPosition>> ShardHost::GetReplicaPosition(
    const pb::FollowJournalRequest& /*request*/) {
  if (replica_.position().offset() == 0 && co_await HasReplicaFiles()) {
    CO_RETURN_IF_ERROR(co_await replica_.Open(server_.GetShardMemoryBudget().replica));
  }
  co_return replica_.position();
}

Task<Result<pb::ConfirmWriterStoppedResponse>> ShardHost::RequestTakeover(
    const pb::ConfirmWriterStoppedRequest& request) {
  takeover_requester_id_ =
      std::max(takeover_requester_id_, InstanceId{request.writer_instance_id()});
  server_.readiness_changed.NotifyAll();
  co_return pb::ConfirmWriterStoppedResponse();
}

Task<Result<pb::ConfirmWriterStoppedResponse>> ShardHost::ConfirmWriterStopped(
    const pb::ConfirmWriterStoppedRequest& request) {
  const TimePoint deadline = server_.runtime.GetDeadline(kShardLeaseDuration);
  while (stopped_writer_instance_id_ != InstanceId{request.writer_instance_id()}) {
    if (!co_await server_.runtime.WaitUntil(writer_stopped_, deadline)) {
      co_return MakeError(ErrorCode::kTimeout, "writer_instance_id={} did not stop in this process",
                          request.writer_instance_id());
    }
  }
  co_return pb::ConfirmWriterStoppedResponse();
}

}  // namespace epochfs
