#include "fuse/caller/io_uring_tracker.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>

namespace epochfs::fuse {
namespace {

constexpr FileHandle kFile{1};
constexpr pid_t kThreadId = 100;
constexpr uint32_t kScheduleEvents = POLLPRI | POLLERR;
constexpr uint32_t kWakeupEvents = kScheduleEvents | POLLHUP | POLLNVAL | POLLRDHUP;
constexpr Transfer kRead{.file = kFile};
constexpr Transfer kDirectWrite{.file = kFile, .open_flags = O_DIRECT, .is_write = true};

TEST(IoUringTrackerTest, InspectsEveryDirectTransferIfTheKernelDoesNotPoll) {
  const IoUringTracker tracker({.advances_offset = true});
  EXPECT_TRUE(tracker.NeedsInspection(kDirectWrite));
  EXPECT_FALSE(tracker.NeedsInspection(kRead));
}

TEST(IoUringTrackerTest, InspectsOnlyPolledAndNonblockingFilesIfTheKernelPolls) {
  IoUringTracker tracker({.polls_before_call = true});
  EXPECT_TRUE(tracker.NeedsInspection({.file = kFile, .open_flags = O_NONBLOCK}));
  EXPECT_TRUE(tracker.RecordPoll(kFile, kThreadId, POLLIN | POLLERR | POLLHUP));  // poll(2)
  EXPECT_FALSE(tracker.NeedsInspection(kRead));
  EXPECT_TRUE(tracker.RecordPoll(kFile, kThreadId, POLLIN));
  EXPECT_TRUE(tracker.NeedsInspection(kRead));
  tracker.RecordClose(kFile);
  EXPECT_FALSE(tracker.NeedsInspection(kRead));
}

TEST(IoUringTrackerTest, InspectsNothingOnACorrectKernel) {
  IoUringTracker tracker({.advances_offset = true, .advances_direct_offset = true});
  EXPECT_TRUE(tracker.RecordPoll(kFile, kThreadId, POLLOUT | kScheduleEvents));
  EXPECT_FALSE(tracker.NeedsInspection(kDirectWrite));
}

TEST(IoUringTrackerTest, OnlyTheTransferAfterTheWakeupPollIsARetry) {
  IoUringTracker tracker;
  EXPECT_FALSE(tracker.RecordTransfer(kDirectWrite, kThreadId, /*is_worker=*/false));
  EXPECT_FALSE(tracker.RecordPoll(kFile, kThreadId, POLLOUT | kScheduleEvents));
  EXPECT_FALSE(tracker.RecordTransfer(kDirectWrite, kThreadId, /*is_worker=*/false));
  EXPECT_TRUE(tracker.RecordPoll(kFile, kThreadId, POLLOUT | kWakeupEvents));
  EXPECT_FALSE(tracker.RecordTransfer(kDirectWrite, kThreadId + 1, /*is_worker=*/false));
  EXPECT_TRUE(tracker.RecordTransfer(kDirectWrite, kThreadId, /*is_worker=*/false));
  EXPECT_FALSE(tracker.RecordTransfer(kDirectWrite, kThreadId, /*is_worker=*/false));
}

TEST(IoUringTrackerTest, AWorkerRetriesWithoutAWakeup) {
  IoUringTracker tracker;
  EXPECT_FALSE(tracker.RecordTransfer(kRead, kThreadId, /*is_worker=*/true));
  EXPECT_TRUE(tracker.RecordPoll(kFile, kThreadId, POLLIN | kScheduleEvents));
  EXPECT_TRUE(tracker.RecordTransfer(kRead, kThreadId, /*is_worker=*/true));
  EXPECT_FALSE(tracker.RecordTransfer(kRead, kThreadId, /*is_worker=*/true));
}

}  // namespace
}  // namespace epochfs::fuse
