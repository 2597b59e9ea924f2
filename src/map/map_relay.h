#pragma once

#include <absl/container/btree_map.h>

#include "map/map_history.h"
#include "map/map_methods.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace epochfs {

// Serves a server's cluster map to other processes:
//   MapRelay relay(runtime, follower.history());
//   relay.RegisterMethods(rpc_server);
class MapRelay {
 public:
  MapRelay(Runtime& runtime, MapHistory& history);

  // Registers kWatchMap and kListWatchers. `server` must be destroyed before the relay.
  void RegisterMethods(RpcServer& server);

  // Returns what a follower at `known_epoch` lacks, to send with another reply.
  pb::MapUpdate BuildUpdate(Epoch known_epoch) { return history_.BuildUpdate(known_epoch); }

  Task<Result<pb::MapUpdate>> WatchMap(const CallContext& context,
                                       const pb::WatchMapRequest& request);
  pb::ListWatchersResponse ListWatchers(const pb::ListWatchersRequest& request);

 private:
  struct Watcher {
    pb::ListWatchersResponse::Watcher info;
    const CallContext* running_poll = nullptr;  // The latest one.
    TimePoint expiry_time;
    TimePoint activity_expiry_time;
    // Set while a request for the activity is unanswered.
    std::optional<TimePoint> activity_deadline;
  };

  void RecordWatcher(const CallContext& context, const pb::WatchMapRequest& request);
  void RecordEndOfPoll(const CallContext& context);
  void RemoveEndedWatchers();
  bool IsActivityRequested(InstanceId instance_id) const;
  // Asks each client for its activity, and waits briefly for the answers.
  Task<> CollectActivity();

  Runtime& runtime_;
  MapHistory& history_;
  absl::btree_map<InstanceId, Watcher> watchers_;
  Condition activity_received_;
  TimePoint next_removal_time_ = TimePoint::min();
};

// Calls kListWatchers at each of `addresses`, concurrently.
Task<std::vector<Result<pb::ListWatchersResponse>>> ListWatchersOfRelays(
    RpcClient rpc, std::vector<Address> addresses, pb::ListWatchersRequest request,
    Duration timeout = CallOptions().timeout);

}  // namespace epochfs
