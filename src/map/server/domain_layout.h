// Checks that no single failure domain can stop a service that has several servers.
#pragma once

#include <string>
#include <vector>

#include "proto/map_service.pb.h"

namespace epochfs {

// The failure domain of each node, by role.
struct DomainLayout {
  std::vector<std::string> etcd_domains;
  std::vector<std::string> map_domains;
  std::vector<std::string> metadata_domains;
};

// Returns a warning for each domain whose loss would leave etcd without a majority, or the cluster
// without a map server or a metadata server. A role with a single node is not meant to survive one.
std::vector<pb::HealthProblem> FindSinglePointsOfFailure(const DomainLayout& layout);

}  // namespace epochfs
