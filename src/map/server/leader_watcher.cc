#include "map/server/leader_watcher.h"

#include "map/map_methods.h"
#include "map/server_ping.h"

namespace epochfs {
namespace {

constexpr Duration kTickInterval = 250ms;
constexpr Duration kCallTimeout = 2s;

}  // namespace

Task<> LeaderWatcher::Run() {
  while (true) {
    co_await rpc_.runtime().Sleep(kTickInterval);
    if (leader_address_.empty()) continue;
    if (std::exchange(has_any_server_answered_, false)) {
      for (auto& [address, server] : servers_) {
        if (server.is_awaited) server.silence += kTickInterval;
      }
    }
    leader_silence_ += kTickInterval;
    const bool has_missed_poll = leader_silence_ > kTickInterval;
    const auto is_awaited = [](const auto& entry) { return entry.second.is_awaited; };
    if (has_missed_poll || !is_leader_serving_ || std::ranges::any_of(servers_, is_awaited))
      PingServers();
    if (poll_.empty()) poll_.Spawn(PollLeader());
    if (has_missed_poll) poll_missed_.NotifyAll();
  }
}

void LeaderWatcher::RecordLeaderCommit(const Address& address) {
  has_leader_exited_ = false;
  if (std::exchange(leader_address_, address) == address) return;
  leader_silence_ = 0s;
  poll_.Cancel();
  poll_.Spawn(PollLeader());
}

Duration LeaderWatcher::GetServerSilence(const Address& address) const {
  const auto entry = servers_.find(address);
  return entry == servers_.end() ? 0s : entry->second.silence;
}

Task<> LeaderWatcher::PollLeader() {
  pb::WatchTermRequest request;
  request.set_should_list_metadata_addresses(true);
  const auto response =
      co_await rpc_.Call(kWatchTerm, leader_address_, request, {.timeout = kCallTimeout});
  has_leader_exited_ = HasErrorCode(response, ErrorCode::kConnectionRefused);
  if (has_leader_exited_) {
    PingServers();
    poll_missed_.NotifyAll();
  }
  // A leader of release 0.2.0 lacks the method, and lists no servers.
  if (!response && response.error().code != ErrorCode::kUnsupported) co_return;
  leader_silence_ = 0s;
  is_leader_serving_ = !response || response->term_id() != 0;
  if (!is_leader_serving_) co_return;
  absl::btree_map<Address, Server> servers;
  if (response) {
    for (const Address& address : response->metadata_addresses())
      servers[address] = servers_[address];
  }
  servers_ = std::move(servers);
}

void LeaderWatcher::PingServers() {
  for (auto& [address, server] : servers_) {
    server.is_awaited = true;
    if (!std::exchange(server.is_ping_pending, true)) pings_.Spawn(PingMetadataServer(address));
  }
}

Task<> LeaderWatcher::PingMetadataServer(Address address) {
  const Status status = co_await PingServer(rpc_, address, /*name=*/"", kCallTimeout);
  has_any_server_answered_ |= status.has_value();
  const auto entry = servers_.find(address);
  if (entry == servers_.end()) co_return;
  entry->second.is_ping_pending = false;
  if (status) entry->second = {};
}

}  // namespace epochfs
