#include "fuse/names/directory_nodes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "fuse/cache/reply_table.h"

namespace epochfs::fuse {

KernelNode DirectoryNodes::AcquireNode(InodeId directory, const Location& location,
                                       bool is_private) {
  auto& nodes = directories_[directory];
  for (Node& node : nodes) {
    if (!is_private && node.location == location && IsIndexed(node)) {
      ++node.lookup_count;
      node.lookup_sequence = ++lookup_sequence_;
      return node.id;
    }
  }
  // `nodes` is ordered by id, so the first gap is an unused alias index.
  uint64_t index = 0;
  while (index < nodes.size() && nodes[index].id == KernelNode(directory, index).id) ++index;
  if (index == KernelNode::kAliasCount) {
    // The oldest node is none that a rename in progress has found. The mount's root cannot move.
    Node& oldest = *std::ranges::min_element(nodes, {}, [](const Node& node) {
      return std::pair(node.location.first == 0, node.lookup_sequence);
    });
    ++oldest.lookup_count;
    oldest.lookup_sequence = ++lookup_sequence_;
    MoveNode(oldest.id, location, is_private);
    return oldest.id;
  }
  const KernelNode node(directory, index);
  nodes.insert(nodes.begin() + index, {.id = node.id,
                                       .location = location,
                                       .lookup_count = 1,
                                       .lookup_sequence = ++lookup_sequence_});
  if (!is_private) SetNodeAt(location, node.id);
  return node;
}

bool DirectoryNodes::ForgetLookups(KernelNode node, uint64_t lookup_count) {
  const auto directory = directories_.find(node.inode());
  if (directory == directories_.end()) return false;
  auto& nodes = directory->second;
  auto* const entry = std::ranges::find(nodes, node.id, &Node::id);
  if (table_ != nullptr) entry->lookup_count += table_->TakeLookupCount(node);
  entry->lookup_count -= lookup_count;
  if (entry->lookup_count > 0) return false;
  if (IsIndexed(*entry)) RemoveLocation(entry->location);
  nodes.erase(entry);
  if (nodes.empty()) directories_.erase(directory);
  return true;
}

std::optional<KernelNode> DirectoryNodes::FindNode(const Location& location) const {
  const auto entry = node_ids_by_location_.find(location);
  if (entry == node_ids_by_location_.end()) return std::nullopt;
  return entry->second;
}

void DirectoryNodes::AddLookup(KernelNode node) {
  ++std::ranges::find(directories_.at(node.inode()), node.id, &Node::id)->lookup_count;
}

void DirectoryNodes::RemoveFromIndex(KernelNode node) {
  const Node& entry = *std::ranges::find(directories_.at(node.inode()), node.id, &Node::id);
  if (IsIndexed(entry)) RemoveLocation(entry.location);
}

std::optional<KernelNode> DirectoryNodes::FindOutdatedParent(KernelNode node,
                                                             InodeId parent) const {
  const auto directory = directories_.find(node.inode());
  if (directory == directories_.end()) return std::nullopt;
  for (const Node& entry : directory->second) {
    const KernelNode entry_parent = entry.location.first;
    if (entry.id == node.id && entry_parent.id != 0 && entry_parent.inode() != parent)
      return entry_parent;
  }
  return std::nullopt;
}

std::vector<KernelNode> DirectoryNodes::ListNodesBelow(KernelNode ancestor, KernelNode node) const {
  std::vector<KernelNode> nodes;
  absl::flat_hash_set<uint64_t> visited_ids;
  while (node.id != ancestor.id) {
    const std::optional<KernelNode> parent = FindOutdatedParent(node, /*parent=*/InodeId{});
    if (!parent || !visited_ids.insert(node.id).second) return {};
    nodes.push_back(std::exchange(node, *parent));
  }
  return nodes;
}

void DirectoryNodes::MoveNode(KernelNode node, const Location& new_location, bool is_private) {
  const auto directory = directories_.find(node.inode());
  if (directory == directories_.end()) return;
  for (Node& entry : directory->second) {
    if (entry.id != node.id) continue;
    if (IsIndexed(entry)) RemoveLocation(entry.location);
    if (table_ != nullptr) table_->InvalidateAttributes(node.inode());
    entry.location = new_location;
    if (!is_private) SetNodeAt(new_location, node.id);
  }
}

std::vector<DirectoryNodes::Location> DirectoryNodes::FindOutdatedLocations(
    InodeId directory, InodeId parent, std::string_view name) const {
  std::vector<Location> locations = ListLocations(directory);
  std::erase_if(locations, [&](const Location& location) {
    return KernelNode(location.first).inode() == parent && location.second == name;
  });
  return locations;
}

std::vector<DirectoryNodes::Location> DirectoryNodes::ListLocations(InodeId directory) const {
  std::vector<Location> locations;
  if (const auto entry = directories_.find(directory); entry != directories_.end()) {
    for (const Node& node : entry->second) {
      if (IsIndexed(node)) locations.push_back(node.location);
    }
  }
  return locations;
}

const DirectoryNodes::Node* DirectoryNodes::FindNodeById(KernelNode node) const {
  const auto directory = directories_.find(node.inode());
  if (directory == directories_.end()) return nullptr;
  const auto* const entry = std::ranges::find(directory->second, node.id, &Node::id);
  return entry == directory->second.end() ? nullptr : entry;
}

DirectoryNodes::Location DirectoryNodes::GetLocation(KernelNode node) const {
  const Node* const entry = FindNodeById(node);
  return entry == nullptr ? Location() : entry->location;
}

std::shared_ptr<ReportedPermissions> DirectoryNodes::FindPermissions(KernelNode node) const {
  const Node* const entry = FindNodeById(node);
  return entry == nullptr ? nullptr : entry->permissions;
}

bool DirectoryNodes::HasSeveralNodes(InodeId directory) const {
  const auto entry = directories_.find(directory);
  return entry != directories_.end() && entry->second.size() > 1;
}

void DirectoryNodes::SetNodeAt(const Location& location, uint64_t node_id) {
  if (FindNode(location).value_or(0).id == node_id) return;
  if (table_ != nullptr)
    table_->InvalidateEntry(KernelNode(location.first).inode(), location.second);
  if (node_id == 0) {
    node_ids_by_location_.erase(location);
  } else {
    node_ids_by_location_[location] = node_id;
  }
}

bool DirectoryNodes::IsIndexed(const Node& node) const {
  return FindNode(node.location).value_or(0).id == node.id;
}

}  // namespace epochfs::fuse
