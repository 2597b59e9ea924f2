#include "inspection/path_info.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "client/paths.h"
#include "map/map_follower.h"

namespace epochfs {
namespace {

std::vector<std::string> ListMemberNames(const ClusterMap& map, GroupId group_id) {
  std::vector<std::string> names;
  if (const ReplicaGroup* group = map.FindGroup(group_id)) {
    for (const NodeId node_id : group->node_ids) names.push_back(map.FindNode(node_id)->name());
  }
  return names;
}

}  // namespace

Task<Result<PathInfo>> GetPathInfo(Client& client, std::string_view path) {
  const Credentials root;
  PathInfo info;
  CO_ASSIGN_OR_RETURN(info.attributes,
                      co_await ResolvePath(client, root, path, /*should_follow=*/false));
  if (!S_ISREG(info.attributes.mode())) co_return info;

  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await client.Open(root, InodeId{info.attributes.inode()}, O_RDONLY));
  const auto extents = co_await client.ListExtents(file.handle);
  CO_RETURN_IF_ERROR(client.Close(file.handle));
  CO_RETURN_IF_ERROR(extents);
  for (const pb::Extent& extent : *extents) {
    info.extents.push_back(
        {extent, ListMemberNames(client.map_follower().map(), GroupId{extent.group_id()})});
  }
  co_return info;
}

}  // namespace epochfs
