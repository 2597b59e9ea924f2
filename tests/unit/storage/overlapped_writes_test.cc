// A latency-critical log has several writes in flight, which may reach the disk in any order.
#include <array>

#include "unit/storage/store_fixture.h"

namespace epochfs {
namespace {

struct Workload {
  LogKind log;
  size_t record_size;
  uint64_t quota_bytes;
  size_t recycled_record_count;
  DurationRange round_duration;
};

class LogWriters : public StoreFixture {
 public:
  LogWriters(uint64_t seed, const Workload& workload)
      : StoreFixture(seed, workload.quota_bytes, 2 * kMiB), workload_(workload) {}
  ~LogWriters() { simulator().Shutdown(); }

  void RunUntilPowerLoss(bool should_fail_writes) {
    RunInStore([this] { return PrepareFreeFiles(); });
    RandomSource& random = simulator().random();
    for (size_t index = 0; index < lengths_.size(); ++index) process().Spawn(AppendRecords(index));
    simulator().RunFor(random.DrawDuration(workload_.round_duration));
    if (should_fail_writes) disk().SetFaults({.write_error_probability = 0.2});
    simulator().RunFor(random.DrawDuration({0ms, 3ms}));
    process().CutPower();
    disk().SetFaults({});
    Reopen();
    ASSERT_EQ(store().disk_id(), disk_id_) << "a torn write was mistaken for corruption";
    RunInStore([this] { return VerifyAcknowledgedRecords(); });
  }

 private:
  // Only overwrites overlap, and large commits get no file of zeros.
  Task<> PrepareFreeFiles() {
    if (workload_.recycled_record_count == 0) co_return;
    const uint64_t number = next_temporary_number_++;
    for (size_t index = 0; index < workload_.recycled_record_count; ++index) {
      CO_ASSERT_OK(co_await Append(number, index * kMiB, kMiB));
    }
    co_await Delete(number);
    co_await process().Sleep(1s);
  }

  Task<> AppendRecords(size_t index) {
    while (co_await Append(index + 1, lengths_[index], workload_.record_size,
                           pb::SPACE_CLASS_JOURNAL, workload_.log)) {
      lengths_[index] += workload_.record_size;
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

  Workload workload_;
  uint64_t next_temporary_number_ = 100;
  uint64_t disk_id_ = store().disk_id();
  std::array<uint64_t, 5> lengths_{};  // Acknowledged, by segment number - 1.
};

void RunWorkloadWithFaults(const Workload& workload, size_t default_seed_count) {
  Simulator::TracePointCounts counts;
  for (const uint64_t seed : GetTestSeeds(default_seed_count)) {
    LogWriters writers(seed, workload);
    for (int round = 0; round < 8 && !testing::Test::HasFailure(); ++round) {
      writers.RunUntilPowerLoss(/*should_fail_writes=*/round % 2 == 1);
    }
    for (const auto& [name, count] : writers.simulator().trace_point_counts())
      counts[name] += count;
  }
  for (const char* name :
       {"storage.writes_overlapped", "storage.torn_commit_dropped", "storage.write_failed"}) {
    EXPECT_GT(counts[name], 10U) << name;
  }
}

TEST(OverlappedWritesTest, KeepsAcknowledgedRecordsThroughWriteErrorsAndPowerLoss) {
  RunWorkloadWithFaults({LogKind::kJournal, 1500, 64 * kMiB, 0, {20ms, 60ms}},
                        /*default_seed_count=*/20);
}

TEST(OverlappedWritesTest, KeepsAcknowledgedRecordsOfLargeDataCommits) {
  RunWorkloadWithFaults({LogKind::kData, 200 * kKiB, 512 * kMiB, 4, {0ms, 1ms}},
                        /*default_seed_count=*/6);
}

}  // namespace
}  // namespace epochfs
