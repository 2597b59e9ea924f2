#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <tuple>
#include <vector>

#include "fuse/kernel_node.h"
#include "fuse/thread_record.h"
#include "proto/inode.pb.h"

namespace epochfs::fuse {

// Tracks the mode and owner that the kernel has stored for each directory node.
//
// A reply with a timeout must not change them. The kernel marks attributes valid before it stores
// them, and if an invalidation overtakes a reply, it checks that call against the previous values.
class StoredPermissions {
 public:
  // Call before each reply to `thread` that has `attributes`. Returns whether the kernel has
  // already stored their mode and owner.
  bool RecordReply(KernelNode node, const pb::Attributes& attributes, ThreadRecord& thread);
  // The kernel creates its root without a reply.
  void AddRoot(KernelNode node) { nodes_.try_emplace(node.id); }
  void ForgetNode(KernelNode node) { nodes_.erase(node.id); }

 private:
  struct Node {
    std::tuple<mode_t, uid_t, gid_t> permissions;  // Of the last reply.
    bool is_stored = false;
    std::vector<std::shared_ptr<ReplyReceipt>> receipts;  // Each would prove is_stored.
  };

  absl::flat_hash_map<uint64_t, Node> nodes_;
};

}  // namespace epochfs::fuse
