// Lets an `open` with O_CREAT succeed beside another client's changing symbolic link.
//
// The reply to a create must be a regular file, so one that finds a link or a special file restarts
// the call with ESTALE. The kernel restarts only once. If the name is missing again by then, its
// lookup therefore returns what the create has found earlier in the same call.
#pragma once

#include "fuse/session/request.h"

namespace epochfs::fuse {

// Call before that ESTALE. Returns false if the link is already deleted.
Task<bool> TryRecordCreateConflict(Request& request, InodeId parent, std::string_view name,
                                   const pb::Attributes& attributes);
// Call with the result of each lookup of a thread that has a create_conflict.
Task<> ApplyCreateConflict(Request& request, InodeId parent, std::string_view name,
                           Result<pb::Attributes>& attributes);

}  // namespace epochfs::fuse
