// Each page of a large directory must equal one state of the directory's committed history.
#include <absl/hash/hash.h>

#include <array>

#include "protocol/directory_cookie.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

constexpr size_t kWriterCount = 8;
constexpr size_t kReaderCount = 3;
using OperationCounts = std::array<size_t, kWriterCount>;  // By writer.

uint64_t HashEntry(std::string_view name, uint64_t inode, uint32_t file_type) {
  return absl::HashOf(name, inode, file_type);
}

struct RecordedPage {
  uint64_t after_cookie = 0;
  uint64_t last_cookie = kMaxCookie;
  uint64_t hash_sum = 0;
  OperationCounts min_counts{};  // Acknowledged before the call.
  OperationCounts max_counts{};  // Started before the reply.
};

// One operation's effect on the directory: for each changed name, its cookie and its hash delta.
struct CommittedOperation {
  size_t writer_index = 0;
  std::vector<std::pair<uint64_t, uint64_t>> changes;
};

// A name starts with the index of its writer, followed by a letter for its file type.
uint32_t GetFileType(std::string_view name) { return name[1] == 'f' ? S_IFREG : S_IFIFO; }

std::vector<CommittedOperation> ExtractHistory(const std::deque<pb::FeedRecord>& feed,
                                               InodeId directory) {
  std::vector<CommittedOperation> history;
  std::map<std::string, uint64_t> hashes;
  for (const pb::FeedRecord& record : feed) {
    CommittedOperation operation;
    const auto set_entry = [&](uint64_t parent, const std::string& name, bool is_removed) {
      if (InodeId{parent} != directory) return;
      const uint64_t hash = is_removed ? 0 : HashEntry(name, record.inode(), GetFileType(name));
      operation.writer_index = name[0] - '0';
      operation.changes.emplace_back(ComputeCookie(name), hash - std::exchange(hashes[name], hash));
    };
    set_entry(record.parent(), record.name(),
              record.type() == pb::FeedRecord::UNLINK || record.type() == pb::FeedRecord::RENAME);
    set_entry(record.new_parent(), record.new_name(), /*is_removed=*/false);
    if (!operation.changes.empty()) history.push_back(std::move(operation));
  }
  return history;
}

bool IsLinearizable(const RecordedPage& page, const std::vector<CommittedOperation>& history) {
  OperationCounts counts{};
  uint64_t hash_sum = 0;
  return std::ranges::any_of(history, [&](const CommittedOperation& operation) {
    ++counts[operation.writer_index];
    for (const auto& [cookie, hash_delta] : operation.changes) {
      if (cookie > page.after_cookie && cookie <= page.last_cookie) hash_sum += hash_delta;
    }
    return hash_sum == page.hash_sum &&
           std::ranges::equal(counts, page.min_counts, std::greater_equal()) &&
           std::ranges::equal(counts, page.max_counts, std::less_equal());
  });
}

// Writers change their own names in /a, also by renames from and to /b, while readers list /a.
class ListingWorkload {
 public:
  explicit ListingWorkload(NamespaceFixture& fixture)
      : fixture_(fixture), random_(fixture.simulator().random()) {}

  // Each writer runs until it has `name_count` names, and for at least `operation_count` steps.
  void StartWriters(size_t name_count, size_t operation_count) {
    for (size_t index = 0; index < kWriterCount; ++index) {
      writers_.Spawn(RunWriter(index, name_count, operation_count));
    }
  }
  void StartReaders() {
    for (size_t index = 0; index < kReaderCount; ++index) readers_.Spawn(RunReader());
  }
  Task<> Join() {
    co_await writers_.Join();
    co_await readers_.Join();
  }

  InodeId directory() const { return directory_; }
  const std::vector<RecordedPage>& pages() const { return pages_; }

 private:
  std::string MakeName(size_t writer_index, char type_letter) {
    return fmt::format("{}{}{}{}", writer_index, type_letter, ++name_count_,
                       std::string(random_.DrawInteger(random_.DrawBoolean(0.01) ? 240 : 8), 'x'));
  }

  Task<> Execute(size_t writer_index, PathOperation operation) {
    ++started_counts_[writer_index];
    EXPECT_OK(co_await ExecuteOperation(fixture_.DrawClient(), {}, std::move(operation)));
    ++acknowledged_counts_[writer_index];
  }

  Task<> CreateName(size_t writer_index, std::string name) {
    co_await Execute(writer_index, MakeNode("/a/" + name, GetFileType(name) | 0644));
    names_[writer_index].push_back(std::move(name));
  }

  std::string TakeName(size_t writer_index) {
    std::vector<std::string>& names = names_[writer_index];
    std::swap(names[random_.DrawInteger(names.size())], names.back());
    std::string name = std::move(names.back());
    names.pop_back();
    return name;
  }

  // Leaves the number of names unchanged.
  Task<> ChangeName(size_t writer_index) {
    const std::string name = TakeName(writer_index);
    const std::string new_name = MakeName(writer_index, name[1]);
    const uint64_t choice = random_.DrawInteger(8);
    if (choice < 2) {
      co_await Execute(writer_index, UnlinkPath("/a/" + name));
      co_return co_await CreateName(writer_index, name);
    }
    if (choice < 4) {
      co_await Execute(writer_index, MakeNode("/a/" + new_name, GetFileType(name) | 0644));
      co_await Execute(writer_index, RenamePath("/a/" + new_name, "/a/" + name));
    } else if (choice < 7) {
      co_await Execute(writer_index, RenamePath("/a/" + name, "/a/" + new_name));
    } else {
      co_await Execute(writer_index, RenamePath("/a/" + name, "/b/" + name));
      co_await Execute(writer_index, RenamePath("/b/" + name, "/a/" + new_name));
    }
    names_[writer_index].push_back(choice < 4 ? name : new_name);
  }

  Task<> RunWriter(size_t index, size_t name_count, size_t operation_count) {
    while (names_[index].size() < name_count) {
      co_await CreateName(index, MakeName(index, random_.DrawBoolean(0.9) ? 'f' : 'p'));
    }
    while (names_[index].size() > name_count) {
      co_await Execute(index, UnlinkPath("/a/" + TakeName(index)));
    }
    for (size_t count = 0; count < operation_count; ++count) co_await ChangeName(index);
  }

  // Mostly continues after the last entry, but also seeks to an entry or to an arbitrary cookie.
  Task<> RunReader() {
    for (uint64_t cookie = 0; !writers_.empty();) {
      RecordedPage recorded{.after_cookie = cookie, .min_counts = acknowledged_counts_};
      CO_ASSERT_OK_AND_ASSIGN(
          const auto page, co_await fixture_.DrawClient().ReadDirectory({}, directory_, cookie,
                                                                        random_.DrawBoolean(0.02)));
      recorded.max_counts = started_counts_;
      for (const DirectoryPage::Entry& entry : page.entries) {
        EXPECT_GT(entry.cookie, std::exchange(cookie, entry.cookie));
        EXPECT_EQ(entry.cookie, ComputeCookie(entry.name));
        recorded.hash_sum += HashEntry(entry.name, ToInteger(entry.inode), entry.file_type);
      }
      EXPECT_TRUE(page.is_end || !page.entries.empty());
      if (!page.is_end) recorded.last_cookie = cookie;
      pages_.push_back(recorded);
      if (page.is_end) cookie = 0;
      if (random_.DrawBoolean(0.1)) cookie = random_.DrawInteger(kMaxCookie);
      if (random_.DrawBoolean(0.1) && !page.entries.empty()) {
        cookie = page.entries[random_.DrawInteger(page.entries.size())].cookie;
      }
      co_await fixture_.simulator().driver().Sleep(random_.DrawDuration({0ms, 200ms}));
    }
  }

  NamespaceFixture& fixture_;
  RandomSource& random_;
  const InodeId directory_ = fixture_.GetInodeId("/a");
  std::array<std::vector<std::string>, kWriterCount> names_;
  uint64_t name_count_ = 0;
  OperationCounts started_counts_{};
  OperationCounts acknowledged_counts_{};
  std::vector<RecordedPage> pages_;
  TaskScope writers_;
  TaskScope readers_;
};

TEST(ListingModelTest, EachPageIsACommittedStateDespiteChangesAndFailovers) {
  size_t partial_page_count = 0;
  for (const uint64_t seed : GetTestSeeds(3)) {
    SCOPED_TRACE(testing::Message() << "EPOCHFS_SEED=" << seed);
    SimulatedClusterOptions options{.shard_count = 2, .metadata_server_count = 3};
    // The partitions of a split directory have no common commit order.
    options.metadata.split.min_shared_requests_per_second = std::numeric_limits<double>::infinity();
    options.metadata.split.min_requests_per_second = std::numeric_limits<double>::infinity();
    if (seed % 2 == 0) options.metadata.memory_budget_bytes = 16 * kMiB;  // Causes evictions.
    NamespaceFixture fixture(options, {}, seed, /*client_count=*/4);
    Simulator& simulator = fixture.simulator();
    ListingWorkload workload(fixture);
    workload.StartWriters(/*name_count=*/1, /*operation_count=*/0);
    simulator.Run(workload.Join());
    for (const size_t name_count : {300, 1300, 1300, 1300, 1300, 1100, 200, 2}) {
      workload.StartWriters(name_count, /*operation_count=*/60);
      workload.StartReaders();
      simulator.RunFor(simulator.random().DrawDuration({0ms, 500ms}));
      fixture.InjectRandomFault();
      simulator.Run(workload.Join());
    }

    const InodeId directory = workload.directory();
    const auto history =
        ExtractHistory(fixture.ReadFeeds()[ToInteger(GetShard(directory))], directory);
    for (const RecordedPage& page : workload.pages()) {
      ASSERT_TRUE(IsLinearizable(page, history)) << "after_cookie=" << page.after_cookie;
      if (page.last_cookie != kMaxCookie) ++partial_page_count;
    }
    EXPECT_GT(workload.pages().size(), 100);
  }
  EXPECT_GT(partial_page_count, 0);
}

TEST(ListingModelTest, WaitsForTheAcknowledgementOfAChange) {
  constexpr size_t kEntryCount = 1000;
  NamespaceFixture fixture(/*shard_count=*/1);
  Simulator& simulator = fixture.simulator();
  const InodeId directory = fixture.GetInodeId("/a");
  Client& writer = *fixture.clients()[0];
  const auto count_entries = [&]() -> Task<size_t> {
    const auto page = co_await fixture.clients()[1]->ReadDirectory({}, directory, /*cookie=*/0);
    co_return page ? page->entries.size() : 0;
  };
  const auto create_file = [&](size_t index) -> Task<> {
    EXPECT_OK(co_await writer.MakeNode({}, directory, std::to_string(index), S_IFREG));
  };
  // The last files revoke CAPABILITY_COMPLETE, so that the following listings get no grant.
  for (size_t index = 1; index <= kEntryCount; ++index) {
    simulator.Run(create_file(index));
    if (index + 3 > kEntryCount) EXPECT_EQ(simulator.Run(count_entries()), index);
  }

  for (SimulatedProcess* node : fixture.cluster().nodes()) node->Pause();
  TaskScope calls;
  calls.Spawn(create_file(0));
  simulator.RunFor(50ms);
  size_t listed_count = 0;
  calls.Spawn([&]() -> Task<> { listed_count = co_await count_entries(); });
  simulator.RunFor(200ms);
  EXPECT_EQ(listed_count, 0);
  for (SimulatedProcess* node : fixture.cluster().nodes()) node->Resume();
  simulator.Run(calls.Join());
  EXPECT_EQ(listed_count, kEntryCount + 1);
}

}  // namespace
}  // namespace epochfs
