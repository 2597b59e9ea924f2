#pragma once

#include <deque>
#include <string>

#include "map/cluster_map.h"
#include "proto/map_update.pb.h"
#include "runtime/sync.h"

namespace epochfs {

// A cluster map and the serialized deltas that led to it. Performs no I/O.
class MapHistory {
 public:
  const ClusterMap& map() const { return map_; }
  Epoch epoch() const { return map_.epoch(); }
  // Notified whenever epoch() increases, and when a MapRelay ends its long polls early.
  Condition& epoch_advanced() { return epoch_advanced_; }

  // Keeps a bounded number of recent deltas from now on. Only relays need them.
  void RetainDeltas() { should_retain_deltas_ = true; }

  // Applies what is newer than epoch() and adds it to `change`. Ignores deltas after a gap.
  Status Apply(const pb::MapUpdate& update, MapChange& change);
  // Returns the deltas after `known_epoch`, or a snapshot if they are not retained.
  pb::MapUpdate BuildUpdate(Epoch known_epoch);

 private:
  void RetainDelta(const std::string& delta);

  ClusterMap map_;
  bool should_retain_deltas_ = false;
  std::deque<std::string> deltas_;  // Consecutive; the last one is that of epoch().
  size_t delta_bytes_ = 0;
  std::string cached_snapshot_;
  Epoch cached_snapshot_epoch_{};
  Condition epoch_advanced_;
};

}  // namespace epochfs
