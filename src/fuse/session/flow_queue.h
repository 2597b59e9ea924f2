#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <list>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/units.h"

namespace epochfs::fuse {

struct QueuedRequest {
  uint64_t request_id = 0;  // Increases with the arrival.
  uint32_t cost = 0;
  // Any fixed order of the threads. Not set if the thread may hold a directory's lock.
  std::optional<uint32_t> thread_rank;
  TimePoint arrival_time;
  Bytes message;
};

// The queued requests of one flow. They start in their order unless the flow is overloaded.
//
// Thousands of threads that advance equally all finish late, and with more arriving, hardly any
// does. So an overloaded flow prefers unranked requests and then the lowest ranks, and the other
// threads wait where they hold no directory's lock. See journal/mount-fairness.md.
class FlowQueue {
 public:
  // More queued requests than this are an overload.
  static constexpr size_t kMaxFifoCount = 128;
  // So that no thread starves, at least one of this many requests is ranked. That must be below
  // the ranked share of a program's requests, or the unranked queue would keep most threads.
  static constexpr uint64_t kRankedInterval = 64;
  // One of this many ranked requests is the oldest.
  static constexpr uint64_t kFifoInterval = 16;

  void AddRequest(QueuedRequest request);
  // Requires !empty().
  QueuedRequest TakeNextRequest();
  std::optional<QueuedRequest> RemoveRequest(uint64_t request_id);

  bool empty() const { return unranked_requests_.empty() && ranked_requests_.empty(); }

 private:
  QueuedRequest TakeRankedRequest(uint64_t request_id);

  std::list<QueuedRequest> unranked_requests_;
  absl::btree_map<uint64_t, QueuedRequest> ranked_requests_;  // By request id.
  absl::btree_set<std::pair<uint32_t, uint64_t>> ranks_;      // With the request id.
  uint64_t ranked_take_count_ = 0;
  uint64_t take_count_ = 0;
};

}  // namespace epochfs::fuse
