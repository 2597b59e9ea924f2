// Keeps a rename from waiting for a dead client or a stopped shard under the kernel's rename lock.
//
// The kernel runs one rename between directories at a time, from the lookups of its two names on.
// So if one of those requests has to wait, the call restarts with ESTALE. The path walk of its
// second attempt waits instead, which holds no lock. See journal/bugs/deferred-renames.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/client.h"
#include "fuse/caller/calling_thread.h"
#include "fuse/names/file_nodes.h"

namespace epochfs::fuse {

// `is_deferrable` must be false for a call's second attempt.
Task<Status> RenameOrDefer(CallingThread& request, ThreadRecord::DeferredRename names,
                           bool is_deferrable,
                           absl::FunctionRef<Task<Status>(bool is_deferrable)> rename);
// Runs `lookup`. Returns nullopt if it is a rename's, and waits for the writer of a file. The reply
// must then be ESTALE.
Task<std::optional<Result<pb::Attributes>>> LookUpOrDefer(CallingThread& request, Client& client,
                                                          const FileNodes& nodes, InodeId parent,
                                                          const std::string& name,
                                                          Task<Result<pb::Attributes>> lookup);
// For a getattr of a thread that has a deferred_rename.
Task<> WaitForDeferredRename(CallingThread& request, Client& client);

}  // namespace epochfs::fuse
