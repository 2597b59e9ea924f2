#include "fuse/pages/retained_pages.h"

namespace epochfs::fuse {

void RetainedPages::Store(InodeId inode, Entry entry) {
  Node& node = nodes_[inode];
  node.inode = inode;
  node.entry = std::move(entry);
  recency_list_.MarkUsed(node);
  EvictEntries(kMaxEntryCount);
}

std::optional<RetainedPages::Entry> RetainedPages::Extract(InodeId inode) {
  const auto node = nodes_.extract(inode);
  if (!node) return std::nullopt;
  recency_list_.Remove(node.mapped());
  return std::move(node.mapped().entry);
}

void RetainedPages::EvictEntries(size_t max_entry_count) {
  while (const Node* const node = recency_list_.PopIfAbove(max_entry_count))
    nodes_.erase(InodeId{node->inode});
}

}  // namespace epochfs::fuse
