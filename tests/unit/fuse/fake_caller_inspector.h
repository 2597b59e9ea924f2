// Scripted calling threads, for deterministic tests of the races between a mount and its callers.
#pragma once

#include <sys/uio.h>
#include <unistd.h>

#include <climits>
#include <cstring>
#include <list>
#include <map>
#include <utility>

#include "base/log.h"
#include "fuse/caller/calling_thread.h"
#include "support/simulation/simulator.h"

namespace epochfs::fuse {

// Runs each function after `delay`, which stands for a page fault.
struct FakeWorkers {
  Task<> RunOnWorker(std::move_only_function<void()> function) const {
    co_await runtime.Sleep(delay);
    is_running = true;
    function();
    is_running = false;
  }

  static inline bool is_running = false;
  Runtime& runtime;
  Duration delay{};
};

// The memory of every thread is that of the test.
class FakeCallerInspector final : public CallerInspector {
 public:
  struct Thread {
    ThreadState state = ThreadState::kSleeping;
    SystemCall call;  // Unless `state` is kRunning.
    bool is_blocked_on_page = false;
    Duration cpu_time{};
    pid_t process_id = -1;
    std::optional<int> core = 0;
    uint64_t file_size_limit = UINT64_MAX;
    std::map<int, uint64_t> file_positions;  // By descriptor, for any inode.
    std::optional<IoUringQueues> queues = IoUringQueues();
    const void* unreadable_address = nullptr;
    const void* stalled_address = nullptr;  // Reading it would block the reader.
    std::optional<std::string_view> kernel_function = "io_submit_sqes";  // Unset if unreadable.
    bool is_in_exec = false;  // Reading its call or wait channel would block the reader.
  };

  explicit FakeCallerInspector(Runtime& runtime) : runtime_(runtime) {}

  Thread& GetThread(pid_t thread_id) { return threads_[thread_id]; }

  TimePoint ReadClock() override { return runtime_.GetTime(); }
  pid_t ReadProcessId(pid_t thread_id) override { return threads_[thread_id].process_id; }
  Credentials ReadGroupsAndIdMaps(pid_t /*thread_id*/, uid_t /*request_uid*/) override {
    return {};
  }
  ThreadState ReadState(pid_t thread_id) override { return threads_[thread_id].state; }
  bool IsBlockedOnPage(pid_t thread_id) override {
    return LockThread(thread_id).is_blocked_on_page;
  }
  std::optional<int> ReadCore(pid_t thread_id) override { return LockThread(thread_id).core; }
  CoreWaits ReadCoreWaits(pid_t /*thread_id*/) override { return {}; }
  Duration ReadCpuTime(pid_t thread_id) override { return threads_[thread_id].cpu_time; }
  bool HasFatalSignalPending(pid_t /*thread_id*/) override { return false; }
  std::optional<uint64_t> ReadFileSizeLimit(pid_t thread_id) override {
    return threads_[thread_id].file_size_limit;
  }
  std::optional<SystemCall> ReadSystemCall(pid_t thread_id, InodeId /*inode*/) override {
    const Thread& thread = LockThread(thread_id);
    return thread.state == ThreadState::kRunning ? std::nullopt : std::optional(thread.call);
  }
  std::optional<bool> IsInKernelFunction(pid_t thread_id,
                                         std::span<const std::string_view> prefixes) override {
    return LockThread(thread_id).kernel_function.transform(
        [&](std::string_view name) { return std::ranges::count(prefixes, name) > 0; });
  }
  std::vector<int> ListDescriptors(pid_t thread_id) override {
    std::vector<int> descriptors;
    for (const auto& [descriptor, position] : threads_[thread_id].file_positions)
      descriptors.push_back(descriptor);
    return descriptors;
  }
  std::optional<uint64_t> ReadFilePosition(pid_t thread_id, int descriptor,
                                           InodeId /*inode*/) override {
    EXPECT_TRUE(FakeWorkers::is_running) << "the event loop reads the fdinfo of a descriptor";
    const auto& positions = threads_[thread_id].file_positions;
    return positions.contains(descriptor) ? std::optional(positions.at(descriptor)) : std::nullopt;
  }
  std::string ReadDescriptorPath(pid_t /*thread_id*/, int /*descriptor*/) override { return {}; }
  size_t ReadMemory(pid_t thread_id, std::span<const iovec> buffers, iovec target) override {
    const auto unreadable = std::bit_cast<uintptr_t>(threads_[thread_id].unreadable_address);
    size_t size = 0;
    for (const iovec& buffer : buffers) {
      const size_t readable_size = unreadable - std::bit_cast<uintptr_t>(buffer.iov_base);
      const size_t length = std::min({buffer.iov_len, target.iov_len - size, readable_size});
      if (buffer.iov_base == nullptr) break;
      EXPECT_LE(length, std::bit_cast<uintptr_t>(threads_[thread_id].stalled_address) -
                            std::bit_cast<uintptr_t>(buffer.iov_base));
      // A read may span several allocations, for which AddressSanitizer would reject memcpy.
      const iovec source{buffer.iov_base, length};
      const iovec destination{static_cast<char*>(target.iov_base) + size, length};
      CHECK(std::cmp_equal(process_vm_readv(getpid(), &destination, 1, &source, 1, 0), length));
      size += length;
      if (length < buffer.iov_len) break;
    }
    return size;
  }
  std::optional<IoUringQueues> ReadIoUringQueues(pid_t thread_id) override {
    return threads_[thread_id].queues;
  }

 private:
  const Thread& LockThread(pid_t thread_id) {
    EXPECT_TRUE(FakeWorkers::is_running || !threads_[thread_id].is_in_exec)
        << "the event loop waits for the execve of thread_id=" << thread_id;
    return threads_[thread_id];
  }

  Runtime& runtime_;
  std::map<pid_t, Thread> threads_;
};

// Constructing it is the arrival of a request from its thread.
class FakeRequest final : public CallingThread {
 public:
  using CallingThread::CallingThread;

  bool is_answered() const override { return is_killed; }
  const Credentials& caller() const override { return Credentials::default_instance(); }

  bool is_killed = false;
};

class CallerTest : public testing::Test {
 protected:
  FakeCallerInspector::Thread& GetThread(pid_t thread_id) {
    return inspector_.GetThread(thread_id);
  }
  Task<> Sleep(Duration duration) { return simulator_.driver().Sleep(duration); }
  // Returns the address of `path` in a thread's memory.
  uint64_t StorePath(std::string path) {
    path.resize(PATH_MAX);
    return std::bit_cast<uintptr_t>(paths_.emplace_back(std::move(path)).data());
  }

  Simulator simulator_;
  FakeCallerInspector inspector_{simulator_.driver()};
  FakeWorkers workers_{simulator_.driver()};
  CallerContext callers_{simulator_.driver(), inspector_, WorkerReference(&workers_)};

 private:
  std::list<std::string> paths_;
};

}  // namespace epochfs::fuse
