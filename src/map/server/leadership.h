// Leader election. Safety rests on one guard: each transaction of a leader compares and rewrites
// the leader record, so nothing of a deposed leader commits. Timeouts only decide when to compete.
#pragma once

#include "map/server/consensus_store.h"
#include "proto/map_state.pb.h"
#include "rpc/rpc_client.h"

namespace epochfs {

// A leader commits at least this often, to show that it is alive.
inline constexpr Duration kLeaderRenewalInterval = 1s;
// A candidate competes once the leader record has not changed for this long.
inline constexpr Duration kLeaderTimeout = 4s;

// One term of leadership.
class Leadership {
 public:
  // Waits until the server at `address` has become the leader. Sets `last_read_time` and
  // `leader_address` whenever it has read etcd.
  static Task<Leadership> Acquire(RpcClient rpc, ConsensusStore& store, Address address,
                                  TimePoint& last_read_time, Address& leader_address);

  ConsensusStore& store() const { return store_; }
  int64_t revision() const { return revision_; }

  // Sets the guard of `transaction` and commits it exactly once, resolving ambiguous attempts.
  // One call at a time. A failure ends the term; the transaction may still commit, but only before
  // the next term starts.
  Task<Status> Commit(ConsensusStore::Transaction transaction);

 private:
  Leadership(Runtime& runtime, ConsensusStore& store, const Address& address, int64_t revision);

  Runtime& runtime_;
  ConsensusStore& store_;
  pb::MapLeaderRecord record_;
  int64_t revision_;
};

}  // namespace epochfs
