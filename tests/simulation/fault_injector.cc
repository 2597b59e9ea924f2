#include "simulation/fault_injector.h"

#include <absl/cleanup/cleanup.h>

#include <array>

#include "support/assertions.h"

namespace epochfs {
namespace {

constexpr Duration kAdministrationTimeout = 5min;  // Exceeds every outage.
constexpr int kCorruptedByteCount = 20;

constexpr std::array kTriggerPoints = {"transaction.preparing",
                                       "transaction.prepared",
                                       "transaction.deciding",
                                       "transaction.decided",
                                       "shard.batch_acknowledged",
                                       "transaction.committing",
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

FaultInjector::FaultInjector(SimulatedCluster& cluster, const std::vector<Client*>& clients,
                             SimulatedProcess& consumer)
    : cluster_(cluster),
      simulator_(cluster.simulator()),
      clients_(clients),
      nodes_(cluster.nodes()),
      servers_{&consumer} {
  for (const auto& role : {cluster.nodes(), cluster.metadata_servers(), cluster.processes()}) {
    servers_.insert(servers_.end(), role.begin(), role.end());
  }
  processes_ = servers_;
  for (const Client* client : clients) processes_.push_back(&cluster.GetClientProcess(*client));
  simulator_.AddTracePointObserver([this](SimulatedProcess& process, std::string_view name) {
    for (Trigger* trigger : triggers_) {
      if (trigger->victim != nullptr || trigger->trace_point != name) continue;
      trigger->victim = &process;
      (process.*trigger->action)();
    }
  });
}

Task<> FaultInjector::InjectTransientFault() {
  static constexpr auto kFaults = std::to_array<Fault>({
      {"fault.crash", &FaultInjector::CrashServer},
      {"fault.stop_at_trace_point", &FaultInjector::StopServerAtTracePoint},
      {"fault.power_loss", &FaultInjector::CutServerPower},
      {"fault.cluster_power_loss", &FaultInjector::CutClusterPower},
      {"fault.empty_metadata_disk", &FaultInjector::EraseMetadataDisks},
      {"fault.old_metadata_disk", &FaultInjector::RollBackMetadataDisk},
      {"fault.corrupt_metadata_disk", &FaultInjector::CorruptMetadataDisk},
      {"fault.disk_errors", &FaultInjector::FailDiskOperations},
      {"fault.slow_disk", &FaultInjector::SlowDisk},
      {"fault.full_disk", &FaultInjector::FillDisk},
      {"fault.full_pool", &FaultInjector::FillPool},
      {"fault.pause", &FaultInjector::PauseProcess},
      {"fault.isolation", &FaultInjector::IsolateProcess},
      {"fault.one_way_partition", &FaultInjector::BlockOneDirection},
      {"fault.connection_reset", &FaultInjector::ResetConnections},
      {"fault.slow_network", &FaultInjector::SlowNetwork},
      {"fault.clock_skew", &FaultInjector::SkewClock},
      {"fault.etcd_outage", &FaultInjector::StopEtcd},
      {"fault.etcd_timeouts", &FaultInjector::LoseEtcdReplies},
      {"fault.delayed_client_map", &FaultInjector::DelayClientMap},
      {"fault.delayed_server_map", &FaultInjector::DelayServerMap},
      {"fault.eviction", &FaultInjector::EvictRunningClient},
      {"fault.eviction_during_pause", &FaultInjector::EvictPausedClient},
  });
  return InjectRandomFault(kFaults);
}

Task<> FaultInjector::InjectStorageLoss() {
  static constexpr auto kFaults = std::to_array<Fault>({
      {"fault.corrupt_and_old_storage_disks", &FaultInjector::CorruptAndRollBackStorageDisks},
      {"fault.empty_storage_disks", &FaultInjector::EraseTwoStorageDisks},
      {"fault.dead_storage_nodes", &FaultInjector::RepairTwoStoppedNodes},
      {"fault.node_replacement", &FaultInjector::ReplaceStorageNode},
  });
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
  co_await InjectRandomFault(kFaults);
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
}

Task<> FaultInjector::InjectRandomFault(std::span<const Fault> faults) {
  const Fault& fault = faults[random_.DrawInteger(faults.size())];
  simulator_.driver().ReachTracePoint(fault.trace_point);
  return (this->*fault.inject)();
}

Task<> FaultInjector::CrashServer() {
  DrawElement(servers_).Crash();
  return RestartServersAfterDelay();
}

Task<> FaultInjector::StopServerAtTracePoint() {
  constexpr std::array kActions = {&SimulatedProcess::Crash, &SimulatedProcess::CutPower,
                                   &SimulatedProcess::Pause};
  Trigger trigger{.trace_point = kTriggerPoints[random_.DrawInteger(kTriggerPoints.size())],
                  .action = kActions[random_.DrawInteger(kActions.size())]};
  {
    triggers_.push_back(&trigger);
    const absl::Cleanup remove_trigger = [&] { std::erase(triggers_, &trigger); };
    if (!co_await simulator_.WaitUntil([&] { return trigger.victim != nullptr; }, 15s)) co_return;
  }
  simulator_.driver().ReachTracePoint("fault.trace_point_reached");
  co_await RestartServersAfterDelay();
  trigger.victim->Resume();
}

Task<> FaultInjector::CutServerPower() {
  DrawElement(servers_).CutPower();
  return RestartServersAfterDelay();
}

Task<> FaultInjector::CutClusterPower() {
  std::ranges::for_each(servers_, &SimulatedProcess::CutPower);
  return RestartServersAfterDelay();
}

Task<> FaultInjector::EraseMetadataDisks() {
  std::vector<SimulatedProcess*> servers = cluster_.metadata_servers();
  if (random_.DrawInteger(2) == 0) servers = {&DrawElement(servers)};
  for (SimulatedProcess* server : servers) {
    server->Crash();
    server->disk().Erase();
  }
  return RestartServersAfterDelay();
}

Task<> FaultInjector::RollBackMetadataDisk() {
  SimulatedProcess& server = DrawElement(cluster_.metadata_servers());
  const SimulatedDisk::Snapshot snapshot = server.disk().TakeSnapshot();
  co_await SleepRandomDuration();
  server.Crash();
  server.disk().RestoreSnapshot(snapshot);
  co_await RestartServersAfterDelay();
}

Task<> FaultInjector::CorruptMetadataDisk() {
  SimulatedProcess& server = DrawElement(cluster_.metadata_servers());
  server.disk().CorruptRandomByte();
  co_await SleepRandomDuration();
  server.Crash();
  co_await RestartServersAfterDelay();
}

Task<> FaultInjector::FailDiskOperations() {
  SimulatedProcess& server = DrawElement(servers_);
  server.disk().SetFaults({.read_error_probability = 0.1, .write_error_probability = 0.02});
  co_await SleepRandomDuration();
  server.disk().SetFaults({});
  server.Restart();  // It may be exiting because of an error.
}

Task<> FaultInjector::SlowDisk() {
  SimulatedDisk& disk = DrawElement(servers_).disk();
  disk.SetLatency({1ms, 500ms});
  co_await SleepRandomDuration();
  disk.SetLatency(SimulatedDisk::kDefaultLatency);
}

Task<> FaultInjector::FillDisk() {
  has_limited_space_ = true;
  SimulatedProcess& node = DrawElement(nodes_);
  node.disk().SetFaults({.is_full = true});
  co_await SleepRandomDuration();
  node.disk().SetFaults({});
  node.Restart();  // A node exits if its index cannot grow.
}

Task<> FaultInjector::FillPool() {
  has_limited_space_ = true;
  co_await SetDataQuota(1);
  co_await SleepRandomDuration();
  co_await SetDataQuota(0);
}

Task<> FaultInjector::PauseProcess() {
  SimulatedProcess& process = DrawElement(processes_);
  if (process.is_running()) process.Pause();
  co_await SleepRandomDuration();
  process.Resume();
}

Task<> FaultInjector::IsolateProcess() {
  const SimulatedProcess& process = DrawElement(processes_);
  network_.Isolate(process);
  co_await SleepRandomDuration();
  network_.Heal(process);
}

Task<> FaultInjector::BlockOneDirection() {
  const SimulatedProcess& sender = DrawElement(processes_);
  const SimulatedProcess& receiver = DrawElement(processes_);
  network_.Block(sender, receiver);
  co_await SleepRandomDuration();
  network_.Unblock(sender, receiver);
}

Task<> FaultInjector::ResetConnections() {
  network_.ResetConnections(DrawElement(processes_));
  co_return;
}

Task<> FaultInjector::SlowNetwork() {
  network_.SetLatency({50us, 20ms});
  co_await SleepRandomDuration();
  network_.SetLatency({50us, 200us});
}

Task<> FaultInjector::SkewClock() {
  DrawElement(processes_).SetWallClockSkew(random_.DrawDuration({-60s, 60s}));
  co_return;
}

Task<> FaultInjector::StopEtcd() {
  cluster_.etcd().SetAvailable(false);
  co_await SleepRandomDuration();
  cluster_.etcd().SetAvailable(true);
}

Task<> FaultInjector::LoseEtcdReplies() {
  cluster_.etcd().SetLossPercent(30);
  co_await SleepRandomDuration();
  cluster_.etcd().SetLossPercent(0);
}

Task<> FaultInjector::DelayClientMap() {
  const Client& client = DrawElement(clients_);
  client.map_follower().SetSuspended(true);
  co_await EvictRunningClient();  // Raises the barriers of the files that it was writing.
  co_await SleepRandomDuration();
  client.map_follower().SetSuspended(false);
}

// The server also misses the eviction of a client.
Task<> FaultInjector::DelayServerMap() {
  const SimulatedProcess& server =
      DrawElement(random_.DrawInteger(2) == 0 ? nodes_ : cluster_.metadata_servers());
  for (const SimulatedProcess* sender : cluster_.processes()) network_.Block(*sender, server);
  co_await EvictRunningClient();
  co_await SleepRandomDuration();
  for (const SimulatedProcess* sender : cluster_.processes()) network_.Unblock(*sender, server);
}

Task<> FaultInjector::EvictRunningClient() { return EvictClient(DrawElement(clients_)); }

Task<> FaultInjector::EvictPausedClient() {
  const Client& client = DrawElement(clients_);
  SimulatedProcess& process = cluster_.GetClientProcess(client);
  process.Pause();
  co_await EvictClient(client);
  co_await SleepRandomDuration();
  process.Resume();
}

Task<> FaultInjector::CorruptAndRollBackStorageDisks() {
  SimulatedProcess& stale_node = DrawElement(nodes_);
  SimulatedProcess& erased_node = DrawElement(nodes_);
  const SimulatedDisk::Snapshot snapshot = stale_node.disk().TakeSnapshot();
  co_await simulator_.driver().Sleep(1s);
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
  for (int count = 0; count < kCorruptedByteCount; ++count) erased_node.disk().CorruptRandomByte();
  erased_node.Restart();  // Its cache would hide the corruption.
  co_await SleepRandomDuration();
  stale_node.Crash();
  stale_node.disk().RestoreSnapshot(snapshot);
  erased_node.Crash();
  erased_node.disk().Erase();
  co_await RestartServersAfterDelay();
}

Task<> FaultInjector::EraseTwoStorageDisks() {
  co_await simulator_.driver().Sleep(random_.DrawDuration({0s, 50ms}));
  for (SimulatedProcess* node : DrawTwoNodes()) {
    node->CutPower();
    node->disk().Erase();
  }
  co_await RestartServersAfterDelay();
}

Task<> FaultInjector::RepairTwoStoppedNodes() {
  for (SimulatedProcess* node : DrawTwoNodes()) node->CutPower();
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
  co_await RestartServersAfterDelay();
}

Task<> FaultInjector::ReplaceStorageNode() {
  SimulatedProcess& old_node = DrawElement(nodes_);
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

std::array<SimulatedProcess*, 2> FaultInjector::DrawTwoNodes() {
  const size_t first_index = random_.DrawInteger(nodes_.size());
  const size_t distance = 1 + random_.DrawInteger(nodes_.size() - 1);
  return {nodes_[first_index], nodes_[(first_index + distance) % nodes_.size()]};
}

Task<> FaultInjector::SleepRandomDuration() {
  // Long enough for a retry, a failover and an eviction, respectively.
  constexpr std::array<uint64_t, 3> kLimitsMs = {300, 5'000, 45'000};
  const uint64_t limit_ms = kLimitsMs[random_.DrawInteger(kLimitsMs.size())];
  co_await simulator_.driver().Sleep(std::chrono::milliseconds(random_.DrawInteger(limit_ms)));
}

Task<> FaultInjector::RestartServersAfterDelay() {
  co_await SleepRandomDuration();
  for (SimulatedProcess* server : servers_) {
    if (!server->is_running()) server->Restart();
  }
}

}  // namespace epochfs
