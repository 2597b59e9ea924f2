// Runs a client's request as a transaction, and implements RequestHeader and ResponseHeader.
#pragma once

#include <google/protobuf/message_lite.h>

#include "metadata/capabilities/revocation_set.h"
#include "metadata/sessions/session.h"
#include "metadata/sessions/writer_confirmations.h"
#include "rpc/rpc_server.h"
#include "runtime/busy_poll_policy.h"
#include "shard/shard_context.h"

namespace epochfs {

class SessionTable;

// One request in progress. It lasts across all runs of the body.
struct RequestContext {
  const pb::RequestHeader& header;
  Session& session;
  RevocationSet revocations;

  const pb::Credentials& credentials() const { return header.credentials(); }
  InstanceId instance_id() const { return session.instance_id(); }
};

// A body has the signature Status(Transaction&, RequestContext&, Response&). Before each run, the
// executor checks the session and the blocklist, and clears the response. The body fills
// header.changed_inodes, and the executor the rest of the header. `call` and `header` must outlive
// the returned task, which owns the body, so a handler need not be a coroutine:
//   return executor.ExecuteQuery<pb::EntryResponse>(call, request.header(), [&](...) { ... });
class RequestExecutor {
 public:
  RequestExecutor(const ShardContext& shard, SessionTable& sessions, CapabilityTable& capabilities);

  const SessionTable& session_table() const { return sessions_; }
  WriterConfirmations& writer_confirmations() { return writer_confirmations_; }

  template <typename Response, typename Body>
  Task<Result<Response>> ExecuteQuery(const CallContext& call, const pb::RequestHeader& header,
                                      Body body) {
    return ExecuteRequest<Response>(&RequestExecutor::RunQuery, call, header, std::move(body));
  }

  // Succeeds at most once per request id: the response is journaled with the body's writes, and a
  // duplicate gets it without its cache grants, or gets the same application error. A duplicate of
  // a request in progress waits for it. After a transient error, a duplicate runs the body again.
  template <typename Response, typename Body>
  Task<Result<Response>> ExecuteMutation(const CallContext& call, const pb::RequestHeader& header,
                                         Body body) {
    return ExecuteRequest<Response>(&RequestExecutor::RunMutation, call, header, std::move(body));
  }

  // Returns the sender's session, and applies the clock, confirmations and releases of `header`.
  Result<SessionPointer> AdmitRequest(const CallContext& call, const pb::RequestHeader& header);
  void FillResponseHeader(Epoch client_epoch, pb::ResponseHeader& header);

 private:
  struct Operation {
    google::protobuf::MessageLite& response;
    absl::FunctionRef<Status(Transaction&, RequestContext&)> run_body;
    absl::FunctionRef<void(Transaction&, RequestContext&)> prepare_replay;
  };
  using Runner = Task<Status> (RequestExecutor::*)(RequestContext&, Operation);

  template <typename Response, typename Body>
  Task<Result<Response>> ExecuteRequest(Runner runner, const CallContext& call,
                                        const pb::RequestHeader& header, Body body) {
    CO_ASSIGN_OR_RETURN(const SessionPointer session, AdmitRequest(call, header));
    const auto operation = busy_poll_policy_.StartOperation(call.is_latency_bound);
    const std::span exempt_inodes(header.exempt_inodes().data(), header.exempt_inodes().size());
    RequestContext context{header, *session,
                           RevocationSet(capabilities_, call.instance_id, exempt_inodes)};
    Response response;
    const auto run_body = [&](Transaction& transaction, RequestContext& request) -> Status {
      return body(transaction, request, response);
    };
    const auto prepare_replay = [&](Transaction& transaction, RequestContext& request) {
      PrepareReplay(transaction, request.session, response);
    };
    CO_RETURN_IF_ERROR(co_await (this->*runner)(context, {response, run_body, prepare_replay}));
    FillResponseHeader(Epoch{header.epoch()}, *response.mutable_header());
    writer_confirmations_.ConfirmToClient(session->grants, *response.mutable_header());
    co_return response;
  }

  Status CheckSession(const RequestContext& request) const;
  Task<Status> RunQuery(RequestContext& request, Operation operation);
  Task<Status> RunMutation(RequestContext& request, Operation operation);

  // Each removes the cache grants of a journaled response, whose state may be obsolete.
  void PrepareReplay(Transaction& transaction, Session& session, pb::InodeState& state);
  void PrepareReplay(Transaction& transaction, Session& session, pb::EntryResponse& response);
  static void PrepareReplay(Transaction&, Session&, pb::InodeResponse& response);
  void PrepareReplay(Transaction& transaction, Session& session, pb::OpenStreamResponse& response);
  static void PrepareReplay(Transaction&, Session&, pb::RenameResponse& response);
  static void PrepareReplay(Transaction&, Session&, google::protobuf::MessageLite&) {}
  void RaiseBarrier(pb::StreamGrant& stream) const;

  const ShardContext& shard_;
  SessionTable& sessions_;
  CapabilityTable& capabilities_;
  BusyPollPolicy busy_poll_policy_{shard_.runtime, BusyPollPolicy::ProcessRole::kShard};
  WriterConfirmations writer_confirmations_;
};

}  // namespace epochfs
