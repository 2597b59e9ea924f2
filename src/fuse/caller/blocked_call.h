#pragma once

#include "fuse/caller/calling_thread.h"

namespace epochfs::fuse {

struct BlockedCall {
  SystemCall call;
  bool is_blocked_on_page = false;
};

// The only way for the event loop to learn the call of a thread that may have no unanswered
// request. Such a thread can be in execve, which blocks the readers of its files in /proc while it
// waits for this mount. Returns nullopt for a running thread, and after a timeout.
Task<std::optional<BlockedCall>> ReadBlockedCall(CallerContext& context, pid_t thread_id);

}  // namespace epochfs::fuse
