#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "runtime/sync.h"
#include "runtime/system_runtime.h"
#include "runtime/task_scope.h"

namespace epochfs {

// An event loop on a thread of its own, which inherits the creator's signal mask. The objects that
// use runtime() must be created and destroyed by its tasks.
class EventLoopThread {
 public:
  EventLoopThread() : thread_([this] { runtime_->Run(stop_requested_.Wait()); }) {}
  // Requires that every task has ended.
  ~EventLoopThread() {
    runtime_->Post([this] { stop_requested_.Set(); });
  }

  SystemRuntime& runtime() const { return *runtime_; }
  bool IsCurrentThread() const { return std::this_thread::get_id() == thread_.get_id(); }

  // Starts the task of `function` on the loop. Thread-safe.
  template <typename Function>
  void SpawnTask(Function function) {
    runtime_->Post(
        [this, function = std::move(function)]() mutable { tasks_.Spawn(std::move(function)); });
  }

 private:
  std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::Create();
  Event stop_requested_;
  TaskScope tasks_;
  std::jthread thread_;
};

}  // namespace epochfs
