#pragma once

#include <absl/container/node_hash_map.h>

#include <memory>
#include <optional>

#include "base/ids.h"
#include "base/recency_list.h"
#include "fuse/cache/content_version.h"
#include "fuse/pages/kernel_channel.h"

namespace epochfs::fuse {

// The hidden inodes of recently closed files, whose pages the next mapping or exec need not load.
//
// No program can reach these pages, so no change of their file waits for them. Instead, the next
// open compares the version. The kernel reclaims them like any page cache. See
// journal/hot-files.md.
class RetainedPages {
 public:
  // Each entry keeps an inode and a file of the kernel, about 2 KiB.
  static constexpr size_t kMaxEntryCount = 4096;

  struct Entry {
    std::shared_ptr<HiddenInode> hidden_inode;
    PageSet pages;           // A superset of its pages, all of which are clean.
    ContentVersion version;  // No page is older.
  };

  bool Contains(InodeId inode) const { return nodes_.contains(inode); }
  void Store(InodeId inode, Entry entry);
  std::optional<Entry> Extract(InodeId inode);
  void Clear() { EvictEntries(/*max_entry_count=*/0); }

 private:
  struct Node : RecencyListEntry {
    InodeId inode{};
    Entry entry;
  };

  void EvictEntries(size_t max_entry_count);

  absl::node_hash_map<InodeId, Node> nodes_;
  RecencyList<Node> recency_list_;
};

}  // namespace epochfs::fuse
