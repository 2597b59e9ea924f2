// Tells a request that means "at the end of the file" from one that names the same offset.
//
// The kernel replaces "the end" by its cached size, which another client may have outdated, in an
// append with RWF_APPEND and in the truncation that rolls back a failed asynchronous write.
// Only the caller's system call shows the difference. If that cannot be read and the two meanings
// differ, the request fails with EINTR and no effect. The cached size is raised first, so that a
// repeated call has only one meaning.
#pragma once

#include "fuse/cache/kernel_sizes.h"

namespace epochfs::fuse {

// A request that holds the inode lock of an open node.
struct EndOfFileCall {
  CallingThread& request;
  Client& client;
  KernelSizes& kernel_sizes;
  FileHandle file;
  KernelNode node;
};

// `has_append_flag` is the descriptor's O_APPEND, which the flags of pwritev2 override.
Task<Result<uint64_t>> WriteOrAppend(EndOfFileCall context, uint64_t offset, WriteData data,
                                     bool has_append_flag);

// Applies `changes`, which set the size through `context.file`.
Task<Result<pb::Attributes>> TruncateOpenFile(EndOfFileCall context,
                                              const pb::AttributeChanges& changes);

}  // namespace epochfs::fuse
