#include "fuse/pages/page_gate.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <vector>

#include "support/assertions.h"
#include "support/simulation/simulator.h"

namespace epochfs::fuse {
namespace {

PageRange MakePages(uint64_t first_index, uint64_t count = 1) {
  return GetPageRange(first_index * getpagesize(), count * getpagesize());
}

// Models the kernel: a read locks its pages until its reply, and a drop waits for those locks.
class PageGateTest : public testing::Test, private PageGate::Backend {
 protected:
  Task<Status> ReadPages(PageRange range) {
    locked_pages_ += range;
    gate_.RecordMissingPages(range);
    const auto read_data = [this]() -> Task<Result<BytesList>> {
      ++read_count_;
      if (read_duration_ > 0s) co_await Sleep(read_duration_);
      co_return {};
    };
    const auto data = co_await gate_.LoadPages(range, read_data, [] { return false; });
    locked_pages_ -= range;
    CO_RETURN_IF_ERROR(data);
    valid_pages_ += range;
    co_return {};
  }
  void StartRead(PageRange range) {
    tasks_.Spawn([this, range]() -> Task<> { EXPECT_OK(co_await ReadPages(range)); });
  }
  Task<> ReleaseGrant() {
    has_grant_ = false;
    co_await gate_.ReleasePages();
    EXPECT_TRUE(valid_pages_.empty());
    is_released_ = true;
  }
  Task<> BeginChange(PageRange range) {
    changes_.push_back(co_await gate_.BeginChange());
    co_await gate_.EvictPages(PageSet(range));
  }
  Task<> Sleep(Duration duration) { return simulator_.driver().Sleep(duration); }

  Simulator simulator_;
  PageGate gate_{simulator_.driver(), *this};
  PageSet valid_pages_;
  PageSet locked_pages_;
  std::vector<PageRange> queued_writebacks_;
  Status grant_status_;
  bool has_grant_ = false;
  bool is_inode_locked_ = false;
  bool is_released_ = false;
  int drop_count_ = 0;
  int read_count_ = 0;
  Duration read_duration_{};
  std::vector<PageGate::Change> changes_;
  TaskScope tasks_;

 private:
  bool MayLoad(PageRange /*range*/) const override { return has_grant_; }
  Task<Status> PrepareLoad(PageRange /*range*/) override {
    co_await Sleep(1ms);
    has_grant_ = grant_status_.has_value();
    co_return grant_status_;
  }
  Task<> DropPages(PageSet pages) override {
    ++drop_count_;
    co_await Sleep(100us);
    while (boost::icl::intersects(pages, locked_pages_)) co_await Sleep(100us);
    valid_pages_ -= pages;
  }
  Task<> WaitForDeferredWritebacks() override {
    while (is_inode_locked_) co_await Sleep(1ms);
  }
  Task<> ReceiveQueuedRequests() override {
    for (const PageRange range : std::exchange(queued_writebacks_, {})) gate_.BeginWriteback(range);
    co_return;
  }
};

TEST(PageRangeTest, CoversPartialPagesAndDoesNotOverflow) {
  const uint64_t page_size = getpagesize();
  EXPECT_EQ(GetPageRange(page_size - 1, 2), PageRange(0, 2 * page_size));
  EXPECT_EQ(GetPageRange(page_size + 1), PageRange(page_size, INT64_MAX - page_size + 1));
}

TEST_F(PageGateTest, ReadFailsWithoutTheGrant) {
  simulator_.Run([&]() -> Task<> {
    grant_status_ = MakeError(ErrorCode::kNoSpace, "the data pool is full");
    EXPECT_ERROR(co_await ReadPages(MakePages(0)), ErrorCode::kNoSpace);
    EXPECT_FALSE(gate_.has_pages());
  });
}

TEST_F(PageGateTest, ChangeEvictsOnlyItsCachedPages) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await ReadPages(MakePages(0, 2)));
    co_await BeginChange(MakePages(2));
    EXPECT_EQ(drop_count_, 0);
    co_await BeginChange(MakePages(1, 2));
    EXPECT_EQ(valid_pages_, PageSet(MakePages(0)));
  });
}

TEST_F(PageGateTest, ReadWaitsForAnEarlierChangeAndPrecedesALaterOne) {
  simulator_.Run([&]() -> Task<> {
    co_await BeginChange(MakePages(0));
    StartRead(MakePages(0));
    co_await Sleep(1s);
    tasks_.Spawn(BeginChange(MakePages(1)));
    EXPECT_TRUE(valid_pages_.empty());
    changes_.clear();
    co_await Sleep(1s);
    EXPECT_EQ(valid_pages_, PageSet(MakePages(0)));
  });
}

TEST_F(PageGateTest, ReleaseEndsAlthoughAHeldReadLocksOneOfItsPages) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await ReadPages(MakePages(0, 2)));
    tasks_.Spawn(ReleaseGrant());
    valid_pages_ -= MakePages(1);  // The kernel reclaims a page without a request.
    StartRead(MakePages(1, 2));
    co_await Sleep(1s);
    EXPECT_TRUE(is_released_);
    EXPECT_EQ(drop_count_, 2);
  });
}

TEST_F(PageGateTest, ReleaseEndsAlthoughAChangeHoldsTheReadOfOneOfItsPages) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await ReadPages(MakePages(0, 2)));
    co_await BeginChange(MakePages(2));
    tasks_.Spawn(ReleaseGrant());
    valid_pages_ -= MakePages(1);
    StartRead(MakePages(1));
    co_await Sleep(1s);
    EXPECT_TRUE(is_released_);
    EXPECT_TRUE(valid_pages_.empty());
  });
}

TEST_F(PageGateTest, DropOfOutdatedPagesRepeatsASlowReadThreeTimes) {
  simulator_.Run([&]() -> Task<> {
    read_duration_ = 10s;
    StartRead(MakePages(0));
    for (int read_count = 1; read_count <= 4; ++read_count) {
      while (read_count_ < read_count) co_await Sleep(1s);
      const bool is_dropped = co_await RunUntil(gate_.DropOutdatedPages(), Sleep(1s));
      EXPECT_EQ(is_dropped, read_count < 4);
    }
    co_await tasks_.Join();
    EXPECT_EQ(read_count_, 4);
  });
}

TEST_F(PageGateTest, ReadOfANewPageWaitsForTheNextGrant) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await ReadPages(MakePages(0)));
    tasks_.Spawn(ReleaseGrant());
    CO_ASSERT_OK(co_await ReadPages(MakePages(1)));
    EXPECT_TRUE(is_released_);
    EXPECT_TRUE(has_grant_);
  });
}

TEST_F(PageGateTest, ReleaseWaitsForWritebacksThatOutlastTheirPage) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await ReadPages(MakePages(0)));
    queued_writebacks_ = {MakePages(0)};
    tasks_.Spawn(ReleaseGrant());
    co_await Sleep(1s);
    queued_writebacks_ = {MakePages(0)};
    gate_.EndWriteback(MakePages(0));
    co_await Sleep(1s);
    EXPECT_FALSE(is_released_);
    gate_.EndWriteback(MakePages(0));
    co_await Sleep(1s);
    EXPECT_TRUE(is_released_);
  });
}

TEST_F(PageGateTest, MergeFollowsTheWritebackOfItsPageAndDelaysARelease) {
  simulator_.Run([&]() -> Task<> {
    bool is_merging = false;
    gate_.BeginWriteback(MakePages(0));
    tasks_.Spawn(
        [&]() -> Task<> { is_merging = (co_await gate_.BeginMerge(MakePages(0, 2))).has_value(); });
    co_await Sleep(1s);
    EXPECT_FALSE(is_merging);
    gate_.EndWriteback(MakePages(0));
    co_await Sleep(1s);
    CO_ASSERT_TRUE(is_merging && has_grant_);
    tasks_.Spawn(ReleaseGrant());
    co_await Sleep(1s);
    EXPECT_FALSE(is_released_);
    gate_.EndWriteback(MakePages(0, 2));
    co_await Sleep(1s);
    EXPECT_TRUE(is_released_);
  });
}

TEST_F(PageGateTest, ReleaseWaitsForAWritebackThatTheInodeLockDefers) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await ReadPages(MakePages(0)));
    is_inode_locked_ = true;
    tasks_.Spawn(ReleaseGrant());
    co_await Sleep(100ms);
    queued_writebacks_ = {MakePages(0)};
    is_inode_locked_ = false;
    co_await Sleep(1s);
    CO_ASSERT_TRUE(!is_released_);
    gate_.EndWriteback(MakePages(0));
    co_await Sleep(1s);
    EXPECT_TRUE(is_released_);
  });
}

TEST_F(PageGateTest, ReleaseWaitsForTheInodeLockAfterASlowWriteback) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await ReadPages(MakePages(0, 2)));
    is_inode_locked_ = true;
    gate_.BeginWriteback(MakePages(0));
    tasks_.Spawn(ReleaseGrant());
    co_await Sleep(2s);
    gate_.EndWriteback(MakePages(0));
    co_await Sleep(100ms);
    EXPECT_FALSE(is_released_);
    is_inode_locked_ = false;
    co_await Sleep(100ms);
    EXPECT_TRUE(is_released_);
  });
}

}  // namespace
}  // namespace epochfs::fuse
