#include "metadata/sessions/request_executor.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "base/metrics.h"
#include "metadata/sessions/client_clock.h"
#include "metadata/sessions/session_table.h"

namespace epochfs {
namespace {

const Counter kQueryCount("epochfs_metadata_queries_total", "Client queries received.");
const Counter kMutationCount("epochfs_metadata_mutations_total", "Client mutations received.");
const Counter kReplayCount("epochfs_metadata_replayed_mutations_total",
                           "Repeated mutations that were answered with their journaled result.");

bool IsFinalError(ErrorCode code) {
  return !IsTransientError(code) && code != ErrorCode::kNoSession &&
         code != ErrorCode::kBlocklisted;
}

}  // namespace

RequestExecutor::RequestExecutor(const ShardContext& shard, SessionTable& sessions,
                                 CapabilityTable& capabilities)
    : shard_(shard),
      sessions_(sessions),
      capabilities_(capabilities),
      writer_confirmations_(shard, sessions.grant_log()) {}

Result<SessionPointer> RequestExecutor::AdmitRequest(const CallContext& call,
                                                     const pb::RequestHeader& header) {
  SessionPointer session = sessions_.FindSession(call.instance_id);
  // A client whose responses are delayed still uses a session id that has ended.
  if (session != nullptr) session->idle_duration = {};
  RETURN_IF_ERROR(sessions_.CheckConnected(call.instance_id, session.get(), header.session_id()));
  session->is_established = true;
  ObserveClientTimestamp(shard_, header.clock_ns());
  session->results.ConfirmThrough(
      header.confirmed_request_id(),
      std::span(header.unconfirmed_request_ids().data(), header.unconfirmed_request_ids().size()));
  for (const pb::Release& release : header.releases()) {
    capabilities_.ApplyRelease(session->grants, release);
  }
  return session;
}

void RequestExecutor::FillResponseHeader(Epoch client_epoch, pb::ResponseHeader& header) {
  header.set_clock_ns(shard_.clock.latest_ns());
  header.set_journal_offset(shard_.journal_manifest.end_offset());
  header.set_wall_time_ns(shard_.clock.PublishWallTimeNs());
  if (client_epoch < shard_.map().epoch()) {
    *header.mutable_map_update() = shard_.map_follower.history().BuildUpdate(client_epoch);
  }
}

Status RequestExecutor::CheckSession(const RequestContext& request) const {
  return sessions_.CheckConnected(request.instance_id(), &request.session,
                                  request.header.session_id());
}

Task<Status> RequestExecutor::RunQuery(RequestContext& request, Operation operation) {
  kQueryCount.Increment();
  Session& session = request.session;
  const Status status = co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(CheckSession(request));
    // The response lets the client open a file, which a takeover must keep until an eviction.
    if (!session.is_durably_established) SessionTable::StoreAsEstablished(transaction, session);
    operation.response.Clear();
    return operation.run_body(transaction, request);
  });
  if (status) session.is_durably_established = true;
  co_return status;
}

Task<Status> RequestExecutor::RunMutation(RequestContext& request, Operation operation) {
  kMutationCount.Increment();
  RequestResults& results = request.session.results;
  const uint64_t request_id = request.header.request_id();
  while (!results.TryBeginRequest(request_id)) {
    shard_.runtime.ReachTracePoint("request.duplicate_waiting");
    co_await results.WaitForRequestEnd();
  }
  const absl::Cleanup end_request = [&] { results.EndRequest(request_id); };

  Status status = co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(CheckSession(request));
    RETURN_IF_ERROR(results.ValidateRequestId(request_id));
    operation.response.Clear();
    ASSIGN_OR_RETURN(const bool has_outcome,
                     results.LoadOutcome(transaction, request_id, operation.response));
    if (has_outcome) {
      shard_.runtime.ReachTracePoint("request.replayed");
      kReplayCount.Increment();
      operation.prepare_replay(transaction, request);
      return {};
    }
    transaction.caller().set_uid(request.credentials().uid());
    transaction.caller().set_instance_id(ToInteger(request.instance_id()));
    RETURN_IF_ERROR(operation.run_body(transaction, request));
    results.StoreResponse(transaction, request_id, operation.response);
    return {};
  });
  if (!status && IsFinalError(status.error().code) && results.ValidateRequestId(request_id)) {
    results.StoreError(request_id, status.error());
  }
  co_return status;
}

void RequestExecutor::PrepareReplay(Transaction& transaction, Session& session,
                                    pb::InodeState& state) {
  std::optional<Epoch> open_barrier_epoch;
  for (const pb::Grant& grant : state.grants()) {
    if (grant.capability() == pb::CAPABILITY_READ || grant.capability() == pb::CAPABILITY_OPEN) {
      open_barrier_epoch = Epoch{grant.barrier_epoch()};
    }
  }
  state.clear_grants();
  if (open_barrier_epoch && S_ISREG(state.attributes().mode())) {
    capabilities_.GrantOnInode(transaction, session.grants, pb::CAPABILITY_OPEN,
                               *open_barrier_epoch, state);
  }
}

void RequestExecutor::PrepareReplay(Transaction& transaction, Session& session,
                                    pb::EntryResponse& response) {
  pb::DirectoryEntry& entry = *response.mutable_entry();
  entry.clear_grant();
  if (entry.has_state()) PrepareReplay(transaction, session, *entry.mutable_state());
  if (response.has_stream()) RaiseBarrier(*response.mutable_stream());
}

void RequestExecutor::PrepareReplay(Transaction&, Session&, pb::InodeResponse& response) {
  response.mutable_state()->clear_grants();
}

void RequestExecutor::PrepareReplay(Transaction&, Session&, pb::OpenStreamResponse& response) {
  response.mutable_state()->clear_grants();
  RaiseBarrier(*response.mutable_stream());
}

void RequestExecutor::PrepareReplay(Transaction&, Session&, pb::RenameResponse& response) {
  response.mutable_entry()->clear_grant();
  if (response.has_exchanged_entry()) response.mutable_exchanged_entry()->clear_grant();
}

void RequestExecutor::RaiseBarrier(pb::StreamGrant& stream) const {
  stream.set_barrier_epoch(ToInteger(capabilities_.GetBarrierEpoch(Epoch{stream.barrier_epoch()})));
}

}  // namespace epochfs
