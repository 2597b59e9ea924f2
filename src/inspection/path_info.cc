#include "inspection/path_info.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "client/paths.h"
#include "map/map_follower.h"
#include "stream/coding/stripe_locator.h"
#include "stream/replica_read.h"

namespace epochfs {
namespace {

constexpr Duration kLocateTimeout = 30s;

Task<Result<PathInfo::LocatedExtent>> LocateExtent(StripeLocator& locator, const ClusterMap& map,
                                                   const pb::Extent& extent) {
  GroupId group_id{extent.group_id()};
  // An unreadable range has no segment.
  if (!map.coded_groups().empty() && group_id != kLostGroupId) {
    CO_ASSIGN_OR_RETURN(
        const StripeLocator::Location location,
        co_await locator.LocateSegment(SegmentId{extent.segment_id()}, 0, kLocateTimeout));
    if (location.stripe.stripe_id() != 0) group_id = GroupId{location.stripe.group_id()};
  }
  PathInfo::LocatedExtent located{.extent = extent};
  if (const ReplicaGroup* group = map.FindGroup(group_id)) {
    located.code = group->code;
    for (const NodeId node_id : group->node_ids)
      located.node_names.push_back(map.FindNode(node_id)->name());
  }
  co_return located;
}

}  // namespace

Task<Result<PathInfo>> GetPathInfo(Client& client, const RpcClient& rpc, std::string_view path) {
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
  StripeLocator locator(rpc, client.map_follower());
  for (const pb::Extent& extent : *extents) {
    CO_ASSIGN_OR_RETURN(info.extents.emplace_back(),
                        co_await LocateExtent(locator, client.map_follower().map(), extent));
  }
  co_return info;
}

}  // namespace epochfs
