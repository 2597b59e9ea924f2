#include <map>
#include <set>

#include "client_fixture.h"
#include "support/test_seeds.h"

namespace epochfs {
namespace {

constexpr std::array kNames{"a", "b", "c"};

// Keeps all that the client exports, as a mount's reply table does.
class ExportedCopy final : public ExportObserver {
 public:
  explicit ExportedCopy(Client& client) : client_(client) { client_.SetExportObserver(this); }
  ~ExportedCopy() override { client_.SetExportObserver(nullptr); }

  // Compares the copy of `directory` with the client's current state, and then replaces it.
  void CheckAndRefresh(InodeId directory) {
    CheckAndRefreshAttributes(directory);
    CheckAndRefreshListing(directory);
    for (const std::string name : kNames) {
      const auto copy = entries_.extract({directory, name});
      const std::optional<ExportedEntry> entry = client_.ExportEntry(directory, name);
      if (copy) {
        ASSERT_TRUE(entry) << "name=" << name;
        ASSERT_EQ(entry->inode, copy.mapped());
        ++comparison_count;
      }
      if (!entry) continue;
      entries_[{directory, name}] = entry->inode;
      if (entry->inode != InodeId{}) CheckAndRefreshAttributes(entry->inode);
    }
  }

  uint64_t comparison_count = 0;
  uint64_t invalidation_count = 0;
  uint64_t missing_name_count = 0;  // The comparisons of a name that a listing lacks.

 private:
  // Keeps a listing until its invalidation, so that it collects the changed names.
  void CheckAndRefreshListing(InodeId directory) {
    if (!listings_.contains(directory)) {
      if (const auto listing = client_.ExportListing(directory, kNames.size() + 2))
        listings_[directory] = {listing->names.begin(), listing->names.end()};
    }
    const auto copy = listings_.find(directory);
    for (const std::string name : kNames) {
      if (copy == listings_.end() || copy->second.contains(name)) continue;
      const std::optional<ExportedEntry> entry = client_.ExportEntry(directory, name);
      ASSERT_TRUE(entry) << "name=" << name;
      ASSERT_EQ(entry->inode, InodeId{}) << "name=" << name;
      ++missing_name_count;
    }
  }
  void CheckAndRefreshAttributes(InodeId inode) {
    const auto copy = attributes_.extract(inode);
    const std::optional<ExportedAttributes> current = client_.ExportAttributes(inode);
    if (copy) {
      ASSERT_TRUE(current) << "inode=" << ToInteger(inode);
      ASSERT_EQ(current->attributes.SerializeAsString(),
                copy.mapped().attributes.SerializeAsString());
      ASSERT_GE(current->is_exact, copy.mapped().is_exact);
      ++comparison_count;
    }
    if (current) attributes_[inode] = *current;
  }
  void InvalidateAttributes(InodeId inode) override {
    invalidation_count += attributes_.erase(inode);
  }
  void InvalidateEntry(InodeId directory, std::string_view name) override {
    invalidation_count += entries_.erase({directory, std::string(name)});
    if (listings_.contains(directory)) listings_[directory].emplace(name);
  }
  void InvalidateAllEntries(InodeId directory) override {
    for (const char* name : kNames) InvalidateEntry(directory, name);
    listings_.erase(directory);
  }

  Client& client_;
  std::map<InodeId, ExportedAttributes> attributes_;
  std::map<std::pair<InodeId, std::string>, InodeId> entries_;
  std::map<InodeId, std::set<std::string, std::less<>>> listings_;
};

Task<> RunRandomOperation(Runtime& runtime, Client& client, bool is_mostly_reading) {
  const auto choose_directory = [&] { return runtime.GetRandom(2) == 0 ? "/x" : "/y"; };
  const auto choose_path = [&] {
    return fmt::format("{}/{}", choose_directory(), kNames[runtime.GetRandom(kNames.size())]);
  };
  const std::string path = runtime.GetRandom(8) == 0 ? choose_directory() : choose_path();
  switch (runtime.GetRandom(is_mostly_reading ? 24 : 8)) {
    case 0:
      std::ignore = co_await WriteFile(client, path, std::string(runtime.GetRandom(9), 'x'));
      break;
    case 1:
      std::ignore = co_await UnlinkPath(client, path);
      break;
    case 2:
      std::ignore = co_await RenamePath(client, choose_path(), choose_path());
      break;
    case 3:
      if (runtime.GetRandom(4) == 0) std::ignore = co_await MakeDirectory(client, path);
      break;
    case 4:
      if (const auto attributes = co_await StatPath(client, path)) {
        pb::AttributeChanges changes;
        changes.set_mode(runtime.GetRandom(ACCESSPERMS));
        std::ignore =
            co_await client.SetAttributes(GetSuperuser(), InodeId{attributes->inode()}, changes);
      }
      break;
    case 5:
      std::ignore = co_await ListNames(client, choose_directory());
      break;
    case 6:
      std::ignore = co_await ReadFile(client, path);
      break;
    default:
      std::ignore = co_await StatPath(client, path);
  }
  co_await runtime.Sleep(runtime.GetRandom(5000) * 1us);
}

TEST(ExportTest, ExportedStateIsInvalidatedBeforeItChanges) {
  uint64_t comparison_count = 0;
  uint64_t invalidation_count = 0;
  uint64_t missing_name_count = 0;
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/8)) {
    SCOPED_TRACE(testing::Message() << "reproduce with --seed=" << seed);
    Simulator simulator(seed);
    SimulatedCluster cluster(simulator, {.shard_count = 2});
    Client& client = cluster.AddClient({.max_grant_count = seed % 2 == 0 ? 8U : 1000U});
    Client& other_client = cluster.AddClient();
    const std::array directories{simulator.Run(MakeDirectory(other_client, "/x")).value(),
                                 simulator.Run(MakeDirectory(client, "/y")).value()};
    ExportedCopy copy(client);
    TaskScope tasks;
    for (Client* caller : {&client, &client, &other_client}) {
      tasks.Spawn([&, caller]() -> Task<> {
        for (int count = 0; count < 200; ++count)
          co_await RunRandomOperation(simulator.driver(), *caller, caller == &client);
      });
    }
    ASSERT_TRUE(simulator.RunUntil([&] {
      for (const InodeId directory : directories) copy.CheckAndRefresh(directory);
      return tasks.empty() || HasFailure();
    }));
    comparison_count += copy.comparison_count;
    invalidation_count += copy.invalidation_count;
    missing_name_count += copy.missing_name_count;
  }
  EXPECT_GT(comparison_count, 1000U);
  EXPECT_GT(invalidation_count, 100U);
  EXPECT_GT(missing_name_count, 1000U);
}

using ExportListingTest = ClientTest;

TEST_F(ExportListingTest, NeedsAllEntriesWithinTheLimit) {
  const InodeId directory = simulator_.Run(MakeDirectory(second_, "directory")).value();
  ASSERT_OK(simulator_.Run(WriteFile(second_, "directory/a", "")));
  ASSERT_OK(simulator_.Run(WriteFile(second_, "directory/b", "")));
  simulator_.RunFor(1s);
  ASSERT_OK(simulator_.Run(StatPath(first_, "directory/a")));
  EXPECT_FALSE(first_.ExportListing(directory, /*max_name_count=*/2));
  ASSERT_OK(simulator_.Run(ListNames(first_, "directory")));
  EXPECT_FALSE(first_.ExportListing(directory, /*max_name_count=*/1));
  const std::optional<ExportedListing> listing = first_.ExportListing(directory, 2);
  ASSERT_TRUE(listing);
  EXPECT_EQ(listing->names, (std::vector<std::string_view>{"a", "b"}));
}

using ExportLeaseTest = ClientTest;

TEST_F(ExportLeaseTest, EndsBeforeAnotherClientChangesTheFileOfAnIsolatedOne) {
  ASSERT_OK(simulator_.Run(WriteFile(second_, "file", "old")));
  simulator_.RunFor(1s);
  const InodeId inode{simulator_.Run(StatPath(first_, "file"))->inode()};
  simulator_.RunFor(5s);
  const std::optional<ExportedAttributes> exported = first_.ExportAttributes(inode);
  ASSERT_TRUE(exported);
  SimulatedProcess& process = cluster_.GetClientProcess(first_);
  EXPECT_GT(exported->lease.expiry, process.GetTime());
  simulator_.network().Isolate(process);
  ASSERT_OK(simulator_.Run(WriteFile(second_, "file", "newer")));
  EXPECT_LE(exported->lease.expiry, process.GetTime());
}

}  // namespace
}  // namespace epochfs
