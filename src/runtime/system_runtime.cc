#include "runtime/system_runtime.h"

#include <openssl/rand.h>
#include <sys/resource.h>

#include <random>

#include "base/text_file.h"
#include "base/variant.h"
#include "runtime/system/audit_trace.h"
#include "runtime/system/busy_waiter.h"
#include "runtime/system/crash_point.h"
#include "runtime/system/load_poll_policy.h"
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
    TaskScope scope;
    scope.Spawn(std::move(task));
    for (auto deadline = RunUntilIdle(); !scope.empty(); deadline = RunUntilIdle()) {
      PollInput(deadline.value_or(TimePoint::max()));
      work_start_time_ = GetTime();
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
    CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(size)) == 1);
    return bytes;
  }

  void BusyPollUntil(TimePoint deadline, bool can_share_core) override {
    if (!is_busy_poll_enabled_ || HasVariant(0x100)) return;
    busy_poll_deadline_ = deadline;
    busy_waiter_.set_can_share_core(can_share_core);
    file_write_workers_.PollAfterNextJob();
  }
  Network& network() override { return *network_; }
  Disk& disk() override { return *disk_; }
  void ReachTracePoint(std::string_view name) override { CheckCrashPoint(name); }
  void RecordAuditEvent(const AuditEvent& event) override { AppendToAuditTrace(event); }

 private:
  void PollInput(TimePoint deadline) {
    if (const bool is_raised = HasVariant(is_mount_process ? 0x401 : 0x400);
        std::exchange(is_raised_, is_raised) != is_raised)
      setpriority(PRIO_PROCESS, 0, is_raised ? -15 : 0);
    TimePoint now = GetTime();
    static const uint32_t kRoleMask = [] {
      const std::string text = ReadTextFile("/proc/self/cmdline").value_or("");
      return text.contains("mount")      ? 0x800
             : text.contains("metadata") ? 0x1000
             : text.contains("storage")  ? 0x2000
                                         : 0;
    }();
    if (HasVariant(0x4000)) file_write_workers_.PollAfterNextJob();
    load_poll_policy_.RecordWork(work_start_time_, now);
    if (HasVariant(kRoleMask) || (HasVariant(0xc0000) && load_poll_policy_.should_poll())) {
      for (const TimePoint end_time = std::min(deadline, now + 400us); now < end_time;
           now = GetTime()) {
        if (poller_.Poll(now, now)) return;
        if (!HasVariant(0x20000)) std::this_thread::yield();
      }
    }
    if (const TimePoint end_time = std::min(deadline, busy_poll_deadline_); now < end_time) {
      if (busy_waiter_.WaitUntil([&] { return poller_.Poll(now, now); }, end_time - now)) return;
      now = GetTime();
    }
    poller_.Poll(now, deadline);
  }

  TimePoint busy_poll_deadline_;
  bool is_raised_ = false;
  BusyWaiter busy_waiter_;
  LoadPollPolicy load_poll_policy_;
  TimePoint work_start_time_ = GetTime();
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
