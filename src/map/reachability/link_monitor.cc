#include "map/reachability/link_monitor.h"

#include "map/map_methods.h"

namespace epochfs {
namespace {

constexpr Duration kTickInterval = 100ms;
constexpr Duration kMinEventLoopDelay = 30ms;
// Linux retransmits after at least 200 ms.
constexpr Duration kMinLateRoundTrip = 190ms;
constexpr Duration kSampleLifetime = 10s;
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
      delay_end_time_(tick_time_),
      fast_probe_end_time_(tick_time_) {
  server.Register(
      kProbeLink,
      [this](CallContext& context, pb::ProbeLinkRequest&) -> Task<Result<pb::ProbeLinkResponse>> {
        if (!context.payload.empty()) context.response_payload = {std::move(context.payload)};
        pb::ProbeLinkResponse response;
        response.set_uninterrupted_ms(std::min<Duration>(GetUninterruptedDuration(), 1h) / 1ms);
        co_return response;
      });
  ticks_.Spawn(RunTicks());
}

void LinkMonitor::FillReport(pb::ReachabilityReport& report) const {
  for (const auto& [name, link] : links_) {
    const auto late_count = std::ranges::count(link.samples, true, &Sample::is_late);
    if (late_count == 0 && link.silence < kProbeRetryInterval) continue;
    pb::LinkReport& link_report = *report.add_links();
    link_report.set_server_name(name);
    link_report.set_silence_ms(link.silence / 1ms);
    link_report.set_probe_count(link.samples.size());
    link_report.set_late_probe_count(late_count);
  }
}

Task<> LinkMonitor::RunTicks() {
  while (true) {
    co_await runtime_.Sleep(kTickInterval);
    if (GetUninterruptedDuration() == 0s) delay_end_time_ = runtime_.GetTime();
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
  while (!link.samples.empty() && tick_time_ - link.samples.front().time > kSampleLifetime)
    link.samples.pop_front();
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
  const bool is_late =
      round_trip >= kMinLateRoundTrip &&
      round_trip < std::min(answer.uninterrupted_duration, GetUninterruptedDuration());
  link.silence = {};
  link.samples.push_back({.time = now, .is_late = is_late});
  if (is_late) fast_probe_end_time_ = now + kSampleLifetime;
  // Late storage nodes are replaced, because they may be the cause. A connection to a server stays
  // unless it may be dead, because a handshake makes a starved server's next answer later still.
  if (name.empty() ? round_trip >= kMinLateRoundTrip : answer.is_from_new_connection)
    link.pool.reset();
}

Duration LinkMonitor::GetProbeInterval() const {
  const Duration interval = tick_time_ < fast_probe_end_time_ ? 0s : kSlowProbeInterval;
  return std::max(interval, Duration(1s) * std::ssize(links_) / kMaxProbesPerSecond);
}

Duration LinkMonitor::GetUninterruptedDuration() const {
  const TimePoint now = runtime_.GetTime();
  return now - tick_time_ >= kTickInterval + kMinEventLoopDelay ? 0s : now - delay_end_time_;
}

}  // namespace epochfs
