#include "client/sessions/shard_session.h"

#include <absl/cleanup/cleanup.h>

#include "client/sessions/shard_sessions.h"
#include "protocol/limits.h"
#include "protocol/takeover_methods.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

constexpr Duration kCallTimeout = 5s;
// A repeated poll would queue behind the response that it replaces. See
// journal/overload-collapse.md.
constexpr Duration kPollTimeout = 30s;
// Added to the time for which a shard holds a poll.
constexpr Duration kPollReplyMargin = 200ms;

constexpr Duration kConfirmationMargin = 200ms;
constexpr Duration kSlowCallInterval = 500ms;
constexpr Duration kMinReportedDelay = 100ms;
constexpr Duration kMaxCallDeferral = 5ms;
constexpr Duration kIdleTimeout = 60s;
// A session that was used this recently before its successor serves is opened again at once.
constexpr Duration kRecentUseDuration = 1s;
// After a random time between this and twice this, a client contacts a successor itself, in case
// the other shards cannot reach that.
constexpr Duration kMinProxyTimeout = 2500ms;
// It does so this long before the end of its lease at the latest. An eviction can follow 2 s after
// that end, and the client may first need 4 s to find a relay.
constexpr Duration kProxyLeaseMargin = 2500ms;
constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 500ms;
// The rates of two hosts' clocks differ by at most 1 / kClockDriftDivisor.
constexpr int64_t kClockDriftDivisor = 1000;

bool ShouldRetry(const Status& status) {
  return !status &&
         (IsTransientError(status.error().code) || status.error().code == ErrorCode::kNoSession ||
          status.error().code == ErrorCode::kBlocklisted);
}

pb::PollSessionRequest::StorageDelay GetStorageDelay(const ConnectionPool& pool) {
  if (pool.GetDataCallDelay() < kMinReportedDelay) return pb::PollSessionRequest::NONE;
  return pool.HasUnresponsiveDataServer() ? pb::PollSessionRequest::UNREACHABLE_NODES
                                          : pb::PollSessionRequest::OVERLOADED_NODES;
}

void EncodeRelease(const GrantRelease& release, Epoch last_seen_epoch, pb::Release& message) {
  message.set_capability(release.key.capability);
  message.set_inode(ToInteger(release.key.inode_id));
  if (!release.key.name.empty()) message.set_name(release.key.name);
  message.set_sequence(release.sequence);
  message.set_is_open(release.is_open);
  message.set_last_seen_epoch(ToInteger(last_seen_epoch));
}

}  // namespace

ShardSession::ShardSession(InstanceContext& context, ShardSessions& sessions, ShardId shard_id,
                           SessionObserver& observer)
    : context_(context), sessions_(sessions), shard_id_(shard_id), observer_(observer) {
  HandleMapChange();
}

Task<> ShardSession::DeferCall() {
  co_await context_.runtime.WaitUntil(deferred_calls_,
                                      context_.runtime.GetDeadline(kMaxCallDeferral));
}

Task<> ShardSession::FlushDeferredCalls() {
  if (!deferred_calls_.has_waiters()) co_return;
  deferred_calls_.NotifyAll();
  co_await context_.runtime.WaitForIdle();
}

bool ShardSession::UseLease() {
  last_use_time_ = context_.runtime.GetTime();
  return last_use_time_ < lease_.expiry() &&
         writer_.AreGrantsValid(cache_use_start_time_.value_or(last_use_time_));
}

Task<bool> ShardSession::UseCacheAfterRenewal(absl::FunctionRef<bool()> use_cache) {
  Runtime& runtime = context_.runtime;
  const TimePoint start_time = last_use_time_ = runtime.GetTime();
  const TimePoint deadline = lease_.expiry() + kPollTimeout;
  const uint64_t failure_count = failed_confirmation_count_;
  while (session_id_ != 0 && runtime.GetTime() < deadline) {
    if (runtime.GetTime() < lease_.expiry()) {
      if (writer_.AreGrantsValid(start_time) || failure_count != failed_confirmation_count_) break;
      if (confirmation_.empty() && !should_close_) confirmation_.Spawn(ConfirmWriter());
    }
    co_await lease_.WaitForChange(deadline);
  }
  cache_use_start_time_ = start_time;
  const bool is_used = use_cache();
  cache_use_start_time_.reset();
  co_return is_used;
}

Task<> ShardSession::ConfirmWriter() {
  context_.runtime.ReachTracePoint("client.writer_confirmation_requested");
  pb::EmptyRequest request;
  if (!co_await Query(metadata_methods::kConfirmWriter, request)) ++failed_confirmation_count_;
  lease_.NotifyChange();
}

Task<> ShardSession::ConfirmWriterBeforeExpiry() {
  // The margin differs between sessions, because one response usually confirms the others too.
  const Duration margin =
      kConfirmationMargin + Duration(random_rank_ % kConfirmationMargin.count());
  Runtime& runtime = context_.runtime;
  while (writer_.has_unrecorded_grants() && runtime.GetTime() < writer_.GetExpiry() - margin)
    co_await runtime.Sleep(writer_.GetExpiry() - margin - runtime.GetTime());
  if (writer_.has_unrecorded_grants()) co_await ConfirmWriter();
}

void ShardSession::ApplyConfirmationOfAllWriters(TimePoint confirmed_time,
                                                 uint64_t last_takeover_epoch) {
  // The session's writer is in the map of last_takeover_epoch if it precedes and outlasts that.
  if (writer_.takeover_epoch() == takeover_epoch_ && takeover_epoch_ <= last_takeover_epoch &&
      Epoch{last_takeover_epoch} <= context_.map_follower.epoch()) {
    writer_.ConfirmRecording(confirmed_time);
  }
}

// A silent server comes last, so that another one forwards the renewals to it. The map relay comes
// before it, so that the home session can announce the relay's failure.
std::optional<std::tuple<bool, bool, uint64_t>> ShardSession::GetHomeRank() const {
  if (session_id_ == 0) return std::nullopt;
  const MapFollower& follower = context_.map_follower;
  const pb::ShardAssignment::Server& server = follower.map().FindShard(shard_id_)->active();
  return std::tuple(context_.silence_reporter.IsSilent(server.name()),
                    server.address() == follower.poll_source(), random_rank_);
}

bool ShardSession::CanProxy(const std::string& server_name) const {
  const std::string& name = context_.map_follower.map().FindShard(shard_id_)->active().name();
  return !IsWaitingForSuccessor() && name != server_name &&
         !context_.silence_reporter.IsSilent(name);
}

void ShardSession::AddRenewal(pb::PollSessionRequest& poll) {
  if (session_id_ == 0 || !CanBePassive() || !lease_.TryStartForwardedRenewal()) return;
  pb::LeaseRenewal& renewal = *poll.add_renewals();
  renewal.set_shard(ToInteger(shard_id_));
  renewal.set_session_id(session_id_);
  renewal.set_send_time_ns(context_.runtime.GetTime().time_since_epoch().count());
}

void ShardSession::ApplyRenewal(const pb::LeaseRenewal& renewal) {
  if (renewal.session_id() == session_id_)
    lease_.Renew(TimePoint(Duration(renewal.send_time_ns())), Duration(renewal.lease_ns()));
}

void ShardSession::HandleMapChange() {
  const pb::ShardAssignment* assignment = context_.map_follower.map().FindShard(shard_id_);
  if (assignment == nullptr || assignment->takeover_epoch() == takeover_epoch_) return;
  takeover_epoch_ = assignment->takeover_epoch();
  successor_wait_.Cancel();
  if (session_id_ != 0 && !should_close_) successor_wait_.Spawn(WaitForSuccessor());
  server_calls_.CancelAll();
  state_changed_.NotifyAll();
}

Task<> ShardSession::WaitForSuccessor() {
  Runtime& runtime = context_.runtime;
  proxy_deadline_ = std::min(
      runtime.GetDeadline(kMinProxyTimeout + Duration(random_rank_ % kMinProxyTimeout.count())),
      lease_.expiry() - kProxyLeaseMargin);
  co_await runtime.WaitForIdle();  // The same map may have takeovers of the other sessions' shards.
  if (co_await CallProxy(/*ended_session_id=*/0) && session_id_ != 0) {
    ended_session_id_ = session_id_;
    EndSession();
  }
  state_changed_.NotifyAll();
}

Task<bool> ShardSession::CallProxy(uint64_t ended_session_id) {
  Runtime& runtime = context_.runtime;
  pb::WaitForSuccessorRequest request;
  request.set_target_shard(ToInteger(shard_id_));
  request.set_ended_session_id(ended_session_id);
  const auto call_until_complete = [&]() -> Task<bool> {
    for (Backoff backoff(runtime, kMinRetryDelay, kMaxRetryDelay);;) {
      ShardSession* const proxy = sessions_.FindProxySession(
          context_.map_follower.map().FindShard(shard_id_)->active().name());
      if (proxy == nullptr) co_return false;
      request.set_shard(ToInteger(proxy->shard_id_));
      request.set_takeover_epoch(takeover_epoch_);
      pb::WaitForSuccessorResponse response;
      const Status status =
          co_await proxy->CallServer(metadata_methods::kWaitForSuccessor, request, response,
                                     2 * metadata_methods::kMaxSuccessorWait);
      if (status && response.is_complete()) co_return true;
      if (status) continue;
      if (status.error().code != ErrorCode::kWrongServer) co_return false;
      co_await backoff.Wait();
    }
  };
  const Duration timeout = proxy_deadline_ - runtime.GetTime();
  if (timeout <= 0s) co_return false;
  co_return (co_await runtime.RunWithTimeout(call_until_complete(), timeout)).value_or(false);
}

Task<bool> ShardSession::TryCloseThroughProxy() {
  const uint64_t session_id = std::exchange(ended_session_id_, 0);
  if (session_id == 0 || should_close_ || !IsUnusedFor(kRecentUseDuration)) co_return false;
  const auto wait_until_needed = [this]() -> Task<> { co_await session_needed_.Wait(); };
  co_return (co_await RunUntil(CallProxy(session_id), wait_until_needed())).value_or(false);
}

Task<> ShardSession::Close() {
  should_close_ = true;
  confirmation_.Cancel();
  scheduled_confirmation_.Cancel();
  successor_wait_.Cancel();
  session_needed_.NotifyAll();
  server_calls_.CancelAll();
  co_await lifecycle_.Join();
}

Task<Result<CallStamp>> ShardSession::CallUntilAnswered(
    const MethodInfo& method, const Message& request, pb::RequestHeader& header, Message& response,
    bool is_mutation, absl::FunctionRef<void(TimePoint)> apply_header) {
  if (is_mutation) {
    while (last_request_id_ - GetConfirmedRequestId() >= kRequestWindowSize)
      co_await request_answered_.Wait();
    header.set_request_id(++last_request_id_);
    unanswered_requests_.emplace_hint(unanswered_requests_.end(), last_request_id_,
                                      UnansweredRequest{method.id, context_.runtime.GetTime()});
  }
  last_use_time_ = context_.runtime.GetTime();
  const uint32_t uid = header.has_credentials() ? header.credentials().uid() : kUnattributedUid;
  if (method.priority != Priority::kUrgent)  // Those maintain the session.
    ++context_.activity.GetTotals(uid).metadata_operation_count;
  const CallStamp stamp{.call_number = calls_.StartCall(), .start_time = last_use_time_};
  const absl::Cleanup finish_call = [this, stamp, request_id = header.request_id()] {
    calls_.FinishCall(stamp.call_number);
    if (unanswered_requests_.erase(request_id) > 0) request_answered_.NotifyAll();
  };
  if (!slow_call_timer_.is_armed()) WatchOldestCall();

  Backoff backoff(context_.runtime, kMinRetryDelay, kMaxRetryDelay);
  while (true) {
    if (lifecycle_.empty()) lifecycle_.Spawn(RunLifecycle());
    while (session_id_ == 0) {
      CO_RETURN_IF_ERROR(open_status_);
      session_needed_.NotifyAll();
      co_await state_changed_.Wait();
    }
    const Status status =
        co_await CallWithQueuedReleases(method, request, header, response, kCallTimeout);
    if (status) {
      apply_header(stamp.start_time);
      last_call_duration_ = context_.runtime.GetTime() - stamp.start_time;
      context_.loss_reporter.RecordCall(shard_id_, stamp.start_time);
      co_return stamp;
    }
    if (!ShouldRetry(status)) co_return std::unexpected(status.error());
    context_.runtime.ReachTracePoint("client.request_retried");
    co_await WaitToRetry(backoff.TakeNextDelay());
  }
}

Task<Status> ShardSession::CallWithQueuedReleases(const MethodInfo& method, const Message& request,
                                                  pb::RequestHeader& header, Message& response,
                                                  Duration timeout) {
  std::vector<GrantRelease> releases = releases_.TakeUnordered();
  absl::Cleanup requeue_releases = [&, session_id = session_id_] {
    if (session_id != session_id_) return;
    for (GrantRelease& release : releases) releases_.Add(std::move(release));
  };
  Status status = co_await CallInSession(method, request, header, response, releases, timeout);
  if (status) std::move(requeue_releases).Cancel();
  co_return status;
}

Task<Status> ShardSession::CallInSession(const MethodInfo& method, const Message& request,
                                         pb::RequestHeader& header, Message& response,
                                         const std::vector<GrantRelease>& releases,
                                         Duration timeout) {
  FillRequestHeader(header);
  header.clear_releases();
  for (const GrantRelease& release : releases)
    EncodeRelease(release, context_.map_follower.epoch(), *header.add_releases());

  Status status = co_await CallServer(method, request, response, timeout);
  if (header.session_id() != session_id_) {
    co_return MakeError(ErrorCode::kNoSession, "session_id={} has ended", header.session_id());
  }
  if (HasErrorCode(status, ErrorCode::kNoSession)) EndSession();
  co_return status;
}

Task<Status> ShardSession::CallServer(const MethodInfo& method, const Message& request,
                                      Message& response, Duration timeout) {
  if (context_.evicted.is_set())
    co_return MakeError(ErrorCode::kBlocklisted, "instance_id={} has ended",
                        context_.rpc.instance_id());
  const pb::ShardAssignment* assignment = context_.map_follower.map().FindShard(shard_id_);
  if (assignment == nullptr) {
    // A reply that names an added shard also has its map, unless the follower has discarded that.
    co_return MakeError(
        context_.map_follower.is_suspended() ? ErrorCode::kWrongServer : ErrorCode::kStale,
        "shard={} does not exist", shard_id_);
  }
  std::optional<Status> status;
  if (const Address& address = assignment->active().address();
      !address.empty() && !IsWaitingForSuccessor()) {
    const bool is_urgent = method.priority == Priority::kUrgent;
    // The keepalives beside an overdue poll need its connection.
    const bool is_poll = method.id == metadata_methods::kPollSession.id;
    status = co_await server_calls_.Run(
        context_.rpc.pool().Call(context_.rpc.identity(), method, address, request, response,
                                 {.timeout = timeout,
                                  .should_wait_while_responsive = !is_urgent,
                                  .should_retain_connection = is_poll}));
  }
  if (!status)
    co_return MakeError(ErrorCode::kWrongServer, "shard={} is changing servers", shard_id_);
  if (*status && method.id != metadata_methods::kOpenSession.id)
    context_.is_bound_to_history = true;
  if (HasErrorCode(*status, ErrorCode::kBlocklisted)) context_.evicted.Set();
  if (!*status && IsTransientError(status->error().code)) SuspectServer();
  co_return *std::move(status);
}

template <typename Request>
void ShardSession::FillConfirmation(Request& request) const {
  request.set_confirmed_request_id(GetConfirmedRequestId());
  request.clear_unconfirmed_request_ids();
  for (const auto& [request_id, unanswered] : unanswered_requests_) {
    if (request_id > request.confirmed_request_id()) break;
    request.add_unconfirmed_request_ids(request_id);
  }
}

void ShardSession::FillRequestHeader(pb::RequestHeader& header) const {
  header.set_shard(ToInteger(shard_id_));
  header.set_session_id(session_id_);
  header.set_epoch(ToInteger(context_.map_follower.epoch()));
  FillConfirmation(header);
  header.set_clock_ns(context_.clock.latest_ns());
}

int64_t ShardSession::GetMinWallTimeNs(TimePoint time) const {
  const int64_t elapsed_ns = (time - server_clock_.receive_time).count();
  return server_clock_.wall_time_ns + elapsed_ns - std::abs(elapsed_ns) / kClockDriftDivisor;
}

bool ShardSession::HasClockReached(int64_t time_ns) const {
  return time_ns <= server_clock_.clock_ns ||
         time_ns < GetMinWallTimeNs(std::min(context_.runtime.GetTime(), server_clock_.expiry));
}

Task<> ShardSession::AdvanceClock() {
  context_.runtime.ReachTracePoint("client.shard_clock_advanced");
  pb::EmptyRequest request;  // Its header carries the clock.
  std::ignore = co_await Query(metadata_methods::kReleaseGrants, request);
}

void ShardSession::ApplyResponseHeader(const pb::ResponseHeader& header, TimePoint send_time) {
  journal_offset_ = std::max(journal_offset_, header.journal_offset());
  server_clock_.clock_ns = std::max(server_clock_.clock_ns, header.clock_ns());
  // Keeps the bound from the least delayed response, unless the server's clock was set back.
  const TimePoint now = context_.runtime.GetTime();
  if (header.wall_time_ns() > GetMinWallTimeNs(now) ||
      header.wall_time_ns() < GetMinWallTimeNs(send_time)) {
    server_clock_.wall_time_ns = header.wall_time_ns();
    server_clock_.receive_time = now;
  }
  server_clock_.expiry = std::max(server_clock_.expiry, send_time + HybridClock::kWallTimeValidity);
  context_.clock.ObserveTimestamp(header.clock_ns());
  if (header.has_map_update()) context_.map_follower.Apply(header.map_update());
  writer_.ApplyResponse(header, send_time, now);
  if (writer_.has_unrecorded_grants() && header.is_writer_confirmed() &&
      scheduled_confirmation_.empty() && !should_close_)
    scheduled_confirmation_.Spawn(ConfirmWriterBeforeExpiry());
  if (header.last_takeover_epoch() != 0) {
    sessions_.ApplyConfirmationOfAllWriters(send_time - Duration(header.all_writers_age_ns()),
                                            header.last_takeover_epoch());
  }
}

uint64_t ShardSession::GetConfirmedRequestId() const {
  for (size_t count = 0; const auto& [request_id, unanswered] : unanswered_requests_) {
    if (last_request_id_ - request_id < kRequestWindowSize / 2 || ++count > kMaxUnconfirmedIdCount)
      return request_id - 1;
  }
  return last_request_id_;
}

bool ShardSession::HasDelayedStreamRequest() const {
  const TimePoint max_start_time = context_.runtime.GetTime() - kMinReportedDelay;
  for (const auto& [request_id, request] : unanswered_requests_) {
    if (request.start_time > max_start_time) break;
    if (request.method_id == metadata_methods::kAddSegments.id ||
        request.method_id == metadata_methods::kReserveQuota.id ||
        request.method_id == metadata_methods::kCommitStream.id) {
      return true;
    }
  }
  return false;
}

void ShardSession::SuspectServer() {
  // A paused server may also be this client's map relay, which would hide the failover.
  context_.map_follower.Refresh();
  if (!IsWaitingForSuccessor())
    context_.silence_reporter.CheckShard(shard_id_, last_call_duration_);
}

void ShardSession::WatchOldestCall() {
  const uint64_t call_number = calls_.GetOldestCall();
  if (call_number == 0) return;
  context_.runtime.StartTimer(slow_call_timer_, context_.runtime.GetDeadline(kSlowCallInterval),
                              [this, call_number] {
                                if (calls_.GetOldestCall() == call_number) SuspectServer();
                                WatchOldestCall();
                              });
}

Task<bool> ShardSession::WaitToRetry(Duration delay) {
  return context_.runtime.WaitUntil(state_changed_, context_.runtime.GetDeadline(delay));
}

Task<> ShardSession::RunLifecycle() {
  open_status_ = {};
  bool is_closed = false;
  while (!is_closed || calls_.GetOldestCall() != 0) {
    open_status_ = co_await Open();
    state_changed_.NotifyAll();
    if (!open_status_) co_return;
    {
      TaskScope sender;
      sender.Spawn(SendReleases());
      co_await PollWhileNeeded();
    }
    is_closed = co_await (session_id_ != 0 ? TryClose() : TryCloseThroughProxy());
  }
}

Task<Status> ShardSession::Open() {
  const std::vector<InodeId> open_inodes = observer_.ListOpenInodes(shard_id_);
  pb::OpenSessionRequest request;
  request.set_shard(ToInteger(shard_id_));
  FillConfirmation(request);
  request.set_is_mount(context_.is_mount);
  request.set_can_confirm_writer(true);
  request.set_journal_offset(journal_offset_);
  request.set_rollback_count(rollback_count_);
  if (context_.history_id) request.set_history_id(*context_.history_id);
  if (activation_time_ns_) request.set_activation_time_ns(*activation_time_ns_);
  for (const InodeId inode_id : open_inodes) request.add_open_inodes(ToInteger(inode_id));
  for (const auto& [request_id, unanswered] : unanswered_requests_) {
    if (unanswered.method_id == metadata_methods::kCreate.id)
      request.add_create_request_ids(request_id);
  }

  // After a takeover, no call may be waiting, but the shard already counts toward an eviction.
  TaskScope watchdog;
  watchdog.Spawn(SuspectServerAfter(kSlowCallInterval));
  Backoff backoff(context_.runtime, kMinRetryDelay, kMaxRetryDelay);
  while (true) {
    request.set_epoch(ToInteger(context_.map_follower.epoch()));
    request.set_clock_ns(context_.clock.latest_ns());
    const TimePoint send_time = context_.runtime.GetTime();
    pb::OpenSessionResponse response;
    const Status status =
        co_await CallServer(metadata_methods::kOpenSession, request, response, kCallTimeout);
    if (status && response.has_other_history()) {
      context_.has_other_history = true;
      context_.evicted.Set();
      continue;
    }
    if (status) {
      ApplyResponseHeader(response.header(), send_time);
      successor_wait_.Cancel();  // It concerns an earlier session.
      session_id_ = response.session_id();
      writer_ = WriterConfirmation(response.takeover_epoch());
      rollback_count_ = response.rollback_count();
      activation_time_ns_ = response.has_activation_time_ns()
                                ? std::optional(response.activation_time_ns())
                                : std::nullopt;
      lease_.Renew(send_time, Duration(response.lease_ns()));
      observer_.HandleSessionStart(open_inodes);
    }
    if (!ShouldRetry(status)) co_return status;
    co_await WaitToRetry(backoff.TakeNextDelay());
  }
}

Task<> ShardSession::PollWhileNeeded() {
  pb::PollSessionRequest request;
  Backoff backoff(context_.runtime, kMinRetryDelay, kMaxRetryDelay);
  while (session_id_ != 0 && !should_close_ && !IsIdle()) {
    const TimePoint send_time = context_.runtime.GetTime();
    pb::PollSessionResponse response;
    const std::optional<Status> status = co_await SendPoll(request, response);
    if (!status) continue;
    if (!*status) {
      if (session_id_ != 0 && !should_close_) co_await WaitToRetry(backoff.TakeNextDelay());
      continue;
    }
    backoff.Reset();
    ApplyResponseHeader(response.header(), send_time);
    for (const pb::Revocation& revocation : response.revocations()) {
      if (revocation.check() != pb::Revocation::NONE) {
        observer_.HandleCheck(revocation);
      } else {
        observer_.HandleRevocation(revocation);
      }
    }
    request.set_received_revocation_count(request.received_revocation_count() +
                                          response.revocations_size());
    lease_.Renew(send_time, Duration(response.lease_ns()));
    sessions_.ApplyRenewals(response);
  }
}

bool ShardSession::CanBePassive() const {
  return !IsIdle() && !observer_.IsSessionNeeded(shard_id_) &&
         context_.gate.CountLongHeldOperations() == 0;
}

Task<std::optional<Status>> ShardSession::SendPoll(pb::PollSessionRequest& request,
                                                   pb::PollSessionResponse& response) {
  const bool is_home = sessions_.FindHomeSession() == this;
  request.clear_renewals();
  if (is_home) sessions_.AddRenewals(*this, request);
  // Above the time for which the shard holds a poll, and short enough to repeat within the lease.
  const Duration overdue_delay = lease_.duration() * 2 / 5;
  const bool is_renewal_overdue = lease_.IsRenewalOverdue();
  request.set_is_immediate(is_renewal_overdue);
  request.set_held_operation_count(context_.gate.CountLongHeldOperations());
  request.set_storage_delay(GetStorageDelay(context_.rpc.pool()));
  request.set_has_delayed_stream_request(HasDelayedStreamRequest() ||
                                         observer_.IsReleaseDelayedByLargeWrite(shard_id_));
  request.set_is_passive(!is_home && !is_renewal_overdue && CanBePassive());
  const auto call_shard = [&](Duration timeout) {
    return CallWithQueuedReleases(metadata_methods::kPollSession, request,
                                  *request.mutable_header(), response, timeout);
  };
  if (request.is_passive()) {
    co_return co_await RunUntil(call_shard(metadata_methods::kPassivePollDuration + kPollTimeout),
                                lease_.WaitUntilRenewalIsOverdue());
  }
  TaskScope watchdogs;
  watchdogs.Spawn(SuspectServerAfter(lease_.duration() / 4 + kPollReplyMargin));
  watchdogs.Spawn(
      SendKeepalives(is_renewal_overdue ? kPollReplyMargin : overdue_delay, overdue_delay));
  co_return co_await call_shard(kPollTimeout);
}

Task<> ShardSession::SuspectServerAfter(Duration delay) {
  while (true) {
    co_await context_.runtime.Sleep(std::exchange(delay, kSlowCallInterval));
    SuspectServer();
  }
}

Task<> ShardSession::SendKeepalives(Duration delay, Duration interval) {
  while (true) {
    co_await context_.runtime.Sleep(std::exchange(delay, interval));
    if (session_id_ == 0) co_return;
    pb::EmptyRequest request;
    pb::EmptyResponse response;
    // The short timeout starts a probe, which replaces a dead connection before an eviction.
    std::ignore =
        co_await CallInSession(metadata_methods::kReleaseGrants, request, *request.mutable_header(),
                               response, {}, kSlowCallInterval);
  }
}

Task<> ShardSession::SendReleases() {
  while (true) {
    co_await releases_.WaitForRelease();
    co_await context_.runtime.WaitForIdle();
    const std::vector<GrantRelease> releases = releases_.TakeAll();
    if (releases.empty()) continue;
    pb::EmptyRequest request;
    pb::EmptyResponse response;
    Backoff backoff(context_.runtime, kMinRetryDelay, kMaxRetryDelay);
    while (session_id_ != 0 &&
           !co_await CallInSession(metadata_methods::kReleaseGrants, request,
                                   *request.mutable_header(), response, releases, kCallTimeout)) {
      co_await WaitToRetry(backoff.TakeNextDelay());
    }
  }
}

Task<bool> ShardSession::TryClose() {
  pb::EmptyRequest request;
  FillRequestHeader(*request.mutable_header());
  EndSession();
  Backoff backoff(context_.runtime, kMinRetryDelay, kMaxRetryDelay);
  while (true) {
    pb::EmptyResponse response;
    const Status status =
        co_await CallServer(metadata_methods::kCloseSession, request, response, kCallTimeout);
    if (HasErrorCode(status, ErrorCode::kNoSession)) co_return false;
    if (!ShouldRetry(status)) co_return true;
    co_await WaitToRetry(backoff.TakeNextDelay());
  }
}

void ShardSession::EndSession() {
  session_id_ = 0;
  lease_.End();
  writer_ = WriterConfirmation();
  server_clock_ = {.receive_time = context_.runtime.GetTime()};
  observer_.HandleSessionEnd(shard_id_);
  releases_.Clear();
  calls_.ClearTombstones();
  server_calls_.CancelAll();
  state_changed_.NotifyAll();
}

bool ShardSession::IsIdle() const { return IsUnusedFor(kIdleTimeout); }

bool ShardSession::IsUnusedFor(Duration duration) const {
  return calls_.GetOldestCall() == 0 && context_.runtime.GetTime() > last_use_time_ + duration &&
         !observer_.IsSessionNeeded(shard_id_);
}

}  // namespace epochfs
