#include "metadata/sessions/lease_forwarder.h"

#include "metadata/peers/cross_shard_methods.h"

namespace epochfs {
namespace {

// A batch is answered before the poll that brought a renewal ends.
constexpr Duration kBatchDelay = 1s;
constexpr Duration kBatchTimeout = 2s;

}  // namespace

void LeaseForwarder::ForwardRenewal(const Session& session, pb::LeaseRenewal renewal) {
  const ShardId shard_id{renewal.shard()};
  if (shard_.map().FindShard(shard_id) == nullptr) return;
  renewal.set_instance_id(ToInteger(session.instance_id()));
  Peer& peer = peers_[shard_id];
  // Batches overlap. A wait for a slow shard's last answer would send all its clients to it.
  if (peer.unsent_renewals.empty()) peer.senders.Spawn(SendBatch(shard_id, peer));
  peer.unsent_renewals[session.instance_id()] = std::move(renewal);
}

Task<> LeaseForwarder::SendBatch(ShardId shard_id, Peer& peer) {
  co_await shard_.runtime.Sleep(kBatchDelay);
  pb::LeaseRenewalBatch request;
  for (auto& [instance_id, renewal] : std::exchange(peer.unsent_renewals, {}))
    *request.add_renewals() = std::move(renewal);
  const auto response =
      co_await CallPeerShard(shard_, shard_id, kRenewLeases, std::move(request), kBatchTimeout);
  if (!response) co_return;
  for (const pb::LeaseRenewal& renewal : response->renewals()) {
    if (const SessionPointer session = sessions_.FindSession(InstanceId{renewal.instance_id()}))
      session->confirmed_renewals[shard_id] = renewal;
  }
}

Task<Result<pb::LeaseRenewalBatch>> LeaseForwarder::RenewLeases(
    CallContext& /*call*/, const pb::LeaseRenewalBatch& request) {
  pb::LeaseRenewalBatch response;
  // Proves that no successor had loaded the sessions when the clients sent these renewals.
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
    response.Clear();
    for (const pb::LeaseRenewal& renewal : request.renewals()) {
      const SessionPointer session = FindRenewableSession(renewal);
      if (session == nullptr) continue;
      sessions_.RenewLease(transaction, *session);
      (*response.add_renewals() = renewal).set_lease_ns(kSessionLease.count());
    }
    return Status{};
  }));
  shard_.runtime.ReachTracePoint("session.forwarded_renewals_applied");
  co_return response;
}

// A client that others wait for must prove that it reaches this shard, or its lease must end.
SessionPointer LeaseForwarder::FindRenewableSession(const pb::LeaseRenewal& renewal) const {
  const InstanceId instance_id{renewal.instance_id()};
  const SessionPointer session = sessions_.FindSession(instance_id);
  const bool is_renewable =
      sessions_.CheckConnected(instance_id, session.get(), renewal.session_id()) &&
      session->grants.revocations.empty();
  return is_renewable ? session : nullptr;
}

}  // namespace epochfs
