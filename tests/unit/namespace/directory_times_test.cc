// CAPABILITY_TIMES under changes that involve several shards.
#include <gmock/gmock.h>

#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

TEST(DirectoryTimesTest, EachKindOfChangeReachesEveryHolder) {
  for (const uint64_t seed : GetTestSeeds(2)) {
    NamespaceFixture fixture({.shard_count = 4,
                              .metadata_server_count = 5,
                              .metadata = {.split = {.max_entry_count = 6}}},
                             {}, seed, /*client_count=*/64);
    Simulator& simulator = fixture.simulator();
    const InodeId directory = fixture.GetInodeId("/a");
    const auto expect_current_times = [&] {
      ASSERT_OK_AND_ASSIGN(const auto expected,
                           simulator.Run(fixture.DrawClient().GetAttributes(directory)));
      for (Client* client : fixture.clients()) {
        ASSERT_OK_AND_ASSIGN(const auto actual, simulator.Run(client->GetAttributes(directory)));
        ASSERT_EQ(actual.ctime_ns(), expected.ctime_ns());
      }
    };
    fixture.ExpectSuccess({MakeFile("/b/file"), MakeDirectory("/b/directory")});
    std::vector<PathOperation> changes = {
        RenamePath("/b/file", "/a/file"),   RenamePath("/b/directory", "/a/directory"),
        RenamePath("/a/file", "/c/file"),   RenamePath("/a", "/c/moved"),
        RenamePath("/c/moved", "/a"),       SetXattr("/a", "user.name", "value"),
        SetAttributes("/a", "mtime_ns: 5"), RemoveDirectory("/a/directory")};
    for (int index = 0; index < 10; ++index)
      changes.push_back(MakeFile(fmt::format("/a/{}", index)));
    for (const PathOperation& change : changes) {
      simulator.RunFor(2s);
      expect_current_times();  // Acquires the grants.
      if (simulator.random().DrawInteger(4) == 0) fixture.InjectRandomFault();
      fixture.ExpectSuccess({change});
      expect_current_times();
    }
    EXPECT_GT(fixture.GetAttributes("/a").split_count(), 0);
  }
}

class RequestedTimesTest : public testing::Test {
 protected:
  // Returns whether the client has the grants afterwards.
  bool RecordMisses(int miss_count) {
    EXPECT_OK(simulator_.Run(client_.GetAttributes(directory_)));
    client_.RecordTimesMisses(directory_, miss_count);
    simulator_.RunFor(500ms);
    return client_.HasTimesGrants(directory_);
  }

  void CreateFile(int index) {
    ASSERT_OK(simulator_.Run(writer_.MakeNode({}, directory_, std::to_string(index), S_IFREG)));
  }

  NamespaceFixture fixture_{
      {.shard_count = 4, .metadata_server_count = 5, .metadata = {.split = {.max_entry_count = 6}}},
      {},
      /*seed=*/1,
      /*client_count=*/2};
  Simulator& simulator_ = fixture_.simulator();
  Client& client_ = *fixture_.clients()[0];
  Client& writer_ = *fixture_.clients()[1];
  const InodeId directory_ = fixture_.GetInodeId("/a");
};

TEST_F(RequestedTimesTest, NeedsManyMissesAndAnUnchangedDirectory) {
  CreateFile(0);
  EXPECT_FALSE(RecordMisses(1000));
  simulator_.RunFor(6s);
  EXPECT_FALSE(RecordMisses(255));
  EXPECT_TRUE(RecordMisses(1));
}

TEST_F(RequestedTimesTest, EachChangeEndsTheGrantsAlsoAfterASplit) {
  for (int index = 0; index < 20; ++index) {
    CreateFile(index);
    EXPECT_FALSE(client_.HasTimesGrants(directory_));
    ASSERT_OK_AND_ASSIGN(const auto expected, simulator_.Run(writer_.GetAttributes(directory_)));
    ASSERT_OK_AND_ASSIGN(const auto actual, simulator_.Run(client_.GetAttributes(directory_)));
    EXPECT_EQ(actual.ctime_ns(), expected.ctime_ns());
    simulator_.RunFor(10s);
    ASSERT_TRUE(RecordMisses(256)) << "index=" << index;
  }
  EXPECT_GT(fixture_.GetAttributes("/a").split_count(), 0);
}

}  // namespace
}  // namespace epochfs
