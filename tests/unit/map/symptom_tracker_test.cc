#include "map/server/symptom_tracker.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

enum class Level : uint8_t { kAbsent, kBrief, kAtLimit };

class SymptomTrackerTest : public testing::Test {
 protected:
  // Returns for how much of `duration` the symptom is named.
  Duration RunTicks(Level level, Duration duration) {
    Duration named_duration{};
    for (const Duration end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      if (level == Level::kAbsent) {
        tracker_.RecordAbsence(now_);
      } else {
        tracker_.RecordPresence({}, level == Level::kAtLimit, now_);
      }
      if (tracker_.GetProblem()) named_duration += 100ms;
    }
    return named_duration;
  }

  SymptomTracker tracker_;
  Duration now_{};
};

TEST_F(SymptomTrackerTest, SingleEpisodeIsNamedFromItsConfirmationToItsEnd) {
  EXPECT_EQ(RunTicks(Level::kBrief, 3s), 0s);
  EXPECT_EQ(RunTicks(Level::kAtLimit, 10s), 8s);
  EXPECT_EQ(RunTicks(Level::kAbsent, 30s), 0s);
  EXPECT_TRUE(tracker_.empty());
}

TEST_F(SymptomTrackerTest, RecurringSymptomIsNamedBetweenItsEpisodes) {
  for (int index = 0; index < 10; ++index) {
    const Duration named_duration = RunTicks(Level::kBrief, 1s) + RunTicks(Level::kAbsent, 15s);
    EXPECT_EQ(named_duration, index < 2 ? 0s : 16s) << "index=" << index;
  }
  EXPECT_LE(RunTicks(Level::kAbsent, 1min), 5s);
}

TEST_F(SymptomTrackerTest, RareEpisodesAndTheReportsOfOneOutageAreNotNamed) {
  for (int index = 0; index < 10; ++index) {
    for (int count = 0; count < 4; ++count)
      EXPECT_EQ(RunTicks(Level::kBrief, 200ms) + RunTicks(Level::kAbsent, 200ms), 0s);
    EXPECT_EQ(RunTicks(Level::kAbsent, 25s), 0s);
  }
}

}  // namespace
}  // namespace epochfs
