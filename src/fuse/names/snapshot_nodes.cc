#include "fuse/names/snapshot_nodes.h"

#include <sys/stat.h>

namespace epochfs::fuse {

KernelNode SnapshotNodes::AcquireNode(KernelNode parent, const FoundNode& found) {
  const Key key(found.node, S_ISDIR(found.attributes.mode()) ? parent.id : 0);
  const auto [position, is_new] = ids_.emplace(key, next_id_);
  if (is_new) entries_.emplace(next_id_++, Entry{.key = key});
  ++entries_.at(position->second).lookup_count;
  return position->second;
}

void SnapshotNodes::ForgetLookups(KernelNode node, uint64_t lookup_count) {
  Entry& entry = entries_.at(node.id);
  entry.lookup_count -= lookup_count;
  if (entry.lookup_count > 0) return;
  ids_.erase(entry.key);
  entries_.erase(node.id);
}

}  // namespace epochfs::fuse
