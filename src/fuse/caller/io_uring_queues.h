#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "fuse/caller/caller_inspector.h"

namespace epochfs::fuse {

// `memory` and `mappings` are /proc/TID/mem and the text of /proc/TID/maps.
std::vector<IoUringQueues::Submission> ReadSubmissions(const FileDescriptor& memory,
                                                       const std::string& mappings);

}  // namespace epochfs::fuse
