#include "map/server/slowness_detector.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace epochfs {
namespace {

constexpr int kSlowLatencyFactor = 4;
constexpr int kMinSlowWindowCount = 3;
// A server without samples for this many windows is no longer known to be slow.
constexpr int kMaxEmptyWindowCount = 6;

}  // namespace

void SlownessDetector::RecordLatency(InstanceId instance_id, const std::string& peer_group,
                                     Duration latency) {
  if (latency == Duration()) return;
  Server& server = servers_[instance_id];
  server.peer_group = peer_group;
  server.total_latency += latency;
  ++server.sample_count;
}

void SlownessDetector::EndWindow() {
  absl::btree_map<std::string, std::vector<Duration>> latencies_by_group;
  for (auto& [instance_id, server] : servers_) {
    if (server.sample_count > 0) {
      server.last_window.latency = std::exchange(server.total_latency, {}) / server.sample_count;
    }
    latencies_by_group[server.peer_group].push_back(server.last_window.latency);
  }
  for (auto& [peer_group, latencies] : latencies_by_group) std::ranges::sort(latencies);
  for (auto& [instance_id, server] : servers_) {
    if (std::exchange(server.sample_count, 0) == 0) {
      if (++server.empty_window_count >= kMaxEmptyWindowCount) server.slow_window_count = 0;
      continue;
    }
    const std::vector<Duration>& latencies = latencies_by_group.at(server.peer_group);
    Slowness& window = server.last_window;
    window.median_latency = latencies[(latencies.size() - 1) / 2];
    const bool is_slow =
        window.latency >= std::max(min_slow_latency_, kSlowLatencyFactor * window.median_latency);
    server.slow_window_count = is_slow ? server.slow_window_count + 1 : 0;
    server.empty_window_count = 0;
  }
}

std::optional<Slowness> SlownessDetector::FindSlowness(InstanceId instance_id) const {
  const auto entry = servers_.find(instance_id);
  if (entry == servers_.end() || entry->second.slow_window_count < kMinSlowWindowCount) {
    return std::nullopt;
  }
  return entry->second.last_window;
}

}  // namespace epochfs
