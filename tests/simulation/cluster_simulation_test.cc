#include "simulation/cluster_simulation.h"

namespace epochfs {
namespace {

constexpr size_t kDefaultSeedCount = 100;

struct DirectedScenario {
  const char* trace_point;
  Task<> (FaultInjector::*inject_fault)();
};

// Random faults reach these in so few seeds that any change of timing can make all seeds miss one.
constexpr auto kDirectedScenarios = std::to_array<DirectedScenario>({
    {"map.ambiguous_commit_resolved", &FaultInjector::ChangeMapDuringEtcdTimeouts},
    {"request.duplicate_waiting", &FaultInjector::ResetClientConnectionsDuringCommit},
    {"shard.damaged_replica_replaced", &FaultInjector::CorruptDatabaseManifest},
    {"transaction.decision_restored", &FaultInjector::CrashShardsAfterDecision},
    {"transaction.locks_restored", &FaultInjector::CrashShardsAfterDecision},
});
constexpr uint64_t kDirectedSeed = 2;  // Selects three shards.

// Each has a directed scenario or occurs in at least a tenth of the seeds.
constexpr std::array kExpectedTracePoints = {
    "audit.replica_listed",
    "capability.shared_write_granted",
    "capability.waiting_for_reconnect",
    "client.cancelling_write",
    "client.evicted",
    "client.held_at_barrier",
    "compaction.file_completed",
    "eviction.locks_expired",
    "eviction.stream_recovered",
    "fault.client_crash",
    "fault.stop_at_trace_point",

    "feed.archive_read",
    "feed.segments_deregistered",
    "map.ambiguous_commit_resolved",
    "map.member_replaced",
    "map.shard_failover",
    "request.duplicate_waiting",
    "request.replayed",
    "session.lease_expired",
    "shard.checkpoint_restored",
    "shard.damaged_replica_replaced",
    "shard.lease_released",
    "storage.appends_draining",
    "storage.blocklisted_append_rejected",
    "storage.disk_check_failed",
    "storage.records_copied",
    "storage.request_parked",
    "stream.append_hedged",
    "stream.segment_abandoned",
    "stream.tail_rewritten",
    "transaction.aborting",

    "transaction.decision_restored",
    "transaction.locks_restored",
};

TEST(ClusterSimulationTest, InvariantsHoldUnderRandomFaults) {
  Simulator::TracePointCounts totals;
  const std::vector<uint64_t> seeds = GetTestSeeds(kDefaultSeedCount);
  for (const uint64_t seed : seeds) {
    for (const auto& [name, count] : ClusterSimulation(seed).RunScenario()) totals[name] += count;
  }
  for (const auto& [name, count] : totals) fmt::print("trace_point {} {}\n", name, count);
  if (seeds.size() < kDefaultSeedCount) return;
  for (const auto& [name, inject_fault] : kDirectedScenarios) {
    SCOPED_TRACE(fmt::format("directed scenario of trace_point={}", name));
    const uint64_t count =
        ClusterSimulation(kDirectedSeed).RunDirectedScenario(inject_fault, name)[name];
    EXPECT_GT(count, 0);
    totals[name] += count;
  }
  for (const char* name : kExpectedTracePoints)
    EXPECT_GT(totals[name], 0) << "trace_point=" << name;
}

TEST(ClusterSimulationTest, SeedDeterminesTracePointCounts) {
  const Simulator::TracePointCounts expected = ClusterSimulation(1).RunScenario();
  EXPECT_EQ(ClusterSimulation(1).RunScenario(), expected);
}

}  // namespace
}  // namespace epochfs
