#pragma once

#include "client/activity_counters.h"
#include "client/epoch_gate.h"
#include "client/synchronous_commits.h"
#include "map/map_follower.h"
#include "map/reachability/loss_reporter.h"
#include "protocol/hybrid_clock.h"
#include "rpc/rpc_client.h"
#include "stream/storage_client.h"

namespace epochfs {

// The identity, map and clock that all parts of one client instance share.
struct InstanceContext {
  InstanceContext(RpcClient rpc_client, MapFollowerOptions map_options)
      : runtime(rpc_client.runtime()),
        rpc(std::move(rpc_client)),
        map_follower(rpc, AddCallbacks(std::move(map_options))) {}

  MapFollowerOptions AddCallbacks(MapFollowerOptions options) {
    options.get_activity = [this, get_other_fields = std::move(options.get_activity)] {
      pb::ClientActivity report = activity.BuildReport();
      if (get_other_fields) report.MergeFrom(get_other_fields());
      return report;
    };
    options.on_key_revoked = [this] { evicted.Set(); };
    return options;
  }

  Runtime& runtime;
  RpcClient rpc;
  ActivityCounters activity{runtime};
  MapFollower map_follower;
  SilenceReporter silence_reporter{rpc, map_follower};
  LossReporter loss_reporter{rpc, map_follower.map(), silence_reporter};
  EpochGate gate{map_follower, rpc.instance_id()};
  StorageClient storage{rpc, map_follower};
  HybridClock clock{runtime};
  SynchronousCommits synchronous_commits;
  bool is_mount = false;
  std::optional<uint64_t> history_id;  // Of the instance's first map.
  // Whether a shard has served any instance of the client, whose caller may then hold inode ids.
  bool is_bound_to_history = false;
  bool has_other_history = false;  // See pb::OpenSessionResponse. Set before `evicted`.
  // Once set, Client cancels every task of the instance and replaces it.
  Event evicted;
};

}  // namespace epochfs
