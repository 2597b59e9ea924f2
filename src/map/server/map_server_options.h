#pragma once

#include <string>

#include "base/units.h"

namespace epochfs {

struct MapServerOptions {
  uint32_t shard_count = 1;  // Used only to create the first map.
  // How long a storage node is down before its groups are repaired on other nodes.
  Duration repair_delay = 60s;
  // The metadata and feed pools use only nodes of this device class, if those span at least five
  // failure domains.
  std::string metadata_device_class = "ssd";
};

}  // namespace epochfs
