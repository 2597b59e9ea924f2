#include "runtime/system/load_poll_policy.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <sstream>
#include <utility>

#include "base/text_file.h"
#include "base/variant.h"

namespace epochfs {
namespace {

constexpr Duration kWindowDuration = 100ms;
// Polling thus takes at most three times the CPU time of the work.
constexpr int kMinWorkPercent = 25;
// One of this many cores, and at least one, must be idle in spite of all polling.
constexpr int64_t kCoreCountPerIdleCore = 10;
constexpr Duration kSuspensionDuration = 1s;

bool HasIdleCores(const CoreUsage& start, const CoreUsage& end) {
  return (end.idle_tick_count - start.idle_tick_count) *
             std::min(end.core_count, kCoreCountPerIdleCore) >
         end.total_tick_count - start.total_tick_count;
}

}  // namespace

CoreUsage ParseCoreUsage(const std::string& text, const cpu_set_t& cores) {
  constexpr std::string_view kPrefix = "cpu";
  constexpr size_t kIdleIndex = 3;
  constexpr size_t kIoWaitIndex = 4;
  CoreUsage usage;
  std::istringstream lines(text);
  for (std::string name; lines >> name && name.starts_with(kPrefix); std::getline(lines, name)) {
    std::array<int64_t, 8> tick_counts{};  // The later columns are included in these.
    for (int64_t& tick_count : tick_counts) lines >> tick_count;
    size_t core_index = 0;
    if (!absl::SimpleAtoi(name.substr(kPrefix.size()), &core_index) ||
        !CPU_ISSET(core_index, &cores))
      continue;
    ++usage.core_count;
    usage.idle_tick_count += tick_counts[kIdleIndex] + tick_counts[kIoWaitIndex];
    usage.total_tick_count += std::reduce(tick_counts.begin(), tick_counts.end());
  }
  return usage;
}

CoreUsage ReadCoreUsage() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return ParseCoreUsage(ReadTextFile("/proc/stat").value_or(""), cores);
}

void LoadPollPolicy::RecordWork(TimePoint start_time, TimePoint end_time) {
  work_duration_ += end_time - start_time;
  const Duration window_duration = end_time - window_start_time_;
  if (window_duration < kWindowDuration) return;
  window_start_time_ = end_time;
  const bool is_loaded = 100 * std::exchange(work_duration_, 0s) / window_duration >=
                         (HasVariant(0x80000) ? 40 : kMinWorkPercent);
  const std::optional<CoreUsage> start_usage = std::exchange(window_usage_, std::nullopt);
  should_poll_ = false;
  if (!is_loaded || end_time < suspension_end_time_) return;
  window_usage_ = read_core_usage_();
  if (!start_usage) return;
  should_poll_ = HasIdleCores(*start_usage, *window_usage_);
  if (!should_poll_) suspension_end_time_ = end_time + kSuspensionDuration;
}

}  // namespace epochfs
