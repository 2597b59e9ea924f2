#pragma once

#include <string>

#include "map/map_follower.h"
#include "map/map_service_client.h"

namespace epochfs {

// Keeps a storage node from acting on a map that a rollback of etcd has outdated. The node stores
// the leader's lineage (map/lineage.h), and presents it to each later leader, which halts if its
// own lacks it. The file is in the mirror's directory, so whatever discards one discards both.
class LineageGuard {
 public:
  LineageGuard(MapServiceClient& map_client, MapFollower& follower,
               const std::string& data_directory)
      : map_client_(map_client), follower_(follower), directory_(data_directory + "/map-backup") {}

  // Succeeds if the leader has every commit that this disk has recorded. `is_start_lost` reports
  // that the map lacks the disk's last start, which also halts the leader.
  Task<Status> CheckLeader(bool is_start_lost);
  // The same, but the leader's mirrors must have verified it too. Then stores its lineage, which
  // includes the node's current map, unless the disk is full. Call it before deleting a replica.
  Task<Status> StoreVerifiedLineage();
  // Keeps the stored lineage recent. Runs until it is cancelled.
  Task<> RunUpdates();

 private:
  std::string GetPath() const { return directory_ + "/latest.lineage"; }
  // Treats a damaged file as missing, because other nodes have one too.
  Task<pb::CheckLineageRequest> BuildRequest();

  MapServiceClient& map_client_;
  MapFollower& follower_;
  std::string directory_;
  Semaphore write_mutex_{1};
};

}  // namespace epochfs
