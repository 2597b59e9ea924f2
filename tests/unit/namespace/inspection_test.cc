// What `epochfs info` reports, and that `epochfs fsck` detects each kind of damage.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "client/paths.h"
#include "inspection/path_info.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr std::string_view kContent = "content that occurs only in the file";
constexpr uint64_t kContentOffset = 4096;

// Presents the cluster's inodes with changes, which stand for damaged metadata.
class DamagedInodeSource : public InodeSource {
 public:
  using Damage = std::map<InodeId, std::function<void(pb::InodeDump&)>>;

  DamagedInodeSource(InodeSource& source, Damage damage)
      : source_(source), damage_(std::move(damage)) {}

  uint32_t GetShardCount() const override { return source_.GetShardCount(); }
  Task<Result<pb::ListInodesResponse>> ListInodes(ShardId shard_id, uint64_t begin_inode) override {
    return source_.ListInodes(shard_id, begin_inode);
  }
  Task<Result<pb::InodeDump>> DumpInode(InodeId inode_id, uint64_t cursor) override {
    auto dump = co_await source_.DumpInode(inode_id, cursor);
    if (dump && damage_.contains(inode_id)) damage_.at(inode_id)(*dump);
    co_return dump;
  }

 private:
  InodeSource& source_;
  Damage damage_;
};

class InspectionTest : public testing::Test, public NamespaceFixture {
 protected:
  InspectionTest() : NamespaceFixture(/*shard_count=*/2) {
    WriteFile("/b/file", {kContentOffset});
    file_ = GetInodeId("/b/file");
    directory_ = GetInodeId("/b");
  }

  void WriteFile(const std::string& path, const std::vector<uint64_t>& offsets) {
    simulator().Run([&]() -> Task<> {
      Client& client = DrawClient();
      CO_ASSERT_OK_AND_ASSIGN(const auto file,
                              co_await OpenPath(client, {}, path, O_CREAT | O_WRONLY));
      for (const uint64_t offset : offsets) {
        CO_ASSERT_OK(co_await client.Write(file.handle, offset, Bytes::Copy(kContent)));
      }
      CO_ASSERT_OK(client.Close(file.handle));
    });
    simulator().RunFor(1s);
  }
  PathInfo GetFileInfo() {
    return simulator().Run(GetPathInfo(DrawClient(), rpc(), "b/file")).value();
  }
  SimulatedProcess& GetReplicaHolder() {
    return *simulator().FindProcess(GetFileInfo().extents.at(0).node_names.at(2));
  }
  std::vector<std::string> FindProblems(DamagedInodeSource::Damage damage) {
    DamagedInodeSource source(inode_source(), std::move(damage));
    return RunFsck(&source).problems;
  }
  void ExpectDetection(InodeId inode_id, const std::string& expected_problem,
                       const std::function<void(pb::InodeDump&)>& damage) {
    EXPECT_THAT(FindProblems({{inode_id, damage}}), Contains(HasSubstr(expected_problem)));
  }

  InodeId file_{};
  InodeId directory_{};
};

TEST_F(InspectionTest, InfoNamesTheNodesThatHoldEachExtent) {
  const PathInfo info = GetFileInfo();
  EXPECT_EQ(InodeId{info.attributes.inode()}, file_);
  ASSERT_EQ(info.extents.size(), 1);
  EXPECT_EQ(info.extents[0].extent.offset(), kContentOffset);
  EXPECT_EQ(info.extents[0].extent.length(), kContent.size());
  std::vector<std::string> holder_names;
  for (SimulatedProcess* node : cluster().nodes()) {
    if (node->disk().CorruptPattern(kContent) > 0) holder_names.push_back(node->name());
  }
  EXPECT_THAT(info.extents[0].node_names, testing::UnorderedElementsAreArray(holder_names));
  EXPECT_ERROR(simulator().Run(GetPathInfo(DrawClient(), rpc(), "b/missing")),
               ErrorCode::kNotFound);
}

TEST_F(InspectionTest, FsckAcceptsAnIntactFileSystemWithAnOpenUnlinkedFile) {
  ASSERT_OK(simulator().Run(OpenPath(DrawClient(), {}, "/b/file", O_RDONLY)));
  ExpectSuccess({UnlinkPath("/b/file")});
  const FsckReport report = RunFsck();
  EXPECT_THAT(report.problems, testing::IsEmpty());
  EXPECT_EQ(report.inode_count, 6);
  EXPECT_EQ(report.entry_count, 4);
  EXPECT_EQ(report.verified_replica_bytes, kReplicaCount * kContent.size());
}

TEST_F(InspectionTest, FsckReadsEveryPageOfLargeInodes) {
  constexpr uint64_t kItemCount = 2100;
  std::vector<uint64_t> offsets;
  for (uint64_t index = 0; index < kItemCount; ++index) {
    offsets.push_back(index * kGiB);
    ExpectSuccess({MakeFile(fmt::format("/a/{}", index))});
  }
  WriteFile("/a/0", offsets);
  const FsckReport report = RunFsck();
  EXPECT_THAT(report.problems, testing::IsEmpty());
  EXPECT_EQ(report.entry_count, kItemCount + 5);
  EXPECT_EQ(report.inode_count, kItemCount + 6);
  EXPECT_EQ(report.extent_count, kItemCount + 1);
}

TEST_F(InspectionTest, FsckDetectsDamagedEntries) {
  ExpectDetection(directory_, "its entries have name_count=0",
                  [](auto& dump) { dump.clear_entries(); });
  ExpectDetection(directory_, "entry_count=7; expected 1",
                  [](auto& dump) { dump.set_entry_count(7); });
  ExpectDetection(directory_, "refers to the missing inode=999999",
                  [](auto& dump) { dump.mutable_entries(0)->set_inode(999999); });
  ExpectDetection(directory_, "file_type=10000 ",
                  [](auto& dump) { dump.mutable_entries(0)->set_file_type(S_IFIFO); });
  ExpectDetection(directory_, fmt::format("inode={} has", file_),
                  [](auto& dump) { *dump.add_entries() = dump.entries(0); });
}

TEST_F(InspectionTest, FsckDetectsWrongLinkCountsAndParents) {
  const auto set_link_count = [](auto& dump) { dump.mutable_attributes()->set_link_count(3); };
  ExpectDetection(file_, "has name_count=3", set_link_count);
  ExpectDetection(directory_, "link_count=3; expected 2", set_link_count);
  ExpectDetection(directory_, "parent=77",
                  [](auto& dump) { dump.mutable_attributes()->set_parent(77); });
}

TEST_F(InspectionTest, FsckDetectsACycleOfDirectories) {
  const InodeId other = GetInodeId("/a");
  const auto set_parent = [](InodeId parent) {
    return [parent](auto& dump) { dump.mutable_attributes()->set_parent(ToInteger(parent)); };
  };
  EXPECT_THAT(FindProblems({{directory_, set_parent(other)}, {other, set_parent(directory_)}}),
              Contains(HasSubstr("is its own ancestor")));
}

TEST_F(InspectionTest, FsckDetectsDamagedExtents) {
  ExpectDetection(file_, "beyond size=1",
                  [](auto& dump) { dump.mutable_attributes()->set_size(1); });
  ExpectDetection(file_, "overlaps", [](auto& dump) { *dump.add_extents() = dump.extents(0); });
  ExpectDetection(file_, "allocated_bytes", [](auto& dump) { dump.clear_extents(); });
  ExpectDetection(file_, "is not in the map",
                  [](auto& dump) { dump.mutable_extents(0)->set_group_id(999999); });
  ExpectDetection(file_, "has only 0 of",
                  [](auto& dump) { dump.mutable_extents(0)->set_segment_id(999999); });
}

TEST_F(InspectionTest, FsckDetectsOneCorruptReplica) {
  SimulatedProcess& node = GetReplicaHolder();
  ASSERT_EQ(node.disk().CorruptPattern(kContent), 1);
  EXPECT_THAT(RunFsck().problems,
              testing::ElementsAre(HasSubstr("checksum error on node=" + node.name())));
  simulator().RunFor(1min);  // The node repairs the replica.
  EXPECT_THAT(RunFsck().problems, testing::IsEmpty());
}

TEST_F(InspectionTest, FsckReportsAnUnavailableReplica) {
  SimulatedProcess& node = GetReplicaHolder();
  node.Crash();
  EXPECT_THAT(RunFsck().problems,
              testing::ElementsAre(HasSubstr("cannot verify the replicas on node=" + node.name())));
}

TEST_F(InspectionTest, FsckCountsAReplicaThatIsStillBeingCopiedAsPending) {
  SimulatedProcess& node = GetReplicaHolder();
  node.Crash();
  node.disk().Erase();
  for (SimulatedProcess* other : cluster().nodes()) {
    if (other != &node) simulator().network().Partition(node, *other);
  }
  node.Restart();
  simulator().RunFor(5s);
  const FsckReport report = RunFsck();
  EXPECT_THAT(report.problems, testing::IsEmpty());
  EXPECT_EQ(report.pending_replica_count, 1);
  EXPECT_EQ(report.verified_replica_bytes, 2 * kContent.size());
}

TEST(PartitionInspectionTest, FsckDetectsDamagedPartitions) {
  constexpr int kEntryCount = 20;
  NamespaceFixture fixture({.metadata = {.split = {.max_entry_count = kEntryCount}}}, {},
                           /*seed=*/1, /*client_count=*/1);
  for (int index = 0; index < kEntryCount; ++index)
    fixture.ExpectSuccess({MakeFile(fmt::format("/a/{}", index))});
  fixture.simulator().RunFor(3s);
  const InodeId directory = fixture.GetInodeId("/a");
  const auto stored = fixture.simulator().Run(fixture.inode_source().DumpInode(directory, 0));
  ASSERT_EQ(stored.value().splits_size(), 1);
  const InodeId partition{stored->splits(0).partition()};
  const auto expect_detection = [&](InodeId inode_id, const std::string& expected_problem,
                                    const std::function<void(pb::InodeDump&)>& damage) {
    DamagedInodeSource source(fixture.inode_source(), {{inode_id, damage}});
    EXPECT_THAT(fixture.RunFsck(&source).problems, Contains(HasSubstr(expected_problem)));
  };
  expect_detection(directory, "is unreachable", [](auto& dump) { dump.clear_splits(); });
  expect_detection(directory, "is missing", [&](auto& dump) {
    dump.mutable_splits(0)->set_partition(ToInteger(partition) + 1000);
  });
  expect_detection(directory, "does not belong",
                   [](auto& dump) { dump.mutable_splits(0)->set_min_key(0); });
  expect_detection(partition, "does not belong",
                   [](auto& dump) { dump.mutable_partition()->set_max_key(0); });
  expect_detection(partition, "differs", [](auto& dump) { dump.mutable_attributes()->set_uid(7); });
  expect_detection(partition, "entry_count=20; expected 19", [](auto& dump) {
    if (!dump.entries().empty()) dump.mutable_entries()->RemoveLast();
  });
  expect_detection(partition, "link_count=3; expected 2",
                   [](auto& dump) { dump.mutable_attributes()->set_subdirectory_delta(1); });
}

}  // namespace
}  // namespace epochfs
