#include "fuse/caller/thread_record.h"

#include <gtest/gtest.h>

namespace epochfs::fuse {
namespace {

constexpr TimePoint kStartTime = TimePoint() + 1h;

TEST(ThreadRecordTest, TraceReachesOnlyTheNextRequest) {
  ThreadRecord thread(1);
  thread.trace.capability_query = InodeId{7};
  EXPECT_EQ(thread.BeginRequest(kStartTime).capability_query, InodeId{7});
  EXPECT_FALSE(thread.BeginRequest(kStartTime).capability_query);
}

TEST(ThreadRecordTest, RestartedRemovalOutlastsAFailoverButNotAnHour) {
  ThreadRecord thread(1);
  thread.RecordRemoval("name");
  thread.RecordRestart(kStartTime);
  EXPECT_TRUE(thread.IsRestarted(kStartTime + 1s));
  EXPECT_FALSE(thread.IsRestarted(kStartTime + ThreadRecord::kRestartTimeout));
  thread.BeginRequest(kStartTime + 1min);
  EXPECT_TRUE(thread.IsRestartedRemoval("name"));
  EXPECT_FALSE(thread.IsRestartedRemoval("other"));
  thread.BeginRequest(kStartTime + 1h);
  EXPECT_FALSE(thread.IsRestartedRemoval("name"));
}

TEST(ThreadTableTest, ThreadsOutsideThePidNamespaceShareNoRecord) {
  ThreadTable threads;
  for (const pid_t thread_id : {0, 1}) threads.GetRecord(thread_id)->RecordRestart(kStartTime);
  EXPECT_FALSE(threads.GetRecord(0)->IsRestarted(kStartTime));
  EXPECT_TRUE(threads.GetRecord(1)->IsRestarted(kStartTime));
}

}  // namespace
}  // namespace epochfs::fuse
