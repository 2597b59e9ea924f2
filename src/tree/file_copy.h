// Copies one entry that is not a directory.
//
// A new name is written directly, and its mtime is set last. An existing name is kept if it is up
// to date, and otherwise replaced by a rename, so an interruption never damages it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>
#include <optional>
#include <string>

#include "base/result.h"
#include "tree/copy_log.h"
#include "tree/host_file.h"
#include "tree/parallel_walk.h"

namespace epochfs::tree {

// What is known about the directory of a copy. The defaults are valid for any directory.
struct DirectoryAccess {
  bool is_private = false;  // Only the caller can enter it.
  bool may_have_default_acl = true;
};

// What the copies of one run share.
struct FileCopyContext {
  Progress& progress;
  CopyLog log;
  std::mutex mutex;  // Guards the following.
  // The destination's inodes with several names that this run has kept, each for one source inode.
  absl::flat_hash_set<std::pair<dev_t, ino_t>> kept_inodes;
};

// Removes what other runs have left while replacing `name`, or any entry of `directory`. A run that
// is still replacing that entry then fails.
void RemoveTemporaryFiles(const HostFile& directory, const std::optional<std::string>& name);

// `source` may be an O_PATH descriptor. Call it for only one name of each source inode.
// A regular file is up to date if its size, mtime and content are equal; it then gets only the
// other attributes. A file with several names is never changed, because they can be outside the
// copy.
Status CopyNonDirectory(const HostFile& source, const Location& destination, DirectoryAccess access,
                        FileCopyContext& context);

// Makes `destination` a hard link to `target`.
Status CopyHardLink(const Location& target, const Location& destination, Progress& progress);

}  // namespace epochfs::tree
