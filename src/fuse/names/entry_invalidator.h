#pragma once

#include <string>

#include "fuse/session/kernel_session.h"

namespace epochfs::fuse {

// Removes outdated entries from the kernel in the background, so that it forgets their nodes.
class EntryInvalidator {
 public:
  EntryInvalidator(SystemRuntime& runtime, const KernelSession& session)
      : runtime_(runtime), session_(session) {}

  void StartInvalidation(KernelNode parent, std::string name) {
    notifications_.Spawn([this, parent, name = std::move(name)]() -> Task<> {
      const Semaphore::Permit permit = co_await worker_slots_.Acquire();
      if (is_stopped_) co_return;
      co_await runtime_.RunOnWorker([=, this] { session_.InvalidateEntry(parent, name); });
    });
  }

  // Call before the session is destroyed, while it still serves requests.
  Task<> Stop() {
    is_stopped_ = true;
    co_await notifications_.Join();
  }

 private:
  SystemRuntime& runtime_;
  const KernelSession& session_;
  bool is_stopped_ = false;
  Semaphore worker_slots_{2};  // Blocked notifications must leave worker threads for other tasks.
  TaskScope notifications_;
};

}  // namespace epochfs::fuse
