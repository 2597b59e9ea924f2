#pragma once

#include "base/log.h"
#include "map/map_follower.h"

namespace epochfs {

// Returns once the map has the level that a server's disk has stored. Only a forced restore without
// such a disk lowers the map's, and it lets processes of an earlier release join again.
inline Task<> WaitForStoredFeatureLevel(MapFollower& follower, FeatureLevel stored_level,
                                        std::string data_directory) {
  if (follower.map().feature_level() >= stored_level) co_return;
  LOG(kError,
      "data_directory={} has feature_level={}, but the map has feature_level={}; waiting for "
      "`epochfs cluster upgrade`",
      data_directory, stored_level, follower.map().feature_level());
  while (follower.map().feature_level() < stored_level)
    co_await follower.history().epoch_advanced().Wait();
}

}  // namespace epochfs
