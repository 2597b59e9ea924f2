#include "shard/journal/batch_format.h"

#include "shard/replica/update_coalescing.h"
#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

constexpr Partition kPartition{Table::kInode, 7};

TEST(BatchFormatTest, PartitionEndFollowsEveryKeyOfThePartition) {
  for (const uint64_t owner : {uint64_t{0}, uint64_t{255}, UINT64_MAX}) {
    const std::string stored_key = EncodeStoredKey({Table::kInode, owner}, "\xff\xff");
    EXPECT_LT(stored_key, EncodePartitionEnd({Table::kInode, owner}));
    EXPECT_EQ(GetOwner(stored_key), owner);
    EXPECT_EQ(GetKeyInPartition(stored_key), "\xff\xff");
  }
}

TEST(BatchFormatTest, RejectsTruncatedAndMalformedBatches) {
  BatchBuilder builder;
  const size_t header_size = builder.size();
  builder.AddUpdate(UpdateType::kPut, kPartition, "key", std::string(300, 'v'));
  const Bytes batch = builder.TakeBatch();
  for (size_t size = 0; size < batch.size(); ++size) {
    Bytes prefix = batch.Slice(0, size);
    EXPECT_FALSE(ConsumeBatch(prefix));
    if (size > header_size) EXPECT_ERROR(VisitUpdates(prefix, [](auto&) {}), ErrorCode::kCorrupt);
  }
  builder.AddUpdate(static_cast<UpdateType>(9), kPartition, "key");
  EXPECT_ERROR(VisitUpdates(builder.TakeBatch(), [](auto&) {}), ErrorCode::kCorrupt);
}

TEST(UpdateCoalescingTest, OmitsOnlyKeysThatWereAbsentBeforeAndAfter) {
  BatchBuilder builder;
  builder.AddUpdate(UpdateType::kInsert, kPartition, "temporary", "1");
  builder.AddUpdate(UpdateType::kPut, kPartition, "overwritten", "2");
  builder.AddUpdate(UpdateType::kDelete, kPartition, "recreated");
  builder.AddUpdate(UpdateType::kInsert, kPartition, "kept", "3");
  const Bytes first_batch = builder.TakeBatch();
  builder.AddUpdate(UpdateType::kInsert, kPartition, "recreated", "4");
  builder.AddUpdate(UpdateType::kPut, kPartition, "kept", "5");
  for (const char* key : {"temporary", "overwritten", "recreated"}) {
    builder.AddUpdate(UpdateType::kDelete, kPartition, key);
  }
  Simulator simulator;
  ASSERT_OK_AND_ASSIGN(
      const auto updates,
      simulator.Run(CoalesceUpdates(simulator.driver(), {first_batch, builder.TakeBatch()})));
  using Values = std::map<std::string_view, std::optional<std::string>>;
  Values values;
  for (const auto& [key, value] : updates) values[GetKeyInPartition(key)] = value;
  EXPECT_EQ(values, (Values{{"kept", "5"}, {"overwritten", {}}, {"recreated", {}}}));
}

TEST(UpdateCoalescingTest, CoalescedBatchMarksOnlyInitiallyAbsentKeysAsInserted) {
  using enum UpdateType;
  BatchBuilder builder;
  for (const char* key : {"temporary", "new"}) builder.AddUpdate(kInsert, kPartition, key, "1");
  for (const char* key : {"temporary", "recreated", "deleted"})
    builder.AddUpdate(kDelete, kPartition, key);
  const Bytes first_batch = builder.TakeBatch();
  builder.AddUpdate(kInsert, kPartition, "recreated", "2");
  builder.AddUpdate(kPut, kPartition, "new", "3");
  Simulator simulator;
  ASSERT_OK_AND_ASSIGN(
      const Bytes batch,
      simulator.Run(CoalesceBatches(simulator.driver(), {first_batch, builder.TakeBatch()})));
  builder.AddUpdate(kInsert, kPartition, "new", "3");
  builder.AddUpdate(kPut, kPartition, "recreated", "2");
  builder.AddUpdate(kDelete, kPartition, "deleted");
  EXPECT_EQ(batch.view(), builder.TakeBatch().view());
}

}  // namespace
}  // namespace epochfs
