#include "client_fixture.h"

namespace epochfs {
namespace {

class FileLocksTest : public ClientTest {
 protected:
  FileHandle OpenLockFile(Client& client) {
    return simulator_.Run(OpenFileHandle(client, "file", O_CREAT | O_RDONLY)).value();
  }
  // Cancels the request at its first suspension.
  void StartAndCancelRequest(FileHandle file, const pb::FileLock& lock) {
    TaskScope scope;
    scope.Spawn([&]() -> Task<> { std::ignore = co_await first_.SetLock(file, lock); });
  }
  bool IsLockedByFirstClient() {
    return simulator_.Run(second_.TestLock(second_file_, lock_)).value().has_value();
  }

  const pb::FileLock lock_ = MakeWholeFileLock(pb::FileLock::EXCLUSIVE, 1, /*is_flock=*/false);
  const pb::FileLock unlock_ = MakeWholeFileLock(pb::FileLock::UNLOCK, 1, /*is_flock=*/false);
  const FileHandle first_file_ = OpenLockFile(first_);
  const FileHandle second_file_ = OpenLockFile(second_);
};

TEST_F(FileLocksTest, LastQueuedRequestOrCloseDecidesForEverySequenceOfCancelledRequests) {
  constexpr int kRequestCount = 4;
  for (int lock_mask = 0; lock_mask < 1 << kRequestCount; ++lock_mask) {
    for (const bool should_close : {false, true}) {
      const FileHandle file = OpenLockFile(first_);
      bool is_locked = false;
      simulator_.Run([&]() -> Task<> {
        for (int index = 0; index < kRequestCount; ++index) {
          is_locked = (lock_mask >> index & 1) != 0;
          StartAndCancelRequest(file, is_locked ? lock_ : unlock_);
        }
        if (should_close) EXPECT_OK(first_.Close(file));
        co_return;
      });
      simulator_.RunFor(1s);  // The queue drains.
      EXPECT_EQ(IsLockedByFirstClient(), is_locked && !should_close) << "lock_mask=" << lock_mask;
      if (!should_close) EXPECT_OK(first_.Close(file));
    }
  }
}

TEST_F(FileLocksTest, LateCloseKeepsALockThatTheOwnerSetThroughAnotherFile) {
  ASSERT_OK(simulator_.Run(first_.SetLock(first_file_, lock_)));
  ASSERT_OK(simulator_.Run(first_.SetLock(OpenLockFile(first_), lock_)));
  ASSERT_OK(first_.Close(first_file_));
  EXPECT_TRUE(IsLockedByFirstClient());
}

TEST_F(FileLocksTest, HolderReadsAQueuedCloseBeforeItConfirms) {
  ASSERT_OK(simulator_.Run(first_.SetLock(first_file_, lock_)));
  first_.SetRequestQueueProbe([] { return true; });
  EXPECT_TRUE(IsLockedByFirstClient());
  first_.SetRequestQueueProbe([this, queued_count = 10]() mutable {
    if (--queued_count == 0) EXPECT_OK(first_.Close(first_file_));
    return queued_count > 0;
  });
  EXPECT_FALSE(IsLockedByFirstClient());
}

TEST_F(FileLocksTest, HolderAwaitsAReleaseThatAStarvedThreadHasYetToRead) {
  ASSERT_OK(simulator_.Run(first_.SetLock(first_file_, lock_)));
  bool is_release_queued = true;
  first_.SetRequestQueueProbe([&] { return is_release_queued; });
  first_.SetRequestQueueBarrier([&]() -> Task<> {
    co_await simulator_.driver().Sleep(1s);
    if (std::exchange(is_release_queued, false)) EXPECT_OK(first_.Close(first_file_));
  });
  EXPECT_FALSE(IsLockedByFirstClient());
}

TEST_F(FileLocksTest, CloseDuringAPartitionIsNotReportedAsAConflict) {
  ASSERT_OK(simulator_.Run(first_.SetLock(first_file_, lock_)));
  for (const SimulatedProcess* server : cluster_.metadata_servers())
    simulator_.network().Block(cluster_.GetClientProcess(first_), *server);
  ASSERT_OK(first_.Close(first_file_));
  EXPECT_FALSE(IsLockedByFirstClient());
}

}  // namespace
}  // namespace epochfs
