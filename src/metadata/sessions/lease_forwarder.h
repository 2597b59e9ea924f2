#pragma once

#include <map>

#include "metadata/sessions/session_table.h"
#include "proto/cross_shard.pb.h"
#include "rpc/rpc_server.h"

namespace epochfs {

// Lets one poll renew a client's leases on all shards. It sends the renewals of all clients to each
// peer in one batch, and applies the batches of the peers. See journal/session-polls.md.
//
// Each shard still grants its own leases. A renewal that is lost or refused is never confirmed, and
// the client then polls that shard itself.
class LeaseForwarder {
 public:
  LeaseForwarder(const ShardContext& shard, SessionTable& sessions)
      : shard_(shard), sessions_(sessions) {}

  // If its shard accepts `renewal`, it appears in `session.confirmed_renewals` within about 1 s.
  void ForwardRenewal(const Session& session, pb::LeaseRenewal renewal);

  Task<Result<pb::LeaseRenewalBatch>> RenewLeases(CallContext& call,
                                                  const pb::LeaseRenewalBatch& request);

 private:
  struct Peer {
    absl::btree_map<InstanceId, pb::LeaseRenewal> unsent_renewals;
    TaskScope senders;
  };

  Task<> SendBatch(ShardId shard_id, Peer& peer);
  // Returns nullptr if `renewal` must be refused.
  SessionPointer FindRenewableSession(const pb::LeaseRenewal& renewal) const;

  const ShardContext& shard_;
  SessionTable& sessions_;
  std::map<ShardId, Peer> peers_;
};

}  // namespace epochfs
