#include "bench/consumers/feed_checker.h"

#include <gtest/gtest.h>

#include <deque>

namespace epochfs::bench {
namespace {

using Type = ObservedChange::Type;

// The records of one correct task: those of its directory on shard 0, and its files on shard 1.
class FeedCheckerTest : public testing::Test {
 protected:
  FeedCheckerTest() {
    const InodeId directory_id{100};
    for (const Type type : {Type::kMkdir, Type::kRmdir}) {
      changes_.push_back({.type = type, .inode_id = directory_id, .name = plan_.name});
    }
    for (uint32_t index = 0; index < kFilesPerTask; ++index) {
      const auto add_change = [&](Type type, NameKind kind) {
        changes_.push_back(
            {.shard_id = ShardId{1},
             .type = type,
             .inode_id = InodeId{index + 1},
             .parent_id = directory_id,
             .name = names_.emplace_back(FormatEntryName(plan_, kind, index)),
             .new_parent_id = directory_id,
             .new_name = names_.emplace_back(FormatEntryName(plan_, NameKind::kFinalFile, index)),
             .size = plan_.files[index].size});
      };
      add_change(Type::kCreate, NameKind::kTemporaryFile);
      add_change(Type::kWrite, NameKind::kTemporaryFile);
      add_change(Type::kRename, NameKind::kTemporaryFile);
      add_change(Type::kUnlink, NameKind::kFinalFile);
    }
  }

  // Numbers `changes` per shard. A nonzero record_number in them skips that many numbers.
  ConsumerResult CheckChanges(std::vector<ObservedChange> changes,
                              const TaskHistory& history = {.started_count = 1}) const {
    FeedChecker checker(planner_);
    ConsumerResult result;
    std::map<ShardId, uint64_t> last_numbers;
    for (ObservedChange& change : changes) {
      change.record_number = last_numbers[change.shard_id] += change.record_number + 1;
      result.failures.Check(checker.CheckChange(change));
    }
    checker.CheckCompleteness({&history, 1}, result);
    return result;
  }

  bool IsAcceptedAfter(const std::function<void(std::vector<ObservedChange>&)>& edit) const {
    std::vector<ObservedChange> changes = changes_;
    edit(changes);
    return CheckChanges(changes).failures.empty();
  }

  static constexpr size_t kCreateIndex = 2;
  static constexpr size_t kWriteIndex = 3;
  static constexpr size_t kRenameIndex = 4;
  static constexpr size_t kUnlinkIndex = 5;

  TaskPlanner planner_{/*run_seed=*/7, /*shared_directory_probability=*/0};
  TaskPlan plan_ = planner_.PlanTask({});
  std::deque<std::string> names_;
  std::vector<ObservedChange> changes_;
};

TEST_F(FeedCheckerTest, AcceptsEveryValidHistory) {
  EXPECT_EQ(CheckChanges(changes_).verified_task_count, 1U);
  EXPECT_TRUE(
      IsAcceptedAfter([](auto& list) { std::swap(list[kWriteIndex], list[kRenameIndex]); }));
  EXPECT_TRUE(IsAcceptedAfter([](auto& list) { std::ranges::rotate(list, list.begin() + 2); }));
  EXPECT_TRUE(
      IsAcceptedAfter([](auto& list) { list.push_back({.type = Type::kCreate, .name = "x"}); }));
}

TEST_F(FeedCheckerTest, DetectsEachMissingRecordAndEachRepeatedNameChange) {
  for (size_t index = 0; index < changes_.size(); ++index) {
    SCOPED_TRACE(index);
    EXPECT_FALSE(IsAcceptedAfter([&](auto& list) { list.erase(list.begin() + index); }));
    EXPECT_EQ(
        IsAcceptedAfter([&](auto& list) { list.insert(list.begin() + index, changes_[index]); }),
        changes_[index].type == Type::kWrite);
  }
}

TEST_F(FeedCheckerTest, DetectsReorderingGapsAndWrongFields) {
  EXPECT_FALSE(
      IsAcceptedAfter([](auto& list) { std::swap(list[kCreateIndex], list[kWriteIndex]); }));
  EXPECT_FALSE(
      IsAcceptedAfter([](auto& list) { std::swap(list[kRenameIndex], list[kUnlinkIndex]); }));
  EXPECT_FALSE(IsAcceptedAfter([](auto& list) { list[kRenameIndex].record_number = 1; }));
  EXPECT_FALSE(IsAcceptedAfter([](auto& list) { ++list[kWriteIndex].size; }));
  EXPECT_FALSE(IsAcceptedAfter([](auto& list) { list[kRenameIndex].new_name = "x"; }));
  EXPECT_FALSE(IsAcceptedAfter([](auto& list) { list[kUnlinkIndex].inode_id = InodeId{99}; }));
  EXPECT_FALSE(IsAcceptedAfter([](auto& list) { list[kCreateIndex].parent_id = InodeId{99}; }));
}

TEST_F(FeedCheckerTest, ComparesRecordsWithTheTasksThatRan) {
  EXPECT_FALSE(CheckChanges(changes_, {.started_count = 0}).failures.empty());
  EXPECT_FALSE(CheckChanges(changes_, {.started_count = 2}).failures.empty());
  EXPECT_TRUE(
      CheckChanges(changes_, {.started_count = 2, .failed_sequences = {1}}).failures.empty());
}

}  // namespace
}  // namespace epochfs::bench
