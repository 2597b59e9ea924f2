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
  kEtcdLoss,
  kHighLatency,
  kDelayedMap,
  kEviction,
  kFullPool,
  kFullDisk,
  kCount,
};

constexpr Duration kAdministrationTimeout = 5min;  // Exceeds every outage.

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
    : cluster_(cluster),
      simulator_(cluster.simulator()),
      clients_(clients),
      nodes_(cluster.nodes()) {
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
  SimulatedProcess& peer = DrawProcess(processes_);
  SimulatedProcess& server = DrawProcess(servers_);
  SimulatedProcess& metadata_server = DrawProcess(cluster_.metadata_servers());
  SimulatedProcess& node = DrawProcess(nodes_);
  const Client& client = *clients_[random.DrawInteger(clients_.size())];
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
      network.Block(peer, process);
      co_await SleepRandomDuration();
      network.Unblock(peer, process);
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
    case Fault::kEtcdLoss:
      cluster_.etcd().SetLossPercent(30);
      co_await SleepRandomDuration();
      cluster_.etcd().SetLossPercent(0);
      co_return;
    case Fault::kHighLatency:
      network.SetLatency({50us, 20ms});
      co_await SleepRandomDuration();
      network.SetLatency({50us, 200us});
      co_return;
    case Fault::kDelayedMap:
      client.map_follower().SetSuspended(true);
      co_await SleepRandomDuration();
      client.map_follower().SetSuspended(false);
      co_return;
    case Fault::kEviction:
      co_await EvictClient(client);
      co_return;
    case Fault::kFullPool:
      has_limited_space_ = true;
      co_await SetDataQuota(1);
      co_await SleepRandomDuration();
      co_await SetDataQuota(0);
      co_return;
    case Fault::kFullDisk:
      has_limited_space_ = true;
      node.disk().SetFaults({.is_full = true});
      co_await SleepRandomDuration();
      node.disk().SetFaults({});
      node.Restart();  // A node exits if its index cannot grow.
      co_return;
    case Fault::kCount:
      std::unreachable();
  }
  co_await RestartServersAfterDelay();
}

Task<> FaultInjector::InjectDiskLoss() {
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
  SimulatedProcess& stale_node = DrawProcess(nodes_);
  SimulatedProcess& erased_node = DrawProcess(nodes_);
  const SimulatedDisk::Snapshot snapshot = stale_node.disk().TakeSnapshot();
  co_await simulator_.driver().Sleep(1s);
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
  for (int count = 0; count < 20; ++count) erased_node.disk().CorruptRandomByte();
  erased_node.Restart();  // Its cache would hide the corruption.
  co_await SleepRandomDuration();
  stale_node.Crash();
  stale_node.disk().RestoreSnapshot(snapshot);
  erased_node.Crash();
  erased_node.disk().Erase();
  co_await RestartServersAfterDelay();
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
}

Task<> FaultInjector::ReplaceStorageNode() {
  SimulatedProcess& old_node = DrawProcess(nodes_);
  SimulatedProcess& new_node = cluster_.AddNode();
  for (auto* list : {&nodes_, &servers_, &processes_})
    std::ranges::replace(*list, &old_node, &new_node);
  pb::ChangeNodeRequest request;
  request.set_name(old_node.name());
  request.set_action(pb::ChangeNodeRequest::DRAIN);
  CO_ASSERT_OK(co_await cluster_.client().Call(kChangeNode, request));
  request.set_action(pb::ChangeNodeRequest::REMOVE);
  while (!co_await cluster_.client().Call(kChangeNode, request)) {
    co_await simulator_.driver().Sleep(1s);
  }
  old_node.Crash();
}

Task<> FaultInjector::EvictClient(const Client& client) {
  pb::BlocklistRequest request;
  request.add_instance_ids(ToInteger(client.instance_id()));
  EXPECT_OK(co_await cluster_.client().Call(kBlocklist, request, kAdministrationTimeout));
}

Task<> FaultInjector::SetDataQuota(uint64_t quota_bytes) {
  pb::SetPoolQuotaRequest request;
  request.set_pool_id(ToInteger(PoolId::kData));
  request.set_quota_bytes(quota_bytes);
  EXPECT_OK(co_await cluster_.client().Call(kSetPoolQuota, request, kAdministrationTimeout));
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
