// Relates the path of a call to the directory whose getattr it has sent.
#pragma once

#include "client/client.h"
#include "fuse/caller/calling_thread.h"
#include "fuse/names/directory_nodes.h"

namespace epochfs::fuse {

struct MountedTree {
  Client& client;
  const DirectoryNodes& nodes;
  const std::filesystem::path& mount_point;
  InodeId root;
};

// Returns true only if `call` is a stat of a path below `node`, so that it does not return the
// attributes of `node`. It costs several times as much as a getattr. A page fault on the path or an
// ancestor's shard can block it without limit, so it also returns false once `fallback` has ended.
// It cancels `fallback` when only names below `node` remain, which the call needs too.
Task<bool> IsStatOfDescendant(CallingThread& request, MountedTree tree, KernelNode node,
                              const SystemCall& call, Task<> fallback);

// Returns whether `call` will probably change `directory`, and loads the names that it needs. See
// directory_gate.h.
Task<bool> PredictChange(CallingThread& request, MountedTree tree, InodeId directory,
                         const SystemCall& call);

}  // namespace epochfs::fuse
