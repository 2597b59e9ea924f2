#include "fuse/session/thread_scheduler.h"

#include <linux/capability.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <sys/timerfd.h>

#include <atomic>
#include <cstring>
#include <mutex>
#include <optional>

#include "base/file_descriptor.h"
#include "fuse/caller/privileges.h"
#include "fuse/session/start_thread.h"

namespace epochfs::fuse {
namespace {

using Clock = std::chrono::steady_clock;

// Keeps the nice value, and a policy that an administrator has set meanwhile.
void ReplacePolicy(pid_t thread_id, int old_policy, int new_policy) {
  const sched_param parameters{};
  if (sched_getscheduler(thread_id) == old_policy)
    sched_setscheduler(thread_id, new_policy, &parameters);
}

cpu_set_t GetAffinity(pid_t thread_id) {
  cpu_set_t cores{};
  sched_getaffinity(thread_id, sizeof(cores), &cores);
  return cores;
}

bool SetAffinity(pid_t thread_id, const cpu_set_t& cores) {
  return sched_setaffinity(thread_id, sizeof(cores), &cores) == 0;
}

bool HasAffinity(pid_t thread_id, const cpu_set_t& expected_cores) {
  const cpu_set_t cores = GetAffinity(thread_id);
  return CPU_EQUAL(&cores, &expected_cores);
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
    Move move{.allowed_cores = GetAffinity(0)};
    if (!CPU_ISSET(core, &move.allowed_cores)) return false;
    CPU_SET(core, &move.target_cores);
    std::unique_lock lock(mutex_);
    move_ = move;
    if (expiry_time_ < Clock::now() + kTimeout / 2) SetTimer(kTimeout);
    lock.unlock();
    const bool has_moved = SetAffinity(0, move.target_cores);
    // Otherwise timeout_thread_ or an administrator has replaced the mask.
    if (HasAffinity(0, move.target_cores)) RestoreAffinity(move.allowed_cores);
    lock.lock();
    move_.reset();
    return has_moved;
  }

  bool IsRealTime(pid_t thread_id) override {
    const int policy = sched_getscheduler(thread_id) & ~SCHED_RESET_ON_FORK;
    return policy != SCHED_OTHER && policy != SCHED_BATCH && policy != SCHED_IDLE;
  }

  bool MayLowerPriority() override { return sched_getscheduler(0) == SCHED_OTHER; }

  void LowerPriority() override {
    const TimePoint min_expiry_time = Clock::now() + kTimeout / 2;
    if (is_priority_lowered_) {
      if (expiry_time_ >= min_expiry_time) return;
      ReplacePolicy(0, SCHED_IDLE, SCHED_OTHER);
    }
    {
      const std::scoped_lock lock(mutex_);
      is_priority_lowered_ = true;
      if (expiry_time_ < min_expiry_time) SetTimer(kTimeout);
    }
    ReplacePolicy(0, SCHED_OTHER, SCHED_IDLE);
    if (Clock::now() > min_expiry_time) has_delayed_request_ = true;
  }

  void Yield() override { sched_yield(); }

  bool RestorePriority() override {
    ReplacePolicy(0, SCHED_IDLE, SCHED_OTHER);
    const std::scoped_lock lock(mutex_);
    is_priority_lowered_ = false;
    return has_delayed_request_.exchange(false);
  }

  void StopTimer() override {
    const std::scoped_lock lock(mutex_);
    if (expiry_time_ != TimePoint()) SetTimer(0s);
  }

 private:
  struct Move {
    cpu_set_t allowed_cores{};
    cpu_set_t target_cores{};
  };

  // The kernel keeps a thread within its last requested mask when its cpuset grows. So this
  // requests all cores if that gives `allowed_cores`. Thread-safe.
  void RestoreAffinity(const cpu_set_t& allowed_cores) {
    if (!is_affinity_restricted_) {
      cpu_set_t all_cores;
      std::memset(&all_cores, 0xFF, sizeof(all_cores));
      SetAffinity(thread_id_, all_cores);
      if (HasAffinity(thread_id_, allowed_cores)) return;
      is_affinity_restricted_ = true;
    }
    SetAffinity(thread_id_, allowed_cores);
  }

  // The thread must run on the target core to end its move, and a real-time thread can hold that.
  void CancelMove(const Move& move) {
    if (!HasAffinity(thread_id_, move.target_cores)) return;
    cpu_set_t other_cores{};
    CPU_XOR(&other_cores, &move.allowed_cores, &move.target_cores);
    SetAffinity(thread_id_, other_cores);
    RestoreAffinity(move.allowed_cores);
  }

  // Requires mutex_. An `interval` of 0 stops the timer. It repeats, because its first expiry can
  // precede the change of the mask or the policy.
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
      if (move_) CancelMove(*move_);
      if (!is_priority_lowered_) {
        if (!move_) SetTimer(0s);
        continue;
      }
      pollfd request{.fd = device_, .events = POLLIN};
      if (poll(&request, 1, /*timeout=*/0) != 0) has_delayed_request_ = true;
      ReplacePolicy(thread_id_, SCHED_IDLE, SCHED_OTHER);
    }
  }

  const int device_;
  const pid_t thread_id_ = gettid();
  const FileDescriptor timer_{timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)};
  std::atomic<bool> has_delayed_request_ = false;
  std::atomic<bool> is_affinity_restricted_ = false;  // To fewer cores than those of the cpuset.
  std::mutex mutex_;       // Guards changes of the next four. Never held at the idle priority.
  TimePoint expiry_time_;  // timeout_thread_ leaves it unchanged while the priority is lowered.
  bool is_priority_lowered_ = false;
  std::optional<Move> move_;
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
