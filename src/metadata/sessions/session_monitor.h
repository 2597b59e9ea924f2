#pragma once

#include "metadata/sessions/session_table.h"

namespace epochfs {

// Blocklists the clients that miss their lease, ignore a revocation or do not update their kernel,
// and recalls excess grants.
//
// It measures time in ticks of nominal length, each of which requires a working journal. A paused
// or overloaded server and a storage outage therefore stop its clock, and evict nobody. The timer
// of a write grant also stops while its holder waits for this shard or for storage nodes. A client
// that sends requests but gets no responses loses its cache grants long before it is evicted.
class SessionMonitor {
 public:
  SessionMonitor(const ShardContext& shard, SessionTable& sessions, CapabilityTable& capabilities)
      : shard_(shard), sessions_(sessions), capabilities_(capabilities) {}

  // Runs until it is cancelled.
  Task<> Run();
  // Adds a warning for a client that holds back grants, and for one that delays a revocation.
  void AddProblems(pb::ShardReport& report) const;

 private:
  // Which of the steps in the release of a write grant the storage nodes may prevent.
  struct StorageOutage {
    bool blocks_writes = false;
    bool blocks_reads = false;
  };

  StorageOutage GetStorageOutage() const;
  // Each advances the timers of `session` by one tick, and returns whether it must be evicted.
  bool AdvanceLeaseTimer(Session& session);
  bool AdvanceDeliveryTimers(Session& session);
  static bool AdvanceRevocationTimers(Session& session, StorageOutage outage);
  static bool AdvanceKernelCheckTimers(Session& session, StorageOutage outage);
  void SuspendSession(Session& session);
  Task<> BlocklistInstances(std::vector<InstanceId> instance_ids);

  const ShardContext& shard_;
  SessionTable& sessions_;
  CapabilityTable& capabilities_;
};

}  // namespace epochfs
