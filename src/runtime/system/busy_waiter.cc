#include "runtime/system/busy_waiter.h"

#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <thread>
#include <utility>

namespace epochfs {
namespace {

constexpr Duration kCheckInterval = 50ms;  // /proc/uptime has a resolution of 10 ms.
constexpr Duration kSuspensionTime = 200ms;

// Returns the sum over all cores. The number of runnable threads would be a worse measure: since
// Linux 6.12 it includes threads that have recently blocked.
double ReadIdleSeconds() {
  double uptime_seconds = 0;
  double idle_seconds = 0;
  std::ifstream("/proc/uptime") >> uptime_seconds >> idle_seconds;
  return idle_seconds;
}

// Returns the number of cores that this thread's affinity mask excludes.
int CountExcludedCores() {
  static const int kCoreCount = static_cast<int>(sysconf(_SC_NPROCESSORS_ONLN));
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return kCoreCount - CPU_COUNT(&cores);
}

}  // namespace

bool BusyWaiter::WaitUntil(absl::FunctionRef<bool()> is_ready, Duration timeout) {
  Clock::time_point now = Clock::now();
  for (const auto deadline = now + timeout; now < deadline && CanPoll(now); now = Clock::now()) {
    if (is_ready()) return true;
    std::this_thread::yield();
  }
  return false;
}

bool BusyWaiter::CanPoll(Clock::time_point now) {
  if (can_share_core_) return true;
  if (now - check_time_ >= (has_spare_core_ ? kCheckInterval : kSuspensionTime)) {
    const double previous_idle_seconds = std::exchange(idle_seconds_, ReadIdleSeconds());
    const double idle_core_count =
        (idle_seconds_ - previous_idle_seconds) / ToSeconds(now - std::exchange(check_time_, now));
    has_spare_core_ = idle_core_count - CountExcludedCores() >= 1;
  }
  return has_spare_core_;
}

}  // namespace epochfs
