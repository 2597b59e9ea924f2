// Which keys a cluster map accepts.
#pragma once

#include "map/map_follower.h"
#include "rpc/rpc_server.h"

namespace epochfs {

// Returns whether a forced restore keeps the shared key of `role` from use for now.
bool IsSharedKeySuspended(const ClusterMap& map, Role role);

// A shared key is accepted unless `map` lists it as revoked. A named key is accepted only while
// `map` lists it as active, so neither a new key of its name nor a restore from an older backup
// leaves it usable.
KeyState GetKeyState(const ClusterMap& map, const KeyIdentity& key);

// Makes `server` accept only the keys that the follower's current map accepts. Declare it directly
// after `server`.
class KeyEnforcer {
 public:
  KeyEnforcer(MapFollower& follower, RpcServer& server);
  KeyEnforcer(const KeyEnforcer&) = delete;

  // For a server that serves data before it has a map. The file at `path` records that a map has
  // listed a key. After a restart with that file, only servers are accepted until the first map.
  Task<> UseMarkerFile(std::string path);

 private:
  KeyState GetCurrentState(const KeyIdentity& key);
  Task<> WriteMarkerFile(std::string path);

  MapFollower& follower_;
  bool is_map_required_ = false;
  Event key_listed_;
  MapFollower::Subscription subscription_;
  TaskScope marker_writer_;
};

}  // namespace epochfs
