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

}  // namespace
}  // namespace epochfs
