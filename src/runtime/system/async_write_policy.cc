#include "runtime/system/async_write_policy.h"

#include <algorithm>

namespace epochfs {
namespace {

// A write that takes at most this long allows asynchronous writes for kAsyncWritePeriod.
constexpr Duration kMaxFastLatency = 4ms;
constexpr Duration kAsyncWritePeriod = 250ms;
// The write after a slower asynchronous one uses a thread, which shows whether the disk was slow.
constexpr Duration kMinSlowAsyncLatency = 2ms;
// The tolerated mean loss. It exceeds the usual gain, because writes on threads have outliers too.
constexpr Duration kCreditPerWrite = 1ms;
constexpr Duration kMaxCredit = 50ms;
constexpr Duration kMaxLostTimePerWrite = 10ms;  // One stall of the disk causes no suspension.
constexpr Duration kSuspensionDuration = 500ms;

}  // namespace

void AsyncWritePolicy::RecordWrite(bool was_async, TimePoint start_time, TimePoint end_time) {
  const Duration latency = end_time - start_time;
  Duration max_latency = kMaxFastLatency;
  if (was_async) {
    max_latency = std::clamp(2 * thread_latency_, kMinSlowAsyncLatency, kMaxFastLatency);
    balance_.credit = std::min(balance_.credit + kCreditPerWrite, kMaxCredit);
  } else {
    thread_latency_ = latency;
    if (slow_async_latency_ > 2 * latency) {
      balance_.credit -= std::min(slow_async_latency_ - latency, kMaxLostTimePerWrite);
    }
    if (balance_.credit < 0s) balance_ = {.suspension_end_time = end_time + kSuspensionDuration};
  }
  const bool is_fast = latency <= max_latency;
  slow_async_latency_ = was_async && !is_fast ? latency : 0s;
  deadline_ = is_fast ? start_time + kAsyncWritePeriod : TimePoint::min();
}

}  // namespace epochfs
