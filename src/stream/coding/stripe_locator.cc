#include "stream/coding/stripe_locator.h"

#include <absl/cleanup/cleanup.h>

#include "map/map_follower.h"
#include "map/shard_call.h"
#include "stream/coding/stripe_methods.h"

namespace epochfs {

Task<Result<StripeLocator::Location>> StripeLocator::LocateSegment(SegmentId segment_id,
                                                                   uint64_t failed_stripe_id,
                                                                   Duration timeout) {
  Runtime& runtime = rpc_.runtime();
  const TimePoint deadline = runtime.GetDeadline(timeout);
  const absl::Cleanup remove_mutex = [&] {
    const auto mutex = mutexes_.find(segment_id);
    if (mutex != mutexes_.end() && mutex->second.is_idle()) mutexes_.erase(mutex);
  };
  const Semaphore::Permit permit =
      co_await mutexes_.try_emplace(segment_id, 1).first->second.Acquire();
  if (const pb::StripeLocation* stripe = FindCachedStripe(segment_id);
      stripe != nullptr && stripe->stripe_id() != failed_stripe_id) {
    co_return Location{.stripe = *stripe};
  }
  if (runtime.GetTime() >= deadline) {
    co_return MakeError(ErrorCode::kTimeout, "an earlier request for segment_id={} timed out",
                        segment_id);
  }

  pb::LocateSegmentRequest request;
  request.set_shard_id(ToInteger(GetAuthority(segment_id)));
  request.set_segment_id(ToInteger(segment_id));
  const auto response = co_await CallShard(rpc_, map_follower_, GetAuthority(segment_id),
                                           kLocateSegment, request, {.timeout = timeout});
  // A server of release 0.2.0 lacks the method, and has coded nothing.
  if (HasErrorCode(response, ErrorCode::kUnsupported)) co_return Location{};
  if (!response) co_return std::unexpected(response.error());
  CO_RETURN_IF_ERROR(co_await map_follower_.WaitForEpoch(Epoch{response->epoch()}, timeout));
  stripes_.Extract(segment_id);
  if (response->has_stripe()) stripes_.Store(segment_id, response->stripe());
  co_return Location{.is_referenced = response->is_referenced(), .stripe = response->stripe()};
}

}  // namespace epochfs
