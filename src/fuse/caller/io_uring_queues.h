#pragma once

#include "base/file_descriptor.h"
#include "fuse/caller/caller_inspector.h"
#include "fuse/caller/process_mappings.h"

namespace epochfs::fuse {

// `memory` is /proc/TID/mem.
std::vector<IoUringQueues::Submission> ReadSubmissions(const FileDescriptor& memory,
                                                       const std::vector<SharedMapping>& mappings);

}  // namespace epochfs::fuse
