#include "client/epoch_gate.h"

#include <absl/cleanup/cleanup.h>

#include "base/metrics.h"
#include "map/map_follower.h"

namespace epochfs {
namespace {

const Gauge kHeldOperationCount("epochfs_client_held_operations",
                                "Operations that wait for the barrier epoch of a grant.");
const LatencyHistogram kBarrierWait("epochfs_client_barrier_wait_seconds",
                                    "Time that held operations waited for a map.");

}  // namespace

bool EpochGate::TryPassBarrier(InodeId inode_id, Epoch barrier_epoch, AuditEventType use) {
  if (map_follower_.epoch() < barrier_epoch) return false;
  map_follower_.runtime().RecordAuditEvent({.type = use,
                                            .epoch = map_follower_.epoch(),
                                            .instance_id = instance_id_,
                                            .object_id = ToInteger(inode_id),
                                            .barrier_epoch = barrier_epoch});
  return true;
}

Task<> EpochGate::PassBarrier(InodeId inode_id, Epoch barrier_epoch, AuditEventType use) {
  while (!TryPassBarrier(inode_id, barrier_epoch, use)) {
    const TimePoint start_time = map_follower_.runtime().GetTime();
    kHeldOperationCount.Add(1);
    const auto position = wait_start_times_.insert(wait_start_times_.end(), start_time);
    const absl::Cleanup end_wait = [&] {
      kHeldOperationCount.Add(-1);
      wait_start_times_.erase(position);
    };
    map_follower_.runtime().ReachTracePoint("client.held_at_barrier");
    co_await map_follower_.WaitForEpoch(barrier_epoch);
    kBarrierWait.Observe(map_follower_.runtime().GetTime() - start_time);
  }
}

uint32_t EpochGate::CountLongHeldOperations() const {
  const TimePoint now = map_follower_.runtime().GetTime();
  return std::ranges::count_if(wait_start_times_, [&](TimePoint time) { return now - time > 1s; });
}

}  // namespace epochfs
