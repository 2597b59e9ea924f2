#include "metadata/lifecycle/evictor.h"

#include "base/metrics.h"
#include "map/health_problem.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

// Covers a client's clock that runs slower than this server's.
constexpr Duration kLeaseMargin = 250ms;
constexpr Duration kStalledEvictionAge = 3 * kSessionLease;

const Counter kEvictionCount("epochfs_metadata_evictions_total",
                             "Sessions of blocklisted clients that were ended.");

}  // namespace

void Evictor::Start() {
  subscription_ = shard_.map_follower.Subscribe(
      [this](const MapChange& change) { StartEvictions(change.blocklisted); });
  StartEvictions(shard_.map().blocklist());
}

void Evictor::AddProblems(pb::ShardReport& report) const {
  const TimePoint now = shard_.runtime.GetTime();
  for (const auto& [instance_id, start_time] : start_times_) {
    if (now - start_time < kStalledEvictionAge) continue;
    if (const std::optional<ShardId> awaited_id = barrier_.FindAwaitedShard()) {
      *report.add_problems() = MakeHealthWarning(
          pb::HealthProblem::EVICTION_STALLED,
          fmt::format("shard {} keeps the locks of evicted clients until shard {} has confirmed "
                      "their eviction",
                      shard_.shard_id, *awaited_id),
          fmt::format("make shard {} available", *awaited_id));
      return;
    }
    *report.add_problems() = MakeHealthWarning(
        pb::HealthProblem::EVICTION_STALLED,
        fmt::format("shard {} cannot recover the files that evicted client {} was writing; access "
                    "to them waits",
                    shard_.shard_id, instance_id),
        "start the storage nodes that `epochfs status` shows as down");
    return;
  }
}

void Evictor::StartEvictions(const InstanceSet& blocklisted) {
  const SessionTable::Sessions& sessions = sessions_.sessions();
  for (const auto& [first_id, last_id] : blocklisted.ranges()) {
    for (auto position = sessions.lower_bound(first_id);
         position != sessions.end() && position->first <= last_id; ++position) {
      if (std::exchange(position->second->is_evicted, true)) continue;
      evictions_.Spawn(EvictSession(position->second, shard_.map().epoch()));
    }
  }
}

Task<> Evictor::EvictSession(SessionPointer session, Epoch blocklist_epoch) {
  Runtime& runtime = shard_.runtime;
  const InstanceId instance_id = session->instance_id();
  start_times_[instance_id] = runtime.GetTime();
  session->grants.poll_wakeup.NotifyAll();
  co_await runtime.Sleep(0s);  // The caller iterates over the sessions.
  runtime.ReachTracePoint("eviction.started");

  while (session->state != SessionState::kExpired &&
         co_await runtime.WaitUntil(session->grants.poll_wakeup,
                                    session->lease_expiry + kLeaseMargin)) {
  }
  sessions_.ExpireSession(*session);

  Backoff backoff(runtime, 100ms, 5s);
  while (true) {
    const Status status = co_await RemoveSessionState(*session, blocklist_epoch);
    if (status) break;
    LOG(kWarning, "shard={} will retry the eviction of instance_id={}: {}", shard_.shard_id,
        instance_id, status.error().message);
    co_await backoff.Wait();
  }
  LOG(kInfo, "shard={} evicted instance_id={}", shard_.shard_id, instance_id);
  start_times_.erase(instance_id);
  kEvictionCount.Increment();
  runtime.ReachTracePoint("eviction.completed");
}

Task<Status> Evictor::RemoveSessionState(Session& session, Epoch blocklist_epoch) {
  CO_RETURN_IF_ERROR(co_await poisoned_files_.PoisonFiles(session));
  std::vector<Task<Status>> recoveries;
  for (const HeldGrant* grant : session.grants.ListWriteGrants()) {
    recoveries.push_back(reclaimer_.ReclaimStream(StreamId{grant->sequence}, blocklist_epoch));
  }
  for (const Status& status : co_await WaitForAll(std::move(recoveries))) {
    CO_RETURN_IF_ERROR(status);
  }
  if (!session.locked_inodes.empty()) {
    CO_RETURN_IF_ERROR(co_await barrier_.WaitForAllShards(blocklist_epoch));
    CO_RETURN_IF_ERROR(co_await locks_.RemoveSessionLocks(session));
    shard_.runtime.ReachTracePoint("eviction.locks_expired");
  }
  co_return co_await shard_.store.Execute(
      [&](Transaction& transaction) { return sessions_.RemoveSession(transaction, session); });
}

}  // namespace epochfs
