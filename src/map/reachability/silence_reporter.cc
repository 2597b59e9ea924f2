#include "map/reachability/silence_reporter.h"

#include <absl/cleanup/cleanup.h>

#include "map/map_methods.h"
#include "map/reachability/link_probe.h"

namespace epochfs {
namespace {

// Bounds the probes that an overloaded server gets from each client.
constexpr Duration kMinCheckInterval = 2s;
// A check within this time of the last answer continues the same period of late answers.
constexpr Duration kSlowStateDuration = 10s;
// A longer delay would let the silence of a link that has recovered reach the leader's limit.
constexpr Duration kMaxRetryDelay = 3s;
// Longer than the detection of a server that has failed for everyone.
constexpr Duration kRelayDelay = 3s;
constexpr Duration kRelayProbeTimeout = 2s;
// What each silent candidate adds to the search for a relay, which must end within the lease.
constexpr Duration kRelayCandidateInterval = 200ms;
// Bounds the probes and reports of a client that has lost a whole failure domain.
constexpr int kMaxNodeCheckCount = 4;

// Returns nullptr unless the metadata server or storage node `name` is up.
const Address* FindUpAddress(const ClusterMap& map, const std::string& name) {
  if (const auto entry = map.metadata_servers().find(name); entry != map.metadata_servers().end())
    return entry->second.is_up() ? &entry->second.address() : nullptr;
  const pb::NodeInfo* node = map.FindNodeByName(name);
  return node != nullptr && node->is_up() ? &node->address() : nullptr;
}

// Returns 75% to 100% of `delay`.
Duration ApplyJitter(Runtime& runtime, Duration delay) {
  return delay - Duration(runtime.GetRandom(delay.count() / 4));
}

pb::ReportSilentServerRequest MakeReport(const std::string& server_name, bool has_answered) {
  pb::ReportSilentServerRequest request;
  request.set_server_name(server_name);
  request.set_has_answered(has_answered);
  return request;
}

}  // namespace

SilenceReporter::SilenceReporter(RpcClient rpc, MapFollower& map_follower)
    : rpc_(std::move(rpc)), map_follower_(map_follower) {
  map_follower.set_late_server_observer(std::bind_front(&SilenceReporter::CheckServer, this));
}

void SilenceReporter::CheckShard(ShardId shard_id, Duration last_call_duration) {
  const pb::ShardAssignment* shard = map_.FindShard(shard_id);
  if (shard == nullptr) return;
  // Otherwise a probe that has waited through one outage would hide the next.
  if (const auto check = checks_.find(shard->active().name()); check != checks_.end())
    check->second.round_trip = std::min(check->second.round_trip, last_call_duration);
  CheckServer(shard->active().name());
}

void SilenceReporter::CheckServer(const std::string& server_name) {
  const bool is_node = !map_.metadata_servers().contains(server_name);
  if ((is_node && node_check_count_ == kMaxNodeCheckCount) ||
      FindUpAddress(map_, server_name) == nullptr) {
    return;
  }
  Check& check = checks_[server_name];
  if (!check.task.empty()) return;
  check.task.Spawn([this, server_name, is_node, &check]() -> Task<> {
    if (is_node) ++node_check_count_;
    co_await RunCheck(server_name, check);
    if (is_node) --node_check_count_;
  });
}

bool SilenceReporter::IsSilent(const std::string& server_name) const {
  const auto check = checks_.find(server_name);
  return check != checks_.end() && check->second.is_silent;
}

Task<> SilenceReporter::RunCheck(std::string server_name, Check& check) {
  const auto send_probe = [&](ConnectionPool& pool) -> Task<std::optional<ProbeAnswer>> {
    const Address* address = FindUpAddress(map_, server_name);
    if (address == nullptr) co_return std::nullopt;
    // On the shared connection, a dropped large packet of the late call blocks a small probe too.
    CallOptions options =
        &pool == &rpc_.pool() ? CallOptions{.timeout = kProbeAttemptTimeout} : MakeProbeOptions();
    co_return co_await SendLinkProbe(pool, *address, std::move(options));
  };
  Runtime& runtime = rpc_.runtime();
  const TimePoint start_time = runtime.GetTime();
  const bool is_slow = start_time < check.answer_time + kSlowStateDuration;
  const Duration answer_timeout =
      std::clamp(is_slow ? 3 * check.round_trip : 0ns, kProbeRetryInterval, kMaxRetryDelay);
  Duration retry_delay = answer_timeout;
  const auto take_retry_delay = [&] {
    return std::exchange(retry_delay,
                         ApplyJitter(runtime, std::min(2 * retry_delay, kMaxRetryDelay)));
  };
  const auto report_silence = [&]() -> Task<> {
    co_await runtime.Sleep(answer_timeout - kProbeRetryInterval);
    co_await SendReports(server_name, check);
  };
  const std::optional<ProbeAnswer> answer = co_await RunUntil(
      ProbeUntilAnswered(rpc_.pool(), send_probe, take_retry_delay), report_silence());
  const bool is_connection_working = answer && !answer->is_from_new_connection;
  check.answer_time = is_connection_working ? runtime.GetTime() : TimePoint::min();
  check.round_trip = runtime.GetTime() - start_time;
  check.is_silent = false;
  if (!check.collector_address.empty())
    co_await SendReport(check.collector_address, MakeReport(server_name, /*has_answered=*/true));
  check.collector_address.clear();
  co_await runtime.Sleep(is_slow && is_connection_working
                             ? ApplyJitter(runtime, 2 * kMinCheckInterval)
                             : kMinCheckInterval);
}

Task<> SilenceReporter::SendReports(std::string server_name, Check& check) {
  Runtime& runtime = rpc_.runtime();
  TaskScope relay;
  // A storage node needs none, because its groups have other members.
  if (const Address* address = FindUpAddress(map_, server_name);
      address != nullptr && map_.metadata_servers().contains(server_name)) {
    relay.Spawn(RelayCalls(server_name, *address));
  }
  TimePoint report_time = runtime.GetDeadline(kProbeRetryInterval);
  while (true) {
    co_await runtime.Sleep(std::max(report_time - runtime.GetTime(), 0ns));
    if (FindUpAddress(map_, server_name) == nullptr) co_return;
    report_time = runtime.GetDeadline(kProbeRetryInterval);
    check.is_silent = true;
    // A collector measures the silence from its first report, so the reports stay with one.
    if (check.collector_address.empty()) check.collector_address = ChooseOtherServer(server_name);
    if (check.collector_address.empty()) continue;
    runtime.ReachTracePoint("client.silent_server_reported");
    if (!co_await SendReport(check.collector_address,
                             MakeReport(server_name, /*has_answered=*/false)))
      check.collector_address.clear();
  }
}

Task<> SilenceReporter::RelayCalls(std::string server_name, Address address) {
  Runtime& runtime = rpc_.runtime();
  ConnectionPool& pool = rpc_.pool();
  co_await runtime.Sleep(kRelayDelay);
  const absl::Cleanup end_relaying = [&] { pool.SetRelay(address, ""); };
  for (std::vector<Address> candidates;; co_await runtime.Sleep(kProbeRetryInterval)) {
    if (candidates.empty()) candidates = ListOtherServers(server_name);
    const Address relay_address = co_await TakeAnsweringServer(candidates);
    if (relay_address.empty()) continue;
    {
      ConnectionPool trial_pool(runtime, pool.keyring());
      trial_pool.SetRelay(address, relay_address);
      const auto answer =
          co_await runtime.RunWithTimeout(SendLinkProbe(trial_pool, address), kRelayProbeTimeout);
      if (!answer || !*answer) continue;
    }
    LOG(kWarning, "metadata server {} does not answer; reaching it through {}", server_name,
        relay_address);
    runtime.ReachTracePoint("client.calls_relayed");
    pool.SetRelay(address, relay_address);
    while (co_await SendLinkProbe(pool, address)) co_await runtime.Sleep(kRelayProbeTimeout);
    candidates.clear();
  }
}

Task<Address> SilenceReporter::TakeAnsweringServer(std::vector<Address>& candidates) {
  Runtime& runtime = rpc_.runtime();
  Address answering_address;
  Event answered;
  const auto probe_server = [&](Address address) -> Task<> {
    const std::optional<ProbeAnswer> answer =
        co_await SendLinkProbe(rpc_.pool(), address, {.timeout = kRelayProbeTimeout});
    if (!answer || answered.is_set()) co_return;
    answering_address = std::move(address);
    answered.Set();
  };
  TaskScope probes;
  while (!candidates.empty() && !answered.is_set()) {
    std::swap(candidates[runtime.GetRandom(candidates.size())], candidates.back());
    probes.Spawn(probe_server(std::move(candidates.back())));
    candidates.pop_back();
    co_await RunUntil(answered.Wait(), runtime.Sleep(kRelayCandidateInterval));
  }
  co_await RunUntil(answered.Wait(), probes.Join());
  co_return answering_address;
}

Address SilenceReporter::ChooseOtherServer(const std::string& excluded_name) const {
  const std::vector<Address> addresses = ListOtherServers(excluded_name);
  return addresses.empty() ? Address() : addresses[rpc_.runtime().GetRandom(addresses.size())];
}

std::vector<Address> SilenceReporter::ListOtherServers(const std::string& excluded_name) const {
  std::vector<Address> addresses;
  for (const auto& [name, server] : map_.metadata_servers()) {
    if (server.is_up() && name != excluded_name && !IsSilent(name))
      addresses.push_back(server.address());
  }
  return addresses;
}

Task<bool> SilenceReporter::SendReport(Address collector_address,
                                       pb::ReportSilentServerRequest request) {
  const auto response = co_await rpc_.Call(kReportSilentServer, collector_address, request,
                                           {.timeout = kProbeRetryInterval});
  co_return response.has_value();
}

}  // namespace epochfs
