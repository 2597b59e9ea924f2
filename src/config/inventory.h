// The inventory file: a short description of a cluster on several hosts. See docs/configuration.md.
#pragma once

#include <string>

#include "base/result.h"
#include "config/cluster_config.h"

namespace epochfs {

// Returns the configuration that the inventory describes, without its `path`. An error names the
// file and the line at fault.
Result<ClusterConfig> ExpandInventory(const std::string& inventory_path);

}  // namespace epochfs
