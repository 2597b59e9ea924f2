#pragma once

#include <functional>

#include "base/result.h"
#include "runtime/system/event_loop_thread.h"

namespace epochfs::bench {

// An EventLoopThread that the `coordinator` loop calls.
class WorkerLoop {
 public:
  explicit WorkerLoop(SystemRuntime& coordinator) : coordinator_(coordinator) {}

  SystemRuntime& runtime() const { return thread_.runtime(); }

  // Runs `function` on this loop. The returned task must not be cancelled.
  Task<Status> Run(std::function<Task<Status>()> function) {
    Status status;
    Event finished;
    thread_.SpawnTask([&]() -> Task<> {
      status = co_await function();
      coordinator_.Post([&finished] { finished.Set(); });
    });
    co_await finished.Wait();
    co_return status;
  }

 private:
  SystemRuntime& coordinator_;
  EventLoopThread thread_;
};

}  // namespace epochfs::bench
