#include "runtime/system_runtime.h"

#include <sys/random.h>
#include <sys/resource.h>
#include <unistd.h>

#include <random>
#include <thread>

#include "runtime/system/audit_trace.h"
#include "runtime/system/busy_waiter.h"
#include "runtime/system/crash_point.h"
#include "runtime/system/fork_lock.h"
#include "runtime/system/local_disk.h"
#include "runtime/system/poller.h"
#include "runtime/system/tcp_network.h"
#include "runtime/system/termination_signal.h"
#include "runtime/system/worker_pool.h"

namespace epochfs {
namespace {

constexpr size_t kMaxThreadCountPerPool = 8;

Duration ReadClock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void RaiseFileDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// EPOCHFS_BUSY_POLL=0 makes the loop always block, which saves CPU time and slows a few fast
// callers by a third. See journal/commit-latency.md.
bool IsBusyPollEnabled() {
  const char* value = std::getenv("EPOCHFS_BUSY_POLL");
  return value == nullptr || std::string_view(value) != "0";
}

class LinuxRuntime final : public SystemRuntime {
 public:
  void Run(Task<> task) override {
    const ForkLockScope fork_lock(/*should_lock=*/true);
    TaskScope scope;
    scope.Spawn(std::move(task));
    for (auto deadline = RunUntilIdle(); !scope.empty(); deadline = RunUntilIdle()) {
      PollInput(deadline.value_or(TimePoint::max()));
    }
  }

  void Post(std::move_only_function<void()> function) override {
    poller_.Post(std::move(function));
  }

  Task<> RunOnWorker(std::move_only_function<void()> function) override {
    return workers_.RunOnWorker(std::move(function));
  }

  std::unique_ptr<DescriptorWatcher> WatchDescriptor(int file_descriptor) override {
    return std::make_unique<Poller::Watcher>(poller_, file_descriptor);
  }

  Task<> WaitForTerminationSignal() override { return CatchTerminationSignal(*this); }

  TimePoint GetTime() override { return TimePoint(ReadClock(CLOCK_BOOTTIME)); }
  int64_t GetWallTimeNs() override { return ReadClock(CLOCK_REALTIME).count(); }

  uint64_t GetRandom(uint64_t bound) override {
    return std::uniform_int_distribution<uint64_t>(0, bound - 1)(generator_);
  }

  std::string GetSecureRandomBytes(size_t size) override {
    std::string bytes(size, '\0');
    for (size_t offset = 0; offset < size;) {
      const ssize_t byte_count = getrandom(bytes.data() + offset, size - offset, 0);
      CHECK(byte_count > 0 || errno == EINTR, "getrandom failed with errno={}", errno);
      if (byte_count > 0) offset += byte_count;
    }
    return bytes;
  }

  void BusyPollUntil(TimePoint deadline, bool can_share_core) override {
    if (!is_busy_poll_enabled_) return;
    busy_poll_deadline_ = deadline;
    busy_waiter_.set_can_share_core(can_share_core);
    file_write_workers_.PollAfterNextJob();
  }
  void ModeratePollsUntil(TimePoint deadline, Duration interval) override {
    moderation_deadline_ = interval > 0s ? deadline : TimePoint();
    poll_interval_ = interval;
  }
  Network& network() override { return *network_; }
  Disk& disk() override { return *disk_; }
  size_t GetDescriptorLimit() override { return sysconf(_SC_OPEN_MAX); }
  void ReachTracePoint(std::string_view name) override { CheckCrashPoint(name); }
  void RecordAuditEvent(const AuditEvent& event) override { AppendToAuditTrace(event); }

 private:
  void PollInput(TimePoint deadline) {
    TimePoint now = GetTime();
    if (now < moderation_deadline_) {
      std::this_thread::sleep_for(std::min(deadline, last_poll_time_ + poll_interval_) - now);
      poller_.Poll(GetTime(), deadline);
      last_poll_time_ = GetTime();
      return;
    }
    if (const TimePoint end_time = std::min(deadline, busy_poll_deadline_); now < end_time) {
      if (busy_waiter_.WaitUntil([&] { return poller_.Poll(now, now); }, end_time - now)) return;
      now = GetTime();
    }
    poller_.Poll(now, deadline);
  }

  TimePoint moderation_deadline_;
  Duration poll_interval_{};
  TimePoint last_poll_time_;  // Of a moderated poll.
  TimePoint busy_poll_deadline_;
  BusyWaiter busy_waiter_;
  bool is_busy_poll_enabled_ = IsBusyPollEnabled();
  Poller poller_;
  std::mt19937_64 generator_{std::hash<std::string>()(GetSecureRandomBytes(sizeof(uint64_t)))};
  WorkerPool workers_{*this, kMaxThreadCountPerPool};
  WorkerPool file_write_workers_{*this, kMaxThreadCountPerPool};
  std::unique_ptr<Network> network_ = CreateTcpNetwork(*this, poller_);
  std::unique_ptr<Disk> disk_ = CreateLocalDisk(*this, workers_, file_write_workers_);
};

}  // namespace

std::unique_ptr<SystemRuntime> SystemRuntime::Create() {
  RaiseFileDescriptorLimit();
  return std::make_unique<LinuxRuntime>();
}

Task<> SystemRuntime::WaitUntilReadable(int file_descriptor) {
  co_await WatchDescriptor(file_descriptor)->WaitUntilReadable();
}

}  // namespace epochfs
