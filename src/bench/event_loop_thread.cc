#include "bench/event_loop_thread.h"

namespace epochfs::bench {

EventLoopThread::EventLoopThread(SystemRuntime& coordinator)
    : coordinator_(coordinator), thread_([this] { runtime_->Run(stop_requested_.Wait()); }) {}

EventLoopThread::~EventLoopThread() {
  runtime_->Post([this] { stop_requested_.Set(); });
}

Task<Status> EventLoopThread::Run(std::function<Task<Status>()> function) {
  Status status;
  Event finished;
  runtime_->Post([&] {
    tasks_.Spawn([&]() -> Task<> {
      status = co_await function();
      coordinator_.Post([&finished] { finished.Set(); });
    });
  });
  co_await finished.Wait();
  co_return status;
}

}  // namespace epochfs::bench
