// Describes entries and attributes to the kernel, with the time for which it may cache them. Call
// each function directly after the operation that returned `attributes`.
#pragma once

#include "fuse/request.h"

namespace epochfs::fuse {

// Describes an entry that is not a directory. The kernel may not cache it.
fuse_entry_param MakeFileEntry(MountState& mount, KernelNode parent, const std::string& name,
                               const pb::Attributes& attributes);
void SendFileEntry(Request& request, const fuse_entry_param& entry);

// Replies with an entry of any type.
Task<Status> ReplyWithEntry(Request& request, KernelNode parent, const std::string& name,
                            const Result<pb::Attributes>& attributes);

// Returns how long the kernel may cache a directory's attributes, and 0 for other types.
Duration LeaseAttributes(Request& request, const pb::Attributes& attributes);

}  // namespace epochfs::fuse
