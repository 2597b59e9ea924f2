#pragma once

#include <absl/container/node_hash_map.h>

#include "base/generational_map.h"
#include "base/ids.h"
#include "proto/segment.pb.h"
#include "rpc/rpc_client.h"

namespace epochfs {

class MapFollower;

// Asks the authorities of segments for their stripes, and caches the stripes.
class StripeLocator {
 public:
  struct Location {
    bool is_referenced = true;
    pb::StripeLocation stripe;  // Its stripe_id is 0 unless the segment is coded.
  };

  // Both must outlive the locator.
  StripeLocator(const RpcClient& rpc, MapFollower& map_follower)
      : rpc_(rpc), map_follower_(map_follower) {}

  // The stripe may have been deleted. The pointer is valid until the next suspension.
  const pb::StripeLocation* FindCachedStripe(SegmentId segment_id) const {
    return stripes_.FindPointer(segment_id);
  }

  // Returns a cached stripe other than `failed_stripe_id`, or else the authority's state at a time
  // during the call. The map then has the epoch of that state.
  Task<Result<Location>> LocateSegment(SegmentId segment_id, uint64_t failed_stripe_id,
                                       Duration timeout);

 private:
  static constexpr size_t kMinCachedStripeCount = 4096;

  const RpcClient& rpc_;
  MapFollower& map_follower_;
  GenerationalMap<SegmentId, pb::StripeLocation, kMinCachedStripeCount> stripes_;
  // Concurrent reads of one coded segment share one request.
  absl::node_hash_map<SegmentId, Semaphore> mutexes_;
};

}  // namespace epochfs
