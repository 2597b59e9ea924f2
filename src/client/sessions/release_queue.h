#pragma once

#include <utility>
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
  void Add(GrantRelease release);
  // Waits until there is a release to take.
  Task<> WaitForRelease();
  // For the one sender whose batches reach the shard in order.
  std::vector<GrantRelease> TakeAll();
  // For any request. Omits the releases that start or end CAPABILITY_OPEN, whose order matters.
  std::vector<GrantRelease> TakeUnordered() { return std::exchange(unordered_, {}); }
  // Discards the releases, after the end of the session that they belong to.
  void Clear();

 private:
  std::vector<GrantRelease> ordered_;
  std::vector<GrantRelease> unordered_;
  Condition added_;
};

}  // namespace epochfs
