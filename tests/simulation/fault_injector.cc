#include "simulation/fault_injector.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <array>

#include "support/assertions.h"
#include "support/client_files.h"
#include "support/coding_steps.h"

namespace epochfs {
namespace {

constexpr Duration kAdministrationTimeout = 5min;  // Exceeds every outage.
constexpr int kCorruptedByteCount = 20;
constexpr uint64_t kMaxWakeupsUntilPause = 300;
constexpr int kInterruptedRepairCount = 6;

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
                                       "storage.start_committed",
                                       "storage.appends_draining",
                                       "storage.group_caught_up",
                                       "storage.container_compacted",
                                       "stream.segment_abandoned",
                                       "stream.recovery_fenced",
                                       "stream.tail_rewritten",
                                       "client.cancelling_write",
                                       "feed.run_indexed",
                                       "feed.segments_deregistered",
                                       "map.member_replaced",
                                       "map.manifest_swapped"};

void EraseDisk(SimulatedProcess& server) {
  server.Crash();
  server.disk().Erase();
}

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
      if (trigger->has_fired || trigger->trace_point != name) continue;
      trigger->has_fired = true;
      if (trigger->target == nullptr) {
        const bool is_server = std::ranges::find(servers_, &process) != servers_.end();
        trigger->target = is_server ? &process : &DrawElement(servers_);
      }
      if (trigger->target->is_running()) (trigger->target->*trigger->action)();
    }
  });
}

Task<> FaultInjector::InjectTransientFault() {
  static constexpr auto kFaults = std::to_array<Fault>({
      {"fault.crash", &FaultInjector::CrashServer},
      {"fault.restart_during_pause", &FaultInjector::RestartServerDuringPause},
      {"fault.power_loss", &FaultInjector::CutServerPower},
      {"fault.cluster_power_loss", &FaultInjector::CutClusterPower},
      {"fault.empty_metadata_disk", &FaultInjector::EraseMetadataDisks},
      {"fault.old_metadata_disk", &FaultInjector::RollBackMetadataDisk},
      {"fault.corrupt_metadata_disk", &FaultInjector::CorruptMetadataDisk},
      {"fault.disk_errors", &FaultInjector::FailDiskOperations},
      {"fault.slow_disk", &FaultInjector::SlowDisk},
      {"fault.hung_disk", &FaultInjector::HangDisk},
      {"fault.full_disk", &FaultInjector::FillDisk},
      {"fault.full_pool", &FaultInjector::FillPool},
      {"fault.full_nodes", &FaultInjector::FillNodes},
      {"fault.pause", &FaultInjector::PauseProcess},
      {"fault.slow_process", &FaultInjector::SlowProcess},
      {"fault.isolation", &FaultInjector::IsolateProcess},
      {"fault.one_way_partition", &FaultInjector::BlockOneDirection},
      {"fault.many_partitions", &FaultInjector::BlockManyDirections},
      {"fault.role_partition", &FaultInjector::BlockOneRole},
      {"fault.connection_reset", &FaultInjector::ResetConnections},
      {"fault.slow_network", &FaultInjector::SlowNetwork},
      {"fault.slow_link", &FaultInjector::SlowLink},
      {"fault.packet_loss", &FaultInjector::LosePackets},
      {"fault.clock_skew", &FaultInjector::SkewClock},
      {"fault.etcd_outage", &FaultInjector::StopEtcd},
      {"fault.etcd_timeouts", &FaultInjector::LoseEtcdReplies},

      {"fault.delayed_server_map", &FaultInjector::DelayServerMap},
      {"fault.eviction", &FaultInjector::EvictRunningClient},
      {"fault.eviction_during_pause", &FaultInjector::EvictPausedClient},
  });
  // These two often miss their race, so they are drawn more often.
  if (random_.DrawInteger(4) == 0) return StopServerAtTracePoint(kTriggerPoints);
  if (random_.DrawInteger(8) == 0) return DelayClientMap();
  return InjectRandomFault(kFaults);
}

Task<> FaultInjector::InjectStorageLoss() {
  static constexpr auto kFaults = std::to_array<Fault>({
      {"fault.corrupt_and_old_storage_disks", &FaultInjector::CorruptAndRollBackStorageDisks},
      {"fault.empty_storage_disks", &FaultInjector::EraseTwoStorageDisks},
      {"fault.empty_storage_disk_during_repair", &FaultInjector::EraseStorageDiskDuringRepair},
      {"fault.dead_storage_nodes", &FaultInjector::RepairTwoStoppedNodes},
      {"fault.node_replacement", &FaultInjector::ReplaceStorageNode},
  });
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
  co_await InjectRandomFault(kFaults);
  CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
}

Task<> FaultInjector::AddShardsDuringFault() {
  TaskScope faults;
  faults.Spawn(random_.DrawInteger(4) == 0 ? FillPool()
                                           : StopServerAtTracePoint(kShardAdditionSteps));
  co_await simulator_.driver().Sleep(random_.DrawDuration({0s, 50ms}));
  EXPECT_OK(co_await cluster_.AddShards(1 + random_.DrawInteger(2)));
  co_await faults.Join();
}

Task<> FaultInjector::InterruptCoding() { return StopServerAtTracePoint(kCodingSteps); }

Task<> FaultInjector::ResetClientConnectionsDuringCommit() {
  for (SimulatedProcess* node : nodes_) node->disk().SetHung(true);
  co_await simulator_.driver().Sleep(100ms);
  for (const Client* client : clients_) {
    network_.ResetConnections(cluster_.GetClientProcess(*client));
  }
  co_await simulator_.driver().Sleep(1s);
  for (SimulatedProcess* node : nodes_) node->disk().SetHung(false);
}

Task<> FaultInjector::CrashShardsAfterDecision() {
  TaskScope crashes;
  for (SimulatedProcess* server : cluster_.metadata_servers()) {
    crashes.Spawn(StopServerOnTrigger({.trace_point = "transaction.decided",
                                       .action = &SimulatedProcess::Crash,
                                       .target = server}));
  }
  co_await crashes.Join();
}

Task<> FaultInjector::PauseAuthorityDuringFreeze() {
  return StopServerOnTrigger({.trace_point = "snapshot.freezing",
                              .action = &SimulatedProcess::Pause,
                              .target = &cluster_.GetActiveServer(ShardId{0})});
}

Task<> FaultInjector::CorruptDatabaseManifest() {
  SimulatedProcess& server = cluster_.GetActiveServer(ShardId{0});
  server.Crash();
  server.disk().FindFile("/data/shard-0/database/MANIFEST")->CorruptByte(0);
  server.Restart();
  return SleepRandomDuration();
}

Task<> FaultInjector::ChangeMapDuringEtcdTimeouts() {
  TaskScope faults;
  faults.Spawn(LoseEtcdReplies());
  for (const uint64_t quota_bytes : {1024 * kGiB, 0 * kGiB}) {
    co_await SetPoolQuota(PoolId::kData, quota_bytes);
  }
  co_await faults.Join();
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

Task<> FaultInjector::StopServerAtTracePoint(std::span<const char* const> trace_points) {
  constexpr std::array kActions = {&SimulatedProcess::Crash, &SimulatedProcess::CutPower,
                                   &SimulatedProcess::Pause};
  Trigger trigger{.trace_point = trace_points[random_.DrawInteger(trace_points.size())],
                  .action = kActions[random_.DrawInteger(kActions.size())]};
  if (random_.DrawInteger(3) == 0) trigger.target = &DrawElement(servers_);
  co_await StopServerOnTrigger(trigger);
}

Task<> FaultInjector::StopServerOnTrigger(Trigger trigger) {
  {
    triggers_.push_back(&trigger);
    const absl::Cleanup remove_trigger = [&] { std::erase(triggers_, &trigger); };
    if (!co_await simulator_.WaitUntil([&] { return trigger.has_fired; }, 15s)) co_return;
  }
  simulator_.driver().ReachTracePoint("fault.stop_at_trace_point");
  co_await RestartServersAfterDelay();
  trigger.target->Resume();
}

Task<> FaultInjector::RestartServerDuringPause() {
  SimulatedProcess& server = DrawElement(servers_);
  return PauseDuringFault(DrawElement(processes_), RestartWithoutMapService(server));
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
  for (SimulatedProcess* server : servers) EraseDisk(*server);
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
  RestartUnlessRemoved(server);  // It may be exiting because of an error.
}

Task<> FaultInjector::SlowDisk() {
  SimulatedDisk& disk = DrawElement(servers_).disk();
  disk.SetLatency({1ms, 500ms});
  co_await SleepRandomDuration();
  disk.SetLatency(SimulatedDisk::kDefaultLatency);
}

Task<> FaultInjector::HangDisk() {
  SimulatedDisk& disk = DrawElement(servers_).disk();
  disk.SetHung(true);
  co_await SleepRandomDuration();
  disk.SetHung(false);
}

Task<> FaultInjector::FillDisk() {
  has_limited_space_ = true;
  SimulatedProcess& node = DrawElement(nodes_);
  node.disk().SetFaults({.is_full = true});
  co_await SleepRandomDuration();
  node.disk().SetFaults({});
  RestartUnlessRemoved(node);  // A node exits if its index cannot grow.
}

Task<> FaultInjector::FillPool() {
  has_limited_space_ = true;
  const PoolId pool_id = random_.DrawInteger(3) == 0 ? PoolId::kFeed : PoolId::kData;
  co_await SetPoolQuota(pool_id, 1);
  co_await SleepRandomDuration();
  co_await SetPoolQuota(pool_id, 0);
}

Task<> FaultInjector::FillNodes() {
  if (GetNodeQuota() > kFillableQuota) {
    co_return co_await FillPool();
  }
  has_limited_space_ = true;
  Client& client = DrawElement(clients_);
  const std::string path = fmt::format("/filler-{}", random_.DrawInteger(UINT64_MAX));
  if (const auto file = co_await OpenFileHandle(client, path, O_WRONLY | O_CREAT)) {
    const Bytes data = Bytes::FromString(std::string(3 * kMiB, 'x'));
    uint64_t size = 0;
    while (co_await client.Write(*file, size, data)) size += data.size();
    EXPECT_OK(client.Close(*file));
    if (const auto attributes = co_await StatPath(client, path)) {
      EXPECT_EQ(attributes->size() % data.size(), 0) << "partial write to path=" << path;
      EXPECT_GE(attributes->size(), size) << "lost write to path=" << path;
    }
  }
  co_await SleepRandomDuration();
  while (HasErrorCode(co_await UnlinkPath(client, path), ErrorCode::kIo))
    co_await simulator_.driver().Sleep(100ms);  // The client may be fenced.
}

Task<> FaultInjector::PauseProcess() {
  SimulatedProcess& process = DrawElement(processes_);
  if (process.is_running()) process.Pause();
  co_await SleepRandomDuration();
  process.Resume();
}

Task<> FaultInjector::SlowProcess() {
  SimulatedProcess& process = DrawElement(processes_);
  process.SetSchedulingDelay(random_.DrawLogUniformInteger(9) * 1ms);
  co_await SleepRandomDuration();
  process.SetSchedulingDelay({});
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

Task<> FaultInjector::BlockManyDirections() {
  std::vector<std::pair<const SimulatedProcess*, const SimulatedProcess*>> directions(20);
  for (auto& [sender, receiver] : directions) {
    sender = &DrawElement(processes_);
    receiver = &DrawElement(processes_);
    network_.Block(*sender, *receiver);
  }
  co_await SleepRandomDuration();
  for (const auto& [sender, receiver] : directions) network_.Unblock(*sender, *receiver);
}

// A metadata server loses one direction to all clients, all storage nodes or all of its peers.
Task<> FaultInjector::BlockOneRole() {
  std::vector<SimulatedProcess*> client_processes;
  client_processes.reserve(clients_.size());
  for (const Client* client : clients_)
    client_processes.push_back(&cluster_.GetClientProcess(*client));
  const std::array<const std::vector<SimulatedProcess*>*, 3> roles{&client_processes, &nodes_,
                                                                   &cluster_.metadata_servers()};
  const SimulatedProcess& server = DrawElement(cluster_.metadata_servers());
  const bool is_outbound = random_.DrawInteger(2) == 0;
  std::vector<std::pair<const SimulatedProcess*, const SimulatedProcess*>> directions;
  for (const SimulatedProcess* other : DrawElement(roles)) {
    if (other != &server)
      directions.emplace_back(is_outbound ? &server : other, is_outbound ? other : &server);
  }
  for (const auto& [sender, receiver] : directions) network_.Block(*sender, *receiver);
  co_await SleepRandomDuration();
  for (const auto& [sender, receiver] : directions) network_.Unblock(*sender, *receiver);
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

Task<> FaultInjector::SlowLink() {
  return DegradeLink({.max_extra_latency = random_.DrawLogUniformInteger(11) * 1ms});
}

Task<> FaultInjector::LosePackets() {
  return DegradeLink({.loss_probability = random_.DrawInteger(2) == 0 ? 0.05 : 0.3});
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
  simulator_.driver().ReachTracePoint("fault.delayed_client_map");
  const Client& client = DrawElement(clients_);
  client.map_follower().SetSuspended(true);
  co_await EvictRunningClient();  // Raises the barriers of the files that it was writing.
  co_await SleepRandomDuration();
  client.map_follower().SetSuspended(false);
  // A real client cannot learn of a shard without the map in the same reply.
  if (client.map_follower().map().shard_count() < cluster_.map().shard_count()) {
    client.map_follower().Apply(
        cluster_.follower().history().BuildUpdate(client.map_follower().epoch()));
  }
}

// The server also misses the eviction of a client.
Task<> FaultInjector::DelayServerMap() {
  const SimulatedProcess& server =
      DrawElement(random_.DrawInteger(2) == 0 ? nodes_ : cluster_.metadata_servers());
  const auto evict_client = [&]() -> Task<> {
    co_await EvictRunningClient();
    co_await SleepRandomDuration();
  };
  co_await BlockMapServiceDuring(server, evict_client());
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

Task<> FaultInjector::EraseStorageDiskDuringRepair() {
  const auto erase_second_disk = [this](SimulatedProcess& node) -> Task<> {
    EraseDisk(node);
    co_await RestartWithoutMapService(node);
  };
  // Most pauses miss the repair, which takes only milliseconds.
  for (int count = 0; count < kInterruptedRepairCount; ++count) {
    const auto [first_node, second_node] = DrawTwoNodes();
    EraseDisk(*first_node);
    first_node->Restart();
    co_await PauseDuringFault(*first_node, erase_second_disk(*second_node));
    CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
  }
}

Task<> FaultInjector::RepairTwoStoppedNodes() {
  const auto nodes = DrawTwoNodes();
  std::ranges::for_each(nodes, &SimulatedProcess::CutPower);
  co_await SleepRandomDuration();
  // It is refused while the map shows the node as up, and proves wrong when the node returns.
  std::ignore = co_await ChangeNode(*nodes[0], pb::ChangeNodeRequest::DECLARE_LOST);
  if (!co_await cluster_.WaitUntilHealthy(90s)) {
    // If another fault has restarted the third member of a group, only an operator can go on.
    for (const SimulatedProcess* node : nodes) {
      std::ignore = co_await ChangeNode(*node, pb::ChangeNodeRequest::DECLARE_LOST);
    }
    CO_ASSERT_TRUE(co_await cluster_.WaitUntilHealthy());
  }
  co_await RestartServersAfterDelay();
}

Task<> FaultInjector::ReplaceStorageNode() {
  SimulatedProcess& old_node = DrawElement(nodes_);
  AddStorageNode();
  CO_ASSERT_OK(co_await ChangeNode(old_node, pb::ChangeNodeRequest::DRAIN));
  co_await RemoveDrainedNode(old_node);
}

SimulatedProcess& FaultInjector::AddStorageNode() {
  SimulatedProcess& node = cluster_.AddNode({.quota_bytes = GetNodeQuota()});
  for (auto* list : {&nodes_, &servers_, &processes_}) list->push_back(&node);
  return node;
}

Task<> FaultInjector::RemoveDrainedNode(SimulatedProcess& node) {
  const NodeId node_id{cluster_.map().FindNodeByName(node.name())->node_id()};
  CO_ASSERT_TRUE(co_await simulator_.WaitUntil(
      [&] { return cluster_.map().CountGroupsNeedingNode(node_id) == 0; }, kAdministrationTimeout));
  // A start after the removal would add the node again.
  for (auto* list : {&nodes_, &servers_, &processes_}) std::erase(*list, &node);
  node.Crash();
  const Status status = co_await ChangeNode(node, pb::ChangeNodeRequest::REMOVE);
  if (!HasErrorCode(status, ErrorCode::kNotFound)) EXPECT_OK(status);  // kNotFound answers a retry.
}

Task<> FaultInjector::PauseDuringFault(SimulatedProcess& process, Task<> fault) {
  process.PauseAfterWakeups(1 + random_.DrawInteger(kMaxWakeupsUntilPause));
  co_await simulator_.WaitUntil([&] { return process.is_paused(); }, 5s);
  co_await simulator_.driver().Sleep(random_.DrawDuration({0s, 50ms}));
  TaskScope tasks;
  tasks.Spawn(std::move(fault));
  co_await simulator_.driver().Sleep(random_.DrawLogUniformInteger(10) * 5ms);
  process.Resume();
  co_await tasks.Join();
}

Task<> FaultInjector::RestartWithoutMapService(SimulatedProcess& server) {
  RestartUnlessRemoved(server);
  co_await BlockMapServiceDuring(server, SleepRandomDuration());
}

Task<> FaultInjector::BlockMapServiceDuring(const SimulatedProcess& receiver, Task<> task) {
  for (const SimulatedProcess* sender : cluster_.processes()) network_.Block(*sender, receiver);
  co_await task;
  for (const SimulatedProcess* sender : cluster_.processes()) network_.Unblock(*sender, receiver);
}

Task<> FaultInjector::DegradeLink(LinkFaults faults) {
  const SimulatedProcess& process = DrawElement(processes_);
  network_.SetLinkFaults(process, faults);
  co_await SleepRandomDuration();
  network_.ClearLinkFaults(process);
}

Task<Status> FaultInjector::ChangeNode(const SimulatedProcess& node,
                                       pb::ChangeNodeRequest::Action action) {
  pb::ChangeNodeRequest request;
  request.set_name(node.name());
  request.set_action(action);
  CO_RETURN_IF_ERROR(co_await cluster_.client().Call(kChangeNode, request, kAdministrationTimeout));
  co_return {};
}

Task<> FaultInjector::EvictClient(const Client& client) {
  pb::BlocklistRequest request;
  request.add_instance_ids(ToInteger(client.instance_id()));
  EXPECT_OK(co_await cluster_.client().Call(kBlocklist, request, kAdministrationTimeout));
}

Task<> FaultInjector::SetPoolQuota(PoolId pool_id, uint64_t quota_bytes) {
  pb::SetPoolQuotaRequest request;
  request.set_pool_id(ToInteger(pool_id));
  request.set_quota_bytes(quota_bytes);
  EXPECT_OK(co_await cluster_.client().Call(kSetPoolQuota, request, kAdministrationTimeout));
}

void FaultInjector::RestartUnlessRemoved(SimulatedProcess& server) {
  if (std::ranges::find(servers_, &server) != servers_.end()) server.Restart();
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
