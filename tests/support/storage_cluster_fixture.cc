#include "support/storage_cluster_fixture.h"

#include <gmock/gmock.h>

namespace epochfs {

StorageClusterFixture::StorageClusterFixture(Simulator& simulator, size_t node_count,
                                             const StorageNodeOptions& node_options,
                                             const MapServerOptions& map_options)
    : MapServiceFixture(simulator, map_options), simulator_(simulator) {
  simulator.AddAuditObserver(std::bind_front(&StorageClusterFixture::CheckAuditEvent, this));
  while (nodes_.size() < node_count) AddNode(node_options);
  EXPECT_TRUE(RunUntilHealthy());
}

SimulatedProcess& StorageClusterFixture::AddNode(const StorageNodeOptions& options) {
  const std::string name = fmt::format("storage-{}", nodes_.size() + 1);
  nodes_.push_back(&simulator_.AddProcess(name));
  nodes_.back()->Start([this, name, options](Runtime& runtime) -> Task<> {
    start_epochs_.erase(name);
    StorageNode node(runtime, MakeServerOptions(name), options);
    const Error error = (co_await node.Run()).error();
    EXPECT_THAT(error.code,
                testing::AnyOf(ErrorCode::kIo, ErrorCode::kNoSpace, ErrorCode::kBlocklisted))
        << name << ": " << error.message;
    start_epochs_.erase(name);
  });
  return *nodes_.back();
}

SimulatedProcess& StorageClusterFixture::GetProcess(NodeId node_id) const {
  return *simulator_.FindProcess(map().FindNode(node_id)->name());
}

std::array<SimulatedProcess*, kReplicaCount> StorageClusterFixture::GetMembers(
    GroupId group_id) const {
  std::array<SimulatedProcess*, kReplicaCount> members{};
  std::ranges::transform(map().FindGroup(group_id)->node_ids, members.begin(),
                         [&](NodeId node_id) { return &GetProcess(node_id); });
  return members;
}

bool StorageClusterFixture::IsHealthy() const {
  size_t running_count = 0;
  for (const SimulatedProcess* node : nodes_) {
    if (!node->is_running()) continue;
    const auto start_epoch = start_epochs_.find(node->name());
    if (start_epoch == start_epochs_.end() || map().epoch() < start_epoch->second) return false;
    ++running_count;
  }
  return IsStorageHealthy(running_count);
}

Task<bool> StorageClusterFixture::WaitUntilHealthy(Duration timeout) {
  return simulator_.WaitUntil([this] { return IsHealthy(); }, timeout);
}

void StorageClusterFixture::CheckAuditEvent(const SimulatedProcess& process,
                                            const AuditEvent& event) {
  if (event.type == AuditEventType::kEpochAdopted) {
    start_epochs_.try_emplace(process.name(), event.epoch);
  } else if (event.type == AuditEventType::kBlocklisted) {
    blocklist_epochs_.try_emplace(event.instance_id, event.epoch);
  } else if (event.type == AuditEventType::kAppendApplied &&
             blocklist_epochs_.contains(event.instance_id)) {
    EXPECT_LT(ToInteger(event.epoch), ToInteger(blocklist_epochs_[event.instance_id]))
        << fmt::format("{} applied an append of the blocklisted instance_id={}", process.name(),
                       event.instance_id);
  }
}

}  // namespace epochfs
