#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "client/sessions/release_queue.h"

namespace epochfs {

// Numbers a session's calls, and detects a grant that ended while its reply was in flight.
// Replies, revocations and the results of the client's own mutations arrive in any order, so each
// such event leaves a tombstone that lasts until the calls that were in flight have finished.
class CallTracker {
 public:
  uint64_t StartCall();
  // IsCurrent remains valid for `call_number` until the next StartCall.
  void FinishCall(uint64_t call_number) { call_numbers_.erase(call_number); }
  // Returns 0 if no call is in flight.
  uint64_t GetOldestCall() const { return call_numbers_.empty() ? 0 : *call_numbers_.begin(); }

  // Records that the grants of `key` up to `sequence` have ended.
  void RecordEnd(const GrantKey& key, uint64_t sequence);
  // Records that the state under `key` may have changed since the calls in flight read it.
  void RecordChange(const GrantKey& key);
  // Returns whether a grant in the reply to `call_number` may be acquired.
  bool IsCurrent(const GrantKey& key, uint64_t sequence, uint64_t call_number) const;
  // Call when the session ends: the next one numbers its grants from the start.
  void ClearTombstones() { tombstones_.clear(); }

 private:
  struct Tombstone {
    uint64_t ended_sequence = 0;
    uint64_t last_stale_call = 0;
    uint64_t last_affected_call = 0;
  };
  Tombstone& AddTombstone(const GrantKey& key);

  uint64_t last_call_number_ = 0;
  absl::btree_set<uint64_t> call_numbers_;
  absl::flat_hash_map<GrantKey, Tombstone> tombstones_;
  size_t sweep_threshold_ = 0;
};

}  // namespace epochfs
