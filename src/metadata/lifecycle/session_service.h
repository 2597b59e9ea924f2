#pragma once

#include "metadata/locks/lock_table.h"
#include "metadata/sessions/lease_forwarder.h"
#include "metadata/sessions/request_executor.h"
#include "metadata/sessions/session_table.h"
#include "metadata/sessions/takeover_proxy.h"
#include "shard/shard_router.h"

namespace epochfs {

// Serves the session methods of proto/metadata.proto.
class SessionService {
 public:
  SessionService(const ShardContext& shard, SessionTable& sessions, RequestExecutor& executor,
                 LockTable& locks);

  static void RegisterMethods(const ShardRoutes<SessionService>& routes);

 private:
  Task<Result<pb::OpenSessionResponse>> OpenSession(CallContext& call,
                                                    const pb::OpenSessionRequest& request);
  Task<Result<pb::PollSessionResponse>> PollSession(CallContext& call,
                                                    const pb::PollSessionRequest& request);
  Task<Result<pb::EmptyResponse>> ReleaseGrants(CallContext& call, const pb::EmptyRequest& request);
  Task<Result<pb::EmptyResponse>> ConfirmWriter(CallContext& call, const pb::EmptyRequest& request);
  Task<Result<pb::ConfirmWritersResponse>> ConfirmWriters(
      CallContext& call, const pb::ConfirmWritersRequest& request) {
    return executor_.writer_confirmations().ConfirmWriters(call, request);
  }
  Task<Result<pb::EmptyResponse>> CloseSession(CallContext& call, const pb::EmptyRequest& request);
  Task<Result<pb::EmptyResponse>> ConfirmEviction(CallContext& call,
                                                  const pb::ConfirmEvictionRequest& request);

  // Returns whether the client has used a state that this one does not continue, although no
  // rollback is recorded. Requires that no later activation of the shard exists.
  bool HasOtherHistory(const pb::OpenSessionRequest& request) const;
  Task<Status> RenewLeaseIfDue(Session& session, uint64_t session_id);
  void AnnounceTakeovers();

  const ShardContext& shard_;
  SessionTable& sessions_;
  RequestExecutor& executor_;
  LockTable& locks_;
  // Unlike an epoch, it differs between two starts from one copy of all disks.
  const int64_t activation_time_ns_ = shard_.runtime.GetWallTimeNs();
  const uint64_t initial_journal_offset_ = shard_.journal_manifest.end_offset();
  LeaseForwarder lease_forwarder_{shard_, sessions_};
  TakeoverProxy takeover_proxy_{shard_, sessions_};
  Epoch last_takeover_epoch_{};  // Of any shard.
  MapFollower::Subscription subscription_;
};

}  // namespace epochfs
