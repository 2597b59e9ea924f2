#pragma once

#include "base/generational_map.h"
#include "runtime/runtime.h"
#include "shard/shard_store.h"

namespace epochfs {

// Delays the removal of subdirectories from a partition, so that a reader can read all partitions
// of a directory without one. The reader verifies that itself, so a delay may be lost.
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

  void EndDelay(InodeId partition) {
    if (!delays_.Find(partition)) return;
    delays_.Store(partition, {});
    delay_ended_.NotifyAll();
  }

  // Fails with kRetry during a delay.
  Status CheckNotDelayed(Transaction& transaction, InodeId partition) {
    const std::optional<Delay> delay = delays_.Find(partition);
    if (!delay || delay->end_time <= runtime_.GetTime()) return {};
    return transaction.RetryAfter(WaitForEnd(delay->end_time));
  }

 private:
  struct Delay {
    TimePoint start_time;
    TimePoint end_time;
  };

  Task<> WaitForEnd(TimePoint end_time) { co_await runtime_.WaitUntil(delay_ended_, end_time); }

  Runtime& runtime_;
  Condition delay_ended_;
  GenerationalMap<InodeId, Delay, 3'500> delays_;
};

}  // namespace epochfs
