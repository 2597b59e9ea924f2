// The list of snapshots: names, retries, schedules, the feed and rollbacks.
#include <absl/time/civil_time.h>
#include <absl/time/time.h>
#include <gmock/gmock.h>

#include "metadata/snapshots/snapshot_schedule.h"
#include "unit/snapshots/snapshot_fixture.h"

namespace epochfs {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class AuthorityTest : public testing::Test, public SnapshotFixture {
 protected:
  void RestartAuthority() { cluster().GetActiveServer(kSnapshotAuthorityShard).Restart(); }
};

TEST_F(AuthorityTest, RefusesInvalidAndDuplicateNames) {
  for (const char* name : {"", ".", "..", "a/b", "line\nbreak"})
    EXPECT_ERROR(RunTask(admin().CreateSnapshot(name)), ErrorCode::kInvalidArgument) << name;
  EXPECT_ERROR(RunTask(admin().CreateSnapshot(std::string(256, 'x'))), ErrorCode::kNameTooLong);
  const auto first = StartTask(admin().CreateSnapshot("name"));
  const auto second = StartTask(admin().CreateSnapshot("name"));
  EXPECT_NE(WaitForResult(first).has_value(), WaitForResult(second).has_value());
  EXPECT_ERROR(RunTask(admin().CreateSnapshot("name")), ErrorCode::kAlreadyExists);
  EXPECT_ERROR(RunTask(admin().DeleteSnapshot("other")), ErrorCode::kNotFound);
  EXPECT_EQ(ListSnapshots().size(), 1);
}

TEST_F(AuthorityTest, RetriesAreIdempotentAcrossAFailover) {
  pb::CreateSnapshotRequest creation;
  creation.set_name("s");
  creation.set_request_token(1);
  ASSERT_OK_AND_ASSIGN(const auto created, RunTask(admin().Call(kCreateSnapshot, creation)));
  RestartAuthority();
  ASSERT_OK_AND_ASSIGN(const auto retried, RunTask(admin().Call(kCreateSnapshot, creation)));
  EXPECT_EQ(retried.snapshot().id(), created.snapshot().id());

  pb::DeleteSnapshotRequest deletion;
  deletion.set_name("s");
  deletion.set_request_token(2);
  ASSERT_OK(RunTask(admin().Call(kDeleteSnapshot, deletion)));
  CreateSnapshot("s");
  RestartAuthority();
  ASSERT_OK(RunTask(admin().Call(kDeleteSnapshot, deletion)));
  EXPECT_EQ(ListSnapshots()["s"].state(), pb::Snapshot::COMPLETE);
}

TEST_F(AuthorityTest, FeedHasTheCutOfEachShardAtItsInstant) {
  const std::string directory = FindDirectoryOnShard(1);
  ExpectSuccess({MakeFile(directory + "/before")});
  CreateSnapshot("s");
  ExpectSuccess({MakeFile(directory + "/after")});
  DeleteSnapshot("s");
  std::array<std::vector<std::string>, 2> events;
  const ShardFeeds feeds = ReadFeeds();
  for (size_t shard_index = 0; shard_index < events.size(); ++shard_index) {
    for (const pb::FeedRecord& record : feeds[shard_index]) {
      if (record.type() == pb::FeedRecord::CREATE) events[shard_index].push_back(record.name());
      if (record.type() != pb::FeedRecord::SNAPSHOT) continue;
      events[shard_index].push_back(pb::FeedRecord::SnapshotEvent_Name(record.snapshot_event()));
      EXPECT_EQ(record.snapshot_name(), "s");
    }
  }
  EXPECT_THAT(events[0], ElementsAre("CUT", "COMPLETE", "DELETED"));
  EXPECT_THAT(events[1], ElementsAre("before", "CUT", "after"));
  ExpectConsistency(feeds);
}

TEST_F(AuthorityTest, ShardThatHasLostItsCutNeverShowsLiveRows) {
  const std::string directory = FindDirectoryOnShard(1);
  const std::string path = directory + "/file";
  WriteContent(path, "old");
  CreateSnapshot("s");
  WriteContent(path, "new");
  ASSERT_OK(RunTask(DeleteCut(1, ListSnapshots()["s"].id())));  // Has the effect of a rollback.
  for (const std::string& old_path : {"/.snapshots/s" + path, directory + "/.snapshots/s/file"})
    EXPECT_EQ(ToErrno(RunTask(ReadFile(reader(), old_path)).error().code), EIO) << old_path;
  EXPECT_THAT(ListProblemCodes(), ElementsAre("snapshot_damaged"));
  EXPECT_EQ(ListSnapshots()["s"].state(), pb::Snapshot::DAMAGED);
  ExpectAllSpaceReturns();
  EXPECT_THAT(ListProblemCodes(), IsEmpty());
}

TEST_F(AuthorityTest, CutsWithoutARecordAreListedAsDamagedAndKept) {
  WriteContent("/a/file", "data");
  CreateSnapshot(kManualName);
  for (const auto round : {&SnapshotFixture::SynchronizeWriters, &SnapshotFixture::FreezeShard,
                           &SnapshotFixture::CutShard}) {
    RunRound(round);
  }
  ExpectSuccess({UnlinkPath("/a/file")});
  simulator().RunFor(2min);
  EXPECT_THAT(ListProblemCodes(), Contains("snapshot_damaged"));
  EXPECT_EQ(ReadContent(fmt::format("/.snapshots/damaged-{}/a/file", kManualSnapshotId)), "data");
  EXPECT_EQ(ListSnapshots()[kManualName].state(), pb::Snapshot::COMPLETE);
  ExpectAllSpaceReturns();
}

TEST_F(AuthorityTest, ScheduleKeepsItsNewestSnapshotsAcrossFailovers) {
  CreateSnapshot("manual");
  ASSERT_OK(RunTask(admin().SetSchedule("rules { interval: 'minutely' retention_count: 3 }")));
  for (int index = 0; index < 15; ++index) {
    simulator().RunFor(20s);
    RestartAuthority();
  }
  RunUntilTracePoint("snapshot.completed");
  simulator().RunFor(10s);
  const int64_t time_ns = simulator().driver().GetWallTimeNs();
  const auto make_name = [&](Duration age) {
    return testing::Key(MakeScheduledName("minutely", time_ns - age.count()));
  };
  EXPECT_THAT(ListSnapshots(), ElementsAre(testing::Key("manual"), make_name(2min), make_name(1min),
                                           make_name(0min)));

  DeleteSnapshot(MakeScheduledName("minutely", time_ns));
  RestartAuthority();
  simulator().RunFor(20s);
  EXPECT_EQ(ListSnapshots().size(), 3);  // A period has one snapshot, even if that is deleted.
  ASSERT_OK(RunTask(admin().SetSchedule("")));
  simulator().RunFor(3min);
  EXPECT_EQ(ListSnapshots().size(), 3);
}

TEST_F(AuthorityTest, RefusesInvalidSchedules) {
  const std::string rule = "rules { interval: 'daily' retention_count: 1 }";
  for (const std::string& text : std::vector<std::string>{
           "rules { interval: 'yearly' retention_count: 1 }", "rules { interval: 'daily' }",
           rule + rule, "rules { interval: 'hourly' retention_count: 4294967295 }" + rule}) {
    EXPECT_ERROR(RunTask(admin().SetSchedule(text)), ErrorCode::kInvalidArgument) << text;
  }
}

TEST(SnapshotScheduleTest, NamesHaveThePeriodInUtc) {
  const int64_t time_ns = absl::ToUnixNanos(
      absl::FromCivil(absl::CivilSecond(2027, 1, 3, 23, 5, 59), absl::UTCTimeZone()));
  EXPECT_EQ(MakeScheduledName("minutely", time_ns), "minutely-2027-01-03T2305");
  EXPECT_EQ(MakeScheduledName("hourly", time_ns), "hourly-2027-01-03T23");
  EXPECT_EQ(MakeScheduledName("daily", time_ns), "daily-2027-01-03");
  EXPECT_EQ(MakeScheduledName("weekly", time_ns), "weekly-2026-W53");
  EXPECT_EQ(MakeScheduledName("monthly", time_ns), "monthly-2027-01");
}

TEST(SnapshotLimitTest, AllSlotsWorkWithASmallCacheAndTheScheduleReportsTheLimit) {
  SnapshotFixture fixture({.shard_count = 1, .metadata = {.memory_budget_bytes = 1 * kMiB}});
  std::set<uint32_t> slots;
  for (uint32_t index = 0; index < kMaxSnapshotCount; ++index) {
    fixture.WriteContent("/a/file", std::to_string(index));
    ASSERT_OK_AND_ASSIGN(const auto snapshot,
                         fixture.RunTask(fixture.admin().CreateSnapshot(std::to_string(index))));
    slots.insert(snapshot.slot());
  }
  EXPECT_EQ(slots.size(), kMaxSnapshotCount);
  EXPECT_EQ(*slots.rbegin(), kMaxSnapshotCount);
  EXPECT_ERROR(fixture.RunTask(fixture.admin().CreateSnapshot("excess")), ErrorCode::kNoSpace);
  for (const std::string name : {"0", "1000", "2046"})
    EXPECT_EQ(fixture.ReadContent("/.snapshots/" + name + "/a/file"), name);
  ASSERT_OK(fixture.RunTask(
      fixture.admin().SetSchedule("rules { interval: 'daily' retention_count: 1 }")));
  EXPECT_THAT(fixture.ListProblemCodes(), Contains("snapshot_failed"));
  ASSERT_OK(fixture.RunTask(fixture.admin().SetSchedule("")));
  fixture.ExpectAllSpaceReturns();
}

TEST(SnapshotLevelTest, NeedsFeatureLevel2) {
  SnapshotFixture fixture({.map = {.feature_level = FeatureLevel::kLevel1}});
  EXPECT_ERROR(fixture.RunTask(fixture.admin().CreateSnapshot("s")), ErrorCode::kUnsupported);
  EXPECT_ERROR(fixture.RunTask(fixture.admin().SetSchedule("")), ErrorCode::kUnsupported);
  EXPECT_EQ(fixture.Execute(SetAttributes("/a", "is_excluded_from_snapshots: true")), EOPNOTSUPP);
  EXPECT_THAT(fixture.ListSnapshots(), IsEmpty());
}

}  // namespace
}  // namespace epochfs
