#include "fuse/pages/page_watch.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <memory>

namespace epochfs::fuse {
namespace {

constexpr InodeId kInode{1};
const size_t kPageSize = getpagesize();
const PageRange kAllPages = GetPageRange(0);

class PageWatchTest : public testing::Test {
 protected:
  // Returns the memory of a new page of '.'.
  std::shared_ptr<std::string> LoadPage(uint64_t page_index) {
    auto page = std::make_shared<std::string>(kPageSize, '.');
    AttachPage(watch_.AddLoadedPages(kInode, page_index * kPageSize, *page), page);
    return page;
  }
  // The same for a page that is then filled with `value` and written back.
  std::shared_ptr<std::string> WriteBackPage(uint64_t page_index, char value = '.') {
    auto page = LoadPage(page_index);
    page->assign(kPageSize, value);
    AttachPage(watch_.AddWrittenPages(kInode, page_index * kPageSize, *page), page);
    return page;
  }
  void AttachPage(const PageWatch::RecordKey& key, const std::shared_ptr<std::string>& page) {
    watch_.AttachReferences(key, page->size(), [page] { return *page; });
  }
  std::string MergeInto(std::string content) {
    for (const LateStore& store : watch_.TakeLateStores(kInode, kAllPages))
      store.ApplyTo(content, /*content_offset=*/0);
    return content;
  }

  bool is_cached_ = false;
  PageWatch watch_{{.max_record_size = kPageSize,
                    .max_record_count = 3,
                    .max_loaded_size = kPageSize,
                    .max_filled_size = 2 * kPageSize,
                    .max_unfilled_size = 100 * kPageSize,
                    .max_reload_count = 1},
                   [this](InodeId, PageRange) { return is_cached_; }};
};

TEST_F(PageWatchTest, OnlyAChangeOfADroppedPageIsALateStore) {
  is_cached_ = true;
  WriteBackPage(0)->replace(1, 2, "ab");
  EXPECT_EQ(MergeInto("...."), "....");
  is_cached_ = false;
  EXPECT_TRUE(watch_.FindLateStores(InodeId{2}, kAllPages).dropped.empty());
  EXPECT_TRUE(watch_.FindLateStores(kInode, GetPageRange(kPageSize)).dropped.empty());
  EXPECT_EQ(MergeInto("...."), ".ab.");
  EXPECT_EQ(MergeInto("...."), "....");
}

TEST_F(PageWatchTest, MergeKeepsOtherWritesAndTheSize) {
  WriteBackPage(0)->replace(1, 4, "abcd");
  EXPECT_EQ(MergeInto("XY.."), "XYbc");
}

TEST_F(PageWatchTest, WritebackThatArrivesAfterTheDropUsesTheEarlierReference) {
  const auto page = LoadPage(0);
  for (const char value : {'a', 'b'}) {
    page->front() = value;
    watch_.AttachReferences(watch_.AddWrittenPages(kInode, 0, *page), /*size=*/0, nullptr);
    EXPECT_TRUE(watch_.FindLateStores(kInode, kAllPages).dropped.empty());
  }
  page->at(1) = 'c';
  EXPECT_EQ(MergeInto("b.."), "bc.");
}

TEST_F(PageWatchTest, ReferenceThatMayBeToALaterPageIsDiscarded) {
  const auto key = watch_.AddWrittenPages(kInode, 0, "a");
  watch_.RecordLoad(kInode, kAllPages);
  AttachPage(key, std::make_shared<std::string>("b"));
  EXPECT_TRUE(watch_.empty());
}

TEST_F(PageWatchTest, PageStaysWatchedAfterTheWritebackOfItsSuccessor) {
  const auto page = WriteBackPage(0);
  watch_.RecordLoad(kInode, kAllPages);
  WriteBackPage(0);
  EXPECT_TRUE(watch_.RecordDrop(kInode, kAllPages));
  page->front() = 'a';
  EXPECT_EQ(MergeInto(".."), "a.");
  watch_.RecordLoad(kInode, kAllPages);
  EXPECT_EQ(page.use_count(), 1);
}

TEST_F(PageWatchTest, LateStoreToAReloadedPageIsReportedAndThenMerged) {
  const auto page = WriteBackPage(0);
  watch_.RecordLoad(kInode, kAllPages);
  page->front() = 'a';
  EXPECT_EQ(MergeInto(".."), "..");
  EXPECT_FALSE(watch_.RecordDrop(kInode, kAllPages));
  EXPECT_EQ(MergeInto(".."), "a.");
}

TEST_F(PageWatchTest, TruncationDiscardsLateStoresBeyondTheSize) {
  WriteBackPage(0)->replace(0, 3, "abc");
  const auto second_page = WriteBackPage(1);
  watch_.RecordTruncation(kInode, 2);
  EXPECT_EQ(MergeInto("..."), "ab.");
  EXPECT_EQ(second_page.use_count(), 1);
}

TEST_F(PageWatchTest, IgnoresOnlyTheGivenStores) {
  WriteBackPage(0)->front() = 'b';
  WriteBackPage(1)->front() = 'a';
  watch_.IgnoreLateStores(kInode, /*offset=*/0, /*size=*/1);
  EXPECT_EQ(watch_.FindLateStores(kInode, kAllPages).dropped, PageSet(GetPageRange(kPageSize, 1)));
}

TEST_F(PageWatchTest, KeepsAConcurrentStoreBesideTheIgnoredBytes) {
  WriteBackPage(0)->replace(0, 4, "abcd");
  watch_.IgnoreLateStores(InodeId{2}, /*offset=*/0, kPageSize);
  watch_.IgnoreLateStores(kInode, /*offset=*/1, /*size=*/2);
  EXPECT_EQ(MergeInto("...."), "a..d");
}

TEST_F(PageWatchTest, FilledPagesDoNotDisplaceAnUnfilledOne) {
  const auto unfilled_page = WriteBackPage(0);
  const auto filled_page = WriteBackPage(1, 'x');
  WriteBackPage(2, 'x');
  WriteBackPage(3, 'x');
  EXPECT_FALSE(watch_.RemoveExcessPages());
  EXPECT_EQ(filled_page.use_count(), 1);
  EXPECT_TRUE(watch_.RecordDrop(kInode, kAllPages));
  EXPECT_TRUE(watch_.ExpectsLateStore(kInode, kAllPages));
  unfilled_page->front() = 'a';
  EXPECT_EQ(MergeInto(".."), "a.");
  EXPECT_FALSE(watch_.ExpectsLateStore(kInode, kAllPages));
}

TEST_F(PageWatchTest, ExcessPageStaysUntilItsLateStoreIsTaken) {
  const auto page = WriteBackPage(0);
  for (const uint64_t page_index : {1, 2, 3}) WriteBackPage(page_index);
  page->front() = 'a';
  EXPECT_EQ(watch_.RemoveExcessPages(), std::pair(kInode, GetPageRange(0, 1)));
  EXPECT_EQ(MergeInto(".."), "a.");
  EXPECT_FALSE(watch_.RemoveExcessPages());
  EXPECT_EQ(page.use_count(), 1);
}

TEST_F(PageWatchTest, KeepsExcessPagesUntilALaterScanFindsNoReadOfThem) {
  watch_.RecordScan(watch_.last_record_number(), PagesByInode());
  const auto page = WriteBackPage(0, 'a');
  for (uint64_t page_index = 1; page_index < 4; ++page_index) WriteBackPage(page_index, 'a');
  EXPECT_FALSE(watch_.RemoveExcessPages());
  EXPECT_TRUE(watch_.NeedsScan());

  watch_.RecordScan(watch_.last_record_number(),
                    PagesByInode{{kInode, PageSet(GetPageRange(0, 1))}});
  EXPECT_FALSE(watch_.RemoveExcessPages());
  EXPECT_FALSE(watch_.NeedsScan());
  EXPECT_TRUE(watch_.HasPinnedPages());
  page->front() = 'b';
  EXPECT_EQ(MergeInto("a"), "b");
  EXPECT_EQ(watch_.RemoveExcessPinnedPages(), std::pair(kInode, GetPageRange(0, 1)));
  EXPECT_FALSE(watch_.HasPinnedPages());
}

TEST_F(PageWatchTest, KeepsAllExcessPagesAfterAScanTimeout) {
  const auto page = WriteBackPage(0, 'a');
  for (uint64_t page_index = 1; page_index < 4; ++page_index) WriteBackPage(page_index, 'a');
  watch_.RecordScan(watch_.last_record_number(), std::nullopt);
  EXPECT_FALSE(watch_.RemoveExcessPages());
  page->front() = 'b';
  EXPECT_EQ(MergeInto("a"), "b");

  watch_.RecordScan(watch_.last_record_number(), PagesByInode());
  EXPECT_FALSE(watch_.HasPinnedPages());
}

}  // namespace
}  // namespace epochfs::fuse
