#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "base/result.h"
#include "runtime/system_runtime.h"

namespace epochfs::bench {

// An event loop on a thread of its own, used from the `coordinator` loop.
class EventLoopThread {
 public:
  explicit EventLoopThread(SystemRuntime& coordinator);
  // Requires that every Run has ended and that the objects which use runtime() are destroyed.
  ~EventLoopThread();

  SystemRuntime& runtime() const { return *runtime_; }
  // Runs `function` on this loop. The returned task must not be cancelled.
  Task<Status> Run(std::function<Task<Status>()> function);

 private:
  SystemRuntime& coordinator_;
  std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::Create();
  Event stop_requested_;
  TaskScope tasks_;
  std::jthread thread_;
};

}  // namespace epochfs::bench
