#include "metadata/sessions/takeover_proxy.h"

#include "metadata/peers/cross_shard_methods.h"
#include "protocol/takeover_methods.h"

namespace epochfs {
namespace {

// The clients learn of a successor at the same moment, so one or two batches have all of them.
constexpr Duration kBatchDelay = 20ms;
constexpr Duration kPeerCallTimeout = 5s;
constexpr Duration kProbeRetryDelay = 20ms;

}  // namespace

Task<Result<pb::WaitForSuccessorResponse>> TakeoverProxy::WaitForSuccessor(
    CallContext& call, const pb::WaitForSuccessorRequest& request) {
  if (call.instance_id == InstanceId{}) {
    co_return MakeError(ErrorCode::kNotPermitted,
                        "WaitForSuccessor requires a registered instance");
  }
  CO_RETURN_IF_ERROR(sessions_.CheckNotBlocklisted(call.instance_id));
  const std::optional<Status> status = co_await shard_.runtime.RunWithTimeout(
      ServeRequest(call.instance_id, request), metadata_methods::kMaxSuccessorWait);
  pb::WaitForSuccessorResponse response;
  if (!status) co_return response;
  // The client would apply any other code, such as kBlocklisted for this writer, to itself.
  if (!*status) co_return MakeError(ErrorCode::kBusy, "{}", status->error().message);
  response.set_is_complete(true);
  co_return response;
}

Task<Status> TakeoverProxy::ServeRequest(InstanceId instance_id,
                                         const pb::WaitForSuccessorRequest& request) {
  const ShardId shard_id{request.target_shard()};
  co_await shard_.map_follower.WaitForEpoch(Epoch{request.takeover_epoch()});
  CO_RETURN_IF_ERROR(shard_.map().CheckShardExists(shard_id));
  Peer& peer = peers_[shard_id];
  while (peer.served_takeover_epoch < request.takeover_epoch()) {
    if (peer.probe.empty()) peer.probe.Spawn(ProbeSuccessor(shard_id, peer));
    co_await peer.probe.Join();
    CO_RETURN_IF_ERROR(peer.probe_status);
  }
  if (request.ended_session_id() == 0) co_return {};

  if (peer.unsent_batch == nullptr) {
    peer.unsent_batch = std::make_shared<Batch>();
    peer.senders.Spawn(SendBatch(shard_id, peer));
  }
  const std::shared_ptr<Batch> batch = peer.unsent_batch;
  pb::EndedSession& ended_session = *batch->request.add_sessions();
  ended_session.set_instance_id(ToInteger(instance_id));
  ended_session.set_session_id(request.ended_session_id());
  co_await batch->answered.Wait();
  CO_RETURN_IF_ERROR(batch->response);
  if (std::ranges::count(batch->response->retained_instance_ids(), ToInteger(instance_id)) == 0)
    co_return {};
  co_return MakeError(ErrorCode::kBusy, "shard={} retains the session of instance_id={}", shard_id,
                      instance_id);
}

Task<> TakeoverProxy::ProbeSuccessor(ShardId shard_id, Peer& peer) {
  const auto response =
      co_await CallPeerShard(shard_, shard_id, kConfirmWriters, {}, kPeerCallTimeout);
  peer.probe_status = response ? Status() : std::unexpected(response.error());
  if (!response) co_return;
  if (response->takeover_epoch() > peer.served_takeover_epoch) {
    peer.served_takeover_epoch = response->takeover_epoch();
  } else {  // The previous writer runs in the same process, whose map is outdated.
    co_await shard_.runtime.Sleep(kProbeRetryDelay);
  }
}

Task<> TakeoverProxy::SendBatch(ShardId shard_id, Peer& peer) {
  co_await shard_.runtime.Sleep(kBatchDelay);
  const std::shared_ptr<Batch> batch = std::exchange(peer.unsent_batch, nullptr);
  batch->response = co_await CallPeerShard(shard_, shard_id, metadata_methods::kRemoveEndedSessions,
                                           std::move(batch->request), kPeerCallTimeout);
  batch->answered.Set();
}

Task<Result<pb::RemoveEndedSessionsResponse>> TakeoverProxy::RemoveEndedSessions(
    CallContext& /*call*/, const pb::RemoveEndedSessionsRequest& request) {
  pb::RemoveEndedSessionsResponse response;
  const auto remove_session = [&](const pb::EndedSession& ended_session) -> Task<> {
    if (!co_await TryRemoveSession(ended_session))
      response.add_retained_instance_ids(ended_session.instance_id());
  };
  TaskScope removals;
  for (const pb::EndedSession& ended_session : request.sessions())
    removals.Spawn(remove_session(ended_session));
  co_await removals.Join();
  co_return response;
}

Task<bool> TakeoverProxy::TryRemoveSession(const pb::EndedSession& ended_session) {
  const InstanceId instance_id{ended_session.instance_id()};
  SessionPointer session;
  const Status status = co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(sessions_.CheckNotBlocklisted(instance_id));
    transaction.DependOnEarlierWrites();  // Such as the removal by an earlier copy of the request.
    session = sessions_.FindSession(instance_id);
    if (session == nullptr) return {};
    if (session->session_id != ended_session.session_id() ||
        session->state == SessionState::kConnected) {
      return MakeError(ErrorCode::kBusy, "instance_id={} has opened a new session", instance_id);
    }
    return sessions_.RemoveSession(transaction, *session);
  });
  if (status && session != nullptr) shard_.runtime.ReachTracePoint("session.removed_by_proxy");
  co_return status.has_value();
}

}  // namespace epochfs
