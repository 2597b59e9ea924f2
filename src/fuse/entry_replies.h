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
Status ReplyWithEntry(Request& request, KernelNode parent, const std::string& name,
                      const Result<pb::Attributes>& attributes);

// Reverts `lookup_count` entry replies with `node`.
void ForgetLookups(MountState& mount, KernelNode node, uint64_t lookup_count);

}  // namespace epochfs::fuse
