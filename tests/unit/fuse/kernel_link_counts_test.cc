#include "fuse/cache/kernel_link_counts.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "fake_caller_inspector.h"
#include "support/assertions.h"
#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs::fuse {
namespace {

constexpr pid_t kRemover = 1;
constexpr pid_t kOtherThread = 2;

// The kernel has cached a link count of 1 for a file that keeps a name after kRemover's unlink.
class KernelLinkCountsTest : public CallerTest {
 protected:
  KernelLinkCountsTest() {
    EXPECT_OK(simulator_.Run(WriteFile(cluster_.AddClient(), "file", "")));
    attributes_ = simulator_.Run(StatPath(client_, "file")).value();
    reported_attributes_.Record(attributes_);
  }

  void ReplyToUnlink() {
    simulator_.Run(counts_.PrepareRemovalReply(kRemover, attributes_.inode()));
    counts_.RecordRemovalReply(attributes_.inode());
    GetThread(kRemover).state = ThreadState::kRunning;
  }

  SimulatedCluster cluster_{simulator_, {}};
  Client& client_ = cluster_.AddClient();
  pb::Attributes attributes_;
  ReportedAttributes reported_attributes_;
  ReplyTable table_;
  uint32_t cached_link_count_ = 1;
  KernelLinkCounts counts_{callers_, client_, reported_attributes_, table_,
                           [this](KernelNode /*node*/, uint32_t min_link_count) -> Task<> {
                             co_await Sleep(10ms);
                             cached_link_count_ = min_link_count;
                           }};
};

TEST_F(KernelLinkCountsTest, CountIsRaisedBeforeTheKernelDecrementsIt) {
  ReplyToUnlink();
  EXPECT_EQ(cached_link_count_, 2);
}

TEST_F(KernelLinkCountsTest, CountOfOneIsHeldUntilTheRemoverHasRun) {
  ReplyToUnlink();
  EXPECT_FALSE(counts_.TryPrepareReply(kOtherThread, attributes_));
  GetThread(kRemover).state = ThreadState::kSleeping;
  EXPECT_TRUE(counts_.TryPrepareReply(kOtherThread, attributes_));
  EXPECT_EQ(attributes_.link_count(), 1);
}

TEST_F(KernelLinkCountsTest, OwnThreadGetsTheCountBeforeTheDecrement) {
  ReplyToUnlink();
  GetThread(kOtherThread).process_id = getpid();
  EXPECT_TRUE(counts_.TryPrepareReply(kOtherThread, attributes_));
  EXPECT_EQ(attributes_.link_count(), 2);
}

}  // namespace
}  // namespace epochfs::fuse
