#pragma once

#include "client/paths.h"

namespace epochfs {

// Removes `root` and its descendants, down to `max_depth` levels below it. It addresses each
// directory by its inode id, so it follows no symbolic link, not even one that replaces a directory
// meanwhile. It stops at the first error, except that it reports kNotEmpty at its end.
Task<Status> RemoveTree(Client& client, const Credentials& caller, ParentAndName root,
                        uint32_t max_depth);

}  // namespace epochfs
