// The queries of Client for any Node, whether it is live or not.
#pragma once

#include "client/client.h"
#include "client/snapshots/snapshot_browser.h"

namespace epochfs {

// Finds the snapshot list unless `parent` has an entry of that name.
Task<Result<FoundNode>> LookUpNode(Client& client, const Credentials& caller, Node parent,
                                   std::string_view name, Freshness freshness = Freshness::kExact);

inline Task<Result<pb::Attributes>> GetNodeAttributes(Client& client, Node node,
                                                      Freshness freshness, uint32_t uid) {
  return node.is_live() ? client.GetAttributes(node.inode, freshness, uid)
                        : client.snapshots().GetAttributes(node);
}

inline Task<Result<DirectoryPage>> ReadNodeDirectory(Client& client, const Credentials& caller,
                                                     Node node, uint64_t cookie,
                                                     bool should_prefetch) {
  return node.is_live() ? client.ReadDirectory(caller, node.inode, cookie, should_prefetch)
                        : client.snapshots().ReadDirectory(caller, node, cookie, should_prefetch);
}

inline Task<Result<std::string>> ReadNodeSymlink(Client& client, Node node, uint32_t uid) {
  return node.is_live() ? client.ReadSymlink(node.inode, uid)
                        : client.snapshots().ReadSymlink(node);
}

Task<Result<std::string>> GetNodeXattr(Client& client, const Credentials& caller, Node node,
                                       std::string_view name);
Task<Result<std::vector<std::string>>> ListNodeXattrs(Client& client, const Credentials& caller,
                                                      Node node);

inline Task<Result<OpenedFile>> OpenNode(Client& client, const Credentials& caller, Node node,
                                         int flags) {
  return node.is_live() ? client.Open(caller, node.inode, flags)
                        : client.snapshots().Open(caller, node, flags);
}

}  // namespace epochfs
