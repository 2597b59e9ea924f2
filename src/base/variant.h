// Temporary switches for the measurements in journal/mount-output.md.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <cstdlib>
#include <functional>
#include <thread>

namespace epochfs {

// EPOCHFS_VARIANT names a file that starts with a 32-bit mask.
inline bool HasVariant(uint32_t mask) {
  static const volatile uint32_t* const kMask = [] {
    static uint32_t zero = 0;
    const char* path = std::getenv("EPOCHFS_VARIANT");
    if (path == nullptr) return &zero;
    return static_cast<uint32_t*>(
        mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0));
  }();
  return (*kMask & mask) != 0;
}

struct OutputThread {
  void AddJob(std::function<void()> function) {
    auto* job = new std::function<void()>(std::move(function));
    while (!jobs.push(job)) std::this_thread::yield();
    if (pending_count++ == 0 && is_blocked) pending_count.notify_one();
  }
  void RunJobs() {
    while (true) {
      const auto deadline =
          std::chrono::steady_clock::now() + std::chrono::microseconds(HasVariant(0x8) ? 30 : 500);
      while (pending_count == 0 && std::chrono::steady_clock::now() < deadline)
        std::this_thread::yield();
      if (pending_count == 0) {
        is_blocked = true;
        pending_count.wait(0);
        is_blocked = false;
      }
      jobs.consume_one([](auto* job) {
        (*job)();
        delete job;
      });
      --pending_count;
    }
  }

  boost::lockfree::spsc_queue<std::function<void()>*, boost::lockfree::capacity<4096>> jobs;
  std::atomic<uint32_t> pending_count = 0;
  std::atomic<bool> is_blocked = false;
  std::thread thread{[this] { RunJobs(); }};
};

template <int kIndex>
OutputThread& GetOutputThread() {
  static auto* const kThread = new OutputThread;
  return *kThread;
}
inline bool is_mount_process = false;

}  // namespace epochfs
