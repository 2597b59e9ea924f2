// Path resolution over Client. Paths are relative to the file system's root, with or without a
// leading slash, and so are the absolute targets of symbolic links.
#pragma once

#include <string>
#include <string_view>

#include "client/client.h"
#include "client/snapshots/node.h"

namespace epochfs {

struct ParentAndName {
  InodeId parent{};
  std::string name;
};

// `should_follow` applies to the last component.
Task<Result<FoundNode>> ResolveNode(Client& client, const Credentials& caller,
                                    std::string_view path, bool should_follow = true);
// The same for a live inode. Like ResolveParent, it fails with kReadOnly in a snapshot.
Task<Result<pb::Attributes>> ResolvePath(Client& client, const Credentials& caller,
                                         std::string_view path, bool should_follow = true);

// Resolves all but the last component, for an operation that creates or removes a name.
// The caller handles a trailing slash, whose meaning depends on the operation.
Task<Result<ParentAndName>> ResolveParent(Client& client, const Credentials& caller,
                                          std::string_view path);

// open(2) for regular files, with O_CREAT, O_EXCL, O_TRUNC, O_NOFOLLOW and O_TMPFILE.
Task<Result<OpenedFile>> OpenPath(Client& client, const Credentials& caller, std::string_view path,
                                  int flags, uint32_t mode = 0644);

// Applies fs.protected_regular to an open with O_CREAT that has found `file` in `parent`.
Task<Status> CheckMayOpenExisting(Client& client, const Credentials& caller, InodeId parent,
                                  const pb::Attributes& file);

}  // namespace epochfs
