#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>

#include "runtime/runtime.h"

namespace epochfs::fuse {

// The clock of the kernel's timeouts. Unlike the runtime's, it stops during a system suspension.
using KernelClock = std::chrono::steady_clock;

// Tracks whether the kernel has applied a reply to its cache. The calling thread does that when it
// next runs, which can be arbitrarily late, and the timeouts in the reply start only then.
struct ReplyReceipt {
  pid_t thread_id = 0;
  std::optional<TimePoint> confirmation_time;  // Of KernelClock. The reply was applied before it.
};

}  // namespace epochfs::fuse
