// Access to the host's files relative to a directory descriptor, without following symbolic links.
#pragma once

#include <sys/stat.h>

#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace epochfs::tree {

// A name in a directory, whose descriptor the caller keeps open.
struct Location {
  int directory;
  std::string name;
};

struct HostFile {
  FileDescriptor descriptor;
  struct stat status;  // As of the open.

  // Returns a path to this very inode, also for a symbolic link or after a rename.
  std::string GetStablePath() const;
  Location GetChild(const std::string& name) const {
    return {.directory = descriptor.get(), .name = name};
  }
};

// A path from the command line.
struct RootPath {
  FileDescriptor parent;
  std::string name;

  Location GetLocation() const { return {.directory = parent.get(), .name = name}; }
};

struct DirectoryEntry {
  std::string name;
  bool is_directory;
};

// Returns the error in errno if `result` is negative.
Status CheckSystemCall(ssize_t result, std::string_view action);

// Adds O_NOFOLLOW to `flags`. `action` starts the error's message.
Result<HostFile> OpenHostFile(const Location& location, int flags, std::string_view action,
                              mode_t mode = 0);

// Follows links in every component but the last. Fails if a slash follows a last component that is
// not a directory, because other programs would follow a link there.
Result<RootPath> OpenRootPath(const std::string& path);

// Omits "." and "..".
Result<std::vector<DirectoryEntry>> ListDirectory(const HostFile& directory);

}  // namespace epochfs::tree
