// Runs random concurrent operations against a store and a model of it, through crashes.
#include <map>

#include "storage/storage_node.h"
#include "unit/storage/store_fixture.h"

namespace epochfs {
namespace {

class StoreModel : public StoreFixture {
 public:
  StoreModel(uint64_t seed, uint64_t quota_bytes, uint64_t memory_budget_bytes)
      : StoreFixture(seed, quota_bytes, memory_budget_bytes), quota_bytes_(quota_bytes) {}
  ~StoreModel() { simulator().Shutdown(); }

  void RunRound() {
    // Slow rounds reach periodic checkpoints and old garbage; fast ones crash during a write.
    const bool is_slow = random().DrawBoolean(0.3);
    const Duration max_pause = is_slow ? 2s : 100us;
    max_size_exponent_ = random().DrawBoolean(0.3) ? 8 : 16;
    const double deletion_probability = random().DrawBoolean(0.5) ? 0.03 : 0.25;
    for (int count = 0; count < 6; ++count)
      process().Spawn(RunWorker(max_pause, deletion_probability));
    simulator().RunFor(random().DrawDuration({0s, is_slow ? 60s : 150ms}));
    CrashRandomly();
    while (random().DrawBoolean(0.3)) {
      process().Restart();
      simulator().RunFor(random().DrawDuration({0s, 20ms}));
      CrashRandomly();
    }
    Reopen();
    ASSERT_EQ(store().disk_id(), disk_id_) << "a crash was mistaken for corruption";
    RunInStore([this] { return CompareWithModel(); });
  }

  void DeleteEverything() {
    RunInStore([this]() -> Task<> {
      for (const auto& [number, segment] : segments_) co_await Delete(number);
      co_await process().Sleep(3min);
    });
    EXPECT_EQ(store().GetUsedBytes(), 0U);
    EXPECT_FALSE(store().is_full());
    EXPECT_TRUE(store().usage().groups().empty());
    EXPECT_LE(disk().GetUsedBytes(kContainerDirectory), 64 * kKiB);
  }

 private:
  struct ModelSegment {
    uint64_t acknowledged_length = 0;
    // A writer never sends two different records for one offset.
    std::map<uint64_t, size_t> record_sizes;
  };

  RandomSource& random() { return simulator().random(); }
  void CrashRandomly() { random().DrawBoolean(0.7) ? process().CutPower() : process().Crash(); }

  Task<> RunWorker(Duration max_pause, double deletion_probability) {
    while (true) {
      co_await process().Sleep(random().DrawDuration({0s, max_pause}));
      if (segments_.empty() || random().DrawBoolean(0.15)) segments_[++last_number_];
      const auto index = static_cast<ptrdiff_t>(random().DrawInteger(segments_.size()));
      const uint64_t number = std::next(segments_.begin(), index)->first;
      if (random().DrawBoolean(deletion_probability)) {
        segments_.erase(number);
        co_await Delete(number);
      } else if (random().DrawBoolean(0.2)) {
        co_await ReadRandomRange(number);
      } else {
        co_await AppendRandomRecord(number);
      }
      CO_ASSERT_TRUE(disk().GetUsedBytes(kContainerDirectory) <= quota_bytes_);
    }
  }

  Task<> AppendRandomRecord(uint64_t number) {
    CO_ASSERT_OK_AND_ASSIGN(const SegmentPtr segment, co_await store().LoadSegment(GetKey(number)));
    if (!segments_.contains(number)) co_return;
    const uint64_t offset = segment->admitted_length();
    const size_t max_size = random().DrawBoolean(0.01)
                                ? kMaxRecordSize
                                : 4U << random().DrawInteger(max_size_exponent_);
    const size_t size = segments_[number]
                            .record_sizes.try_emplace(offset, 1 + random().DrawInteger(max_size))
                            .first->second;
    constexpr std::array kLogs{LogKind::kJournal, LogKind::kData, LogKind::kBackground,
                               LogKind::kBulkData};
    const Status status = co_await Append(
        number, offset, size, pb::SpaceClass(random().DrawInteger(pb::SpaceClass_ARRAYSIZE)),
        kLogs[random().DrawInteger(kLogs.size())]);
    const auto model = segments_.find(number);
    if (model == segments_.end()) {
      co_await Delete(number);  // The append may have come after the deletion.
    } else if (status) {
      model->second.acknowledged_length =
          std::max(model->second.acknowledged_length, offset + size);
    } else {
      EXPECT_ERROR(status, ErrorCode::kNoSpace);
      co_await process().Sleep(1ms);
    }
  }

  Task<> ReadRandomRange(uint64_t number) {
    const uint64_t length = segments_[number].acknowledged_length;
    if (length == 0) co_return;
    const uint64_t offset = random().DrawInteger(length);
    const Status status =
        co_await ReadAndCompare(number, offset, 1 + random().DrawInteger(length - offset));
    if (segments_.contains(number) || !HasErrorCode(status, ErrorCode::kNotFound))
      EXPECT_OK(status);
    EXPECT_TRUE(store().damage().segments.empty() && !store().damage().is_scrub_needed);
  }

  Task<> CompareWithModel() {
    UsageTable expected_usage;
    for (const uint64_t number : co_await ListSegments()) {
      if (!segments_.contains(number)) co_await Delete(number);
    }
    for (auto& [number, model] : segments_) {
      CO_ASSERT_OK_AND_ASSIGN(const SegmentPtr segment,
                              co_await store().LoadSegment(GetKey(number)));
      EXPECT_GE(segment->length(), model.acknowledged_length) << "segment=" << number;
      EXPECT_OK(co_await ReadAndCompare(number, 0, segment->length()));
      model.acknowledged_length = segment->length();  // What was visible once must stay.
      for (const auto& record : segment->records())
        expected_usage.CountRecord(segment->key(), record, 1);
    }
    EXPECT_EQ(store().usage().live_bytes(), expected_usage.live_bytes());
    EXPECT_TRUE(store().usage().groups() == expected_usage.groups());
  }

  uint64_t quota_bytes_;
  uint64_t disk_id_ = store().disk_id();
  uint64_t max_size_exponent_ = 0;
  uint64_t last_number_ = 0;
  std::map<uint64_t, ModelSegment> segments_;
};

// The parameter says whether the store has commit copies.
class LocalStoreModelTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(CommitCopies, LocalStoreModelTest, testing::Bool());

TEST_P(LocalStoreModelTest, KeepsAcknowledgedRecordsThroughCrashesWithinTheQuota) {
  Simulator::TracePointCounts counts;
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/24)) {
    StoreModel model(seed, seed % 2 == 0 ? kMinStorageQuota : 16 * kMiB,
                     seed % 3 == 0 ? 128 * kKiB : 2 * kMiB);
    if (GetParam()) model.EnableCommitCopies();
    for (int round = 0; round < 12 && !HasFailure(); ++round) model.RunRound();
    model.DeleteEverything();
    ASSERT_FALSE(HasFailure());
    for (const auto& [name, count] : model.simulator().trace_point_counts()) counts[name] += count;
  }
  for (const char* name :
       {"storage.torn_commit_dropped", "storage.container_recycled", "storage.container_compacted",
        "storage.append_throttled", "storage.file_prepared"}) {
    EXPECT_GT(counts[name], 0U) << name;
  }
  EXPECT_EQ(counts["storage.commit_copied"] > 0, GetParam());
}

}  // namespace
}  // namespace epochfs
