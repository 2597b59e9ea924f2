#include "metadata/lifecycle/session_service.h"

#include "metadata/peers/cross_shard_methods.h"
#include "metadata/sessions/client_clock.h"
#include "protocol/metadata_methods.h"
#include "protocol/takeover_methods.h"
#include "shard/journal/journal_rollback.h"

namespace epochfs {
namespace {

constexpr Duration kPollDuration = kSessionLease / 4;
// For a client that lacks a takeover. Not 0, because a client may be discarding its map updates.
constexpr Duration kOutdatedClientPollDuration = 100ms;
// A renewal waits for the journal, which the polls of a burst of revocations should not.
constexpr Duration kMinRenewalInterval = 1s;
constexpr int kMaxOpenInodeCount = 1 << 20;
constexpr int kMaxRevocationsPerPoll = 4096;

Status ConfirmRevocations(GrantHolder& holder, uint64_t received_count) {
  const uint64_t total_count = holder.confirmed_revocation_count + holder.revocations.size();
  if (received_count > total_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "received_revocation_count={} exceeds the {} revocations of the session",
                     received_count, total_count);
  }
  for (; holder.confirmed_revocation_count < received_count; ++holder.confirmed_revocation_count) {
    holder.revocations.pop_front();
  }
  return {};
}

}  // namespace

SessionService::SessionService(const ShardContext& shard, SessionTable& sessions,
                               RequestExecutor& executor, LockTable& locks)
    : shard_(shard),
      sessions_(sessions),
      executor_(executor),
      locks_(locks),
      subscription_(
          shard.map_follower.Subscribe([this](const MapChange&) { AnnounceTakeovers(); })) {
  AnnounceTakeovers();
}

void SessionService::RegisterMethods(const ShardRoutes<SessionService>& routes) {
  routes.Add(metadata_methods::kOpenSession, &SessionService::OpenSession);
  routes.Add(metadata_methods::kPollSession, &SessionService::PollSession);
  routes.Add(metadata_methods::kReleaseGrants, &SessionService::ReleaseGrants);
  routes.Add(metadata_methods::kConfirmWriter, &SessionService::ConfirmWriter);
  routes.Add(kConfirmWriters, &SessionService::ConfirmWriters);
  routes.Add(metadata_methods::kCloseSession, &SessionService::CloseSession);
  routes.Add(metadata_methods::kConfirmEviction, &SessionService::ConfirmEviction);
  routes.Select(&SessionService::lease_forwarder_).Add(kRenewLeases, &LeaseForwarder::RenewLeases);
  const auto proxy_routes = routes.Select(&SessionService::takeover_proxy_);
  proxy_routes.Add(metadata_methods::kWaitForSuccessor, &TakeoverProxy::WaitForSuccessor);
  proxy_routes.Add(metadata_methods::kRemoveEndedSessions, &TakeoverProxy::RemoveEndedSessions);
}

Task<Result<pb::OpenSessionResponse>> SessionService::OpenSession(
    CallContext& call, const pb::OpenSessionRequest& request) {
  if (call.instance_id == InstanceId{}) {
    co_return MakeError(ErrorCode::kNotPermitted, "OpenSession requires a registered instance");
  }
  if (request.open_inodes_size() > kMaxOpenInodeCount) {
    co_return MakeError(ErrorCode::kTooLarge, "open_inodes has {} elements; the limit is {}",
                        request.open_inodes_size(), kMaxOpenInodeCount);
  }
  if (HasOtherHistory(request)) {
    // Proves that no successor has taken over.
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute([](Transaction&) { return Status(); }));
    pb::OpenSessionResponse refusal;
    refusal.set_has_other_history(true);
    co_return refusal;
  }
  // A delayed request from before the takeover does not prove that the client dropped its grants.
  if (Epoch{request.epoch()} < shard_.takeover_epoch) {
    co_return MakeError(ErrorCode::kWrongServer, "epoch={} precedes takeover_epoch={} of shard={}",
                        request.epoch(), shard_.takeover_epoch, shard_.shard_id);
  }
  // The versions of lost changes are issued again, so the client's cache would hide later changes.
  // Its locks and streams may be lost too.
  const auto& rollback_offsets = shard_.journal_manifest.rollback_offsets();
  pb::JournalPosition position;
  position.set_offset(request.journal_offset());
  position.set_rollback_count(request.rollback_count());
  if (HasRolledBackBatches(position, rollback_offsets)) {
    CO_RETURN_IF_ERROR(co_await shard_.map_service.Blocklist({call.instance_id}));
    co_return MakeError(ErrorCode::kBlocklisted,
                        "instance_id={} has seen journal_offset={}, which shard={} has lost",
                        call.instance_id, request.journal_offset(), shard_.shard_id);
  }
  ObserveClientTimestamp(shard_, request.clock_ns());
  pb::OpenSessionResponse response;
  response.set_rollback_count(rollback_offsets.size());
  response.set_activation_time_ns(activation_time_ns_);
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const uint64_t session_id,
                     sessions_.OpenSession(transaction, call.instance_id, request));
    response.set_session_id(session_id);
    transaction.OnCommit([&] {
      if (sessions_.FindSession(call.instance_id)->grants.confirms_writer)
        response.set_takeover_epoch(ToInteger(shard_.takeover_epoch));
    });
    return {};
  }));
  response.set_lease_ns(kSessionLease.count());
  executor_.FillResponseHeader(Epoch{request.epoch()}, *response.mutable_header());
  co_return response;
}

bool SessionService::HasOtherHistory(const pb::OpenSessionRequest& request) const {
  if (request.has_history_id() && request.history_id() != shard_.map().history_id()) return true;
  return request.has_activation_time_ns() && request.activation_time_ns() != activation_time_ns_ &&
         std::cmp_greater_equal(request.rollback_count(),
                                shard_.journal_manifest.rollback_offsets().size()) &&
         request.journal_offset() > initial_journal_offset_;
}

Task<Result<pb::PollSessionResponse>> SessionService::PollSession(
    CallContext& call, const pb::PollSessionRequest& request) {
  const TimePoint arrival_time = shard_.runtime.GetTime();
  const uint64_t session_id = request.header().session_id();
  CO_ASSIGN_OR_RETURN(const SessionPointer session, executor_.AdmitRequest(call, request.header()));
  GrantHolder& grants = session->grants;
  CO_RETURN_IF_ERROR(ConfirmRevocations(grants, request.received_revocation_count()));
  const uint64_t poll_number = ++session->poll_count;
  for (const pb::LeaseRenewal& renewal : request.renewals())
    lease_forwarder_.ForwardRenewal(*session, renewal);
  session->is_passive = request.is_passive();
  session->held_operation_count = request.held_operation_count();
  session->storage_delay = request.storage_delay();
  session->has_delayed_stream_request = request.has_delayed_stream_request();
  session->was_server_overloaded = call.is_server_overloaded;
  grants.poll_wakeup.NotifyAll();
  // The client gets the epochs that follow the poll's arrival from its relay, not from each shard.
  pb::PollSessionResponse response;
  const Epoch client_epoch{request.header().epoch()};
  executor_.FillResponseHeader(client_epoch, *response.mutable_header());
  CO_RETURN_IF_ERROR(co_await RenewLeaseIfDue(*session, session_id));

  const auto lacks_takeover = [&] {
    return !request.is_passive() && client_epoch < last_takeover_epoch_;
  };
  if (!request.is_immediate() && grants.revocations.empty() && poll_number == session->poll_count) {
    Duration duration =
        request.is_passive() ? metadata_methods::kPassivePollDuration : kPollDuration;
    if (lacks_takeover()) duration = kOutdatedClientPollDuration;
    co_await shard_.runtime.WaitUntil(grants.poll_wakeup, arrival_time + duration);
    co_await shard_.runtime.WaitForIdle();  // Collects the revocations of concurrent requests.
  }
  CO_RETURN_IF_ERROR(sessions_.CheckConnected(call.instance_id, session.get(), session_id));

  response.set_lease_ns(
      std::min(session->confirmed_lease_expiry - arrival_time, kSessionLease).count());
  // Otherwise a later poll has overtaken this one.
  if (request.received_revocation_count() == grants.confirmed_revocation_count) {
    for (const pb::Revocation& revocation : grants.revocations) {
      *response.add_revocations() = revocation;
      if (response.revocations_size() == kMaxRevocationsPerPoll) break;
    }
  }
  for (auto& [shard_id, renewal] : std::exchange(session->confirmed_renewals, {}))
    *response.add_renewals() = std::move(renewal);
  if (lacks_takeover()) executor_.FillResponseHeader(client_epoch, *response.mutable_header());
  response.mutable_header()->set_clock_ns(shard_.clock.latest_ns());
  co_return response;
}

// The failed server may have been a client's map relay, and its successor waits for that client.
void SessionService::AnnounceTakeovers() {
  const Epoch previous_epoch = last_takeover_epoch_;
  for (const pb::ShardAssignment& assignment : shard_.map().shards())
    last_takeover_epoch_ = std::max(last_takeover_epoch_, Epoch{assignment.takeover_epoch()});
  if (last_takeover_epoch_ == previous_epoch) return;
  for (const auto& [instance_id, session] : sessions_.sessions()) {
    if (!session->is_passive) session->grants.poll_wakeup.NotifyAll();
  }
}

Task<Status> SessionService::RenewLeaseIfDue(Session& session, uint64_t session_id) {
  const TimePoint expiry = shard_.runtime.GetTime() + kSessionLease;
  if (expiry < session.confirmed_lease_expiry + kMinRenewalInterval) co_return Status{};
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
    if (!session.is_durably_established) SessionTable::StoreAsEstablished(transaction, session);
    sessions_.RenewLease(transaction, session);
    return sessions_.CheckConnected(session.instance_id(), &session, session_id);
  }));
  session.is_durably_established = true;
  session.confirmed_lease_expiry = std::max(session.confirmed_lease_expiry, expiry);
  co_return Status{};
}

Task<Result<pb::EmptyResponse>> SessionService::ReleaseGrants(CallContext& call,
                                                              const pb::EmptyRequest& request) {
  CO_ASSIGN_OR_RETURN(const SessionPointer session, executor_.AdmitRequest(call, request.header()));
  session->was_server_overloaded |= call.is_server_overloaded;
  pb::EmptyResponse response;
  executor_.FillResponseHeader(Epoch{request.header().epoch()}, *response.mutable_header());
  co_return response;
}

Task<Result<pb::EmptyResponse>> SessionService::ConfirmWriter(CallContext& call,
                                                              const pb::EmptyRequest& request) {
  CO_ASSIGN_OR_RETURN(const SessionPointer session, executor_.AdmitRequest(call, request.header()));
  // Any successor respects recorded grants, so reporting those needs no working journal.
  if (sessions_.grant_log().HasUnrecordedGrants(session->grants))
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute([](Transaction&) { return Status{}; }));
  pb::EmptyResponse response;
  executor_.FillResponseHeader(Epoch{request.header().epoch()}, *response.mutable_header());
  executor_.writer_confirmations().ConfirmToClient(session->grants, *response.mutable_header());
  co_return response;
}

Task<Result<pb::EmptyResponse>> SessionService::CloseSession(CallContext& call,
                                                             const pb::EmptyRequest& request) {
  // The session need not be connected, so a retry after a failover also closes it.
  const uint64_t session_id = request.header().session_id();
  const SessionPointer session = sessions_.FindSession(call.instance_id);
  if (session == nullptr || session->session_id != session_id || session->is_evicted) {
    CO_RETURN_IF_ERROR(sessions_.CheckConnected(call.instance_id, nullptr, session_id));
  }
  CO_RETURN_IF_ERROR(co_await locks_.RemoveSessionLocks(*session));
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute(
      [&](Transaction& transaction) { return sessions_.RemoveSession(transaction, *session); }));
  co_return pb::EmptyResponse();
}

Task<Result<pb::EmptyResponse>> SessionService::ConfirmEviction(
    CallContext& call, const pb::ConfirmEvictionRequest& /*request*/) {
  // The sender may have seen its blocklist entry before this shard.
  if (const SessionPointer session = sessions_.FindSession(call.instance_id)) {
    shard_.runtime.ReachTracePoint("eviction.confirmed");
    sessions_.ExpireSession(*session);
  }
  co_return pb::EmptyResponse();
}

}  // namespace epochfs
