#include "fuse/directory_nodes.h"

#include <algorithm>

#include "client/client_types.h"

namespace epochfs::fuse {

Result<KernelNode> DirectoryNodes::AcquireNode(InodeId directory, const Location& location,
                                               bool is_private) {
  auto& nodes = directories_[directory].nodes;
  for (Node& node : nodes) {
    if (!is_private && node.location == location && IsIndexed(node)) {
      ++node.lookup_count;
      return KernelNode(node.id);
    }
  }
  // `nodes` is ordered by id, so the first gap is an unused alias index.
  uint64_t index = 0;
  while (index < nodes.size() && nodes[index].id == KernelNode(directory, index).id) ++index;
  if (index == KernelNode::kAliasCount) {
    return MakeError(ErrorCode::kIo, "directory={} is in use at {} former locations", directory,
                     index);
  }
  const KernelNode node(directory, index);
  nodes.insert(nodes.begin() + index, {.id = node.id, .location = location, .lookup_count = 1});
  if (!is_private) node_ids_by_location_[location] = node.id;
  return node;
}

void DirectoryNodes::ForgetLookups(KernelNode node, uint64_t lookup_count) {
  const auto directory = directories_.find(node.inode());
  if (directory == directories_.end()) return;
  auto& nodes = directory->second.nodes;
  auto* const entry = std::ranges::find(nodes, node.id, &Node::id);
  entry->lookup_count -= lookup_count;
  if (entry->lookup_count > 0) return;
  if (IsIndexed(*entry)) RemoveLocation(entry->location);
  nodes.erase(entry);
  if (nodes.empty()) directories_.erase(directory);
}

std::optional<KernelNode> DirectoryNodes::FindNode(const Location& location) const {
  const auto entry = node_ids_by_location_.find(location);
  if (entry == node_ids_by_location_.end()) return std::nullopt;
  return entry->second;
}

void DirectoryNodes::MoveNode(KernelNode node, const Location& new_location) {
  const auto directory = directories_.find(node.inode());
  if (directory == directories_.end()) return;
  for (Node& entry : directory->second.nodes) {
    if (entry.id != node.id) continue;
    if (IsIndexed(entry)) RemoveLocation(entry.location);
    entry.location = new_location;
    node_ids_by_location_[new_location] = node.id;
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

std::vector<KernelNode> DirectoryNodes::ListNodes(InodeId directory) const {
  const auto entry = directories_.find(directory);
  if (entry == directories_.end()) return {KernelNode(directory, 0)};  // The root has no lookup.
  std::vector<KernelNode> nodes;
  for (const Node& node : entry->second.nodes) nodes.emplace_back(node.id);
  return nodes;
}

std::vector<DirectoryNodes::Location> DirectoryNodes::ListLocations(InodeId directory) const {
  std::vector<Location> locations;
  if (const auto entry = directories_.find(directory); entry != directories_.end()) {
    for (const Node& node : entry->second.nodes) {
      if (IsIndexed(node)) locations.push_back(node.location);
    }
  }
  return locations;
}

std::vector<DirectoryNodes::Location> DirectoryNodes::ListSubdirectoryLocations(
    KernelNode parent) const {
  std::vector<Location> locations;
  for (auto entry = node_ids_by_location_.lower_bound({parent.id, ""});
       entry != node_ids_by_location_.end() && entry->first.first == parent.id; ++entry) {
    locations.push_back(entry->first);
  }
  return locations;
}

bool DirectoryNodes::HasSeveralNodes(InodeId directory) const {
  const auto entry = directories_.find(directory);
  return entry != directories_.end() && entry->second.nodes.size() > 1;
}

void DirectoryNodes::RecordLease(InodeId directory, TimePoint now) {
  const auto entry = directories_.find(directory);
  if (entry == directories_.end()) return;  // The root cannot move.
  entry->second.lease_expiry = now + kMaxKernelLeaseDuration;
}

TimePoint DirectoryNodes::GetLeaseExpiry(InodeId directory) const {
  return directories_.at(directory).lease_expiry;
}

bool DirectoryNodes::IsIndexed(const Node& node) const {
  return FindNode(node.location).value_or(0).id == node.id;
}

}  // namespace epochfs::fuse
