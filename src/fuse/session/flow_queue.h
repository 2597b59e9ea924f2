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
  uint32_t thread_id = 0;
  uint32_t cost = 0;
  // Any fixed order of the threads. Not set if the thread may hold a directory's lock.
  std::optional<uint32_t> thread_rank;
  bool is_open = false;  // Of a file or a directory.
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
  // A flow has requests that the mount has yet to read only if its threads have recently
  // alternated.
  static constexpr Duration kMaxThreadChangeInterval = 100ms;

  // On a slow host, most threads wait for a core or in the kernel's queue, so this queue stays
  // short. `is_host_slow` therefore overloads the flow too, until it has no ranked request left.
  // That alone delays only opens, so that a file in progress releases its grant early. See
  // journal/overloaded-hosts.md.
  void AddRequest(QueuedRequest request, bool is_host_slow = false);
  // Returns whether the next request should wait while the kernel's queue has others.
  bool ShouldYieldToUnreadRequests(TimePoint now) const;
  // Requires !empty().
  QueuedRequest TakeNextRequest();
  std::optional<QueuedRequest> RemoveRequest(uint64_t request_id);

  bool empty() const { return unranked_requests_.empty() && ranked_requests_.empty(); }

 private:
  bool IsLong() const {
    return unranked_requests_.size() + ranked_requests_.size() > kMaxFifoCount;
  }
  QueuedRequest TakeRankedRequest(uint64_t request_id);

  std::list<QueuedRequest> unranked_requests_;
  absl::btree_map<uint64_t, QueuedRequest> ranked_requests_;  // By request id.
  absl::btree_set<std::pair<uint32_t, uint64_t>> ranks_;      // With the request id.
  uint64_t ranked_take_count_ = 0;
  uint64_t take_count_ = 0;
  bool is_host_slow_ = false;
  std::optional<uint32_t> last_thread_id_;
  TimePoint thread_change_time_ = TimePoint::min();  // Of an unranked request.
};

}  // namespace epochfs::fuse
