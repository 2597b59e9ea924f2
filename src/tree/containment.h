// Finds out whether two paths overlap, also through different mounts of one file system.
#pragma once

#include "tree/directory_cache.h"
#include "tree/host_file.h"

namespace epochfs::tree {

bool IsSameFile(const HostFile& first, const HostFile& second);

// Returns whether `location` is `source` or below it. If `location` is on another mount that can
// be of the same file system, this lists all directories of `source`.
bool IsInside(const Location& location, const HostFile& source, DirectoryCache& cache);

}  // namespace epochfs::tree
