#include "storage/relay/read_redirector.h"

#include <bit>
#include <cmath>

#include "base/checksum.h"

namespace epochfs {
namespace {

constexpr Duration kWindow = 1s;
constexpr size_t kMaxRangeCount = 8192;  // Of one window.
// The burst that ReadRelayOptions::direct_bytes_per_second allows.
constexpr Duration kMaxDirectBurst = 250ms;

// Every process computes the same value. The multiplication removes the linearity of the CRC.
uint32_t HashPair(uint64_t first, uint64_t second) {
  const auto bytes = std::bit_cast<std::array<char, 16>>(std::array{first, second});
  return (ComputeCrc32c(std::string_view(bytes.data(), bytes.size())) * 0x9e3779b97f4a7c15) >> 32;
}

// Returns the node at `position` / 2^32 of the list of nodes that are up and not in `group`.
std::optional<NodeId> FindRelay(const ClusterMap& map, const ReplicaGroup& group,
                                uint32_t position) {
  std::vector<NodeId> candidates;
  candidates.reserve(map.nodes().size());
  for (const auto& [node_id, node] : map.nodes()) {
    if (node.is_up() && std::ranges::count(group.node_ids, node_id) == 0)
      candidates.push_back(node_id);
  }
  if (candidates.empty()) return std::nullopt;
  return candidates[(position * candidates.size()) >> 32];
}

}  // namespace

ReadKey MakeReadKey(const pb::ReadSegmentRequest& request) {
  return {request.history_id(), request.group_id(), request.segment_id(), request.segment_offset(),
          request.length()};
}

std::optional<NodeId> ReadRedirector::ChooseRelay(const ClusterMap& map, InstanceId reader_id,
                                                  const pb::ReadSegmentRequest& request,
                                                  TimePoint now) {
  // Below level 2, the chosen node may run a release that cannot relay.
  if (!options_.is_enabled || map.feature_level() < FeatureLevel::kLevel2 ||
      request.relay_attempt() == 0 || request.length() < options_.min_length) {
    return std::nullopt;
  }
  const Demand demand = CountRead(reader_id, MakeReadKey(request), now);
  if (std::popcount(demand.reader_bits) < options_.min_reader_count) return std::nullopt;
  const TimePoint direct_end_time =
      std::max(direct_end_time_, now) + Duration(1s) * static_cast<int64_t>(request.length()) /
                                            static_cast<int64_t>(options_.direct_bytes_per_second);
  if (direct_end_time <= now + kMaxDirectBurst) {
    direct_end_time_ = direct_end_time;
    return std::nullopt;
  }
  const ReplicaGroup* group = map.FindGroup(GroupId{request.group_id()});
  if (group == nullptr) return std::nullopt;
  // With powers of two, half of the readers keep their relay when the count changes.
  const uint32_t relay_count =
      std::bit_floor(static_cast<uint32_t>(kReplicaCount * std::sqrt(demand.read_count)));
  const uint32_t relay_index =
      (HashPair(ToInteger(reader_id), 1) + request.relay_attempt()) % relay_count;
  // Reversing the bits spaces any number of relays evenly; consecutive nodes may share a host.
  return FindRelay(map, *group,
                   HashPair(request.segment_id(), 0) + __builtin_bitreverse32(relay_index));
}

ReadRedirector::Demand ReadRedirector::CountRead(InstanceId reader_id, const ReadKey& key,
                                                 TimePoint now) {
  if (now >= window_end_time_) {
    previous_demands_ = std::exchange(demands_, {});
    if (now >= window_end_time_ + kWindow) previous_demands_.clear();
    window_end_time_ = now + kWindow;
  }
  if (demands_.size() == kMaxRangeCount && !demands_.contains(key)) return {};
  Demand& demand = demands_[key];
  demand.reader_bits |= uint64_t{1} << (HashPair(ToInteger(reader_id), 0) % 64);
  ++demand.read_count;
  const auto previous = previous_demands_.find(key);
  if (previous == previous_demands_.end()) return demand;
  return {.reader_bits = demand.reader_bits | previous->second.reader_bits,
          .read_count = demand.read_count + previous->second.read_count};
}

}  // namespace epochfs
