// After an eviction, each lock is either reclaimed, or it fences its client.
#include "evicted_lock_fixture.h"
#include "metadata/locks/lock_table.h"

namespace epochfs {
namespace {

using LockReclaimTest = EvictedLockFixture;

TEST_F(LockReclaimTest, UncontendedLockLastsUntilItsOldHandleIsUnlockedOrClosed) {
  for (const bool should_close : {false, true}) {
    const FileHandle file = OpenAndLock(holder_, MakeLock(kExclusive));
    EvictIsolatedHolder();
    WaitForRejoin();
    ASSERT_OK(WriteAsHolder());
    EXPECT_ERROR(RunTask(ReadFile(holder_, file)), ErrorCode::kIo);
    EXPECT_ERROR(SetLock(holder_, file, MakeLock(kShared)), ErrorCode::kIo);
    simulator_.RunFor(5min);  // A session without a lock would be closed as idle.
    EXPECT_FALSE(TryLockAndUnlock(MakeLock(kShared)));

    ASSERT_OK(should_close ? holder_.Close(file) : SetLock(holder_, file, MakeLock(kUnlock)));
    simulator_.RunFor(1s);
    EXPECT_TRUE(TryLockAndUnlock(MakeLock(kExclusive)));
  }
}

TEST_F(LockReclaimTest, LockThatAnotherClientTookAndReleasedFencesUntilItsUnlockOrClose) {
  for (const bool should_close : {false, true}) {
    const FileHandle file = OpenAndLock(holder_, MakeLock(kExclusive));
    EvictIsolatedHolder();
    ASSERT_TRUE(TryLockAndUnlock(MakeLock(kShared)));
    WaitForRejoin();
    EXPECT_ERROR(WriteAsHolder(), ErrorCode::kIo);
    EXPECT_ERROR(RunTask(ReadFile(holder_, GetDataPath())), ErrorCode::kIo);
    EXPECT_ERROR(RunTask(UnlinkPath(holder_, GetDataPath())), ErrorCode::kIo);
    EXPECT_ERROR(RunTask(RenamePath(holder_, GetDataPath(), "/renamed")), ErrorCode::kIo);
    EXPECT_OK(RunTask(StatPath(holder_, GetDataPath())));
    simulator_.RunFor(1s);
    const auto directory = RunTask(MakeDirectory(holder_, "/new"));
    ASSERT_FALSE(directory);
    EXPECT_TRUE(directory.error().message.contains(
        fmt::format("pid={} on path={:?}", kProcessId, GetLockPath())))
        << directory.error().message;

    if (should_close) {
      ASSERT_OK(holder_.Close(file));
    } else {
      EXPECT_ERROR(SetLock(holder_, file, MakeLock(kUnlock)), ErrorCode::kIo);
    }
    EXPECT_OK(WriteAsHolder());
  }
}

TEST_F(LockReclaimTest, MutationBeforeTheDecisionWaitsForIt) {
  OpenAndLock(holder_, MakeLock(kExclusive));
  EvictIsolatedHolder();
  ASSERT_TRUE(TryLockAndUnlock(MakeLock(kExclusive)));
  WaitForRejoin();
  simulator_.network().Partition(holder_process_, GetServer(0));
  for (const SimulatedProcess* relay : cluster_.metadata_servers()) {
    if (relay != &GetServer(0)) simulator_.network().Partition(*relay, GetServer(0));
  }
  const InodeId directory{RunTask(StatPath(other_, GetDirectory(1))).value().inode()};
  const auto unlink = StartTask(holder_.Unlink(GetSuperuser(), directory, "data"));
  simulator_.RunFor(5s);
  EXPECT_FALSE(unlink->has_value());
  simulator_.network().Heal();
  EXPECT_ERROR(WaitForResult(unlink), ErrorCode::kIo);
  EXPECT_EQ(RunTask(ReadFile(other_, GetDataPath())), "content");
}

TEST_F(LockReclaimTest, OnlyAConflictingRequestEndsAnExpiredLock) {
  struct Case {
    pb::FileLock held;
    pb::FileLock requested;
    bool is_conflicting;
  };
  const pb::FileLock flock = MakeWholeFileLock(kExclusive, /*owner=*/1, /*is_flock=*/true);
  for (const Case& test : {Case{MakeLock(kShared), MakeLock(kShared), false},
                           Case{MakeLock(kShared), MakeLock(kExclusive, 5, 6), true},
                           Case{MakeLock(kExclusive, 0, 5), MakeLock(kExclusive, 5, 9), false},
                           Case{MakeLock(kExclusive, 0, 5), MakeLock(kShared, 4, 9), true},
                           Case{flock, MakeLock(kExclusive), false}, Case{flock, flock, true}}) {
    // A test reports that no lock exists, and its caller may act on that.
    for (const bool is_test_only : {false, true}) {
      const FileHandle file = OpenAndLock(holder_, test.held);
      EvictIsolatedHolder();
      const FileHandle other_file = OpenLockFile(other_);
      if (is_test_only) {
        EXPECT_FALSE(RunTask(other_.TestLock(other_file, test.requested)).value().has_value());
      } else {
        ASSERT_OK(SetLock(other_, other_file, test.requested));
      }
      WaitForRejoin();
      EXPECT_EQ(WriteAsHolder().has_value(), !test.is_conflicting)
          << test.held.ShortDebugString() << "; " << test.requested.ShortDebugString();
      ASSERT_OK(holder_.Close(file));
      ASSERT_OK(other_.Close(other_file));
      simulator_.RunFor(1s);
    }
  }
}

TEST_F(LockReclaimTest, RefusedRequestKeepsAnExpiredLock) {
  OpenAndLock(holder_, MakeLock(kShared));
  OpenAndLock(cluster_.AddClient(), MakeLock(kShared));
  EvictIsolatedHolder();
  ASSERT_FALSE(TryLockAndUnlock(MakeLock(kExclusive)));
  WaitForRejoin();
  EXPECT_OK(WriteAsHolder());
}

TEST_F(LockReclaimTest, FenceLastsUntilEveryRangeOfEveryLostLockIsReleased) {
  const FileHandle kept_file = OpenAndLock(holder_, MakeLock(kExclusive), /*shard_index=*/0);
  const FileHandle lost_file = OpenAndLock(holder_, MakeLock(kExclusive, 0, 9), /*shard_index=*/1);
  EvictIsolatedHolder();
  ASSERT_TRUE(TryLockAndUnlock(MakeLock(kExclusive, 0, 1), /*shard_index=*/1));
  WaitForRejoin();
  EXPECT_ERROR(SetLock(holder_, lost_file, MakeLock(kUnlock, 0, 5)), ErrorCode::kIo);
  EXPECT_ERROR(WriteAsHolder(), ErrorCode::kIo);
  Blocklist(holder_);
  WaitForRejoin();
  EXPECT_ERROR(WriteAsHolder(), ErrorCode::kIo);
  EXPECT_ERROR(SetLock(holder_, lost_file, MakeLock(kUnlock, 5, 9)), ErrorCode::kIo);
  EXPECT_OK(WriteAsHolder());

  EXPECT_OK(SetLock(holder_, kept_file, MakeLock(kUnlock, 0, 5)));
  EXPECT_TRUE(TryLockAndUnlock(MakeLock(kExclusive, 0, 5)));
  EXPECT_FALSE(TryLockAndUnlock(MakeLock(kExclusive, 5, 6)));
}

TEST_F(LockReclaimTest, RequestWhoseResponseWasLostIsNeitherReclaimedNorLost) {
  const FileHandle file = OpenAndLock(holder_, MakeLock(kShared, 0, 9));
  const pb::FileLock upgrade = MakeLock(kExclusive, 5, 20);
  simulator_.network().Block(GetServer(0), holder_process_);
  const auto result = StartTask(holder_.SetLock(file, upgrade));
  simulator_.RunFor(100ms);
  ASSERT_FALSE(TryLockAndUnlock(MakeLock(kShared, 15, 16)));
  Blocklist(holder_);
  EXPECT_ERROR(WaitForResult(result), ErrorCode::kIo);
  simulator_.network().Heal();

  EXPECT_OK(WriteAsHolder());
  EXPECT_TRUE(TryLockAndUnlock(MakeLock(kShared)));
  EXPECT_TRUE(TryLockAndUnlock(MakeLock(kExclusive, 9, 20)));
  EXPECT_FALSE(TryLockAndUnlock(MakeLock(kExclusive, 5, 6)));
}

TEST_F(LockReclaimTest, UnlockThatAnEvictionInterruptsIsNotUndone) {
  const FileHandle file = OpenAndLock(holder_, MakeLock(kExclusive));
  const pb::FileLock unlock = MakeLock(kUnlock);
  simulator_.network().Isolate(holder_process_);
  const auto result = StartTask(holder_.SetLock(file, unlock));
  EvictIsolatedHolder();
  WaitForRejoin();
  EXPECT_ERROR(WaitForResult(result), ErrorCode::kIo);
  EXPECT_OK(WriteAsHolder());
  EXPECT_TRUE(TryLockAndUnlock(MakeLock(kExclusive)));
}

TEST_F(LockReclaimTest, CloseDoesNotEndTheFenceBeforeAKilledCallersMutation) {
  const FileHandle file = OpenAndLock(holder_, MakeLock(kExclusive));
  PendingOperations::Guard mutation = holder_.RecordAbandonedMutation();
  ASSERT_OK(holder_.Close(file));
  EvictIsolatedHolder();
  ASSERT_TRUE(TryLockAndUnlock(MakeLock(kExclusive)));
  WaitForRejoin();
  EXPECT_ERROR(WriteAsHolder(), ErrorCode::kIo);
  mutation.reset();
  simulator_.RunFor(1s);
  EXPECT_OK(WriteAsHolder());
}

TEST_F(LockReclaimTest, SecondEvictionDuringTheReclaimKeepsTheLock) {
  OpenAndLock(holder_, MakeLock(kExclusive));
  for (const bool is_reclaim_applied : {false, true}) {
    EvictIsolatedHolder();
    WaitForRejoin();
    const uint64_t reclaim_count = simulator_.GetTracePointCount("lock.reclaimed");
    if (is_reclaim_applied) {
      ASSERT_TRUE(simulator_.RunUntil(
          [&] { return simulator_.GetTracePointCount("lock.reclaimed") > reclaim_count; }));
    }
    EvictIsolatedHolder();
    ASSERT_EQ(simulator_.GetTracePointCount("lock.reclaimed") > reclaim_count, is_reclaim_applied);
    WaitForRejoin();
    EXPECT_OK(WriteAsHolder());
    EXPECT_FALSE(TryLockAndUnlock(MakeLock(kShared)));
  }
}

TEST_F(LockReclaimTest, FailoverAtEachStepKeepsTheLock) {
  OpenAndLock(holder_, MakeLock(kExclusive));
  for (const std::string step :
       {"eviction.started", "eviction.locks_expired", "eviction.completed", "lock.reclaimed"}) {
    SimulatedProcess& server = GetServer(0);
    server.CrashAtTracePoint(step);
    Blocklist(holder_);
    WaitForRejoin();
    EXPECT_OK(WriteAsHolder()) << step;
    EXPECT_FALSE(server.is_running()) << step;
    EXPECT_FALSE(TryLockAndUnlock(MakeLock(kShared))) << step;
    server.Restart();
    simulator_.RunFor(15s);
  }
}

TEST_F(LockReclaimTest, FailoverDoesNotRestoreAnExpiredLockThatWasTaken) {
  OpenAndLock(holder_, MakeLock(kExclusive));
  EvictIsolatedHolder();
  ASSERT_TRUE(TryLockAndUnlock(MakeLock(kExclusive)));
  GetServer(0).Restart();
  WaitForRejoin();
  EXPECT_ERROR(WriteAsHolder(), ErrorCode::kIo);
}

TEST_F(LockReclaimTest, LockOnAnUnlinkedFileIsReclaimed) {
  OpenAndLock(holder_, MakeLock(kExclusive));
  ASSERT_OK(RunTask(UnlinkPath(other_, GetLockPath())));
  EvictIsolatedHolder();
  WaitForRejoin();
  EXPECT_OK(WriteAsHolder());
}

TEST_F(LockReclaimTest, ExpiredLockIsDeletedAtItsMaximumAge) {
  OpenAndLock(holder_, MakeLock(kExclusive));
  EvictIsolatedHolder();
  GetServer(0).Restart();
  simulator_.RunFor(15s);
  GetServer(0).SetWallClockSkew(kMaxExpiredLockAge);
  simulator_.RunFor(2min);
  WaitForRejoin();
  EXPECT_ERROR(WriteAsHolder(), ErrorCode::kIo);
}

TEST_F(LockReclaimTest, RecordGuardLastsWhileTheOwnerReliesOnALock) {
  const auto guard = std::make_shared<int>();
  const auto is_recorded = [&] { return guard.use_count() > 1; };
  holder_.SetLockRecorder([&](InodeId) -> Result<std::shared_ptr<void>> { return guard; });
  const FileHandle other_file = OpenAndLock(other_, MakeLock(kExclusive, 0, 1));
  const FileHandle file = OpenLockFile(holder_);
  EXPECT_ERROR(SetLock(holder_, file, MakeLock(kShared)), ErrorCode::kWouldBlock);
  EXPECT_FALSE(is_recorded());

  ASSERT_OK(SetLock(holder_, file, MakeLock(kExclusive, 1, 3)));
  EXPECT_ERROR(SetLock(holder_, file, MakeLock(kShared)), ErrorCode::kWouldBlock);
  ASSERT_OK(SetLock(holder_, file, MakeLock(kUnlock, 1, 2)));
  EXPECT_TRUE(is_recorded());
  ASSERT_OK(SetLock(holder_, file, MakeLock(kUnlock, 2, 3)));
  EXPECT_FALSE(is_recorded());

  ASSERT_OK(SetLock(holder_, file, MakeLock(kExclusive, 1, 3)));
  EvictIsolatedHolder();
  ASSERT_OK(SetLock(other_, other_file, MakeLock(kExclusive)));
  WaitForRejoin();
  EXPECT_ERROR(WriteAsHolder(), ErrorCode::kIo);
  EXPECT_TRUE(is_recorded());
  ASSERT_OK(holder_.Close(file));
  simulator_.RunFor(1s);
  EXPECT_FALSE(is_recorded());
}

TEST_F(LockReclaimTest, LockThatCannotBeRecordedIsNotRequested) {
  holder_.SetLockRecorder([](InodeId) -> Result<std::shared_ptr<void>> {
    return MakeError(ErrorCode::kIo, "the record is full");
  });
  EXPECT_ERROR(SetLock(holder_, OpenLockFile(holder_), MakeLock(kExclusive)), ErrorCode::kIo);
  EXPECT_TRUE(TryLockAndUnlock(MakeLock(kExclusive)));
}

TEST_F(LockReclaimTest, DelayedMutationOnAnotherShardCannotFollowTheEndOfTheLock) {
  SimulatedProcess& data_server = GetServer(1);
  ASSERT_NE(&data_server, &GetServer(0));
  OpenAndLock(holder_, MakeLock(kExclusive));
  Client& reader = cluster_.AddClient();
  ASSERT_OK(RunTask(ReadFile(reader, GetDataPath())));
  const InodeId data_id{RunTask(StatPath(holder_, GetDataPath())).value().inode()};
  const FileHandle other_file = OpenLockFile(other_);
  pb::AttributeChanges changes;
  changes.set_size(0);
  cluster_.GetClientProcess(reader).Pause();  // The truncation waits for its grant.
  const auto truncation = StartTask(holder_.SetAttributes(GetSuperuser(), data_id, changes));
  simulator_.RunFor(10ms);
  simulator_.network().Block(holder_process_, data_server);
  for (const SimulatedProcess* map_server : cluster_.processes())
    simulator_.network().Block(*map_server, data_server);
  Blocklist(holder_);

  const pb::FileLock lock = MakeLock(kExclusive);
  ASSERT_OK(RunTask(other_.WaitForLock(other_file, lock)));
  ASSERT_OK(SetLock(other_, other_file, lock));
  cluster_.GetClientProcess(reader).Resume();
  EXPECT_ERROR(WaitForResult(truncation), ErrorCode::kIo);
  simulator_.RunFor(15s);
  EXPECT_EQ(RunTask(ReadFile(other_, GetDataPath())), "content");
}

class LockFenceAtLevel1Test : public EvictedLockFixture {
 protected:
  LockFenceAtLevel1Test() : EvictedLockFixture(FeatureLevel::kLevel1) {}
};

TEST_F(LockFenceAtLevel1Test, UncontendedLockFencesItsClient) {
  const FileHandle file = OpenAndLock(holder_, MakeLock(kExclusive));
  Blocklist(holder_);
  WaitForRejoin();
  EXPECT_ERROR(WriteAsHolder(), ErrorCode::kIo);
  EXPECT_TRUE(TryLockAndUnlock(MakeLock(kExclusive)));
  ASSERT_OK(holder_.Close(file));
  EXPECT_OK(WriteAsHolder());
}

}  // namespace
}  // namespace epochfs
