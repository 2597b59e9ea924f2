// Leader election. Safety rests on one guard: each transaction of a leader compares and rewrites
// the leader record, so nothing of a deposed leader commits. Timeouts only decide when to compete.
#pragma once

#include "map/server/consensus_store.h"
#include "map/server/leader_watcher.h"
#include "proto/map_state.pb.h"

namespace epochfs {

// A leader commits at least this often, to show that it is alive.
inline constexpr Duration kLeaderRenewalInterval = 1s;
// A candidate competes once the leader record has not changed for this long.
inline constexpr Duration kLeaderTimeout = 4s;
// The same for a leader that has not answered the candidate for as long either.
inline constexpr Duration kSilentLeaderTimeout = 1500ms;

// One term of leadership.
class Leadership {
 public:
  ConsensusStore& store() const { return store_; }
  int64_t revision() const { return revision_; }

  // Sets the guard of `transaction` and commits it exactly once, resolving ambiguous attempts.
  // One call at a time. A failure ends the term; the transaction may still commit, but only before
  // the next term starts.
  Task<Status> Commit(ConsensusStore::Transaction transaction);

 private:
  friend class Candidate;

  Leadership(Runtime& runtime, ConsensusStore& store, const Address& address, int64_t revision);

  Runtime& runtime_;
  ConsensusStore& store_;
  pb::MapLeaderRecord record_;
  int64_t revision_;
  TimePoint start_time_;
};

// Competes for the leadership on behalf of the map server at `address`.
class Candidate {
 public:
  // `watcher` must be running.
  Candidate(Runtime& runtime, ConsensusStore& store, LeaderWatcher& watcher, Address address)
      : runtime_(runtime), store_(store), watcher_(watcher), address_(std::move(address)) {}

  // Waits until this server has become the leader.
  Task<Leadership> AcquireLeadership();
  // The time since the running AcquireLeadership last read etcd, or 0 if none is running.
  Duration GetTimeWithoutEtcd() const;

 private:
  Runtime& runtime_;
  ConsensusStore& store_;
  LeaderWatcher& watcher_;
  Address address_;
  std::optional<TimePoint> last_read_time_;
  TimePoint next_early_takeover_time_;  // Until then, kSilentLeaderTimeout does not apply.
};

}  // namespace epochfs
