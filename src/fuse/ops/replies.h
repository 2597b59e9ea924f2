// Orders the preparation, recording and sending of the replies with entries, attributes and data.
// Call each function directly after the operation that returned `attributes`.
//
// Only the entries of directories get timeouts; see directory_timeouts.h.
#pragma once

#include "fuse/ops/permission_updates.h"

namespace epochfs::fuse {

// Keeps the target for the request that follows the lookup. Returns false if the link is deleted.
Task<bool> TryRetainSymlink(MountState& mount, InodeId inode);

// Call directly before each reply with attributes, and send the result.
struct stat RecordAttributes(Request& request, KernelNode node, const pb::Attributes& attributes);
// The same for the entry of `file`, which is not a directory.
fuse_entry_param RecordFileEntry(Request& request, const DirectoryNodes::Location& location,
                                 KernelNode file, const pb::Attributes& attributes);

// Replies with an entry of any type.
Status ReplyWithEntry(Request& request, KernelNode parent, const std::string& name,
                      const Result<pb::Attributes>& attributes);

// Call after KernelSizes::PrepareAttributesReply. Returns false if the kernel no longer waits.
bool SendAttributes(Request& request, KernelNode node, const pb::Attributes& attributes);
// For a setattr. Includes the preparation, and has the same result.
Task<bool> ReplyToChange(Request& request, KernelNode node, const pb::Attributes& attributes);

void ReplyWithData(Request& request, BytesList data, bool allows_threaded_reply);
// A `buffer_size` of 0 asks for the size of the reply.
Status ReplyWithXattr(Request& request, std::string_view value, size_t buffer_size);
Status ReplyWithXattrNames(Request& request, std::span<const std::string> names,
                           size_t buffer_size);

}  // namespace epochfs::fuse
