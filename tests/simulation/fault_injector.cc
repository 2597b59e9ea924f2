#include "simulation/fault_injector.h"

#include <array>

#include "support/assertions.h"

namespace epochfs {
namespace {

enum class Fault : uint8_t {
  kCrash,
  kCrashAtTracePoint,
  kPowerLoss,
  kClusterPowerLoss,
  kMetadataDiskLoss,
  kPause,
  kIsolation,
  kOneWayPartition,
  kConnectionReset,
  kClockSkew,
  kEtcdOutage,
  kCount,
};

constexpr std::array kCrashPoints = {"transaction.preparing",
                                     "transaction.prepared",
                                     "transaction.deciding",
                                     "transaction.decided",
                                     "shard.batch_acknowledged",
                                     "capability.recalled",
                                     "file.orphaned",
                                     "shard.journal_recovered",
                                     "shard.takeover_committed",
                                     "shard.checkpoint_uploaded",
                                     "shard.checkpoint_committed",
                                     "eviction.started",
                                     "eviction.stream_recovered",
                                     "deletion.batch_read",
                                     "feed.run_written",
                                     "compaction.window_copied",
                                     "map.epoch_committed",
                                     "storage.records_copied",
                                     "storage.start_committed"};

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, const std::vector<Client*>& clients)
    : cluster_(cluster), simulator_(cluster.simulator()) {
  for (const auto& role : {cluster.nodes(), cluster.metadata_servers(), cluster.processes()}) {
    servers_.insert(servers_.end(), role.begin(), role.end());
  }
  processes_ = servers_;
  for (const Client* client : clients) processes_.push_back(&cluster.GetClientProcess(*client));
  simulator_.AddTracePointObserver([this](SimulatedProcess& process, std::string_view name) {
    if (name != crash_point_ || std::ranges::find(servers_, &process) == servers_.end()) return;
    crash_point_ = {};
    process.Crash();
  });
}

Task<> FaultInjector::InjectTransientFault() {
  RandomSource& random = simulator_.random();
  SimulatedNetwork& network = simulator_.network();
  SimulatedProcess& process = DrawProcess(processes_);
  SimulatedProcess& server = DrawProcess(servers_);
  SimulatedProcess& metadata_server = DrawProcess(cluster_.metadata_servers());
  switch (static_cast<Fault>(random.DrawInteger(static_cast<uint64_t>(Fault::kCount)))) {
    case Fault::kCrash:
      server.Crash();
      break;
    case Fault::kCrashAtTracePoint:
      crash_point_ = kCrashPoints[random.DrawInteger(kCrashPoints.size())];
      co_await SleepRandomDuration();
      crash_point_ = {};
      break;
    case Fault::kPowerLoss:
      server.CutPower();
      break;
    case Fault::kClusterPowerLoss:
      std::ranges::for_each(servers_, &SimulatedProcess::CutPower);
      break;
    case Fault::kMetadataDiskLoss:
      metadata_server.Crash();
      metadata_server.disk().Erase();
      break;
    case Fault::kPause:
      if (process.is_running()) process.Pause();
      co_await SleepRandomDuration();
      process.Resume();
      co_return;
    case Fault::kIsolation:
      network.Isolate(process);
      co_await SleepRandomDuration();
      network.Heal(process);
      co_return;
    case Fault::kOneWayPartition:
      network.Block(server, process);
      co_await SleepRandomDuration();
      network.Unblock(server, process);
      co_return;
    case Fault::kConnectionReset:
      network.ResetConnections(process);
      co_return;
    case Fault::kClockSkew:
      process.SetWallClockSkew(std::chrono::seconds(random.DrawInteger(120)) - 60s);
      co_return;
    case Fault::kEtcdOutage:
      cluster_.etcd().SetAvailable(false);
      co_await SleepRandomDuration();
      cluster_.etcd().SetAvailable(true);
      co_return;
    case Fault::kCount:
      std::unreachable();
  }
  co_await RestartServersAfterDelay();
}

Task<> FaultInjector::InjectDiskLoss() {
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
  SimulatedProcess& stale_node = DrawProcess(cluster_.nodes());
  SimulatedProcess& erased_node = DrawProcess(cluster_.nodes());
  const SimulatedDisk::Snapshot snapshot = stale_node.disk().TakeSnapshot();
  co_await simulator_.driver().Sleep(1s);
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
  stale_node.Crash();
  stale_node.disk().RestoreSnapshot(snapshot);
  erased_node.Crash();
  erased_node.disk().Erase();
  co_await RestartServersAfterDelay();
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
}

SimulatedProcess& FaultInjector::DrawProcess(const std::vector<SimulatedProcess*>& candidates) {
  return *candidates[simulator_.random().DrawInteger(candidates.size())];
}

Task<> FaultInjector::SleepRandomDuration() {
  // Long enough for a retry, a failover and an eviction, respectively.
  constexpr std::array<uint64_t, 3> kLimitsMs = {300, 5'000, 45'000};
  RandomSource& random = simulator_.random();
  const uint64_t limit_ms = kLimitsMs[random.DrawInteger(kLimitsMs.size())];
  co_await simulator_.driver().Sleep(std::chrono::milliseconds(random.DrawInteger(limit_ms)));
}

Task<> FaultInjector::RestartServersAfterDelay() {
  co_await SleepRandomDuration();
  for (SimulatedProcess* server : servers_) {
    if (!server->is_running()) server->Restart();
  }
}

}  // namespace epochfs
