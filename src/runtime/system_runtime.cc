#include "runtime/system_runtime.h"

#include <openssl/rand.h>
#include <sys/resource.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <random>

#include "runtime/system/audit_trace.h"
#include "runtime/system/completion.h"
#include "runtime/system/crash_point.h"
#include "runtime/system/local_disk.h"
#include "runtime/system/tcp_network.h"
#include "runtime/system/worker_pool.h"

namespace epochfs {
namespace {

namespace asio = boost::asio;

// Other threads may post without pause, so one iteration runs at most this many handlers.
constexpr int kMaxHandlerCountPerIteration = 1024;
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

class AsioDescriptorWatcher final : public DescriptorWatcher {
 public:
  AsioDescriptorWatcher(asio::io_context& context, int file_descriptor)
      : descriptor_(context, file_descriptor) {}
  ~AsioDescriptorWatcher() override { descriptor_.release(); }

  Task<> WaitUntilReadable() override {
    Completion<boost::system::error_code> readable;
    descriptor_.async_wait(asio::posix::descriptor_base::wait_read, readable.GetHandler());
    co_await readable.Wait();
  }

 private:
  asio::posix::basic_stream_descriptor<asio::io_context::executor_type> descriptor_;
};

class AsioRuntime final : public SystemRuntime {
 public:
  void Run(Task<> task) override {
    TaskScope scope;
    scope.Spawn(std::move(task));
    for (auto deadline = RunUntilIdle(); !scope.empty(); deadline = RunUntilIdle()) {
      PollInput(deadline.value_or(TimePoint::max()));
    }
  }

  void Post(std::move_only_function<void()> function) override {
    asio::post(context_, std::move(function));
  }

  Task<> RunOnWorker(std::move_only_function<void()> function) override {
    return workers_.Run(std::move(function));
  }

  std::unique_ptr<DescriptorWatcher> WatchDescriptor(int file_descriptor) override {
    return std::make_unique<AsioDescriptorWatcher>(context_, file_descriptor);
  }

  Task<> WaitForTerminationSignal() override {
    asio::signal_set signals(context_, SIGINT, SIGTERM);
    Completion<boost::system::error_code, int> received;
    signals.async_wait(received.GetHandler());
    co_await received.Wait();
  }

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

  Network& network() override { return *network_; }
  Disk& disk() override { return *disk_; }
  void ReachTracePoint(std::string_view name) override { CheckCrashPoint(name); }
  void RecordAuditEvent(const AuditEvent& event) override { AppendToAuditTrace(event); }

 private:
  // Blocks until there is input or `deadline` passes. Handlers only notify tasks, so all pending
  // input is collected before any of it is processed.
  void PollInput(TimePoint deadline) {
    if (const TimePoint now = GetTime(); deadline > now) {
      if (deadline < wakeup_deadline_) StartWakeupTimer(now, deadline);
      context_.run_one();
    }
    for (int count = 0; count < kMaxHandlerCountPerIteration && context_.poll_one() > 0;) ++count;
  }

  // The kernel's timer only ever moves to an earlier time: a cancelled timeout costs at most one
  // early wake-up, instead of a system call per request.
  void StartWakeupTimer(TimePoint now, TimePoint deadline) {
    wakeup_deadline_ = deadline;
    wakeup_timer_.expires_after(deadline - now);
    wakeup_timer_.async_wait([this](boost::system::error_code error) {
      if (!error) wakeup_deadline_ = TimePoint::max();
    });
  }

  asio::io_context context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context_.get_executor()};
  asio::steady_timer wakeup_timer_{context_};
  TimePoint wakeup_deadline_ = TimePoint::max();
  std::mt19937_64 generator_{std::hash<std::string>()(GetSecureRandomBytes(sizeof(uint64_t)))};
  WorkerPool workers_{*this, kMaxThreadCountPerPool};
  WorkerPool file_write_workers_{*this, kMaxThreadCountPerPool};
  std::unique_ptr<Network> network_ = CreateTcpNetwork(context_);
  std::unique_ptr<Disk> disk_ = CreateLocalDisk(workers_, file_write_workers_);
};

}  // namespace

std::unique_ptr<SystemRuntime> SystemRuntime::Create() {
  RaiseFileDescriptorLimit();
  return std::make_unique<AsioRuntime>();
}

Task<> SystemRuntime::WaitUntilReadable(int file_descriptor) {
  co_await WatchDescriptor(file_descriptor)->WaitUntilReadable();
}

}  // namespace epochfs
