// The request handlers. The kernel stops sending an operation that has none:
//  - fsyncdir succeeds, which is correct because every reply follows durability.
//  - readdirplus would save nothing, because the kernel may not cache a file's entry.
#pragma once

#include "fuse/ops/request.h"

namespace epochfs::fuse {

void BindNameOperations(fuse_lowlevel_ops& operations);
void BindAttributeOperations(fuse_lowlevel_ops& operations);
void BindDirectoryOperations(fuse_lowlevel_ops& operations);
void BindFileOperations(fuse_lowlevel_ops& operations);
void BindWriteOperations(fuse_lowlevel_ops& operations);
void BindSpaceOperations(fuse_lowlevel_ops& operations);
void BindLockOperations(fuse_lowlevel_ops& operations);
void BindPollOperation(fuse_lowlevel_ops& operations);
// Call after binding all other handlers.
void InterceptRefreshRequests(fuse_lowlevel_ops& operations);
// For the hidden connection.
void BindHiddenOperations(fuse_lowlevel_ops& operations);

void ReplyWithData(Request& request, BytesList data, bool allows_threaded_reply);
// A `buffer_size` of 0 asks for the size of the reply.
Status ReplyWithXattr(Request& request, std::string_view value, size_t buffer_size);
Status ReplyWithXattrNames(Request& request, std::span<const std::string> names,
                           size_t buffer_size);

// If the calling thread is listing `parent`, makes the rest of that listing prefetch attributes.
void RecordLookupDuringListing(Request& request, InodeId parent);

}  // namespace epochfs::fuse
