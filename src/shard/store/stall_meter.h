#pragma once

#include "shard/journal/journal_writer.h"

namespace epochfs {

// Implements ShardStore::GetStallDuration by sampling.
class StallMeter {
 public:
  StallMeter(Runtime& runtime, const JournalWriter& journal)
      : runtime_(runtime), journal_(journal), sample_time_(runtime.GetTime()) {
    SamplePeriodically();
  }

  // Takes a sample first, so the result includes a pause that has just ended.
  Duration GetStallDuration() {
    const TimePoint now = runtime_.GetTime();
    const Duration elapsed = now - std::exchange(sample_time_, now);
    if (elapsed > 2 * kSampleInterval || journal_.GetPendingDuration() > kSampleInterval) {
      stall_duration_ += elapsed;
    }
    return stall_duration_;
  }

 private:
  static constexpr Duration kSampleInterval = 250ms;

  void SamplePeriodically() {
    GetStallDuration();
    runtime_.StartTimer(timer_, sample_time_ + kSampleInterval, [this] { SamplePeriodically(); });
  }

  Runtime& runtime_;
  const JournalWriter& journal_;
  TimePoint sample_time_;
  Duration stall_duration_{};
  Timer timer_;
};

}  // namespace epochfs
