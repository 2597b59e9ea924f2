#pragma once

#include <string>
#include <vector>

#include "client/client.h"

namespace epochfs {

struct PathInfo {
  struct LocatedExtent {
    pb::Extent extent;
    std::vector<std::string> node_names;
  };

  pb::Attributes attributes;
  std::vector<LocatedExtent> extents;
};

// Returns the attributes at `path`, as root and without following a final symbolic link, and the
// storage nodes that hold each extent.
Task<Result<PathInfo>> GetPathInfo(Client& client, std::string_view path);

}  // namespace epochfs
