// The runtime of real processes: an epoll event loop, with worker threads for disk operations.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "runtime/runtime.h"

namespace epochfs {

// Keeps a file descriptor registered with the event loop. It does not own the descriptor, and must
// be destroyed before the descriptor is closed.
class DescriptorWatcher {
 public:
  virtual ~DescriptorWatcher() = default;
  virtual Task<> WaitUntilReadable() = 0;
};

class SystemRuntime : public Runtime {
 public:
  static std::unique_ptr<SystemRuntime> Create();

  // Runs the event loop on the calling thread until `task` ends. Every call must come from the
  // same thread.
  virtual void Run(Task<> task) = 0;
  template <typename T>
  T Run(Task<T> task) {
    std::optional<T> result;
    const auto store_result = [&]() -> Task<> { result.emplace(co_await task); };
    Run(store_result());
    return *std::move(result);
  }

  // Runs `function` on the event loop. This is the only thread-safe method.
  virtual void Post(std::move_only_function<void()> function) = 0;
  // Waits until the caller's non-blocking `file_descriptor` is readable.
  Task<> WaitUntilReadable(int file_descriptor);
  // The same for repeated waits, with fewer system calls. One watcher per descriptor.
  virtual std::unique_ptr<DescriptorWatcher> WatchDescriptor(int file_descriptor) = 0;
  // Until `deadline`, an idle event loop polls for input only once per `interval`, or at a timer.
  virtual void ModeratePollsUntil(TimePoint deadline, Duration interval) = 0;
  // Waits for SIGINT or SIGTERM.
  virtual Task<> WaitForTerminationSignal() = 0;
};

}  // namespace epochfs
