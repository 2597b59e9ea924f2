#pragma once

#include "config/cluster_config.h"
#include "map/server/domain_layout.h"

namespace epochfs {

inline DomainLayout GetDomainLayout(const ClusterConfig& config) {
  DomainLayout layout;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == NodeRole::kEtcd) layout.etcd_domains.push_back(node.failure_domain);
    if (node.role == NodeRole::kMap) layout.map_domains.push_back(node.failure_domain);
    if (node.role == NodeRole::kMetadata) layout.metadata_domains.push_back(node.failure_domain);
  }
  return layout;
}

}  // namespace epochfs
