#pragma once

#include <map>
#include <vector>

#include "metadata/locks/lock_table.h"

namespace epochfs {

// The wait-for graph of one shard's lock owners. A wait is a sequence of long polls.
//
// A poll can outlast an interrupted wait, so a cycle of polls proves nothing. It is a deadlock once
// each of its waits has polled again after a response that was sent after the cycle was found.
class LockWaits {
 public:
  using Owner = std::pair<InstanceId, uint64_t>;
  struct Edge {
    Owner owner;
    uint64_t wait_id;
    uint64_t poll_index;
  };

  // Is part of the graph while it exists. ConfirmCycle may move `deadline` to the present.
  class Poll {
   public:
    Poll(LockWaits& waits, const CallContext& call, const pb::LockRequest& request,
         TimePoint& deadline);
    Poll(const Poll&) = delete;
    ~Poll() { waits_.polls_.erase(position_); }

   private:
    friend class LockWaits;
    LockWaits& waits_;
    const CallContext& call_;
    const pb::LockRequest& request_;
    TimePoint& deadline_;
    std::multimap<Owner, Poll*>::iterator position_;
  };

  LockWaits(Runtime& runtime, LockTable& locks) : runtime_(runtime), locks_(locks) {}

  // Returns the waits that lead from `holder` to `waiter`, or none. As on Linux, it follows one
  // wait of each owner, to its first conflict.
  Result<std::vector<Edge>> FindCycle(Transaction& transaction, Owner waiter, Owner holder) const;
  // Ends the polls of `cycle`, and returns whether all of them are repeated in time.
  Task<bool> ConfirmCycle(std::vector<Edge> cycle);

 private:
  Poll* FindPoll(Owner owner, std::optional<uint64_t> wait_id = std::nullopt) const;

  Runtime& runtime_;
  LockTable& locks_;
  std::multimap<Owner, Poll*> polls_;
  Condition poll_started_;
};

}  // namespace epochfs
