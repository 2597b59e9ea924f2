// Gives a directory a new node whenever the kernel finds it at a new location.
//
// The kernel keeps one entry per directory node, and moves it when a lookup returns that node under
// another name. That move fails with ESTALE while a rename or the old parent holds a lock, and it
// makes the kernel answer rename(a, b) by itself after another client has moved a to b. With one
// node per location, only this mount's own renames and directory_mover.h move an entry.
//
// A process keeps the old node for as long as it uses the directory.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "fuse/cache/reported_permissions.h"
#include "fuse/names/kernel_node.h"

namespace epochfs::fuse {

class ReplyTable;

class DirectoryNodes {
 public:
  using Location = std::pair<uint64_t, std::string>;  // A parent's node id and a name.

  // `table`, which may be null, loses the rows that a change outdates, and adds its lookups.
  explicit DirectoryNodes(ReplyTable* table = nullptr) : table_(table) {}

  // Returns the node for an entry reply, and counts that lookup. No other lookup gets a private
  // node. If the kernel still uses KernelNode::kAliasCount other nodes of `directory`, this returns
  // the least recently found one, whose entry the kernel then moves.
  KernelNode AcquireNode(InodeId directory, const Location& location, bool is_private);
  // Counts another lookup of a node that has one.
  void AddLookup(KernelNode node);
  // Returns whether `node` was a directory node and has no lookup left.
  bool ForgetLookups(KernelNode node, uint64_t lookup_count);
  // Call when the kernel removes or replaces its entry at `location`.
  void RemoveLocation(const Location& location) { SetNodeAt(location, 0); }
  std::optional<KernelNode> FindNode(const Location& location) const;
  bool HasNodeAt(const Location& location, InodeId directory) const {
    return FindNode(location).value_or(0).inode() == directory;
  }
  // Makes `node` private.
  void RemoveFromIndex(KernelNode node);
  // Call when the kernel moves its entry for `node` to `new_location`.
  void MoveNode(KernelNode node, const Location& new_location, bool is_private = false);
  // Returns the kernel's `..` of `node`, unless it is a node of `parent` or outside the mount.
  std::optional<KernelNode> FindOutdatedParent(KernelNode node, InodeId parent) const;
  // Returns the kernel's nodes from `node` up to, but without, `ancestor`. The result is empty
  // unless `node` is below `ancestor`.
  std::vector<KernelNode> ListNodesBelow(KernelNode ancestor, KernelNode node) const;
  // Returns the kernel's entries for `directory` that name another parent inode or name.
  std::vector<Location> FindOutdatedLocations(InodeId directory, InodeId parent,
                                              std::string_view name) const;
  // Returns the kernel's entries for `directory`.
  std::vector<Location> ListLocations(InodeId directory) const;

  // Returns the last location of the kernel's entry for `node`, or an empty one.
  Location GetLocation(KernelNode node) const;
  // Returns null unless `node` is a directory node.
  std::shared_ptr<ReportedPermissions> FindPermissions(KernelNode node) const;
  bool IsDirectory(InodeId inode) const { return directories_.contains(inode); }
  bool HasSeveralNodes(InodeId directory) const;

 private:
  struct Node {
    uint64_t id = 0;
    Location location;
    uint64_t lookup_count = 0;
    uint64_t lookup_sequence = 0;  // Of the last AcquireNode that returned it.
    std::shared_ptr<ReportedPermissions> permissions = std::make_shared<ReportedPermissions>();
  };

  const Node* FindNodeById(KernelNode node) const;

  // Returns whether the kernel's entry at the node's location is that node.
  bool IsIndexed(const Node& node) const;

  // The only change of the index. A `node_id` of 0 removes the location.
  void SetNodeAt(const Location& location, uint64_t node_id);

  ReplyTable* table_;
  uint64_t lookup_sequence_ = 0;
  absl::flat_hash_map<InodeId, absl::InlinedVector<Node, 1>> directories_;
  absl::btree_map<Location, uint64_t> node_ids_by_location_;
};

}  // namespace epochfs::fuse
