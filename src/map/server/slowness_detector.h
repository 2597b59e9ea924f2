#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>

#include "base/ids.h"
#include "base/units.h"

namespace epochfs {

struct Slowness {
  Duration latency{};
  Duration median_latency{};  // Of the server's peer group.
};

// Finds the servers whose latency stays far above that of their peers. A delay that all of them
// share, such as an overload of the cluster or of the leader, makes none slow. Performs no I/O.
class SlownessDetector {
 public:
  static constexpr Duration kWindowDuration = 5s;

  // A mean latency below `min_slow_latency` is never slow.
  explicit SlownessDetector(Duration min_slow_latency) : min_slow_latency_(min_slow_latency) {}

  // The instance is compared with the others of the same `peer_group`. Ignores a `latency` of 0.
  void RecordLatency(InstanceId instance_id, const std::string& peer_group, Duration latency);
  void Remove(InstanceId instance_id) { servers_.erase(instance_id); }
  // Call it every kWindowDuration.
  void EndWindow();

  // Returns nullopt unless the instance is slow.
  std::optional<Slowness> FindSlowness(InstanceId instance_id) const;

 private:
  struct Server {
    std::string peer_group;
    Duration total_latency{};  // Of the current window.
    int sample_count = 0;
    int slow_window_count = 0;  // Consecutive, among the windows with samples.
    int empty_window_count = 0;
    Slowness last_window;
  };

  Duration min_slow_latency_;
  absl::btree_map<InstanceId, Server> servers_;
};

}  // namespace epochfs
