// Lets an `open` with O_CREAT succeed beside another client's changing symbolic link.
//
// The reply to a create must be a regular file, so one that finds a link or a special file restarts
// the call with ESTALE. The kernel restarts only once. If the name is missing again by then, its
// lookup therefore returns what the create has found earlier in the same call.
#pragma once

#include "fuse/caller/calling_thread.h"

namespace epochfs::fuse {

// Call before that ESTALE. The mount must have retained a link's target.
Task<> RecordCreateConflict(CallingThread& request, InodeId parent, std::string_view name,
                            const pb::Attributes& attributes);
// Call with the result of each lookup of a thread that has a create_conflict.
Task<> ApplyCreateConflict(CallingThread& request, InodeId parent, std::string_view name,
                           Result<pb::Attributes>& attributes);

}  // namespace epochfs::fuse
