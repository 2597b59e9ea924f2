#include "client/sessions/call_tracker.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

GrantKey MakeKey(uint64_t inode) {
  return {.capability = pb::CAPABILITY_READ, .inode_id = InodeId{inode}};
}

TEST(CallTrackerTest, RefusesAGrantWhoseRevocationArrivedFirst) {
  CallTracker calls;
  const uint64_t call_number = calls.StartCall();
  calls.RecordEnd(MakeKey(1), /*sequence=*/7);
  calls.FinishCall(call_number);
  EXPECT_FALSE(calls.IsCurrent(MakeKey(1), 7, call_number));
  EXPECT_TRUE(calls.IsCurrent(MakeKey(1), 8, call_number));
  EXPECT_TRUE(calls.IsCurrent(MakeKey(2), 7, call_number));
}

TEST(CallTrackerTest, TombstoneOutlastsSweepsWhileAnOlderCallIsInFlight) {
  CallTracker calls;
  const uint64_t slow_call = calls.StartCall();
  for (uint64_t inode = 1; inode < 1000; ++inode) {
    calls.RecordChange(MakeKey(inode));
    calls.FinishCall(calls.StartCall());
  }
  EXPECT_FALSE(calls.IsCurrent(MakeKey(1), 5, slow_call));
  EXPECT_TRUE(calls.IsCurrent(MakeKey(1), 5, calls.StartCall()));
}

}  // namespace
}  // namespace epochfs
