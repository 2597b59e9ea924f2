#pragma once

#include <memory>
#include <string>

#include "bench/backends/file_system.h"

namespace epochfs::bench {

// Returns the file system below the directory `root_path`. It is thread-safe. Its tasks block the
// calling thread and never suspend.
Result<std::unique_ptr<FileSystem>> OpenPosixFileSystem(const std::string& root_path);

// Returns the type of the mounted file system that holds `path`, such as "ext4" or "fuse.epochfs".
Result<std::string> GetFileSystemType(const std::string& path);

}  // namespace epochfs::bench
