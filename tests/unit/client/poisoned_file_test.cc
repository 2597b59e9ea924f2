// A file whose exclusive lock holder was evicted with its pages fails until all have closed it.
#include "evicted_lock_fixture.h"

namespace epochfs {
namespace {

class PoisonedFileTest : public EvictedLockFixture {
 protected:
  PoisonedFileTest() {
    for (Client* client : {&holder_, &other_})
      client->SetPageReleaseHandler([](InodeId) -> Task<> { co_return; });
  }

  FileHandle LockAndMap(pb::FileLock::Type type = kExclusive) {
    const FileHandle file = OpenAndLock(holder_, MakeLock(type, 0, 1));
    EXPECT_OK(RunTask(holder_.AcquirePageGrant(file)));
    return file;
  }
  Result<std::string> ReadAsNewcomer() { return RunTask(ReadFile(newcomer_, GetLockPath())); }

  Client& newcomer_ = cluster_.AddClient();
};

TEST_F(PoisonedFileTest, EveryUseFailsUntilTheEarlierHandlesAreClosed) {
  const FileHandle other_file = OpenAndLock(other_, MakeLock(kShared, 5, 6));
  const FileHandle idle_file = RunTask(OpenFileHandle(other_, GetLockPath(), O_RDONLY)).value();
  LockAndMap();
  simulator_.network().Isolate(holder_process_);
  // These wait for the eviction.
  const auto page_grant = StartTask(other_.AcquirePageGrant(other_file));
  const auto read = StartTask(ReadFile(other_, idle_file));
  EXPECT_ERROR(ReadAsNewcomer(), ErrorCode::kIo);
  EXPECT_ERROR(WaitForResult(page_grant), ErrorCode::kIo);
  EXPECT_ERROR(WaitForResult(read), ErrorCode::kIo);

  EXPECT_OK(RunTask(StatPath(newcomer_, GetLockPath())));  // A grant would permit a local open.
  EXPECT_ERROR(RunTask(OpenFileHandle(newcomer_, GetLockPath(), O_RDONLY)), ErrorCode::kIo);
  EXPECT_ERROR(RunTask(OpenFileHandle(other_, GetLockPath(), O_RDONLY)), ErrorCode::kIo);
  EXPECT_ERROR(RunTask(other_.Write(other_file, 0, Bytes::Copy("x"))), ErrorCode::kIo);
  EXPECT_ERROR(SetLock(other_, other_file, MakeLock(kShared)), ErrorCode::kIo);
  EXPECT_OK(SetLock(other_, other_file, MakeLock(kUnlock)));
  ASSERT_OK(other_.Close(other_file));
  EXPECT_ERROR(ReadAsNewcomer(), ErrorCode::kIo);
  ASSERT_OK(other_.Close(idle_file));
  EXPECT_EQ(RunTask(ReadFile(other_, GetLockPath())), "content");
  EXPECT_EQ(ReadAsNewcomer(), "content");
}

TEST_F(PoisonedFileTest, NeedsBothAnExclusiveLockAndAPageGrant) {
  const FileHandle other_file = OpenLockFile(other_);
  for (const bool has_page_grant : {false, true}) {
    const FileHandle file =
        has_page_grant ? LockAndMap(kShared) : OpenAndLock(holder_, MakeLock(kExclusive));
    ASSERT_OK(RunTask(holder_.Write(file, 0, Bytes::Copy("C"))));
    EvictIsolatedHolder();
    EXPECT_EQ(RunTask(ReadFile(other_, other_file)), "Content");
    WaitForRejoin();
    EXPECT_OK(SetLock(holder_, file, MakeLock(kUnlock)));
    ASSERT_OK(holder_.Close(file));
  }
}

// To a new opener, a lock shows that the content is in use and needs no recovery.
TEST_F(PoisonedFileTest, ReclaimedLockCountsAsAnEarlierHandle) {
  const FileHandle file = LockAndMap();
  Blocklist(holder_);
  WaitForRejoin();
  EXPECT_OK(WriteAsHolder());
  EXPECT_ERROR(ReadAsNewcomer(), ErrorCode::kIo);
  EXPECT_ERROR(SetLock(holder_, file, MakeLock(kUnlock)), ErrorCode::kIo);
  EXPECT_EQ(ReadAsNewcomer(), "content");
}

TEST_F(PoisonedFileTest, FirstOpenEndsTheExpiredLocks) {
  LockAndMap();
  EvictIsolatedHolder();
  EXPECT_EQ(ReadAsNewcomer(), "content");
  WaitForRejoin();
  EXPECT_ERROR(WriteAsHolder(), ErrorCode::kIo);
}

TEST_F(PoisonedFileTest, OpenWaitsForTheEvictionOfADeadUser) {
  OpenLockFile(other_);
  LockAndMap();
  EvictIsolatedHolder();
  cluster_.CrashClient(other_);
  EXPECT_EQ(ReadAsNewcomer(), "content");
}

TEST_F(PoisonedFileTest, FailoverAtEachStepKeepsThePoison) {
  for (const std::string step :
       {"eviction.started", "eviction.file_poisoned", "eviction.stream_recovered",
        "eviction.locks_expired", "eviction.completed"}) {
    SCOPED_TRACE(step);
    const FileHandle other_file = OpenLockFile(other_);
    const FileHandle file = LockAndMap();
    SimulatedProcess& server = GetServer(0);
    server.CrashAtTracePoint(step);
    simulator_.network().Isolate(holder_process_);
    Blocklist(holder_);
    ASSERT_TRUE(simulator_.RunUntil([&] { return !server.is_running(); }));
    // The newcomer reaches the next server before the earlier handle's client does.
    simulator_.network().Isolate(cluster_.GetClientProcess(other_));
    const auto read = StartTask(ReadFile(newcomer_, GetLockPath()));
    simulator_.RunFor(5s);
    simulator_.network().Heal(cluster_.GetClientProcess(other_));
    EXPECT_ERROR(WaitForResult(read), ErrorCode::kIo);
    EXPECT_ERROR(RunTask(ReadFile(other_, other_file)), ErrorCode::kIo);

    ASSERT_OK(other_.Close(other_file));
    EXPECT_EQ(ReadAsNewcomer(), "content");
    server.Restart();
    WaitForRejoin();
    ASSERT_OK(holder_.Close(file));
    simulator_.RunFor(15s);
  }
}

TEST_F(PoisonedFileTest, FullPoolPreventsNoStep) {
  const FileHandle other_file = OpenLockFile(other_);
  const FileHandle file = LockAndMap();
  pb::SetPoolQuotaRequest request;
  request.set_pool_id(ToInteger(PoolId::kData));
  request.set_quota_bytes(1);
  ASSERT_OK(RunTask(cluster_.client().Call(kSetPoolQuota, request)));
  ASSERT_TRUE(simulator_.RunUntil([&] { return cluster_.map().pool(PoolId::kData).is_full(); }));
  Blocklist(holder_);
  WaitForRejoin();
  EXPECT_EQ(RunTask(ReadFile(holder_, GetDataPath())), "content");  // The lock was reclaimed.
  EXPECT_ERROR(RunTask(ReadFile(other_, other_file)), ErrorCode::kIo);
  ASSERT_OK(other_.Close(other_file));
  ASSERT_OK(holder_.Close(file));
  EXPECT_EQ(ReadAsNewcomer(), "content");
}

}  // namespace
}  // namespace epochfs
