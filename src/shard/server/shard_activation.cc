#include "shard/server/shard_activation.h"

#include <absl/cleanup/cleanup.h>

#include "map/health_problem.h"
#include "map/reachability/storage_probe.h"
#include "runtime/backoff.h"
#include "runtime/wait_for_first.h"
#include "shard/journal/journal_rollback.h"
#include "shard/server/journal_salvage.h"
#include "shard/server/shard_methods.h"
#include "shard/store/journaled_store.h"

namespace epochfs {
namespace {

// Allows the clocks of two servers to differ in rate by 5%.
constexpr Duration kLeaseWaitDuration = kShardLeaseDuration * 21 / 20;
// Recovery of a long journal is no stall: another failover would only start it again. That does not
// apply while this server cannot reach storage nodes that the map shows as up.
constexpr Duration kRecoveryGracePeriod = 20s;

const LatencyHistogram kTakeoverLatency("epochfs_shard_takeover_seconds",
                                        "Time from the assignment of a shard until it serves.");

}  // namespace

ShardActivation::ShardActivation(ServerResources& server, LocalReplica& replica,
                                 const pb::ShardAssignment& assignment)
    : server_(server),
      replica_(replica),
      start_time_(server.runtime.GetTime()),
      rpc_(server.connections, server.server_options.keyring.IssueIdentity(
                                   Role::kServer, InstanceId{assignment.writer_instance_id()})),
      map_service_(server.connections, server.server_options.map_addresses, rpc_.identity()),
      storage_(rpc_, server.map_follower, &map_service_),
      writer_{.shard_id = ShardId{assignment.shard_id()},
              .takeover_epoch = Epoch{assignment.takeover_epoch()},
              .address = server.server_options.address,
              .map_service = map_service_,
              .storage = storage_} {}

ShardActivation::RecoveredState::RecoveredState(ShardActivation& activation)
    : space(activation.storage_, activation.manifest_),
      journal(activation.writer_, activation.manifest_),
      store(activation.server_.runtime, space, activation.replica_, journal,
            activation.server_.GetShardMemoryBudget().cache_bytes),
      checkpointer({space, activation.writer_, activation.manifest_, journal, activation.replica_,
                    activation.standby_, store.feed_buffer()},
                   activation.server_.options.max_checkpoint_interval_bytes) {}

Task<Status> ShardActivation::Run() {
  CO_RETURN_IF_ERROR(co_await TakeOver());
  state_ = std::make_unique<RecoveredState>(*this);
  if (const Status status = co_await state_->store.Load(manifest_.rollback_offsets().size(),
                                                        manifest_.initial_rollback_count());
      !status) {
    replica_.ReportFailure(status.error());
    co_return status;
  }
  TaskScope checkpoints;
  checkpoints.Spawn(state_->checkpointer.Run());
  co_return co_await WaitForFirst(state_->journal.Run(state_->store), Serve());
}

Task<Status> ShardActivation::TakeOver() {
  TaskScope background_tasks;
  background_tasks.Spawn(CheckStorageReachability());
  // Most of a standby's write buffer is flushed while the recovery waits for the network.
  background_tasks.Spawn([this]() -> Task<> { std::ignore = co_await replica_.Flush(); });
  CO_ASSIGN_OR_RETURN(PreviousWriter previous_writer,
                      co_await manifest_.TakeOver([this](pb::ShardImage image) {
                        return SalvageJournal(writer_, rpc_, replica_, std::move(image));
                      }));
  RecordStepEnd("recovery");
  TaskScope lease_wait;
  lease_wait.Spawn(WaitForLeaseEnd(std::move(previous_writer)));
  CO_RETURN_IF_ERROR(co_await CatchUpReplica());
  server_.runtime.ReachTracePoint("shard.journal_replayed");
  RecordStepEnd("replay");
  co_await lease_wait.Join();
  RecordStepEnd("lease");
  are_earlier_leases_over_ = true;
  co_return {};
}

Task<Status> ShardActivation::CatchUpReplica() {
  const pb::ShardImage image = manifest_.BuildImage();
  // Such a replica may have the only copy of acknowledged batches, so CatchUp must not replace it.
  if (const pb::JournalPosition& position = replica_.position();
      position.journal_id() == image.journal_id() && position.offset() > image.end_offset() &&
      !HasRolledBackBatches(position, image.rollback_offsets())) {
    co_return MakeError(ErrorCode::kCorrupt,
                        "the journal of shard={} ends at offset={}, but offset={} was acknowledged",
                        writer_.shard_id, image.end_offset(), position.offset());
  }
  TaskScope stall_measurement;
  stall_measurement.Spawn(MeasureCatchUpStall());
  Backoff backoff(server_.runtime, 100ms, 5s);
  do {
    const Status status = co_await replica_.CatchUp(image);
    CO_RETURN_IF_ERROR(replica_.failure());
    if (status) continue;
    LOG(kWarning, "shard={} cannot read its state: {}", writer_.shard_id, status.error().message);
    co_await backoff.Wait();
  } while (replica_.position().offset() < image.end_offset());
  co_return co_await replica_.Flush();
}

Task<> ShardActivation::MeasureCatchUpStall() {
  constexpr Duration kInterval = 1s;
  const absl::Cleanup reset_stall = [this] { catch_up_stall_ = {}; };
  while (true) {
    const uint64_t progress = replica_.GetCatchUpProgress();
    co_await server_.runtime.Sleep(kInterval);
    catch_up_stall_ = replica_.GetCatchUpProgress() == progress ? catch_up_stall_ + kInterval : 0s;
  }
}

Task<> ShardActivation::CheckStorageReachability() {
  constexpr Duration kInterval = 3s;
  while (true) {
    co_await server_.runtime.Sleep(kInterval);
    ConnectionPool pool(server_.runtime, server_.server_options.keyring);
    reaches_storage_ = co_await ReachesMetadataGroups(RpcClient(pool), server_.map_follower.map());
  }
}

Task<> ShardActivation::WaitForLeaseEnd(PreviousWriter previous_writer) {
  Runtime& runtime = server_.runtime;
  previous_lease_end_time_ = previous_write_time_ = previous_writer.lease_start_time;
  if (previous_writer.instance_id == InstanceId{}) co_return;
  previous_lease_end_time_ += kLeaseWaitDuration;
  const auto get_remaining_duration = [&] {
    return std::max(previous_lease_end_time_ - runtime.GetTime(), 0ns);
  };
  if (get_remaining_duration() == 0s) {
    runtime.ReachTracePoint("shard.lease_already_ended");
    co_return;
  }
  pb::ConfirmWriterStoppedRequest request;
  request.set_shard_id(ToInteger(writer_.shard_id));
  request.set_writer_instance_id(ToInteger(previous_writer.instance_id));
  if (co_await rpc_.Call(kConfirmWriterStopped, previous_writer.address, request,
                         {.timeout = get_remaining_duration()})) {
    runtime.ReachTracePoint("shard.lease_released");
    previous_lease_end_time_ = std::min(previous_lease_end_time_, runtime.GetTime());
    co_return;
  }
  co_await runtime.Sleep(get_remaining_duration());
}

void ShardActivation::RecordStepEnd(std::string_view step_name) {
  const TimePoint now = server_.runtime.GetTime();
  step_durations_ +=
      fmt::format(" {}_ms={}", step_name, (now - std::exchange(step_start_time_, now)) / 1ms);
}

Task<Status> ShardActivation::Serve() {
  auto& [space, journal, store, checkpointer] = *state_;
  Runtime& runtime = server_.runtime;
  co_await journal.WaitForAcknowledgement(journal.RequestWrite());  // Acquires the lease.
  RecordStepEnd("first_batch");
  ShardContext context{
      .shard_id = writer_.shard_id,
      .takeover_epoch = writer_.takeover_epoch,
      .runtime = runtime,
      .keyring = server_.server_options.keyring,
      .rpc = rpc_,
      .map_follower = server_.map_follower,
      .map_relay = server_.map_relay,
      .map_service = map_service_,
      .storage = storage_,
      .clock = store.clock(),
      .store = store,
      .feed_buffer = store.feed_buffer(),
      .grant_budget_bytes = server_.GetShardMemoryBudget().grant_bytes,
      .listing_budget_bytes = server_.GetShardMemoryBudget().listing_bytes,
      .split_options = server_.options.split,
      .journal_manifest = manifest_,
      .wait_for_checkpoint = std::bind_front(&Checkpointer::WaitForCheckpoint, &checkpointer),
      .previous_lease_end_time = previous_lease_end_time_,
      .previous_write_time = previous_write_time_,
      .is_refusing_instance = std::bind_front(&RpcServer::IsRefusingInstance, &server_.rpc_server)};
  const std::unique_ptr<ShardServices> services = server_.application.create_services(context);
  services_ = services.get();
  const absl::Cleanup clear_services = [this] { services_ = nullptr; };
  CO_RETURN_IF_ERROR(co_await services->Start());

  ShardRouter::Target target(server_.router, writer_.shard_id, *services, journal);
  target_ = &target;
  const absl::Cleanup clear_target = [this] { target_ = nullptr; };
  const Duration takeover_duration = runtime.GetTime() - start_time_;
  RecordStepEnd("services");
  LOG(kInfo, "serving shard={} at journal offset={} after a takeover of {:.3f} s:{}",
      writer_.shard_id, manifest_.end_offset(), ToSeconds(takeover_duration), step_durations_);
  kTakeoverLatency.Observe(takeover_duration);
  server_.readiness_changed.NotifyAll();
  runtime.ReachTracePoint("shard.serving");
  co_return co_await replica_.WaitForFailure();
}

void ShardActivation::SetMemoryBudget(const ShardMemoryBudget& budget) {
  if (state_) state_->store.SetCacheBudget(budget.cache_bytes);
  if (services_ != nullptr) services_->SetMemoryBudget(budget.grant_bytes, budget.listing_bytes);
}

void ShardActivation::FillReport(pb::ShardReport& report) const {
  report.set_writer_instance_id(ToInteger(writer_.instance_id()));
  report.set_is_ready(is_serving());
  const Duration takeover_stall = std::max(manifest_.GetRecoveryDuration(), catch_up_stall_);
  const Duration grace_period = reaches_storage_ ? kRecoveryGracePeriod : 0s;
  const Duration stall_duration =
      state_ ? state_->journal.GetPendingDuration() : std::max(takeover_stall - grace_period, 0ns);
  report.set_journal_stall_ms(stall_duration / 1ms);
  if (!is_serving()) return;
  state_->checkpointer.FillReport(report);
  target_->services().ReportProblems(report);
  if (server_.rpc_server.IsRefusingClients()) {
    *report.add_problems() = MakeHealthWarning(
        pb::HealthProblem::SERVER_UNREACHABLE,
        fmt::format("shard {}: metadata server {} refuses clients at its limit on descriptors",
                    writer_.shard_id, server_.server_options.name),
        "raise its hard RLIMIT_NOFILE");
  }
}

Task<Result<pb::ShardImage>> ShardActivation::FollowJournal(const pb::JournalPosition& position) {
  return target_->RunHandler(standby_.FollowJournal(position));
}

}  // namespace epochfs
