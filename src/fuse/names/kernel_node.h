#pragma once

#include <cstdint>

#include "base/ids.h"

namespace epochfs::fuse {

// The kernel's id of an inode: the inode id, with an alias index in the bits that it leaves unused.
// lookup_history.h, file_nodes.h and directory_nodes.h say when one inode has several nodes.
struct KernelNode {
  static constexpr int kAliasShift = 53;
  // The index after these is for SnapshotNodes. Their inode() is one that no shard reaches.
  static constexpr uint64_t kAliasCount = (uint64_t{1} << (64 - kAliasShift)) - 1;
  static constexpr uint64_t kFirstSnapshotId = ~(kMaxInodeCounter >> 1);

  // Implicit, so that a request handler can take libfuse's node ids as this type.
  constexpr KernelNode(uint64_t id) : id(id) {}  // NOLINT(google-explicit-constructor)
  constexpr KernelNode(InodeId inode, uint64_t alias_index)
      : id(ToInteger(inode) | alias_index << kAliasShift) {}

  constexpr InodeId inode() const { return InodeId{id & ((uint64_t{1} << kAliasShift) - 1)}; }
  constexpr uint64_t alias_index() const { return id >> kAliasShift; }
  constexpr bool is_snapshot() const { return id >= kFirstSnapshotId; }

  uint64_t id;
};

static_assert(KernelNode(MakeInodeId(ShardId{kMaxShardCount - 1}, kMaxInodeCounter), 1).inode() ==
              MakeInodeId(ShardId{kMaxShardCount - 1}, kMaxInodeCounter));

}  // namespace epochfs::fuse
