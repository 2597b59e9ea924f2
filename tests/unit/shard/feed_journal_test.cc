#include "shard/store/feed_journal.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

TEST(FeedJournalTest, LargeBatchIsReadInBoundedChunks) {
  constexpr uint64_t kRecordCount = 200;
  FeedJournal journal;
  pb::FeedRecord record;
  record.set_name(std::string(64 * kKiB, 'x'));
  for (uint64_t index = 0; index < kRecordCount; ++index) journal.AddRecord(record);
  BatchBuilder batch;
  pb::ShardCounters counters;
  journal.CompleteBatch(batch, counters);
  journal.HandleAcknowledgement();

  uint64_t last_record = 0;
  for (const FeedChunk& chunk : journal.buffer().GetChunks(1, UINT64_MAX)) {
    EXPECT_LT(chunk.batch.size(), 5 * kMiB);
    EXPECT_EQ(chunk.first_record, last_record + 1);
    pb::FeedRecordBatch records;
    ASSERT_TRUE(records.ParseFromString(std::string(chunk.batch.view())));
    for (const pb::FeedRecord& parsed : records.records())
      EXPECT_EQ(parsed.record(), ++last_record);
    EXPECT_EQ(chunk.last_record, last_record);
  }
  EXPECT_EQ(last_record, kRecordCount);
}

}  // namespace
}  // namespace epochfs
