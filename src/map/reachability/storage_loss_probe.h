#pragma once

#include <vector>

#include "map/cluster_map.h"
#include "map/reachability/link_probe.h"
#include "proto/map_service.pb.h"

namespace epochfs {

// Measures packet loss between this process and the storage nodes. It probes a random node in each
// of a few failure domains and reports the median link, so a lossy node or rack is no evidence.
class StorageLossProbe {
 public:
  StorageLossProbe(Runtime& runtime, const Keyring& keyring, const ClusterMap& map,
                   EventLoopMonitor& event_loop);

  // Sets probe_count and late_probe_count.
  void FillReport(pb::LinkReport& report);

 private:
  static constexpr size_t kLinkCount = 5;

  Task<> RunRounds();
  std::vector<Address> ChooseNodes() const;
  // Returns once a probe fails.
  Task<> ProbeNode(Address address, ProbeSamples& samples);

  Runtime& runtime_;
  const Keyring& keyring_;
  const ClusterMap& map_;
  EventLoopMonitor& event_loop_;
  std::vector<ProbeSamples> samples_;  // One for each link.
  TimePoint fast_probe_end_time_ = TimePoint::min();
  TaskScope rounds_;
};

}  // namespace epochfs
