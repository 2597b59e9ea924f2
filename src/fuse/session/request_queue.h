#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <optional>

#include "fuse/session/flow_queue.h"

namespace epochfs::fuse {

// Orders the kernel's requests fairly. It does no I/O and reads no clock.
//
// Flows, such as calling processes, take turns, and FlowQueue orders the requests of each.
// A flow is skipped while its running requests cost kMaxRunningCost, so that it cannot fill the
// queues of the servers either. A request counts only until kCostTimeout, because it may wait for
// a lock, a failover or a later request of its own flow.
class RequestQueue {
 public:
  static constexpr uint32_t kMaxRunningCost = 256;
  static constexpr Duration kCostTimeout = 100ms;

  // The event loop handles its other input and sends its output after a batch of requests.
  static constexpr int kBatchSize = 32;
  // A change under a directory's lock takes about ten turns of the event loop. So the batches are
  // short while this many requests on contended directories, which have no cost, are running. See
  // journal/directory-lock.md.
  static constexpr size_t kMinLockBacklogCount = 4;
  static constexpr int kShortBatchSize = 6;

  using Entry = QueuedRequest;

  void AddRequest(uint64_t flow_id, Entry entry);
  // Returns nullopt unless has_ready_flow().
  std::optional<Entry> StartNextRequest(TimePoint now);
  // Returns nullopt if the request is not queued.
  std::optional<Entry> RemoveRequest(uint64_t request_id);
  // Ignores a request that is not counted.
  void FinishRequest(uint64_t request_id);
  // Call at least once per kCostTimeout while the queue is not empty.
  void ExpireCosts(TimePoint now);

  int GetBatchSize() const;

  bool empty() const { return queued_count_ == 0; }
  bool has_ready_flow() const { return !ready_flows_.empty(); }

 private:
  struct Flow {
    uint64_t id = 0;
    FlowQueue entries;
    uint32_t running_cost = 0;
    bool is_ready = false;  // It is in ready_flows_.
  };
  struct RunningRequest {
    Flow* flow = nullptr;
    uint32_t cost = 0;  // Positive.
    TimePoint start_time;
  };

  // Call after each change of `flow`, which it may erase.
  void UpdateFlow(Flow& flow);

  absl::node_hash_map<uint64_t, Flow> flows_;
  std::deque<Flow*> ready_flows_;
  absl::flat_hash_map<uint64_t, RunningRequest> running_requests_;
  absl::flat_hash_set<uint64_t> contended_request_ids_;  // The running ones.
  size_t queued_count_ = 0;
  TimePoint next_expiry_time_;
};

}  // namespace epochfs::fuse
