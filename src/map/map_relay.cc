#include "map/map_relay.h"

#include <absl/cleanup/cleanup.h>

namespace epochfs {
namespace {

constexpr Duration kWatcherLifetime = 2 * kMaxWatchDuration;
constexpr size_t kMaxDescriptionSize = 8 * kKiB;
constexpr size_t kMaxActivitySize = 128 * kKiB;
constexpr Duration kActivityTimeout = 500ms;
// An answer that misses the timeout serves the requests within this time.
constexpr Duration kActivityLifetime = 5s;
// Bounds what one poll adds to the connection of a client that does not read it.
constexpr size_t kMaxPartialResponseBytes = 16 * kKiB;

}  // namespace

MapRelay::MapRelay(Runtime& runtime, MapHistory& history) : runtime_(runtime), history_(history) {
  history_.RetainDeltas();
}

void MapRelay::RegisterMethods(RpcServer& server) {
  server.Register(kWatchMap, [this](CallContext& context, pb::WatchMapRequest& request) {
    return WatchMap(context, request);
  });
  server.Register(
      kListWatchers,
      [this](CallContext&,
             pb::ListWatchersRequest& request) -> Task<Result<pb::ListWatchersResponse>> {
        if (request.should_request_activity()) co_await CollectActivity();
        co_return ListWatchers(request);
      });
}

Task<Result<pb::MapUpdate>> MapRelay::WatchMap(const CallContext& context,
                                               const pb::WatchMapRequest& request) {
  if (const size_t size = request.description().ByteSizeLong(); size > kMaxDescriptionSize) {
    co_return MakeError(ErrorCode::kInvalidArgument, "description of {} bytes exceeds {} bytes",
                        size, kMaxDescriptionSize);
  }
  if (const size_t size = request.activity().ByteSizeLong(); size > kMaxActivitySize) {
    co_return MakeError(ErrorCode::kInvalidArgument, "activity of {} bytes exceeds {} bytes", size,
                        kMaxActivitySize);
  }
  if (context.instance_id != InstanceId{}) RecordWatcher(context, request);
  const absl::Cleanup end_poll = [&] { RecordEndOfPoll(context); };
  Epoch known_epoch{request.known_epoch()};
  const TimePoint deadline =
      runtime_.GetTime() + std::min<Duration>(request.max_wait_ms() * 1ms, kMaxWatchDuration);
  size_t sent_bytes = 0;
  while (history_.epoch() <= known_epoch && runtime_.GetTime() < deadline &&
         !IsActivityRequested(context.instance_id)) {
    co_await runtime_.WaitUntil(history_.epoch_advanced(), deadline);
    // A partial response saves the next request and its TCP acknowledgement.
    if (request.accepts_partial_responses() && !context.is_cancelled &&
        history_.epoch() > known_epoch && sent_bytes < kMaxPartialResponseBytes) {
      const std::string message = history_.BuildUpdate(known_epoch).SerializeAsString();
      context.send_partial_response(message);
      sent_bytes += message.size();
      known_epoch = history_.epoch();
    }
  }
  pb::MapUpdate update = history_.BuildUpdate(known_epoch);
  update.set_is_activity_requested(IsActivityRequested(context.instance_id));
  co_return update;
}

pb::ListWatchersResponse MapRelay::ListWatchers(const pb::ListWatchersRequest& request) {
  RemoveEndedWatchers();
  pb::ListWatchersResponse response;
  for (const auto& [instance_id, watcher] : watchers_) {
    pb::ListWatchersResponse::Watcher& entry = *response.add_watchers();
    if (request.should_describe()) entry = watcher.info;
    if (request.should_describe() && watcher.running_poll != nullptr)
      entry.set_is_poll_cancelled(watcher.running_poll->is_cancelled);
    if (watcher.activity_expiry_time < runtime_.GetTime()) entry.clear_activity();
    entry.set_instance_id(ToInteger(instance_id));
  }
  return response;
}

void MapRelay::RecordWatcher(const CallContext& context, const pb::WatchMapRequest& request) {
  if (runtime_.GetTime() >= next_removal_time_) RemoveEndedWatchers();
  const auto [entry, is_new] = watchers_.try_emplace(context.instance_id);
  Watcher& watcher = entry->second;
  // A single fetch says nothing about whether the instance is still connected afterwards.
  if (request.max_wait_ms() > 0) {
    watcher.running_poll = &context;
  } else if (is_new) {
    watcher.info.set_is_poll_cancelled(true);
  }
  watcher.info.set_role(ToInteger(context.role));
  watcher.info.set_last_seen_epoch(request.known_epoch());
  *watcher.info.mutable_description() = request.description();
  watcher.info.set_key_name(context.key->label.GetDisplayName());
  watcher.info.set_key_fingerprint(context.key->fingerprint);
  watcher.expiry_time = runtime_.GetTime() + kWatcherLifetime;
  if (!request.has_activity()) return;
  *watcher.info.mutable_activity() = request.activity();
  watcher.activity_expiry_time = runtime_.GetDeadline(kActivityLifetime);
  watcher.activity_deadline.reset();
  activity_received_.NotifyAll();
}

void MapRelay::RecordEndOfPoll(const CallContext& context) {
  const auto entry = watchers_.find(context.instance_id);
  if (entry == watchers_.end() || entry->second.running_poll != &context) return;
  entry->second.running_poll = nullptr;
  entry->second.info.set_is_poll_cancelled(context.is_cancelled);
}

bool MapRelay::IsActivityRequested(InstanceId instance_id) const {
  const auto entry = watchers_.find(instance_id);
  return entry != watchers_.end() && entry->second.activity_deadline;
}

Task<> MapRelay::CollectActivity() {
  RemoveEndedWatchers();
  // A client that has missed an earlier deadline delays no further request.
  std::vector<std::pair<InstanceId, TimePoint>> deadlines;
  for (auto& [instance_id, watcher] : watchers_) {
    if (watcher.info.role() != ToInteger(Role::kClient)) continue;
    if (!watcher.activity_deadline)
      watcher.activity_deadline = runtime_.GetDeadline(kActivityTimeout);
    deadlines.emplace_back(instance_id, *watcher.activity_deadline);
  }
  history_.epoch_advanced().NotifyAll();
  for (const auto& [instance_id, deadline] : deadlines) {
    while (IsActivityRequested(instance_id) && runtime_.GetTime() < deadline)
      co_await runtime_.WaitUntil(activity_received_, deadline);
  }
}

void MapRelay::RemoveEndedWatchers() {
  const TimePoint now = runtime_.GetTime();
  absl::erase_if(watchers_, [&](const auto& entry) {
    // A blocklisted client rejoins under a new id, but a consumer keeps running under its old one.
    const pb::ListWatchersResponse::Watcher& info = entry.second.info;
    const CallContext* const poll = entry.second.running_poll;
    const bool has_ended = info.role() == ToInteger(Role::kClient) ||
                           (poll != nullptr ? poll->is_cancelled : info.is_poll_cancelled());
    return entry.second.expiry_time < now ||
           (has_ended && history_.map().IsBlocklisted(entry.first));
  });
  next_removal_time_ = now + kWatcherLifetime;
}

Task<std::vector<Result<pb::ListWatchersResponse>>> ListWatchersOfRelays(
    RpcClient rpc, std::vector<Address> addresses, pb::ListWatchersRequest request,
    Duration timeout) {
  std::vector<Task<Result<pb::ListWatchersResponse>>> calls;
  calls.reserve(addresses.size());
  for (const Address& address : addresses)
    calls.push_back(rpc.Call(kListWatchers, address, request, {.timeout = timeout}));
  co_return co_await WaitForAll(std::move(calls));
}

}  // namespace epochfs
