#include "fuse/names/file_nodes.h"

#include <fcntl.h>

#include <algorithm>

namespace epochfs::fuse {

KernelNode FileNodes::GetNode(InodeId inode) const {
  if (const auto entry = open_nodes_.find(inode); entry != open_nodes_.end())
    return entry->second.node;
  uint64_t alias_index = 0;
  while (alias_index + 2 < KernelNode::kAliasCount &&
         evicted_nodes_.contains(KernelNode(inode, alias_index).id)) {
    alias_index += 2;
  }
  return {inode, alias_index};
}

Status FileNodes::CheckNotEvicted(KernelNode node) const {
  if (!evicted_nodes_.contains(node.id)) return {};
  const auto entry = open_nodes_.find(node.inode());
  if (entry != open_nodes_.end() && entry->second.node.id == node.id) return {};
  return MakeError(ErrorCode::kIo, "inode={} was opened before an eviction", node.inode());
}

Status FileNodes::RecordOpen(KernelNode node, FileHandle handle, int open_flags,
                             bool is_restarted) {
  const bool may_differ_from_lookup = is_restarted && !open_nodes_.contains(node.inode());
  if ((node.id != GetNode(node.inode()).id && !may_differ_from_lookup) ||
      HasEvictedWritableMapping(node)) {
    return MakeError(ErrorCode::kStale, "node_id={} is not the current node of inode={}", node.id,
                     node.inode());
  }
  OpenNode& state = open_nodes_[node.inode()];
  state.node = node;
  state.handles[handle] = open_flags;
  return {};
}

void FileNodes::RecordClose(KernelNode node, FileHandle handle) {
  if (const auto entry = open_nodes_.find(node.inode()); entry != open_nodes_.end()) {
    entry->second.handles.erase(handle);
    if (entry->second.handles.empty()) open_nodes_.erase(entry);
  }
  if (const auto entry = evicted_nodes_.find(node.id); entry != evicted_nodes_.end()) {
    entry->second.erase(handle);
    if (entry->second.empty()) evicted_nodes_.erase(entry);
  }
}

std::vector<KernelNode> FileNodes::RecordEviction() {
  std::vector<KernelNode> nodes;
  for (auto& [inode, state] : open_nodes_) {
    evicted_nodes_[state.node.id].merge(state.handles);
    nodes.push_back(state.node);
  }
  open_nodes_.clear();
  return nodes;
}

std::optional<FileHandle> FileNodes::FindWritableHandle(InodeId inode) const {
  const auto entry = open_nodes_.find(inode);
  if (entry == open_nodes_.end()) return std::nullopt;
  for (const auto& [handle, open_flags] : entry->second.handles) {
    if ((open_flags & O_ACCMODE) != O_RDONLY) return handle;
  }
  return std::nullopt;
}

std::vector<std::pair<InodeId, FileHandle>> FileNodes::ListWritableHandles() const {
  std::vector<std::pair<InodeId, FileHandle>> handles;
  for (const auto& [inode, state] : open_nodes_) {
    for (const auto& [handle, open_flags] : state.handles) {
      if ((open_flags & O_ACCMODE) != O_RDONLY) handles.emplace_back(inode, handle);
    }
  }
  return handles;
}

bool FileNodes::HasEvictedWritableMapping(KernelNode node) const {
  const auto entry = evicted_nodes_.find(node.id);
  return entry != evicted_nodes_.end() &&
         std::ranges::any_of(entry->second, [](const auto& handle_and_flags) {
           return (handle_and_flags.second & O_ACCMODE) == O_RDWR;
         });
}

}  // namespace epochfs::fuse
