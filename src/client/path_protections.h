// The rules of Linux's fs.protected_* settings, for the calls that the kernel does not check.
#pragma once

#include "base/result.h"
#include "proto/metadata.pb.h"

namespace epochfs {

// Each field has the value of its setting. 0 turns a rule off.
struct PathProtections {
  int hardlinks = 0;
  int symlinks = 0;
  int regular = 0;

  // For a new link to `file`.
  Status CheckMayLink(const pb::Credentials& caller, const pb::Attributes& file) const;
  // For a symbolic link that is the last component of a path.
  Status CheckMayFollow(const pb::Credentials& caller, const pb::Attributes& directory,
                        const pb::Attributes& symlink) const;
  // For O_CREAT of a regular file that exists.
  Status CheckMayOpenExisting(const pb::Credentials& caller, const pb::Attributes& directory,
                              const pb::Attributes& file) const;
};

// Blocks. A setting that cannot be read is 0, the kernel's default.
PathProtections ReadHostPathProtections();

}  // namespace epochfs
