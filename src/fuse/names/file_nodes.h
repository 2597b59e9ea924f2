#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/result.h"
#include "client/client_types.h"
#include "fuse/names/kernel_node.h"

namespace epochfs::fuse {

// Separates the descriptors of an evicted instance from later ones.
//
// All mappings of a node share its pages, and no request says which of them made a store. So a node
// that is open at an eviction stays with those descriptors until they are closed, and lookups of
// its file return another node. At most one node of a file has handles of the current instance.
// These nodes have even alias indexes; lookup_history.h uses the odd ones.
// See journal/evicted-descriptors.md.
class FileNodes {
 public:
  // Returns the node for the reply to a lookup.
  KernelNode GetNode(InodeId inode) const;
  // Fails with kIo if `node` is open, but only through handles of an evicted instance.
  Status CheckNotEvicted(KernelNode node) const;

  // Fails with kStale, which makes the kernel repeat the lookup, unless `node` is that of GetNode.
  // A bind mount of a file or an O_PATH descriptor keeps its node, so a call that `is_restarted`
  // may open any node whose pages no other node or evicted mapping can change.
  Status RecordOpen(KernelNode node, FileHandle handle, int open_flags, bool is_restarted);
  bool IsOpen(InodeId inode) const { return open_nodes_.contains(inode); }
  void RecordClose(KernelNode node, FileHandle handle);
  // Returns the nodes that were open.
  std::vector<KernelNode> RecordEviction();
  std::optional<FileHandle> FindWritableHandle(InodeId inode) const;
  std::vector<std::pair<InodeId, FileHandle>> ListWritableHandles() const;

 private:
  using OpenFlagsByHandle = absl::flat_hash_map<FileHandle, int>;
  struct OpenNode {
    KernelNode node = 0;
    OpenFlagsByHandle handles;
  };

  bool HasEvictedWritableMapping(KernelNode node) const;

  absl::flat_hash_map<InodeId, OpenNode> open_nodes_;
  absl::flat_hash_map<uint64_t, OpenFlagsByHandle> evicted_nodes_;
};

}  // namespace epochfs::fuse
