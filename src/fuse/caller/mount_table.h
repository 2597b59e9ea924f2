#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

namespace epochfs::fuse {

// Returns the longest prefix of the absolute `path` that is a mount point in the thread's mount
// namespace, or an empty string on failure. Sends no request to any file system. Thread-safe.
std::string FindMountPoint(pid_t thread_id, std::string_view path);

// Returns the type of the topmost file system that is mounted on `path`, or an empty string if
// `path` is no mount point. Sends no request to that file system.
std::string ReadMountType(const std::string& path);

}  // namespace epochfs::fuse
