// Keeps a directory's rename from waiting for an unrelated shard under the kernel's rename lock.
//
// Such a rename needs every shard while the feed has a consumer, and the kernel runs one rename
// between directories at a time. So if a shard is unresponsive, the call restarts with ESTALE. The
// path walk of its second attempt waits instead, which holds no lock. See
// journal/bugs/deferred-renames.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/client.h"
#include "fuse/caller/calling_thread.h"

namespace epochfs::fuse {

// `may_restart` is false for a call's second attempt.
Task<Status> RenameOrDefer(CallingThread& request, InodeId parent, bool may_restart,
                           absl::FunctionRef<Task<Status>(bool is_deferrable)> rename);
// For a getattr of a thread that has a deferred_rename_parent.
Task<> WaitForDeferredRename(CallingThread& request, Client& client);

}  // namespace epochfs::fuse
