// The journal log has several writes in flight, which may reach the disk in any order.
#include <array>

#include "unit/storage/store_fixture.h"

namespace epochfs {
namespace {

constexpr size_t kRecordSize = 1500;

class JournalWriters : public StoreFixture {
 public:
  explicit JournalWriters(uint64_t seed) : StoreFixture(seed, 64 * kMiB, 2 * kMiB) {}
  ~JournalWriters() { simulator().Shutdown(); }

  void RunUntilPowerLoss(bool should_fail_writes) {
    RandomSource& random = simulator().random();
    for (size_t index = 0; index < lengths_.size(); ++index) process().Spawn(AppendRecords(index));
    simulator().RunFor(random.DrawDuration({20ms, 60ms}));
    if (should_fail_writes) disk().SetFaults({.write_error_probability = 0.2});
    simulator().RunFor(random.DrawDuration({0ms, 3ms}));
    process().CutPower();
    disk().SetFaults({});
    Reopen();
    ASSERT_EQ(store().disk_id(), disk_id_) << "a torn write was mistaken for corruption";
    RunInStore([this] { return VerifyAcknowledgedRecords(); });
  }

 private:
  Task<> AppendRecords(size_t index) {
    while (co_await Append(index + 1, lengths_[index], kRecordSize, pb::SPACE_CLASS_JOURNAL,
                           LogKind::kJournal)) {
      lengths_[index] += kRecordSize;
      co_await process().Sleep(simulator().random().DrawDuration({0s, 200us}));
    }
  }

  Task<> VerifyAcknowledgedRecords() {
    for (size_t index = 0; index < lengths_.size(); ++index) {
      const uint64_t length = co_await GetLength(index + 1);
      EXPECT_GE(length, lengths_[index]);
      EXPECT_OK(co_await ReadAndCompare(index + 1, 0, length));
      lengths_[index] = length;
    }
  }

  uint64_t disk_id_ = store().disk_id();
  std::array<uint64_t, 5> lengths_{};  // Acknowledged, by segment number - 1.
};

// The parameter says whether the store has commit copies.
class OverlappedWritesTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(CommitCopies, OverlappedWritesTest, testing::Bool());

TEST_P(OverlappedWritesTest, KeepsAcknowledgedRecordsThroughWriteErrorsAndPowerLoss) {
  Simulator::TracePointCounts counts;
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/20)) {
    JournalWriters writers(seed);
    if (GetParam()) writers.EnableCommitCopies();
    for (int round = 0; round < 8 && !HasFailure(); ++round) {
      writers.RunUntilPowerLoss(/*should_fail_writes=*/round % 2 == 1);
    }
    for (const auto& [name, count] : writers.simulator().trace_point_counts())
      counts[name] += count;
  }
  for (const char* name :
       {"storage.writes_overlapped", "storage.torn_commit_dropped", "storage.write_failed"}) {
    EXPECT_GT(counts[name], 10U) << name;
  }
  EXPECT_EQ(counts["storage.commit_restored"] > 10, GetParam());
}

}  // namespace
}  // namespace epochfs
