// Finds a request's io_uring submission in the memory of its caller.
#pragma once

#include <optional>
#include <vector>

#include "fuse/caller/io_uring_tracker.h"

namespace epochfs::fuse {

struct SubmissionInfo {
  bool has_queue = false;  // The process has mapped a submission queue.
  bool is_worker = false;  // The thread is one of io_uring's workers for blocking calls.
  bool may_use_file_position = true;
};

// Returns nullopt without ptrace access to `thread_id`. It can block on a page fault of that
// process, so it must not run on the event loop.
std::optional<SubmissionInfo> InspectSubmissions(pid_t thread_id, InodeId inode,
                                                 const Transfer& transfer);

struct WriteSubmission {
  uint64_t offset = 0;
  uint32_t flags = 0;  // The RWF_ flags.
};

// Returns the writes in the queues of `thread_id` that may be to `inode`. Can also block.
std::vector<WriteSubmission> ReadWriteSubmissions(pid_t thread_id, InodeId inode);

}  // namespace epochfs::fuse
