#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "runtime/backoff.h"
#include "stream/storage_client.h"
#include "stream/stream_types.h"

namespace epochfs {

// Whether a granted segment can take appends, in descending order of preference.
enum class SegmentHealth : uint8_t {
  kHealthy,
  kSuspect,   // A replica recently failed or delayed a request.
  kDown,      // The map marks a replica down.
  kUnknown,   // This instance does not have the grant's epoch yet.
  kUnusable,  // The group's version has changed, or a replica has no space.
};

// A writer's unused segments, and its requests to the authority for more.
// At most one request is outstanding, and its end notifies `changed`.
class SpareSegments {
 public:
  SpareSegments(StorageClient& storage, SegmentAllocator& allocator,
                std::vector<pb::SegmentGrant> grants, uint32_t target_count, Condition& changed);

  SegmentHealth GetHealth(const pb::SegmentGrant& grant) const;
  // Counts the members of the group of `grant` that are among `node_ids`.
  size_t CountMembers(const pb::SegmentGrant& grant, std::span<const NodeId> node_ids) const;
  // The sum of the NodeDelayTable's estimates for the group of `grant`.
  Duration GetDelay(const pb::SegmentGrant& grant) const;
  bool HasHealthySpare() const;
  bool is_replenished() const { return grants_.size() >= target_count_; }
  // True if the authority answered the latest request with kNoSpace.
  bool is_pool_full() const { return is_pool_full_; }
  // Removes and returns the healthiest spare that may accept appends, and among equals the one with
  // the fewest late and slow nodes, and then with the lowest delay.
  std::optional<pb::SegmentGrant> TakeBest();
  // Returns the best spare whose nodes are up and not among `excluded_nodes`, or nullptr.
  const pb::SegmentGrant* FindHedgeSpare(std::span<const NodeId> excluded_nodes) const;
  // Removes and returns `spare`, which FindHedgeSpare has just returned.
  pb::SegmentGrant TakeSpare(const pb::SegmentGrant& spare);

  // Requests segments if fewer than target_count are left. Ignores errors.
  void Replenish();
  // Requests a replacement for a stalled segment, with backoff. Ignores errors.
  void RequestReplacement();
  // Requests segments at once, because TakeBest returned none. Fails if the previous such request
  // ended with a permanent error.
  Status RequestRequired();

  // A node that refused a record for lack of space makes its segments unusable until the stream
  // makes progress again.
  void AddFullNode(NodeId node_id) { full_nodes_.push_back(node_id); }
  bool has_full_nodes() const { return !full_nodes_.empty(); }
  void ClearFullNodes() {
    full_nodes_.clear();
    required_status_ = {};
  }

  // Returns the spares and the discarded segments.
  std::vector<SegmentId> GetSegmentIds() const;
  // Returns, once each, the segments that became unusable before their first use.
  std::vector<SegmentId> TakeDiscardedSegments() { return std::exchange(discarded_segments_, {}); }
  void CancelRequest() { request_.Cancel(); }

 private:
  // Lower is better.
  std::tuple<SegmentHealth, size_t, Duration> GetRank(const pb::SegmentGrant& grant) const;
  bool HasFullNode(const pb::SegmentGrant& grant) const {
    return CountMembers(grant, full_nodes_) > 0;
  }
  void DiscardUnusableSpares();
  Task<> WaitForGrantEpochs();
  Task<Status> Allocate(bool should_avoid_suspects);
  Task<> RunOptionalRequest();
  Task<> RunRequiredRequest();

  StorageClient& storage_;
  SegmentAllocator& allocator_;
  std::vector<pb::SegmentGrant> grants_;
  uint32_t target_count_;
  Condition& changed_;
  std::vector<NodeId> full_nodes_;
  std::vector<SegmentId> discarded_segments_;
  std::optional<Epoch> checked_epoch_;  // No spare is unusable because of this epoch's map.
  Status required_status_;
  bool is_pool_full_ = false;
  Backoff optional_backoff_;
  TimePoint next_optional_time_;
  TaskScope request_;
};

}  // namespace epochfs
