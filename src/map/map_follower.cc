#include "map/map_follower.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "base/metrics.h"
#include "map/leader_redirect.h"
#include "map/map_methods.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

// A short poll tells a server that its map is current. Clients are many, so they poll rarely.
constexpr Duration kMapServicePollDuration = 2s;
// The time allowed for a reply. Only a first snapshot is large, and may queue behind thousands.
constexpr Duration kReplyTimeout = 2s;
constexpr Duration kFirstReplyTimeout = 10s;
// How long the long poll has to deliver an awaited epoch before a fetch starts.
constexpr Duration kInitialFetchDelay = 100ms;
constexpr Duration kMaxRetryDelay = 500ms;
// Long enough that a restart of the metadata servers puts no load on the map service.
constexpr Duration kMapServiceFetchInterval = 10s;
constexpr Duration kMaxElectionWatchDelay = 2s;
constexpr Duration kNodeFetchInterval = 500ms;
// Bounds the connections that a server opens in an outage of the map service.
constexpr size_t kMaxSourceNodeCount = 16;

const Gauge kEpoch("epochfs_map_epoch", "The map epoch that this process applied last.");
const Counter kFetchCount("epochfs_map_fetches_total", "Map requests made outside the long poll.");

// Takes one server from each failure domain in turn, so that neighbors rarely fail together.
std::vector<Address> ListMetadataAddressesByDomain(const ClusterMap& map) {
  absl::btree_map<std::string_view, size_t> server_counts;
  absl::btree_multimap<size_t, Address> addresses_by_rank;
  for (const auto& [name, server] : map.metadata_servers())
    addresses_by_rank.emplace(server_counts[server.failure_domain()]++, server.address());
  std::vector<Address> addresses;
  for (auto& [rank, address] : addresses_by_rank) addresses.push_back(std::move(address));
  return addresses;
}

}  // namespace

MapFollower::MapFollower(RpcClient rpc, MapFollowerOptions options)
    : rpc_(std::move(rpc)), options_(std::move(options)) {
  if (options_.source_addresses.empty()) return;
  next_source_index_ = runtime().GetRandom(std::numeric_limits<uint32_t>::max());
  first_node_index_ = next_source_index_;
  StartLongPoll(ChooseNextSource(ListPollSources()));
  fetches_.Spawn(RunFetches());
  StartElectionWatches();
}

Task<> MapFollower::WaitForEpoch(Epoch epoch) {
  if (this->epoch() >= epoch) co_return;
  if (waiter_count_++ == 0) fetch_needed_.NotifyAll();
  const absl::Cleanup stop_waiting = [this] { --waiter_count_; };
  while (this->epoch() < epoch) co_await history_.epoch_advanced().Wait();
}

Task<Status> MapFollower::WaitForEpoch(Epoch epoch, Duration timeout) {
  if (this->epoch() >= epoch) co_return {};
  const auto wait_for_epoch = [&]() -> Task<bool> {
    co_await WaitForEpoch(epoch);
    co_return true;
  };
  if (co_await runtime().RunWithTimeout(wait_for_epoch(), timeout)) co_return {};
  co_return MakeError(ErrorCode::kTimeout,
                      "map epoch={} did not arrive within {} s; current epoch={}", epoch,
                      ToSeconds(timeout), this->epoch());
}

Task<bool> MapFollower::WaitForChange(Duration timeout) {
  const TimePoint deadline = runtime().GetTime() + timeout;
  for (const Epoch known_epoch = epoch(); epoch() == known_epoch;) {
    if (!co_await runtime().WaitUntil(history_.epoch_advanced(), deadline)) co_return false;
  }
  co_return true;
}

void MapFollower::Refresh() {
  is_refresh_requested_ = true;
  fetch_needed_.NotifyAll();
}

void MapFollower::Apply(const pb::MapUpdate& update) {
  if (is_suspended_) return;
  const Epoch previous_epoch = epoch();
  MapChange change;
  if (const Status status = history_.Apply(update, change); !status) {
    LOG(kError, "ignoring a map update: {}", status.error().message);
  }
  if (epoch() == previous_epoch) return;
  kEpoch.Set(static_cast<double>(ToInteger(epoch())));
  // Iterates over a copy, because an observer may subscribe another.
  for (const std::weak_ptr<Observer>& entry : std::vector(observers_)) {
    if (const Subscription observer = entry.lock()) (*observer)(change);
  }
}

MapFollower::Subscription MapFollower::Subscribe(Observer observer) {
  std::erase_if(observers_, [](const auto& entry) { return entry.expired(); });
  auto subscription = std::make_shared<Observer>(std::move(observer));
  observers_.push_back(subscription);
  return subscription;
}

void MapFollower::SetSuspended(bool is_suspended) {
  // The pending poll would not repeat the partial responses that were discarded.
  if (std::exchange(is_suspended_, is_suspended) && !long_poll_.empty())
    StartLongPoll(poll_source_);
}

std::vector<Address> MapFollower::ListPollSources() const {
  if (options_.source == MapSource::kRelays) {
    if (std::vector<Address> relays = map().ListRelayAddresses(); !relays.empty()) return relays;
  }
  return options_.source_addresses;
}

std::vector<Address> MapFollower::ListAllSources() const {
  std::vector<Address> sources = ListMetadataAddressesByDomain(map());
  for (const Address& address : options_.source_addresses) {
    if (std::ranges::count(sources, address) == 0) sources.push_back(address);
  }
  return sources;
}

Address MapFollower::ChooseNextSource(const std::vector<Address>& sources) {
  return sources[next_source_index_++ % sources.size()];
}

Task<Result<pb::MapUpdate>> MapFollower::RequestUpdate(Address source, Duration max_wait,
                                                       bool should_send_activity) {
  pb::WatchMapRequest request;
  request.set_known_epoch(ToInteger(epoch()));
  request.set_max_wait_ms(max_wait / 1ms);
  *request.mutable_description() = options_.description;
  request.mutable_description()->set_feature_level(ToInteger(kHighestFeatureLevel));
  if (should_send_activity) {
    *request.mutable_activity() =
        options_.get_activity ? options_.get_activity() : pb::ClientActivity();
  }
  const bool is_first_snapshot = epoch() == Epoch{} && options_.source == MapSource::kRelays;
  CallOptions options{.timeout = is_first_snapshot ? kFirstReplyTimeout : max_wait + kReplyTimeout};
  if (epoch() != Epoch{} && max_wait > 0s) {
    request.set_accepts_partial_responses(true);
    options.on_partial_response = std::bind_front(&MapFollower::ApplyPartialResponse, this);
  }
  auto update = co_await rpc_.Call(kWatchMap, source, request, std::move(options));
  if (update) {
    map_service_fetch_time_.reset();
  } else {
    AddLeaderAddress(update.error(), options_.source == MapSource::kRelays
                                         ? options_.map_service_addresses
                                         : options_.source_addresses);
    StartElectionWatches();
    HandleRelayFailure();
  }
  co_return update;
}

// After a discarded update, the later ones of its poll follow a gap. The next poll fills that.
void MapFollower::ApplyPartialResponse(const Bytes& message) {
  pb::MapUpdate update;
  if (!update.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    LOG(kError, "ignoring a malformed map update of {} bytes", message.size());
    return;
  }
  map_service_fetch_time_.reset();
  Apply(update);
}

void MapFollower::HandleRelayFailure() {
  const bool is_due = map_service_fetch_time_ && runtime().GetTime() >= *map_service_fetch_time_;
  if (!map_service_fetch_time_ || is_due)
    map_service_fetch_time_ = runtime().GetDeadline(kMapServiceFetchInterval);
  if (!is_due) return;
  for (const Address& address : options_.map_service_addresses)
    fetches_.Spawn(FetchUpdate(address));
}

void MapFollower::FetchFromStorageNode() {
  const ClusterMap::Nodes& nodes = map().nodes();
  if (nodes.empty() || runtime().GetTime() < next_node_fetch_time_) return;
  next_node_fetch_time_ = runtime().GetDeadline(kNodeFetchInterval);
  const size_t source_count = std::min(nodes.size(), kMaxSourceNodeCount);
  // Evenly spaced, because nodes with consecutive ids may share a host.
  const size_t offset = node_fetch_count_++ % source_count * nodes.size() / source_count;
  const auto index = static_cast<ptrdiff_t>((first_node_index_ + offset) % nodes.size());
  fetches_.Spawn(FetchUpdate(std::next(nodes.begin(), index)->second.address()));
}

void MapFollower::StartLongPoll(Address source) {
  long_poll_.Cancel();
  poll_source_ = std::move(source);
  long_poll_.Spawn(RunLongPoll());
}

Task<> MapFollower::RunLongPoll() {
  const bool uses_relays = options_.source == MapSource::kRelays;
  const Duration poll_duration = uses_relays ? kMaxWatchDuration : kMapServicePollDuration;
  Backoff backoff(runtime(), 2ms, kMaxRetryDelay);
  bool is_activity_requested = false;
  while (true) {
    if (is_suspended_) co_await std::suspend_always();  // SetSuspended restarts the task.
    const Epoch known_epoch = epoch();
    const Result<pb::MapUpdate> update =
        co_await RequestUpdate(poll_source_, poll_duration, is_activity_requested);
    if (HasErrorCode(update, ErrorCode::kBlocklisted)) {
      if (options_.on_key_revoked) options_.on_key_revoked();
      co_return;
    }
    if (HasErrorCode(update, ErrorCode::kUnauthenticated) &&
        !std::exchange(has_logged_key_mismatch_, true)) {
      LOG(kError, "{}", update.error().message);
    }
    if (update) {
      has_logged_key_mismatch_ = false;
      next_response_deadline_ = runtime().GetDeadline(poll_duration + kReplyTimeout);
    }
    is_activity_requested = update && update->is_activity_requested();
    if (update) Apply(*update);
    if (update && (epoch() > known_epoch || is_activity_requested || update->ByteSizeLong() == 0)) {
      backoff.Reset();
      continue;
    }
    // A server that is cut off from the map service learns of revoked keys from other servers.
    if (!uses_relays && epoch() != Epoch{} && !IsSourceResponsive()) {
      Refresh();
      FetchFromStorageNode();
    }
    // A relay that this map shows as down may be the only one that is up by now.
    const std::vector<Address> sources = uses_relays ? ListAllSources() : options_.source_addresses;
    const size_t failed_index = std::ranges::find(sources, poll_source_) - sources.begin();
    poll_source_ = sources[(failed_index + 1) % sources.size()];
    // A whole round of the map servers takes one delay, because only one of them is the leader.
    co_await runtime().Sleep(backoff.TakeNextDelay() / (uses_relays ? 1 : std::ssize(sources)));
  }
}

void MapFollower::StartElectionWatches() {
  if (options_.source != MapSource::kMapService) return;
  while (watched_source_count_ < options_.source_addresses.size())
    election_watches_.Spawn(WatchElections(options_.source_addresses[watched_source_count_++]));
}

Task<> MapFollower::WatchElections(Address map_address) {
  pb::WatchTermRequest request;
  request.set_max_wait_ms(kMaxWatchDuration / 1ms);
  for (Backoff backoff(runtime(), kInitialFetchDelay, kMaxElectionWatchDelay);;) {
    const auto response = co_await rpc_.Call(kWatchTerm, map_address, request,
                                             {.timeout = kMaxWatchDuration + kReplyTimeout});
    if (!response) {
      co_await backoff.Wait();
      continue;
    }
    backoff.Reset();
    if (response->term_id() == 0 || response->term_id() == request.known_term_id()) continue;
    request.set_known_term_id(response->term_id());
    if (poll_source_ != map_address && !long_poll_.empty()) StartLongPoll(map_address);
  }
}

Task<> MapFollower::RunFetches() {
  Backoff backoff(runtime(), kInitialFetchDelay, kMaxRetryDelay);
  while (true) {
    if (waiter_count_ == 0 && !is_refresh_requested_ && remaining_fetch_count_ == 0) {
      backoff.Reset();
      co_await fetch_needed_.Wait();
    }
    // A second request for the first snapshot would add to the load that delays it.
    if (epoch() == Epoch{}) co_await WaitForChange(kReplyTimeout);
    const Epoch known_epoch = epoch();
    co_await backoff.Wait();
    std::vector<Address> sources = ListAllSources();
    if (sources.size() > 1) std::erase(sources, poll_source_);
    if (std::exchange(is_refresh_requested_, false)) remaining_fetch_count_ = sources.size();
    if (is_suspended_ || epoch() > known_epoch) {
      remaining_fetch_count_ = 0;
      continue;
    }
    if (remaining_fetch_count_ == 0 && waiter_count_ == 0) continue;
    if (remaining_fetch_count_ > 0) --remaining_fetch_count_;
    fetches_.Spawn(FetchUpdate(ChooseNextSource(sources)));
  }
}

Task<> MapFollower::FetchUpdate(Address source) {
  kFetchCount.Increment();
  const Result<pb::MapUpdate> update = co_await RequestUpdate(source, 0s);
  if (!update) co_return;
  remaining_fetch_count_ = 0;
  const Epoch known_epoch = epoch();
  Apply(*update);
  if (epoch() > known_epoch && std::ranges::count(ListPollSources(), source) > 0) {
    runtime().ReachTracePoint("map.follower_changed_source");
    StartLongPoll(std::move(source));
  }
}

}  // namespace epochfs
