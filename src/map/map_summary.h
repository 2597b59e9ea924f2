// The part of the map that a server keeps on its own disk, as evidence against a restore from an
// outdated copy.
#pragma once

#include <string>

#include "map/map_follower.h"
#include "proto/map_state.pb.h"

namespace epochfs {

pb::MapSummary SummarizeMap(const ClusterMap& map);

// The file "map-summary" in a data directory.
class MapSummaryFile {
 public:
  // Without `should_list_nodes`, the file is written only if a shared key is revoked.
  MapSummaryFile(MapFollower& follower, const std::string& data_directory, bool should_list_nodes)
      : follower_(follower),
        path_(data_directory + "/map-summary"),
        should_list_nodes_(should_list_nodes) {}

  // Ignores a missing or damaged file, because other servers have one too.
  Task<> Load();
  // Makes the next update replace the summary, even if that has a higher epoch than the map.
  void Discard() { summary_.Clear(); }
  // Keeps the file up to date. Call it only after the map service has accepted the server's start,
  // so that the map of an empty etcd cannot replace the summary.
  void StartUpdates();

  const pb::MapSummary& summary() const { return summary_; }
  pb::StoredRevocations GetRevocations() const;

 private:
  // Returns whether the summary has changed.
  bool UpdateSummary();
  Task<> RunUpdates();

  MapFollower& follower_;
  std::string path_;
  bool should_list_nodes_;
  pb::MapSummary summary_;
  bool is_update_needed_ = true;
  Condition update_needed_;
  MapFollower::Subscription subscription_;
  TaskScope updates_;
};

}  // namespace epochfs
