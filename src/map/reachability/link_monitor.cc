#include "map/reachability/link_monitor.h"

namespace epochfs {
namespace {

constexpr Duration kTickInterval = 100ms;
constexpr Duration kSlowProbeInterval = 1s;
constexpr int kMaxProbesPerSecond = 200;

}  // namespace

LinkMonitor::LinkMonitor(Runtime& runtime, const Keyring& keyring, const ClusterMap& map,
                         RpcServer& server, std::string server_name)
    : runtime_(runtime),
      keyring_(keyring),
      map_(map),
      server_name_(std::move(server_name)),
      tick_time_(runtime.GetTime()),
      fast_probe_end_time_(tick_time_) {
  event_loop_.RegisterProbeMethod(server);
  ticks_.Spawn(RunTicks());
}

void LinkMonitor::FillReport(pb::ReachabilityReport& report) {
  for (const auto& [name, link] : links_) {
    pb::LinkReport link_report;
    link_report.set_server_name(name);
    link_report.set_silence_ms(link.silence / 1ms);
    link_report.set_probe_count(link.samples.probe_count());
    link_report.set_late_probe_count(link.samples.CountLateProbes());
    if (name.empty()) storage_loss_probe_.FillReport(link_report);
    if (link_report.late_probe_count() > 0 || link.silence >= kProbeRetryInterval)
      *report.add_links() = std::move(link_report);
  }
}

Task<> LinkMonitor::RunTicks() {
  while (true) {
    co_await runtime_.Sleep(kTickInterval);
    tick_time_ = runtime_.GetTime();
    std::erase_if(links_, [&](const auto& entry) {
      return !entry.first.empty() && !map_.metadata_servers().contains(entry.first);
    });
    for (const auto& [name, server] : map_.metadata_servers()) {
      if (name != server_name_) UpdateLink(name, server.is_up());
    }
    UpdateLink("", std::ranges::any_of(map_.nodes(),
                                       [](const auto& entry) { return entry.second.is_up(); }));
  }
}

void LinkMonitor::UpdateLink(const std::string& name, bool is_up) {
  Link& link = links_[name];
  link.samples.RemoveOldSamples(tick_time_);
  if (!is_up) {
    link.probe.Cancel();
    link.pool.reset();
    link.silence = {};
  } else if (!link.probe.empty()) {
    link.silence += kTickInterval;
  } else if (link.probe_start_time + GetProbeInterval() <= tick_time_) {
    link.probe.Spawn(ProbeLink(name, link));
  }
}

Task<> LinkMonitor::ProbeLink(std::string name, Link& link) {
  const bool is_connected = link.pool.has_value();
  if (!is_connected) link.pool.emplace(runtime_, keyring_);
  const auto send_probe = [&](ConnectionPool& pool) -> Task<std::optional<ProbeAnswer>> {
    if (name.empty() && group_route_probe_.HasUnreachableGroup()) co_return std::nullopt;
    if (name.empty())
      co_return co_await storage_probe_.PingNodes(pool, is_connected && &pool == &*link.pool);
    const auto server = map_.metadata_servers().find(name);
    if (server == map_.metadata_servers().end()) co_return std::nullopt;
    co_return co_await SendLinkProbe(pool, server->second.address());
  };
  link.probe_start_time = tick_time_;
  const ProbeAnswer answer = co_await ProbeUntilAnswered(*link.pool, send_probe);
  const TimePoint now = runtime_.GetTime();
  const Duration round_trip = now - link.probe_start_time;
  const bool is_late = event_loop_.IsAnswerLate(round_trip, answer.uninterrupted_duration);
  link.silence = {};
  if (!name.empty()) link.samples.AddSample(now, is_late);
  if (is_late) fast_probe_end_time_ = now + ProbeSamples::kLifetime;
  // Late storage nodes are replaced, because they may be the cause. A connection to a server stays
  // unless it may be dead, because a handshake makes a starved server's next answer later still.
  if (name.empty() ? round_trip >= kMinLateRoundTrip : answer.is_from_new_connection)
    link.pool.reset();
}

Duration LinkMonitor::GetProbeInterval() const {
  const Duration interval = tick_time_ < fast_probe_end_time_ ? 0s : kSlowProbeInterval;
  return std::max(interval, Duration(1s) * std::ssize(links_) / kMaxProbesPerSecond);
}

}  // namespace epochfs
