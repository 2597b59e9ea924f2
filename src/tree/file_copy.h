// Copies one entry that is not a directory.
//
// A new name is written directly, and its mtime is set last. An existing name is kept if it is up
// to date, and otherwise replaced by a rename, so an interruption never damages it.
#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "tree/host_file.h"
#include "tree/parallel_walk.h"

namespace epochfs::tree {

// What is known about the directory of a copy. The defaults are valid for any directory.
struct DirectoryAccess {
  bool is_private = false;  // Only the caller can enter it.
  bool may_have_default_acl = true;
};

// Removes what other runs have left while replacing `name`, or any entry of `directory`. A run that
// is still replacing that entry then fails.
void RemoveTemporaryFiles(const HostFile& directory, const std::optional<std::string>& name);

// `source` may be an O_PATH descriptor. A regular file is up to date if its size and mtime are
// equal; it then gets only the other attributes.
Status CopyNonDirectory(const HostFile& source, const Location& destination, DirectoryAccess access,
                        Progress& progress);

// Makes `destination` a hard link to `target`.
Status CopyHardLink(const Location& target, const Location& destination, Progress& progress);

}  // namespace epochfs::tree
