#include "fuse/session/thread_scheduler.h"

#include <linux/capability.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <sys/timerfd.h>

#include <atomic>
#include <mutex>

#include "base/file_descriptor.h"
#include "fuse/caller/privileges.h"
#include "fuse/session/start_thread.h"

namespace epochfs::fuse {
namespace {

using Clock = std::chrono::steady_clock;

// The nice value is unchanged.
void SetPolicy(pid_t thread_id, int policy) {
  const sched_param parameters{};
  sched_setscheduler(thread_id, policy, &parameters);
}

class LinuxThreadScheduler final : public ThreadScheduler {
 public:
  explicit LinuxThreadScheduler(int device) : device_(device) {}
  ~LinuxThreadScheduler() override {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
    SetTimer(1ns);
  }

  Status Start() {
    if (!timer_.is_valid()) return MakeSystemError(errno, "timerfd_create");
    ASSIGN_OR_RETURN(timeout_thread_, StartThread([this] { HandleTimeouts(); }));
    return {};
  }

  int GetCore() override { return sched_getcpu(); }

  // A thread that stayed pinned would pass its mask on to the workers that it starts.
  bool MoveToCore(int core) override {
    cpu_set_t allowed_cores{};
    cpu_set_t new_cores{};
    if (sched_getaffinity(0, sizeof(allowed_cores), &allowed_cores) != 0 ||
        !CPU_ISSET(core, &allowed_cores)) {
      return false;
    }
    CPU_SET(core, &new_cores);
    const bool has_moved = sched_setaffinity(0, sizeof(new_cores), &new_cores) == 0;
    sched_setaffinity(0, sizeof(allowed_cores), &allowed_cores);
    return has_moved;
  }

  bool MayLowerPriority() override { return sched_getscheduler(0) == SCHED_OTHER; }

  void LowerPriority() override {
    const TimePoint min_expiry_time = Clock::now() + kIdlePriorityTimeout / 2;
    if (is_priority_lowered_) {
      if (expiry_time_ >= min_expiry_time) return;
      SetPolicy(0, SCHED_OTHER);
    }
    {
      const std::scoped_lock lock(mutex_);
      is_priority_lowered_ = true;
      if (expiry_time_ < min_expiry_time) SetTimer(kIdlePriorityTimeout);
    }
    SetPolicy(0, SCHED_IDLE);
    if (Clock::now() > min_expiry_time) has_delayed_request_ = true;
  }

  void Yield() override { sched_yield(); }

  bool RestorePriority() override {
    SetPolicy(0, SCHED_OTHER);
    const std::scoped_lock lock(mutex_);
    is_priority_lowered_ = false;
    return has_delayed_request_.exchange(false);
  }

  void StopTimer() override {
    const std::scoped_lock lock(mutex_);
    if (expiry_time_ != TimePoint()) SetTimer(0s);
  }

 private:
  // Requires mutex_. An `interval` of 0 stops the timer. It repeats, because its first expiry can
  // precede the change to SCHED_IDLE.
  void SetTimer(Duration interval) {
    const timespec time{.tv_nsec = interval.count()};
    const itimerspec setting{.it_interval = time, .it_value = time};
    timerfd_settime(timer_.get(), /*flags=*/0, &setting, nullptr);
    expiry_time_ = interval == 0s ? TimePoint() : Clock::now() + interval;
  }

  void HandleTimeouts() {
    pthread_setname_np(pthread_self(), "epochfs-sched");
    for (uint64_t expiry_count = 0;;) {
      std::ignore = read(timer_.get(), &expiry_count, sizeof(expiry_count));
      const std::scoped_lock lock(mutex_);
      if (is_stopped_) return;
      if (!is_priority_lowered_) {
        SetTimer(0s);
        continue;
      }
      pollfd request{.fd = device_, .events = POLLIN};
      if (poll(&request, 1, /*timeout=*/0) != 0) has_delayed_request_ = true;
      SetPolicy(thread_id_, SCHED_OTHER);
    }
  }

  const int device_;
  const pid_t thread_id_ = gettid();
  const FileDescriptor timer_{timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)};
  std::atomic<bool> has_delayed_request_ = false;
  std::mutex mutex_;  // Guards changes of the next three. Never held at the idle priority.
  TimePoint expiry_time_;  // timeout_thread_ leaves it unchanged while the priority is lowered.
  bool is_priority_lowered_ = false;
  bool is_stopped_ = false;
  std::jthread timeout_thread_;
};

}  // namespace

Result<std::unique_ptr<ThreadScheduler>> ThreadScheduler::Create(int device) {
  if (!HasCapability(gettid(), CAP_SYS_NICE))
    return MakeError(ErrorCode::kNotPermitted, "the process lacks CAP_SYS_NICE");
  auto scheduler = std::make_unique<LinuxThreadScheduler>(device);
  RETURN_IF_ERROR(scheduler->Start());
  return scheduler;
}

}  // namespace epochfs::fuse
