#include "map/reachability/storage_loss_probe.h"

#include <algorithm>
#include <map>

namespace epochfs {
namespace {

constexpr Duration kRoundDuration = 1min;
constexpr Duration kSlowProbeInterval = 1s;
constexpr Duration kFastProbeInterval = 100ms;

}  // namespace

StorageLossProbe::StorageLossProbe(Runtime& runtime, const Keyring& keyring, const ClusterMap& map,
                                   EventLoopMonitor& event_loop)
    : runtime_(runtime), keyring_(keyring), map_(map), event_loop_(event_loop) {
  rounds_.Spawn(RunRounds());
}

void StorageLossProbe::FillReport(pb::LinkReport& report) {
  if (samples_.size() < kReplicaCount) return;
  std::vector<std::pair<uint32_t, uint32_t>> counts;
  for (ProbeSamples& samples : samples_) {
    samples.RemoveOldSamples(runtime_.GetTime());
    counts.emplace_back(samples.CountLateProbes(), samples.probe_count());
  }
  std::ranges::sort(counts);
  const auto [late_count, probe_count] = counts[(counts.size() - 1) / 2];
  report.set_late_probe_count(late_count);
  report.set_probe_count(probe_count);
}

Task<> StorageLossProbe::RunRounds() {
  while (true) {
    co_await runtime_.Sleep(kSlowProbeInterval);
    const std::vector<Address> addresses = ChooseNodes();
    samples_.resize(addresses.size());
    const auto probe_node = [&](size_t index, Event& failed) -> Task<> {
      co_await ProbeNode(addresses[index], samples_[index]);
      co_await runtime_.Sleep(ProbeSamples::kLifetime);  // The others continue meanwhile.
      failed.Set();
    };
    Event failed;
    TaskScope probes;
    for (size_t index = 0; index < addresses.size(); ++index)
      probes.Spawn(probe_node(index, failed));
    // The nodes of a new cluster join within seconds.
    co_await RunUntil(
        failed.Wait(),
        runtime_.Sleep(addresses.size() < kReplicaCount ? kSlowProbeInterval : kRoundDuration));
  }
}

std::vector<Address> StorageLossProbe::ChooseNodes() const {
  std::map<std::string_view, std::vector<const Address*>> addresses_by_domain;
  for (const auto& [node_id, node] : map_.nodes()) {
    if (node.is_up()) addresses_by_domain[node.failure_domain()].push_back(&node.address());
  }
  std::vector<Address> addresses;
  while (addresses.size() < kLinkCount && !addresses_by_domain.empty()) {
    const auto index = static_cast<ptrdiff_t>(runtime_.GetRandom(addresses_by_domain.size()));
    const auto domain = addresses_by_domain.extract(std::next(addresses_by_domain.begin(), index));
    addresses.push_back(*domain.mapped()[runtime_.GetRandom(domain.mapped().size())]);
  }
  return addresses;
}

Task<> StorageLossProbe::ProbeNode(Address address, ProbeSamples& samples) {
  ConnectionPool pool(runtime_, keyring_);
  if (!co_await SendTimedProbe(pool, address, event_loop_)) co_return;
  while (true) {
    co_await runtime_.Sleep(runtime_.GetTime() < fast_probe_end_time_ ? kFastProbeInterval
                                                                      : kSlowProbeInterval);
    const std::optional<bool> is_late = co_await SendTimedProbe(pool, address, event_loop_);
    if (!is_late) co_return;
    samples.RemoveOldSamples(runtime_.GetTime());
    samples.AddSample(runtime_.GetTime(), *is_late);
    if (*is_late) fast_probe_end_time_ = runtime_.GetDeadline(ProbeSamples::kLifetime);
  }
}

}  // namespace epochfs
