// Reads of coded segments.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "support/storage_test_instance.h"
#include "unit/coding/coding_fixture.h"

namespace epochfs {
namespace {

TEST(StripeReadTest, RandomRangesAreReadWithAnyMembersDown) {
  CodingFixture fixture(7);
  const std::string path = fixture.AddFile();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  const ReplicaGroup group = fixture.GetCodedGroup(path);
  const pb::Extent extent = fixture.GetFirstExtent(path);
  StorageTestInstance reader(fixture.cluster(), "reader");
  RandomSource& random = fixture.simulator().random();
  const auto read_random_ranges = [&] {
    for (int count = 0; count < 8; ++count) {
      const uint64_t offset = random.DrawInteger(extent.length());
      const uint64_t length = 1 + random.DrawInteger(extent.length() - offset);
      ASSERT_OK_AND_ASSIGN(const Bytes data,
                           reader.Run(reader.storage().ReadRange({&extent, 1}, offset, length)));
      ASSERT_TRUE(data.view() == fixture.files()[path].substr(offset, length));
    }
  };
  read_random_ranges();
  EXPECT_EQ(fixture.simulator().GetTracePointCount("stream.fragment_decoded"), 0);
  for (const NodeId first_id : group.node_ids) {
    for (const NodeId second_id : group.node_ids) {
      if (first_id >= second_id) continue;
      for (const NodeId node_id : {first_id, second_id})
        fixture.simulator().network().Partition(reader.process(), fixture.GetProcess(node_id));
      read_random_ranges();
      fixture.simulator().network().Heal();
      fixture.simulator().RunFor(1min);
    }
  }
  EXPECT_GT(fixture.simulator().GetTracePointCount("stream.fragment_decoded"), 0);
}

TEST(StripeReadTest, SequentialReaderLocatesSegmentsAhead) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile(64 * kMiB);
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  Client& client = fixture.cluster().AddClient();
  const FileHandle file = fixture.simulator().Run(OpenFileHandle(client, path, O_RDONLY)).value();
  uint64_t early_miss_count = 0;
  for (uint64_t offset = 0; offset < 64 * kMiB; offset += kMiB) {
    ASSERT_OK_AND_ASSIGN(const std::string data,
                         fixture.simulator().Run(ReadFile(client, file, offset, kMiB)));
    ASSERT_TRUE(data == fixture.files()[path].substr(offset, kMiB));
    fixture.simulator().RunFor(
        10ms);  // Otherwise the reader takes no time, and overtakes any request.
    // The readahead has reached the second segment while the first was still unknown.
    if (offset == 19 * kMiB)
      early_miss_count =
          fixture.simulator().GetTracePointCount("stream.stripe_located_after_failure");
  }
  EXPECT_GT(early_miss_count, 0);
  EXPECT_EQ(fixture.simulator().GetTracePointCount("stream.stripe_located_after_failure"),
            early_miss_count);
}

TEST(StripeReadTest, LateFragmentIsDecodedBeforeItsTimeout) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  const pb::Extent extent = fixture.GetFirstExtent(path);
  StorageTestInstance reader(fixture.cluster(), "reader");
  ASSERT_OK(reader.Run(reader.storage().ReadExtent(extent)));
  fixture.GetProcess(fixture.GetCodedGroup(path).node_ids[0]).Pause();
  const Duration start_time = fixture.simulator().elapsed();
  ASSERT_OK(reader.Run(reader.storage().ReadExtent(extent)));
  EXPECT_LT(fixture.simulator().elapsed() - start_time, 500ms);
}

TEST(StripeReadTest, ExtentFromBeforeTheCodingStaysReadable) {
  for (const std::string_view change : {"none", "holders down", "group removed"}) {
    SCOPED_TRACE(change);
    CodingFixture fixture;
    const std::string path = fixture.AddFile();
    pb::Extent extent = fixture.GetFirstExtent(path);
    StorageTestInstance reader(fixture.cluster(), "reader");
    ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
    if (change == "holders down") {
      const GroupMembers holders = fixture.map().FindGroup(GroupId{extent.group_id()})->node_ids;
      fixture.StopNode(holders[0]);
      fixture.StopNode(holders[1]);
    }
    if (change == "group removed")
      extent.set_group_id(ToInteger(MakeGroupId(PoolId::kData, 1'000'000)));
    const auto read = reader.Start(reader.storage().ReadExtent(extent));
    const Duration start_time = fixture.simulator().elapsed();
    ASSERT_OK_AND_ASSIGN(const Bytes data, reader.Finish(read));
    EXPECT_TRUE(data.view() == fixture.files()[path]);
    EXPECT_LT(fixture.simulator().elapsed() - start_time, 5s);
  }
}

TEST(StripeReadTest, ReaderWithoutCodedGroupsInItsMapWaitsForTheShardsEpoch) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile();
  const pb::Extent extent = fixture.GetFirstExtent(path);
  StaleReader reader(fixture);
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  std::optional<Result<Bytes>> data;
  TaskScope read;
  read.Spawn([&]() -> Task<> { data = co_await reader.storage().ReadExtent(extent); });
  fixture.simulator().RunFor(5s);
  ASSERT_FALSE(data.has_value());
  reader.UpdateMap();
  ASSERT_TRUE(fixture.RunUntil([&] { return data.has_value(); }));
  EXPECT_TRUE(data.value_or(Bytes()).value().view() == fixture.files()[path]);
}

TEST(StripeReadTest, OnlyTheShardReportsADeletion) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile();
  const pb::Extent extent = fixture.GetFirstExtent(path);
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  StorageTestInstance reader(fixture.cluster(), "reader");
  for (SimulatedProcess* server : fixture.cluster().metadata_servers()) server->Crash();
  const auto read = reader.Start(reader.storage().ReadExtent(extent));
  fixture.simulator().RunFor(40s);
  EXPECT_FALSE(read->has_value());
  for (SimulatedProcess* server : fixture.cluster().metadata_servers()) server->Restart();
  ASSERT_OK(reader.Finish(read));
  fixture.RemoveFile(path);
  fixture.ExpectNoGarbage();
  EXPECT_ERROR(reader.Run(reader.storage().ReadExtent(extent)), ErrorCode::kNotFound);
}

}  // namespace

}  // namespace epochfs
