// Random operations: sequential against a model, and concurrent with failovers.
#include "feed/feed_reader.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

using enum PathOperation::Type;

// Returns a path of `snapshot` other than the root or, with `child_probability`, a name below one.
std::string DrawPath(RandomSource& random, const NamespaceSnapshot& snapshot,
                     double child_probability) {
  std::string path = std::next(snapshot.begin(), random.DrawInteger(snapshot.size()))->first;
  if (!path.empty() && !random.DrawBoolean(child_probability)) return path;
  // Prefers the top levels, whose directories are spread over the shards.
  while (!path.empty() && random.DrawBoolean(0.5)) path.resize(path.rfind('/'));
  return fmt::format("{}/{:c}", path, 'a' + random.DrawInteger(4));
}

PathOperation DrawOperation(RandomSource& random, const NamespaceSnapshot& snapshot) {
  const std::string path = DrawPath(random, snapshot, 0.05);
  const std::string new_path = DrawPath(random, snapshot, 0.8);
  const uint64_t choice = random.DrawInteger(19);
  if (choice < 3) return MakeDirectory(new_path);
  if (choice < 5) return MakeFile(new_path);
  if (choice < 8) return LinkPath(path, new_path);
  if (choice < 9) return UnlinkPath(path);
  if (choice < 11) return RemoveDirectory(path);
  if (choice >= 16) return RenamePath(path, DrawPath(random, snapshot, 0.05), RENAME_EXCHANGE);
  return RenamePath(path, new_path, choice == 11 ? RENAME_NOREPLACE : 0);
}

// The namespace as a map from paths to file numbers.
class NamespaceModel {
 public:
  // Returns 0 or an errno.
  int Execute(const PathOperation& operation) {
    const std::string& path = operation.path;
    if (const int error = CheckParent(path)) return error;
    if (operation.type == kRename) return Rename(path, operation.argument, operation.flags);
    if (operation.type == kMakeNode) {
      return AddPath(path, S_ISDIR(operation.flags) ? kDirectory : ++last_file_number_);
    }
    if (!paths_.contains(path)) return ENOENT;
    if (operation.type == kLink) {
      if (const int error = CheckParent(operation.argument)) return error;
      if (IsDirectory(path) && !paths_.contains(operation.argument)) return EPERM;
      return AddPath(operation.argument, paths_.at(path));
    }
    return RemovePath(path, operation.type == kRemoveDirectory);
  }

  void ExpectMatch(const NamespaceSnapshot& snapshot) const {
    ASSERT_EQ(snapshot.size(), paths_.size());
    std::map<int, uint64_t> inodes;
    for (const auto& [path, number] : paths_) {
      ASSERT_TRUE(snapshot.contains(path)) << path;
      const pb::Attributes& attributes = snapshot.at(path);
      ASSERT_EQ(S_ISDIR(attributes.mode()), number == kDirectory) << path;
      if (number == kDirectory) continue;
      EXPECT_EQ(inodes.emplace(number, attributes.inode()).first->second, attributes.inode());
      EXPECT_EQ(attributes.link_count(),
                std::ranges::count(paths_, number, &Paths::value_type::second));
    }
  }

 private:
  using Paths = std::map<std::string, int>;
  static constexpr int kDirectory = 0;

  bool IsDirectory(const std::string& path) const { return paths_.at(path) == kDirectory; }
  Paths ListDescendants(const std::string& path) const {
    return {paths_.lower_bound(path + "/"), paths_.lower_bound(path + char{'/' + 1})};
  }

  int CheckParent(const std::string& path) const {
    const std::string parent = path.substr(0, path.rfind('/'));
    if (paths_.contains(parent)) return IsDirectory(parent) ? 0 : ENOTDIR;
    return CheckParent(parent) == ENOTDIR ? ENOTDIR : ENOENT;
  }

  int AddPath(const std::string& path, int number) {
    return paths_.emplace(path, number).second ? 0 : EEXIST;
  }

  int RemovePath(const std::string& path, bool is_directory_expected) {
    if (IsDirectory(path) != is_directory_expected) return is_directory_expected ? ENOTDIR : EISDIR;
    if (!ListDescendants(path).empty()) return ENOTEMPTY;
    paths_.erase(path);
    return 0;
  }

  int Rename(const std::string& path, const std::string& new_path, uint32_t flags) {
    if (const int error = CheckParent(new_path)) return error;
    if (!paths_.contains(path)) return ENOENT;
    if (flags == RENAME_NOREPLACE && paths_.contains(new_path)) return EEXIST;
    if (flags == RENAME_EXCHANGE) return Exchange(path, new_path);
    if (new_path.starts_with(path + "/")) return EINVAL;
    if (path.starts_with(new_path + "/")) return ENOTEMPTY;
    if (paths_.contains(new_path)) {
      if (path == new_path || (!IsDirectory(path) && paths_[path] == paths_[new_path])) return 0;
      if (const int error = RemovePath(new_path, IsDirectory(path))) return error;
    }
    MoveSubtree(path, new_path);
    return 0;
  }

  int Exchange(const std::string& path, const std::string& other_path) {
    if (!paths_.contains(other_path)) return ENOENT;
    if (other_path.starts_with(path + "/") || path.starts_with(other_path + "/")) return EINVAL;
    if (path == other_path) return 0;
    MoveSubtree(path, "temporary");
    MoveSubtree(other_path, path);
    MoveSubtree("temporary", other_path);
    return 0;
  }

  void MoveSubtree(const std::string& path, const std::string& new_path) {
    Paths moved = ListDescendants(path);
    moved[path] = paths_[path];
    for (const auto& [old_path, number] : moved) {
      paths_.erase(old_path);
      paths_[new_path + old_path.substr(path.size())] = number;
    }
  }

  Paths paths_ = {{"", kDirectory},
                  {"/a", kDirectory},
                  {"/b", kDirectory},
                  {"/c", kDirectory},
                  {"/d", kDirectory}};
  int last_file_number_ = 0;
};

// The parameter is the entry count at which a directory is split.
class RandomOperationsTest : public testing::TestWithParam<uint64_t> {
 protected:
  static SimulatedClusterOptions MakeOptions(uint32_t shard_count) {
    return {.shard_count = shard_count,
            .metadata_server_count = shard_count + 1,
            .metadata = {
                .split = {.max_entry_count = GetParam(), .batch_entry_count = 1, .window = 20ms}}};
  }
};

INSTANTIATE_TEST_SUITE_P(SplitThresholds, RandomOperationsTest,
                         testing::Values(DirectorySplitOptions().max_entry_count, 2));

TEST_P(RandomOperationsTest, SequentialOperationsMatchTheModel) {
  std::set<int> errnos;
  for (const uint64_t seed : GetTestSeeds(10)) {
    NamespaceFixture fixture(MakeOptions(/*shard_count=*/1 + (seed % 5)), {}, seed,
                             /*client_count=*/2);
    NamespaceModel model;
    NamespaceSnapshot snapshot = fixture.TakeSnapshot();
    for (int count = 1; count <= 600; ++count) {
      const PathOperation operation = DrawOperation(fixture.simulator().random(), snapshot);
      const int expected_errno = model.Execute(operation);
      ASSERT_EQ(fixture.Execute(operation), expected_errno) << FormatOperation(operation);
      errnos.insert(expected_errno);
      if (count % 5 != 0) continue;
      snapshot = fixture.TakeSnapshot();
      model.ExpectMatch(snapshot);
    }
    fixture.ExpectConsistency();
  }
  EXPECT_EQ(errnos, (std::set{0, EPERM, ENOENT, EEXIST, ENOTDIR, EISDIR, EINVAL, ENOTEMPTY}));
}

// Adds the records of `reader` to `records`, by time, until it is idle.
Task<> CollectRecords(FeedReader& reader, Duration max_wait,
                      std::map<int64_t, pb::FeedRecord>& records) {
  while (true) {
    CO_ASSERT_OK_AND_ASSIGN(const ShardBatch batch, co_await reader.ReadBatch(max_wait));
    if (batch.cursor == 0) co_return;
    for (const pb::FeedRecord* record : batch.records) records[record->time_ns()] = *record;
  }
}

TEST_P(RandomOperationsTest, LiveAndLaggingConsumersGetThePathOfEachOperation) {
  for (const uint64_t seed : GetTestSeeds(5)) {
    NamespaceFixture fixture(MakeOptions(/*shard_count=*/4), {}, seed, /*client_count=*/1);
    Simulator& simulator = fixture.simulator();
    for (SimulatedProcess* server : fixture.cluster().metadata_servers()) {
      server->SetWallClockSkew(simulator.random().DrawDuration({-60s, 60s}));
    }
    FeedReaderOptions options{.should_add_paths = true};
    ASSERT_OK(options.filter.SetTypes("create,mkdir,link,unlink,rmdir,rename,exchange,xattr"));
    std::map<int64_t, pb::FeedRecord> live_records;
    FeedReader live_reader(fixture.feed_client(), NamespaceFixture::kConsumerName, options);
    TaskScope live_reads;
    live_reads.Spawn(CollectRecords(live_reader, Duration::max(), live_records));

    // For each record, the permitted values of its path followed by its new_path.
    std::vector<std::set<std::string>> expected_paths = {{"/a"}, {"/b"}, {"/c"}, {"/d"}};
    NamespaceSnapshot snapshot = fixture.TakeSnapshot();
    for (int count = 1; count <= 400; ++count) {
      if (count % 80 == 0) fixture.InjectRandomFault();
      const PathOperation operation = DrawOperation(simulator.random(), snapshot);
      if (fixture.Execute(operation) != 0) continue;
      const NamespaceSnapshot previous = std::exchange(snapshot, fixture.TakeSnapshot());
      if (operation.type == kRename && snapshot.contains(operation.path) &&
          snapshot.at(operation.path).inode() == previous.at(operation.path).inode())
        continue;
      expected_paths.push_back(
          {(operation.type == kLink ? "" : operation.path) + operation.argument});
      const auto& [path, attributes] =
          *std::next(snapshot.begin(), simulator.random().DrawInteger(snapshot.size()));
      fixture.ExpectSuccess({SetXattr("/" + path, "user.name", "value")});
      expected_paths.emplace_back();
      for (const auto& [other_path, other] : snapshot) {
        if (other.inode() != attributes.inode()) continue;
        expected_paths.back().insert(other_path.empty() ? "/" : other_path);
      }
    }

    simulator.RunFor(1min);
    std::map<int64_t, pb::FeedRecord> backlog_records;
    FeedReader backlog_reader(fixture.feed_client(), NamespaceFixture::kConsumerName, options);
    simulator.Run(CollectRecords(backlog_reader, 5s, backlog_records));
    for (const auto& records : {live_records, backlog_records}) {
      ASSERT_EQ(records.size(), expected_paths.size());
      for (auto expected = expected_paths.begin(); const auto& [time_ns, record] : records) {
        ASSERT_TRUE(expected->contains(record.path() + record.new_path()))
            << record.ShortDebugString() << "; expected " << *expected->begin();
        ++expected;
      }
    }
  }
}

std::optional<PathOperation::Type> GetOperationType(pb::FeedRecord::Type type) {
  if (type == pb::FeedRecord::CREATE || type == pb::FeedRecord::MKDIR) return kMakeNode;
  if (type == pb::FeedRecord::LINK) return kLink;
  if (type == pb::FeedRecord::UNLINK) return kUnlink;
  if (type == pb::FeedRecord::RMDIR) return kRemoveDirectory;
  return std::nullopt;
}

TEST_P(RandomOperationsTest, ConcurrentOperationsTakeEffectOnceDespiteFaults) {
  uint64_t stale_plan_count = 0;
  for (const uint64_t seed : GetTestSeeds(10)) {
    NamespaceFixture fixture(MakeOptions(/*shard_count=*/4), {}, seed, /*client_count=*/4);
    Simulator& simulator = fixture.simulator();
    std::map<PathOperation::Type, int> success_counts = {{kMakeNode, 4}};  // By the fixture.
    NamespaceSnapshot snapshot;
    const auto run_operations = [&]() -> Task<> {
      for (int count = 0; count < 15; ++count) {
        const PathOperation operation = DrawOperation(simulator.random(), snapshot);
        const Status status = co_await ExecuteOperation(fixture.DrawClient(), {}, operation);
        if (status) {
          ++success_counts[operation.type];
        } else {
          EXPECT_NE(ToErrno(status.error().code), EIO) << status.error().message;
        }
      }
    };
    for (int round = 0; round < 12; ++round) {
      snapshot = fixture.TakeSnapshot();
      TaskScope workers;
      for (int count = 0; count < 8; ++count) workers.Spawn(run_operations());
      EXPECT_EQ(fixture.RunFsck().problems, std::vector<std::string>());
      fixture.InjectRandomFault();
      simulator.Run(workers.Join());
    }

    fixture.ExpectConsistency();
    std::map<PathOperation::Type, int> record_counts;
    for (const auto& feed : fixture.ReadFeeds()) {
      for (const pb::FeedRecord& record : feed) {
        if (const auto type = GetOperationType(record.type())) ++record_counts[*type];
      }
    }
    success_counts.erase(kRename);  // A rename that changes nothing has no record.
    EXPECT_EQ(record_counts, success_counts);
    stale_plan_count += simulator.GetTracePointCount("transaction.plan_stale");
  }
  EXPECT_GT(stale_plan_count, 0);
}

}  // namespace
}  // namespace epochfs
