#include "runtime/system/busy_waiter.h"

#include <sched.h>

#include <fstream>
#include <thread>

namespace epochfs {
namespace {

constexpr Duration kCheckInterval = 4ms;
constexpr Duration kSuspensionTime = 100ms;

bool HasCoreForEveryRunnableThread() {
  std::ifstream file("/proc/loadavg");
  std::string load_average;
  int runnable_count = 0;
  cpu_set_t cores;
  return (file >> load_average >> load_average >> load_average >> runnable_count) &&
         sched_getaffinity(0, sizeof(cores), &cores) == 0 && runnable_count <= CPU_COUNT(&cores);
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
  if (now >= next_check_time_) {
    has_spare_cores_ = HasCoreForEveryRunnableThread();
    next_check_time_ = now + (has_spare_cores_ ? kCheckInterval : kSuspensionTime);
  }
  return has_spare_cores_;
}

}  // namespace epochfs
