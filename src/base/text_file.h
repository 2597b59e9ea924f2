// Blocking access to small files, for code that runs outside a server's event loop.
#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

#include "base/result.h"

namespace epochfs {

// Refuses a file above 16 MiB.
Result<std::string> ReadTextFile(const std::string& path);

// Creates or replaces `path` atomically and durably. The content is never accessible beyond `mode`,
// except that a replaced file keeps its owner, its group, and read access for only that group.
Status ReplaceTextFile(const std::string& path, std::string_view content, mode_t mode);

// Writes to a path that a user has named, with the permission checks of a shell's redirection. A
// regular file, also one behind symbolic links, is replaced as by ReplaceTextFile. A pipe or a
// device is written to. Not for secrets, because another user may have created the path.
Status WriteOutputFile(const std::string& path, std::string_view content, mode_t mode);

// Creates `path` and its missing ancestors, durably.
Status CreateDirectoryTree(const std::string& path);

// Makes the creation, renaming or removal of `path` durable.
Status SyncParentDirectory(const std::string& path);

}  // namespace epochfs
