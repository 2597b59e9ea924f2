#include "client/activity_counters.h"

#include <gtest/gtest.h>

#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

TEST(ActivityCountersTest, SamplesEqualTheTotalsAtTheirTimes) {
  Simulator simulator;
  Runtime& runtime = simulator.driver();
  const TimePoint start_time = runtime.GetTime();
  ActivityCounters counters(runtime);
  std::vector<Duration> read_times;
  for (int step = 0; step < 1000; ++step) {
    if (step == 0 || runtime.GetRandom(2) == 0) {
      ++counters.GetTotals(7).read_bytes;
      read_times.push_back(runtime.GetTime() - start_time);
    } else {
      const pb::ClientActivity report = counters.BuildReport();
      const Duration earlier_time(report.earlier().time_ns());
      ASSERT_EQ(report.current().users(0).read_bytes(), read_times.size());
      ASSERT_EQ(report.earlier().users(0).read_bytes(),
                std::ranges::lower_bound(read_times, earlier_time) - read_times.begin());
      ASSERT_LT(Duration(report.current().time_ns()) - earlier_time,
                2 * ActivityCounters::kWindowDuration);
    }
    simulator.RunFor(runtime.GetRandom(step % 10 == 0 ? 9000 : 900) * 1ms);
  }
}

TEST(ActivityCountersTest, UsersBeyondTheLimitAreUnattributed) {
  Simulator simulator;
  ActivityCounters counters(simulator.driver());
  for (uint32_t uid = 0; uid < ActivityCounters::kMaxUserCount + 5; ++uid)
    ++counters.GetTotals(uid).written_bytes;
  const pb::ActivitySample sample = counters.BuildReport().current();
  ASSERT_EQ(sample.users_size(), ActivityCounters::kMaxUserCount + 1);
  EXPECT_EQ(sample.users().rbegin()->uid(), kUnattributedUid);
  EXPECT_EQ(sample.users().rbegin()->written_bytes(), 5);
}

}  // namespace
}  // namespace epochfs
