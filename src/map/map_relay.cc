#include "map/map_relay.h"

namespace epochfs {
namespace {

constexpr Duration kWatcherLifetime = 2 * kMaxWatchDuration;
constexpr size_t kMaxDescriptionSize = 8 * kKiB;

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
      [this](CallContext&, pb::ListWatchersRequest& request)
          -> Task<Result<pb::ListWatchersResponse>> { co_return ListWatchers(request); });
}

Task<Result<pb::MapUpdate>> MapRelay::WatchMap(const CallContext& context,
                                               const pb::WatchMapRequest& request) {
  if (const size_t size = request.description().ByteSizeLong(); size > kMaxDescriptionSize) {
    co_return MakeError(ErrorCode::kInvalidArgument, "description of {} bytes exceeds {} bytes",
                        size, kMaxDescriptionSize);
  }
  if (context.instance_id != InstanceId{}) RecordWatcher(context, request);
  const Epoch known_epoch{request.known_epoch()};
  const TimePoint deadline =
      runtime_.GetTime() + std::min<Duration>(request.max_wait_ms() * 1ms, kMaxWatchDuration);
  while (history_.epoch() <= known_epoch && runtime_.GetTime() < deadline) {
    co_await runtime_.WaitUntil(history_.epoch_advanced(), deadline);
  }
  co_return history_.BuildUpdate(known_epoch);
}

pb::ListWatchersResponse MapRelay::ListWatchers(const pb::ListWatchersRequest& request) {
  RemoveEndedWatchers();
  pb::ListWatchersResponse response;
  for (const auto& [instance_id, watcher] : watchers_) {
    pb::ListWatchersResponse::Watcher& entry = *response.add_watchers();
    if (request.should_describe()) entry = watcher.info;
    entry.set_instance_id(ToInteger(instance_id));
  }
  return response;
}

void MapRelay::RecordWatcher(const CallContext& context, const pb::WatchMapRequest& request) {
  if (runtime_.GetTime() >= next_removal_time_) RemoveEndedWatchers();
  Watcher& watcher = watchers_[context.instance_id];
  watcher.info.set_role(ToInteger(context.role));
  watcher.info.set_last_seen_epoch(request.known_epoch());
  *watcher.info.mutable_description() = request.description();
  watcher.expiry_time = runtime_.GetTime() + kWatcherLifetime;
}

void MapRelay::RemoveEndedWatchers() {
  const TimePoint now = runtime_.GetTime();
  absl::erase_if(watchers_, [&](const auto& entry) {
    return entry.second.expiry_time < now || history_.map().IsBlocklisted(entry.first);
  });
  next_removal_time_ = now + kWatcherLifetime;
}

Task<std::vector<Result<pb::ListWatchersResponse>>> ListWatchersOfRelays(
    RpcClient rpc, std::vector<Address> addresses, pb::ListWatchersRequest request) {
  std::vector<Task<Result<pb::ListWatchersResponse>>> calls;
  calls.reserve(addresses.size());
  for (const Address& address : addresses)
    calls.push_back(rpc.Call(kListWatchers, address, request));
  co_return co_await WaitForAll(std::move(calls));
}

}  // namespace epochfs
