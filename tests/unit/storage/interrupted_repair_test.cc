// Stops a member's catch-up after each number of wake-ups, and injects a second fault there.
#include "unit/storage/node_fixture.h"

namespace epochfs {
namespace {

enum class SecondFault : uint8_t { kEmptySource, kOldSource, kIndexLoss, kPowerLossOfAll };

// The target starts with an empty disk. Only the survivor is certain to keep the segments.
class InterruptedRepair : public NodeFixture {
 public:
  explicit InterruptedRepair(uint64_t seed)
      : NodeFixture(seed, {.node = {.quota_bytes = 64 * kMiB, .memory_budget_bytes = 256 * kKiB}}) {
  }

  // Returns false if the target was trusted before its wake-up number `wakeup_count`.
  Task<bool> InterruptCatchUp(uint64_t wakeup_count) {
    for (const pb::SegmentGrant& grant : grants_) {
      for (uint64_t offset = 0; offset < kLength; offset += kRecordSize)
        EXPECT_OK(co_await AppendToAllMembers(grant, offset, kRecordSize));
    }
    co_await RestartWithEmptyDisk(group_.node_ids[0]);
    target_.PauseAfterWakeups(wakeup_count);
    EXPECT_TRUE(co_await simulator().WaitUntil([this] { return target_.is_paused(); }));
    co_return !map().FindGroup(group_.group_id)->HasTrustedMember(group_.node_ids[0]);
  }

  Task<> InjectFaultAndExpectRecovery(SecondFault fault) {
    survivor_.Pause();
    source_.CutPower();
    if (fault == SecondFault::kOldSource) {
      source_.disk().RestoreSnapshot(old_source_disk_);
    } else {
      source_.disk().Erase();
    }
    if (fault == SecondFault::kIndexLoss) CrashAndCorruptIndex(group_.node_ids[0]);
    for (SimulatedProcess* node : {&target_, &survivor_}) {
      if (fault == SecondFault::kPowerLossOfAll) node->CutPower();
    }
    for (SimulatedProcess* node : {&source_, &target_, &survivor_}) {
      node->is_running() ? node->Resume() : node->Restart();
      co_await RunUntil(CheckReportedLengths(), simulator().driver().Sleep(4s));
    }
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    simulator().network().ResetConnections(simulator().driver());
    co_await simulator().driver().Sleep(1s);
    for (const NodeId node_id : group_.node_ids) {
      for (const pb::SegmentGrant& grant : grants_)
        EXPECT_OK(co_await ReadAndCompare(node_id, grant, kLength));
    }
  }

 private:
  static constexpr uint64_t kRecordSize = 40'000;
  static constexpr uint64_t kLength = 4 * kRecordSize;

  Task<> CheckReportedLengths() {
    TaskScope queries;
    for (;; co_await simulator().driver().Sleep(200ms)) {
      for (const NodeId node_id : group_.node_ids) {
        for (const pb::SegmentGrant& grant : grants_) {
          queries.Spawn([this, node_id, &grant]() -> Task<> {
            EXPECT_EQ((co_await FenceSegment(node_id, grant)).value_or(kLength), kLength);
          });
        }
      }
    }
  }

  ReplicaGroup group_ = map().groups(PoolId::kData).front();
  std::array<pb::SegmentGrant, 3> grants_{
      GrantSegment(group_.group_id), GrantSegment(group_.group_id), GrantSegment(group_.group_id)};
  SimulatedProcess& target_ = GetProcess(group_.node_ids[0]);
  SimulatedProcess& source_ = GetProcess(group_.node_ids[1]);
  SimulatedProcess& survivor_ = GetProcess(group_.node_ids[2]);
  SimulatedDisk::Snapshot old_source_disk_ = source_.disk().TakeSnapshot();
};

TEST(InterruptedRepairTest, NoMemberReportsAShortSegment) {
  using enum SecondFault;
  for (const uint64_t seed : GetTestSeeds(1)) {
    for (const SecondFault fault : {kEmptySource, kOldSource, kIndexLoss, kPowerLossOfAll}) {
      uint64_t interrupted_copy_count = 0;
      for (uint64_t wakeup_count = 1; !HasFailure(); ++wakeup_count) {
        SCOPED_TRACE(fmt::format("fault={} wakeup_count={}", ToInteger(fault), wakeup_count));
        InterruptedRepair repair(seed);
        if (!repair.simulator().Run(repair.InterruptCatchUp(wakeup_count))) break;
        if (repair.simulator().GetTracePointCount("storage.records_copied") > 0)
          ++interrupted_copy_count;
        repair.simulator().Run(repair.InjectFaultAndExpectRecovery(fault));
      }
      EXPECT_GT(interrupted_copy_count, 0U);
    }
  }
}

}  // namespace
}  // namespace epochfs
