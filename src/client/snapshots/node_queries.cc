#include "client/snapshots/node_queries.h"

namespace epochfs {

Task<Result<FoundNode>> LookUpNode(Client& client, const Credentials& caller, Node parent,
                                   std::string_view name, Freshness freshness) {
  if (!parent.is_live()) co_return co_await client.snapshots().Lookup(caller, parent, name);
  auto attributes = co_await client.Lookup(caller, parent.inode, name, freshness);
  if (HasErrorCode(attributes, ErrorCode::kNotFound) && name == kSnapshotListName)
    co_return co_await client.snapshots().FindList(parent.inode);
  CO_RETURN_IF_ERROR(attributes);
  co_return FoundNode{.node = {.inode = InodeId{attributes->inode()}},
                      .attributes = *std::move(attributes)};
}

Task<Result<std::string>> GetNodeXattr(Client& client, const Credentials& caller, Node node,
                                       std::string_view name) {
  // The client refuses an empty name.
  if (node.is_live() || name.empty()) co_return co_await client.GetXattr(caller, node.inode, name);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await client.snapshots().GetXattr(caller, node, name));
  co_return response.value();
}

Task<Result<std::vector<std::string>>> ListNodeXattrs(Client& client, const Credentials& caller,
                                                      Node node) {
  if (node.is_live()) co_return co_await client.ListXattrs(caller, node.inode);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await client.snapshots().GetXattr(caller, node, /*name=*/{}));
  co_return std::vector(response.names().begin(), response.names().end());
}

}  // namespace epochfs
