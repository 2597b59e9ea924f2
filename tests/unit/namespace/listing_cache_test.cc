// The block encoding, and the cache against a map.
#include "metadata/tables/listing_cache.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "metadata/tables/directory_table.h"
#include "support/assertions.h"
#include "support/simulation/simulator.h"
#include "support/test_seeds.h"

namespace epochfs {
namespace {

using ListedEntry =
    std::tuple<uint64_t, std::string, InodeId, uint32_t>;  // Starts with the cookie.

Result<std::vector<ListedEntry>> DecodeBlock(const pb::ListingBlock& block) {
  std::vector<ListedEntry> entries;
  RETURN_IF_ERROR(VisitListingBlock(block, [&](const EntryView& entry) {
    entries.emplace_back(entry.cookie, entry.name, entry.inode_id, entry.file_type);
  }));
  return entries;
}

TEST(ListingBlockTest, RejectsMalformedBlocks) {
  const std::string name(255, 'n');
  ListingBlockBuilder builder;
  builder.AddEntry({name, InodeId{1}, S_IFREG});
  pb::ListingBlock block = builder.Build();
  AppendListingChange({name, InodeId{1ULL << 60}, S_IFSOCK}, block);
  EXPECT_THAT(DecodeBlock(block).value(),
              testing::ElementsAre(
                  testing::FieldsAre(ComputeCookie(name), name, InodeId{1ULL << 60}, S_IFSOCK)));

  for (const auto field :
       {&pb::ListingBlock::mutable_snapshot, &pb::ListingBlock::mutable_changes}) {
    for (pb::ListingBlock truncated = block; (truncated.*field)()->size() > 1;) {
      (truncated.*field)()->pop_back();
      EXPECT_ERROR(DecodeBlock(truncated), ErrorCode::kCorrupt);
    }
  }
  for (const uint32_t entry_count : {2U, 27U, UINT32_MAX}) {
    pb::ListingBlock miscounted = block;
    miscounted.set_entry_count(entry_count);
    EXPECT_ERROR(DecodeBlock(miscounted), ErrorCode::kCorrupt) << entry_count;
  }
}

// Applies writes and effects at once. With `should_miss`, the next scan fails after one row.
class MapTransaction final : public Transaction {
 public:
  Result<std::optional<std::string_view>> Get(Partition partition, std::string_view key) override {
    const auto& rows = partitions_[partition.owner];
    const auto row = rows.find(key);
    return row == rows.end() ? std::nullopt : std::optional<std::string_view>(row->second);
  }
  Status Scan(Partition partition, std::string_view begin_key,
              absl::FunctionRef<bool(std::string_view, std::string_view)> visitor) override {
    const auto& rows = partitions_[partition.owner];
    for (auto row = rows.lower_bound(begin_key); row != rows.end(); ++row) {
      ++scanned_row_count;
      if (!visitor(row->first, row->second)) break;
      if (std::exchange(should_miss, false)) return MakeError(ErrorCode::kRetry, "cache miss");
    }
    return {};
  }
  void Put(Partition partition, std::string_view key, std::string value) override {
    partitions_[partition.owner][std::string(key)] = std::move(value);
  }
  void Delete(Partition partition, std::string_view key) override {
    partitions_[partition.owner].erase(std::string(key));
  }
  void OnCommit(std::move_only_function<void()> effect) override { effect(); }

  Result<std::optional<std::string_view>> Peek(Partition, std::string_view) override { abort(); }
  void AddPeekBarrier() override { abort(); }
  void DeclareNew(Partition) override { abort(); }
  uint64_t AllocateId() override { abort(); }
  uint64_t GetFirstUnissuedId() override { abort(); }
  Status AddFeedRecord(pb::FeedRecord) override { abort(); }
  Status ReserveSpace() override { return {}; }
  Status ReserveOverwriteSpace() override { return {}; }
  Status ReserveNameRemovalSpace() override { return {}; }
  Status ReserveReclamationSpace() override { return {}; }
  Status ReserveOptionalSpace() override { return {}; }
  void DeclareDataRemoval() override { abort(); }
  void DeclareSmallDataRemoval() override { abort(); }
  void DeclareGrowingRemoval() override { abort(); }
  void ReleaseFeedRecords(uint64_t) override { abort(); }
  void DependOnEarlierWrites() override { abort(); }
  void DeferWrites() override {}
  std::unexpected<Error> RetryAfter(Task<>) override { abort(); }

  size_t CountEntries(InodeId directory) { return partitions_[ToInteger(directory)].size(); }

  bool should_miss = false;
  size_t scanned_row_count = 0;

 private:
  std::map<uint64_t, std::map<std::string, std::string, std::less<>>> partitions_;
};

class CachedDirectories {
 public:
  explicit CachedDirectories(uint64_t budget_bytes)
      : budget_bytes_(budget_bytes), cache_(budget_bytes) {}

  // An `inode` of 0 removes the entry.
  void SetEntry(InodeId directory, const std::string& name, uint64_t inode) {
    pb::EntryTarget target;
    target.set_inode(inode);
    target.set_file_type(inode % 2 == 0 ? S_IFREG : S_IFLNK);
    const pb::EntryTarget previous = FindEntry(store, directory, name).value();
    StoreEntry(store, directory, name, target);
    cache_.RecordChange(store, directory, name, previous, target);
    EXPECT_LE(cache_.size_bytes(), budget_bytes_);
  }

  // Compares one page with the store. Returns the next page's cookie, or 0 at the end.
  uint64_t CheckPage(InodeId directory, uint64_t cookie) {
    pb::ReadDirectoryResponse response;
    while (!cache_.ReadBlocks(store, directory, store.CountEntries(directory), cookie, response)) {
      response.Clear();
    }
    EXPECT_LE(cache_.size_bytes(), budget_bytes_);
    std::vector<ListedEntry> entries;
    for (const pb::ListingBlock& block : response.blocks()) {
      const std::vector<ListedEntry> block_entries = DecodeBlock(block).value();
      EXPECT_LE(block_entries.size(), GetMaxEntryCount(block));
      std::ranges::copy_if(block_entries, std::back_inserter(entries),
                           [&](const ListedEntry& entry) { return std::get<0>(entry) > cookie; });
    }
    EXPECT_TRUE(response.is_end() || !entries.empty());

    const size_t scanned_row_count = store.scanned_row_count;
    store.should_miss = false;
    std::vector<ListedEntry> expected;
    EXPECT_OK(ScanEntries(store, directory, cookie, response.is_end() ? SIZE_MAX : entries.size(),
                          [&](const EntryView& entry) {
                            expected.emplace_back(entry.cookie, entry.name, entry.inode_id,
                                                  entry.file_type);
                          }));
    store.scanned_row_count = scanned_row_count;
    EXPECT_TRUE(entries == expected) << "cookie=" << cookie;
    return response.is_end() || entries.empty() ? 0 : std::get<0>(entries.back());
  }

  // Returns the number of pages.
  size_t CheckListing(InodeId directory) {
    size_t page_count = 1;
    for (uint64_t cookie = 0; (cookie = CheckPage(directory, cookie)) != 0;) ++page_count;
    return page_count;
  }

  MapTransaction store;

 private:
  uint64_t budget_bytes_;
  ListingCache cache_;
};

TEST(ListingCacheTest, PagesEqualTheStoreWhileDirectoriesGrowAndShrink) {
  for (const uint64_t seed : GetTestSeeds(6)) {
    SCOPED_TRACE(testing::Message() << "EPOCHFS_SEED=" << seed);
    Simulator simulator(seed);
    RandomSource& random = simulator.random();
    CachedDirectories directories(std::array{1 * kKiB, 40 * kKiB, 16 * kMiB}[seed % 3]);
    // With even seeds, the names occupy one sixteenth of the cookies.
    std::vector<std::string> names;
    for (size_t index = 0; names.size() < 12000; ++index) {
      const std::string name = std::to_string(index);
      if (seed % 2 != 0 || ComputeCookie(name) >> 59 == 5) names.push_back(name);
    }
    for (int step = 0; step < 400; ++step) {
      const InodeId directory{random.DrawBoolean(0.8) ? 7U : 8U};
      const double add_probability = step % 200 < 100 ? 0.9 : 0.02;
      const size_t name_count = random.DrawBoolean(0.2) ? 5 : names.size();
      for (size_t count = 1 << random.DrawInteger(13); count > 0; --count) {
        directories.SetEntry(directory, names[random.DrawInteger(name_count)],
                             random.DrawBoolean(add_probability) ? random.DrawInteger(1 << 30) : 0);
      }
      directories.store.should_miss = random.DrawBoolean(0.2);
      if (random.DrawBoolean(0.5)) {
        directories.CheckListing(directory);
      } else {
        directories.CheckPage(directory, ComputeCookie(names[random.DrawInteger(names.size())]) -
                                             random.DrawInteger(2));
      }
    }
    for (const uint64_t cookie : {kMaxCookie - 1, kMaxCookie, UINT64_MAX}) {
      EXPECT_EQ(directories.CheckPage(InodeId{7}, cookie), 0);
    }
  }
}

TEST(ListingCacheTest, RepeatedListingsScanInProportionToTheChanges) {
  constexpr InodeId kDirectory{7};
  constexpr size_t kEntryCount = 20000;
  constexpr size_t kListingCount = 100;
  constexpr size_t kRenamesPerListing = 12;
  CachedDirectories directories(/*budget_bytes=*/1 * kMiB);
  size_t index = 0;
  for (; index < kEntryCount; ++index) directories.SetEntry(kDirectory, std::to_string(index), 2);
  EXPECT_EQ(directories.CheckListing(kDirectory), 3);
  directories.store.scanned_row_count = 0;
  for (size_t listing = 0; listing < kListingCount; ++listing) {
    for (size_t count = 0; count < kRenamesPerListing; ++count, ++index) {
      directories.SetEntry(kDirectory, std::to_string(index - kEntryCount), 0);
      directories.SetEntry(kDirectory, std::to_string(index), 2);
    }
    EXPECT_EQ(directories.CheckListing(kDirectory), 1);
  }
  EXPECT_LT(directories.store.scanned_row_count, kListingCount * kRenamesPerListing * 2 * 16);
}

}  // namespace
}  // namespace epochfs
