// The targets of paths, which may lead into snapshots.
#pragma once

#include "base/ids.h"
#include "client/client_types.h"
#include "protocol/snapshot_list_name.h"

namespace epochfs {

// A live inode, an inode in a snapshot, or the snapshot list (`.snapshots`) of a live directory.
struct Node {
  static constexpr uint64_t kListId = UINT64_MAX;

  bool is_live() const { return snapshot_id == 0; }
  bool is_list() const { return snapshot_id == kListId; }
  auto operator<=>(const Node&) const = default;

  InodeId inode{};
  uint64_t snapshot_id = 0;
  // For a directory in a snapshot: the one whose snapshot list the path has passed.
  InodeId list_owner{};
};

struct FoundNode {
  Node node;
  pb::Attributes attributes;  // In a snapshot, its `inode` is only for st_ino.
};

// Returns "..": that of `.snapshots/NAME` is the list, and that of the list is live.
inline Node GetParentNode(Node directory, const pb::Attributes& attributes) {
  if (directory.is_list()) return {.inode = directory.inode};
  if (directory.inode == directory.list_owner)
    return {.inode = directory.inode, .snapshot_id = Node::kListId};
  directory.inode = InodeId{attributes.parent()};
  return directory;
}

inline std::unexpected<Error> MakeReadOnlyError() {
  return MakeError(ErrorCode::kReadOnly, "{} and its content are read-only", kSnapshotListName);
}

}  // namespace epochfs
