#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "client/snapshots/node.h"
#include "fuse/names/kernel_node.h"

namespace epochfs::fuse {

// The kernel's nodes for `.snapshots` and everything below it. Their ids are never reused.
class SnapshotNodes {
 public:
  // Adds one lookup. The kernel allows a directory only one parent, so a directory that several
  // paths reach gets a node for each.
  KernelNode AcquireNode(KernelNode parent, const FoundNode& found);
  void ForgetLookups(KernelNode node, uint64_t lookup_count);
  // The kernel must know `node`.
  Node GetNode(KernelNode node) const { return entries_.at(node.id).key.first; }

 private:
  using Key = std::pair<Node, uint64_t>;  // For a directory, with the id of its parent.
  struct Entry {
    Key key;
    uint64_t lookup_count = 0;
  };

  absl::flat_hash_map<uint64_t, Entry> entries_;
  absl::btree_map<Key, uint64_t> ids_;
  uint64_t next_id_ = KernelNode::kFirstSnapshotId;
};

}  // namespace epochfs::fuse
