// The request handlers. The kernel stops sending an operation that has none:
//  - fsyncdir succeeds, which is correct because every reply follows durability.
//  - readdirplus would save nothing, because the kernel may not cache a file's entry.
#pragma once

#include "fuse/ops/replies.h"

namespace epochfs::fuse {

void BindNameOperations(fuse_lowlevel_ops& operations);
void BindGetattrOperation(fuse_lowlevel_ops& operations);
void BindSetattrOperation(fuse_lowlevel_ops& operations);
void BindXattrOperations(fuse_lowlevel_ops& operations);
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

// Answers like a getattr. `seeking_file` is set for that of lseek.
Task<Status> ReplyWithCurrentAttributes(Request& request, KernelNode node,
                                        std::optional<FileHandle> seeking_file);
// If the calling thread is listing `parent`, makes the rest of that listing prefetch attributes.
void RecordLookupDuringListing(Request& request, InodeId parent);

}  // namespace epochfs::fuse
