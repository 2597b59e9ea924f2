#pragma once

#include <string>
#include <vector>

#include "client/client.h"
#include "map/replica_group.h"

namespace epochfs {

struct PathInfo {
  struct LocatedExtent {
    pb::Extent extent;
    std::vector<std::string> node_names;  // For a coded segment, by fragment index.
    StripeCode code;                      // Has no fragments unless the segment is coded.
  };

  pb::Attributes attributes;
  std::vector<LocatedExtent> extents;
};

// Returns the attributes at `path`, as root and without following a final symbolic link, and the
// storage nodes that hold each extent.
Task<Result<PathInfo>> GetPathInfo(Client& client, const RpcClient& rpc, std::string_view path);

}  // namespace epochfs
