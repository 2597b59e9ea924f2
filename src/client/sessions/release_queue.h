#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "proto/metadata.pb.h"
#include "protocol/grant_key.h"
#include "runtime/runtime.h"

namespace epochfs {

struct GrantRelease {
  GrantKey key;
  uint64_t sequence = 0;
  bool is_open = false;  // See pb::Release.
};

// The releases that one session has yet to send.
class ReleaseQueue {
 public:
  explicit ReleaseQueue(Runtime& runtime) : runtime_(runtime) {}

  void Add(GrantRelease release);
  // Holds back any release of `key` until `deadline`, because the kernel caches its state.
  void Postpone(const GrantKey& key, TimePoint deadline);
  // Ends the postponement of `key` when `expiry` ends, unless Postpone is called meanwhile.
  void ShortenPostponement(const GrantKey& key, Task<> expiry);
  // Return a time in the past if nothing is postponed.
  TimePoint GetPostponement(const GrantKey& key) const;
  TimePoint latest_postponement() const { return latest_postponement_; }

  // Waits until there is a release to take.
  Task<> WaitForRelease();
  // For the one sender whose batches reach the shard in order.
  std::vector<GrantRelease> TakeAll();
  // For any request. Omits the releases that start or end CAPABILITY_OPEN, whose order matters.
  std::vector<GrantRelease> TakeUnordered() { return std::exchange(unordered_, {}); }
  // Discards the releases, after the end of the session that they belong to.
  void Clear();

 private:
  struct Postponement {
    TimePoint deadline;
    uint64_t lease_number = 0;           // Of the last call of Postpone.
    std::shared_ptr<Event> ended_early;  // Null while no release waits.
  };

  Task<> AddAtDeadline(GrantRelease release);
  Task<> EndPostponementAfter(GrantKey key, Task<> expiry);

  Runtime& runtime_;
  std::vector<GrantRelease> ordered_;
  std::vector<GrantRelease> unordered_;
  absl::flat_hash_map<GrantKey, Postponement> postponements_;
  uint64_t last_lease_number_ = 0;
  TimePoint latest_postponement_;
  TimePoint next_sweep_time_;
  Condition added_;
  TaskScope postponed_releases_;
};

}  // namespace epochfs
