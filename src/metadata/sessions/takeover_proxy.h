#pragma once

#include <map>

#include "metadata/sessions/session_table.h"
#include "proto/takeover.pb.h"
#include "rpc/rpc_server.h"

namespace epochfs {

// Contacts the successor of another shard on behalf of this shard's clients, with one request for
// all of them, and serves those requests of the other shards. See proto/takeover.proto.
class TakeoverProxy {
 public:
  TakeoverProxy(const ShardContext& shard, SessionTable& sessions)
      : shard_(shard), sessions_(sessions) {}

  Task<Result<pb::WaitForSuccessorResponse>> WaitForSuccessor(
      CallContext& call, const pb::WaitForSuccessorRequest& request);
  Task<Result<pb::RemoveEndedSessionsResponse>> RemoveEndedSessions(
      CallContext& call, const pb::RemoveEndedSessionsRequest& request);

 private:
  struct Batch {
    pb::RemoveEndedSessionsRequest request;
    Result<pb::RemoveEndedSessionsResponse> response;
    Event answered;
  };
  struct Peer {
    uint64_t served_takeover_epoch = 0;  // Of the latest writer that has answered.
    Status probe_status;
    TaskScope probe;
    std::shared_ptr<Batch> unsent_batch;
    TaskScope senders;
  };

  Task<Status> ServeRequest(InstanceId instance_id, const pb::WaitForSuccessorRequest& request);
  Task<> ProbeSuccessor(ShardId shard_id, Peer& peer);
  Task<> SendBatch(ShardId shard_id, Peer& peer);
  // Returns whether the instance has no session afterwards.
  Task<bool> TryRemoveSession(const pb::EndedSession& ended_session);

  const ShardContext& shard_;
  SessionTable& sessions_;
  std::map<ShardId, Peer> peers_;
};

}  // namespace epochfs
