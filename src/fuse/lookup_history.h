// Keeps the kernel from answering a rename by itself.
//
// rename(a, b) looks up a, then b. If another client moves a to b in between, both lookups return
// one inode, and the kernel reports success without a request, as it does for two hard links. So
// the second of a thread's consecutive lookups of one file gets another node id for that inode.
// That alias is never opened. For directories, see directory_nodes.h.
#pragma once

#include <absl/hash/hash.h>
#include <sys/types.h>

#include <string_view>
#include <utility>

#include "fuse/kernel_node.h"

namespace epochfs::fuse {

// The last two names that a thread looked up since its last request of another type.
class LookupHistory {
 public:
  // A repeated name replaces its result: the kernel repeats a lookup after a failed revalidation.
  void BeginLookup(KernelNode parent, std::string_view name) {
    const size_t name_hash = absl::HashOf(parent.id, name);
    if (std::exchange(name_hash_, name_hash) != name_hash) previous_node_id_ = node_id_;
    node_id_ = 0;
  }

  // Returns a node id for `file` that differs from the previous name's.
  uint64_t ChooseNodeId(KernelNode file) {
    node_id_ =
        KernelNode(file.inode(), file.alias_index() + (previous_node_id_ == file.id ? 1 : 0)).id;
    return node_id_;
  }

 private:
  size_t name_hash_ = 0;
  uint64_t node_id_ = 0;
  uint64_t previous_node_id_ = 0;
};

}  // namespace epochfs::fuse
