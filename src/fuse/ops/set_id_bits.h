// The removals of privileges that the shard cannot derive from a request's user id.
#pragma once

#include "fuse/ops/request.h"

namespace epochfs::fuse {

// Returns whether `call` of the request's thread is a chown, or nullopt if that is unknown.
std::optional<bool> IsInOwnerChange(Request& request, const SystemCall& call);

// Precedes a write by root without CAP_FSETID. The client does it for any other user.
Task<Status> ClearSetIdBits(Request& request, FileHandle file);

// Completes `changes`, whose result is `attributes`. A shard before 0.3.1 needs an explicit mode,
// which can replace that of a concurrent chmod.
Task<Result<pb::Attributes>> ClearRemainingSetIdBits(Request& request,
                                                     const pb::AttributeChanges& changes,
                                                     Result<pb::Attributes> attributes);

}  // namespace epochfs::fuse
