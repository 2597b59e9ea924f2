#pragma once

#include <sched.h>

#include <functional>
#include <optional>
#include <string>

#include "base/units.h"

namespace epochfs {

// Cumulative clock ticks of the cores that a thread may use.
struct CoreUsage {
  int64_t core_count = 0;
  int64_t idle_tick_count = 0;
  int64_t total_tick_count = 0;
};

// `text` is the content of /proc/stat.
CoreUsage ParseCoreUsage(const std::string& text, const cpu_set_t& cores);
// For the calling thread. Returns zeros if /proc/stat is unreadable.
CoreUsage ReadCoreUsage();

// Makes a heavily loaded event loop poll through its short idle periods, while the machine has idle
// cores. Blocking would cost the next sender an interprocessor interrupt, and its request the
// wake-up latency. BusyPollPolicy covers light loads. See journal/mount-output.md.
class LoadPollPolicy {
 public:
  static constexpr Duration kPollTimeout = 400us;

  explicit LoadPollPolicy(std::function<CoreUsage()> read_core_usage = ReadCoreUsage)
      : read_core_usage_(std::move(read_core_usage)) {}

  // Call for each period in which the loop ran tasks.
  void RecordWork(TimePoint start_time, TimePoint end_time);
  bool should_poll() const { return should_poll_; }

 private:
  std::function<CoreUsage()> read_core_usage_;
  TimePoint window_start_time_;
  Duration work_duration_{};               // Since window_start_time_.
  std::optional<CoreUsage> window_usage_;  // At window_start_time_. Read only under load.
  TimePoint suspension_end_time_;
  bool should_poll_ = false;
};

}  // namespace epochfs
