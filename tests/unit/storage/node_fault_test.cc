// Random faults on two nodes at a time, under load.
#include <deque>

#include "unit/storage/node_fixture.h"

namespace epochfs {
namespace {

class NodeFaultRun : public NodeFixture {
 public:
  explicit NodeFaultRun(uint64_t seed)
      : NodeFixture(seed, {.node_count = 5,
                           .node = {.quota_bytes = 32 * kMiB,
                                    .memory_budget_bytes = 512 * kKiB,
                                    .scrub_interval = 4s},
                           .map_server = {.repair_delay = 3s}}) {}

  Task<> Run() {
    for (int round = 0; round < 5 && !testing::Test::HasFailure(); ++round) {
      TaskScope load;
      for (int count = 0; count < 3; ++count) load.Spawn(WriteSegments());
      load.Spawn(CheckTrustedLengths());
      const std::vector<SimulatedProcess*>& nodes = cluster().nodes();
      const size_t first = random().DrawInteger(nodes.size());
      const size_t second = (first + 1 + random().DrawInteger(nodes.size() - 1)) % nodes.size();
      TaskScope faults;
      faults.Spawn(InjectFaults(*nodes[first]));
      faults.Spawn(InjectFaults(*nodes[second]));
      co_await faults.Join();
      if (random().DrawBoolean(0.3)) {
        for (SimulatedProcess* node : nodes) node->CutPower();
        for (SimulatedProcess* node : nodes) node->Restart();
      }
      CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
      load.Cancel();
      co_await simulator().driver().Sleep(20s);  // For the scrub, and for rebalancing.
      CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
      simulator().network().ResetConnections(simulator().driver());
      co_await simulator().driver().Sleep(1s);
      co_await CheckAllReplicas();
    }
    EXPECT_GT(checked_length_count_, 0U);
  }

 private:
  struct WrittenSegment {
    pb::SegmentGrant grant;
    uint64_t acknowledged_length = 0;
  };

  RandomSource& random() { return simulator().random(); }
  Task<> SleepUpTo(Duration limit) {
    return simulator().driver().Sleep(random().DrawDuration({0s, limit}));
  }

  Task<> WriteSegments() {
    while (true) {
      co_await SleepUpTo(500ms);
      const ReplicaGroup* group = map().ChooseWritableGroup(
          simulator().driver(), kAllPools[random().DrawInteger(kPoolCount)]);
      if (group == nullptr) continue;
      WrittenSegment& segment = segments_.emplace_back(GrantSegment(group->group_id));
      do {
        const size_t size = 1 + random().DrawInteger(6000);
        if (!co_await AppendToAllMembers(segment.grant, segment.acknowledged_length, size)) break;
        segment.acknowledged_length += size;
      } while (random().DrawBoolean(0.7));
    }
  }

  // A trusted member holds every acknowledged record, at all times.
  Task<> CheckTrustedLengths() {
    TaskScope queries;
    while (true) {
      co_await SleepUpTo(30ms);
      if (segments_.empty()) continue;
      const WrittenSegment segment = segments_[random().DrawInteger(segments_.size())];
      if (segment.acknowledged_length == 0) continue;
      const NodeId node_id = GetMembers(segment)[random().DrawInteger(kReplicaCount)];
      queries.Spawn([this, segment, node_id]() -> Task<> {
        if (const Result<uint64_t> length = co_await FenceSegment(node_id, segment.grant)) {
          EXPECT_GE(*length, segment.acknowledged_length) << segment.grant.segment_id();
          ++checked_length_count_;
        }
      });
    }
  }

  Task<> InjectFaults(SimulatedProcess& node) {
    for (int count = 0; count < 3; ++count) {
      const SimulatedDisk::Snapshot old_disk = node.disk().TakeSnapshot();
      co_await SleepUpTo(random().DrawBoolean(0.5) ? 100ms : 3s);
      if (random().DrawBoolean(0.25)) {
        random().DrawBoolean(0.5) ? node.Pause() : simulator().network().Isolate(node);
        co_await SleepUpTo(10s);
        node.Resume();
        simulator().network().Heal(node);
        continue;
      }
      random().DrawBoolean(0.5) ? node.CutPower() : node.Crash();
      const uint64_t disk_fault = random().DrawInteger(5);
      if (disk_fault == 0) node.disk().Erase();
      if (disk_fault == 1) node.disk().RestoreSnapshot(old_disk);
      for (int byte = 0; disk_fault == 2 && byte < 20; ++byte) node.disk().CorruptRandomByte();
      co_await SleepUpTo(random().DrawBoolean(0.7) ? 100ms : 10s);
      node.Restart();
    }
  }

  Task<> CheckAllReplicas() {
    for (const WrittenSegment& segment : segments_) {
      if (segment.acknowledged_length == 0) continue;
      for (const NodeId node_id : GetMembers(segment)) {
        CO_ASSERT_OK(co_await ReadAndCompare(node_id, segment.grant, segment.acknowledged_length));
      }
    }
  }

  GroupMembers GetMembers(const WrittenSegment& segment) const {
    const ReplicaGroup* group = map().FindGroup(GroupId{segment.grant.group_id()});
    CHECK(group != nullptr, "group_id={} left the map with data", segment.grant.group_id());
    return group->node_ids;
  }

  std::deque<WrittenSegment> segments_;
  uint64_t checked_length_count_ = 0;
};

TEST(NodeFaultTest, TrustedMembersHoldEveryAcknowledgedRecord) {
  Simulator::TracePointCounts counts;
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/8)) {
    NodeFaultRun run(seed);
    run.simulator().Run(run.Run(), 1h);
    ASSERT_FALSE(HasFailure());
    for (const auto& [name, count] : run.simulator().trace_point_counts()) counts[name] += count;
  }
  for (const char* name : {"storage.disk_check_failed", "storage.records_copied",
                           "storage.record_repaired", "storage.group_deleted"}) {
    EXPECT_GT(counts[name], 0U) << name;
  }
}

}  // namespace
}  // namespace epochfs
