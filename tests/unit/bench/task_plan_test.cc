#include "bench/workloads/task_plan.h"

#include <gtest/gtest.h>

#include <map>

#include "bench/bench_options.h"

namespace epochfs::bench {
namespace {

TEST(TaskPlanTest, FollowsTheDistributionsOfTheMainJob) {
  constexpr uint64_t kTaskCount = 100'000;
  const TaskPlanner planner(/*run_seed=*/1, BenchOptions().GetSharedDirectoryProbability());
  // The class boundaries and their geometric midpoints.
  const std::map<uint64_t, double> expected_fraction_by_max_size = {
      {64, 0.25},           {4 * kKiB, 0.5}, {16 * kKiB, 0.7},   {64 * kKiB, 0.9},
      {256 * kKiB, 0.9475}, {kMiB, 0.995},   {4 * kMiB, 0.9975}, {16 * kMiB, 1}};
  std::map<uint64_t, double> file_counts;
  std::map<std::optional<uint32_t>, double> parent_counts;
  std::map<uint32_t, double> reference_counts;
  for (uint64_t sequence = 0; sequence < kTaskCount; ++sequence) {
    const TaskPlan plan = planner.PlanTask({0, sequence});
    ++parent_counts[plan.parent_index];
    ++reference_counts[plan.reference_index];
    for (const FilePlan& file : plan.files) {
      ASSERT_TRUE(file.size >= 1 && file.size <= 16 * kMiB) << file.size;
      ++file_counts[expected_fraction_by_max_size.lower_bound(file.size)->first];
    }
  }
  double cumulative_count = 0;
  for (const auto& [max_size, expected_fraction] : expected_fraction_by_max_size) {
    cumulative_count += file_counts[max_size];
    EXPECT_NEAR(cumulative_count / (kTaskCount * kFilesPerTask), expected_fraction,
                0.05 * (1 - expected_fraction));
  }
  EXPECT_NEAR(parent_counts[std::nullopt] / kTaskCount, 0.1, 0.005);
  EXPECT_EQ(parent_counts.size(), kParentDirectoryCount + 1);
  EXPECT_NEAR(parent_counts[0] / parent_counts[9], 10, 1);
  EXPECT_EQ(reference_counts.size(), kReferenceFileCount);
  EXPECT_NEAR(reference_counts[0] / reference_counts[9], 10, 1);
}

TEST(TaskPlanTest, ParsesOnlyTheNamesOfItsOwnRun) {
  const TaskPlanner planner(/*run_seed=*/1, BenchOptions().GetSharedDirectoryProbability());
  const TaskPlan plan = planner.PlanTask({3, 41});
  const std::string name = FormatEntryName(plan, NameKind::kTemporaryFile, 7);
  const std::optional<ParsedName> parsed = planner.ParseEntryName(name);
  ASSERT_TRUE(parsed);
  EXPECT_EQ(parsed->task_id, plan.id);
  EXPECT_EQ(parsed->kind, NameKind::kTemporaryFile);
  EXPECT_EQ(parsed->file_index, 7U);
  EXPECT_FALSE(planner.ParseEntryName(FormatEntryName(plan, NameKind::kFinalFile, kFilesPerTask)));
  EXPECT_FALSE(TaskPlanner(/*run_seed=*/2, BenchOptions().GetSharedDirectoryProbability())
                   .ParseEntryName(name));
}

}  // namespace
}  // namespace epochfs::bench
