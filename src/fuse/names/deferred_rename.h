// Keeps a rename from waiting for a dead client or a stopped shard under the kernel's rename lock.
//
// The kernel runs one rename between directories at a time. So if that request has to wait, the
// call restarts with ESTALE. The path walk of its second attempt waits instead, which holds no
// lock. A lookup is never deferred, because its ESTALE would detach the entry and the mounts on it.
// See journal/bugs/deferred-renames.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/client.h"
#include "fuse/caller/calling_thread.h"

namespace epochfs::fuse {

// `is_deferrable` must be false for a call's second attempt.
Task<Status> RenameOrDefer(CallingThread& request, ThreadRecord::DeferredRename names,
                           bool is_deferrable,
                           absl::FunctionRef<Task<Status>(bool is_deferrable)> rename);
// For a getattr of a thread that has a deferred_rename.
Task<> WaitForDeferredRename(CallingThread& request, Client& client);

}  // namespace epochfs::fuse
