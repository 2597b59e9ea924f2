#include "fuse/session/stat_burst_detector.h"

#include <gtest/gtest.h>

namespace epochfs::fuse {
namespace {

constexpr TimePoint kStartTime(1h);

TEST(StatBurstDetectorTest, BurstLastsFromTheSecondStatUntilAPause) {
  StatBurstDetector detector;
  detector.RecordStat(kStartTime);
  EXPECT_FALSE(detector.IsBurstActive(kStartTime));
  detector.RecordStat(kStartTime + 1ms);
  EXPECT_TRUE(detector.IsBurstActive(kStartTime + 1500us));
  EXPECT_FALSE(detector.IsBurstActive(kStartTime + 2ms));
  detector.RecordStat(kStartTime + 1s);
  EXPECT_FALSE(detector.IsBurstActive(kStartTime + 1s));
}

TEST(StatBurstDetectorTest, LongSeriesIsNoBurstButALaterShortOneIs) {
  StatBurstDetector detector;
  TimePoint now = kStartTime;
  for (; now < kStartTime + 1s; now += 200us) detector.RecordStat(now);
  EXPECT_FALSE(detector.IsBurstActive(now));
  detector.RecordStat(now + 20ms);
  detector.RecordStat(now + 21ms);
  EXPECT_TRUE(detector.IsBurstActive(now + 21ms));
}

}  // namespace
}  // namespace epochfs::fuse
