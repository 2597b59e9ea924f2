#pragma once

#include "base/generational_map.h"
#include "runtime/runtime.h"
#include "shard/shard_store.h"

namespace epochfs {

// Delays the removal of subdirectories from a partition, so that a client can read all partitions
// of a directory without one. The client verifies that itself, so a delay may be lost.
class RemovalDelays {
 public:
  // Also bounds the sum of a delay and its extensions.
  static constexpr Duration kMaxDelay = 5s;

  explicit RemovalDelays(Runtime& runtime) : runtime_(runtime) {}

  void ExtendDelay(InodeId partition, Duration duration) {
    const TimePoint now = runtime_.GetTime();
    Delay delay = delays_.Find(partition).value_or(Delay());
    if (delay.end_time <= now) delay.start_time = now;
    delay.end_time = std::clamp(now + duration, delay.end_time, delay.start_time + kMaxDelay);
    delays_.Store(partition, delay);
  }

  // Fails with kRetry during a delay.
  Status CheckNotDelayed(Transaction& transaction, InodeId partition) {
    const std::optional<Delay> delay = delays_.Find(partition);
    if (!delay || delay->end_time <= runtime_.GetTime()) return {};
    return transaction.RetryAfter(runtime_.Sleep(delay->end_time - runtime_.GetTime()));
  }

 private:
  struct Delay {
    TimePoint start_time;
    TimePoint end_time;
  };

  Runtime& runtime_;
  GenerationalMap<InodeId, Delay, 3'500> delays_;
};

}  // namespace epochfs
