#pragma once

#include <absl/container/btree_set.h>

#include <utility>

#include "client/client_types.h"
#include "fuse/cache/reply_table.h"
#include "fuse/session/kernel_session.h"

namespace epochfs::fuse {

// The kernel caches a node's ACLs, or their absence, without a timeout. This limits that to the
// time for which the client holds a grant on the attributes.
class KernelAcls final : public DirectoryObserver {
 public:
  KernelAcls(const KernelSession& session, ReplyTable& table) : session_(session), table_(table) {}

  // Call before the reply to a request for an ACL. The kernel does not cache a reply that an
  // invalidation has overtaken.
  void PrepareReply(KernelNode node, bool is_granted) {
    if (is_granted) {
      cached_nodes_.emplace(node.inode(), node.id);
    } else {
      session_.InvalidateAttributes(node);
    }
  }

  // Call before the grant ends, and after this mount has changed the mode or an ACL.
  void InvalidateAcls(InodeId inode) {
    table_.InvalidateAttributes(inode);
    auto entry = cached_nodes_.lower_bound({inode, 0});
    for (; entry != cached_nodes_.end() && entry->first == inode;
         entry = cached_nodes_.erase(entry))
      session_.InvalidateAttributes(entry->second);
  }

  bool MayBeCached(KernelNode node) const {
    return cached_nodes_.contains({node.inode(), node.id});
  }

  void RecordEviction() {
    for (const auto& [inode, node_id] : std::exchange(cached_nodes_, {}))
      session_.InvalidateAttributes(node_id);
  }

 private:
  void HandleGrantRelease(const GrantKey& key) override {
    if (key.capability == pb::CAPABILITY_PERMISSIONS) InvalidateAcls(key.inode_id);
  }

  const KernelSession& session_;
  ReplyTable& table_;
  absl::btree_set<std::pair<InodeId, uint64_t>> cached_nodes_;
};

}  // namespace epochfs::fuse
