// Repairs the state after a rollback has lost some shards' parts of an operation.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "client/paths.h"
#include "inspection/link_repairer.h"
#include "metadata/peers/cross_shard_methods.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class LinkRepairTest : public testing::Test, public NamespaceFixture {
 protected:
  LinkRepairTest()
      : NamespaceFixture({.shard_count = 4,
                          .metadata_server_count = 5,
                          .metadata = {.split = {.max_entry_count = 40, .batch_entry_count = 16}}},
                         {}, /*seed=*/1, /*client_count=*/2) {}

  // Commits `steps` on the shard of `inode_id`, and nothing on any other shard.
  void CommitSteps(InodeId inode_id, const pb::ShardSteps& steps) {
    simulator().Run([&]() -> Task<> {
      const ShardId shard_id = GetShard(inode_id);
      pb::PrepareRequest prepare;
      prepare.set_shard(ToInteger(shard_id));
      prepare.mutable_transaction()->mutable_id()->set_sequence(++transaction_count_);
      *prepare.mutable_transaction()->mutable_steps() = steps;
      CO_ASSERT_OK_AND_ASSIGN(const auto response, co_await CallShard(rpc_, cluster().follower(),
                                                                      shard_id, kPrepare, prepare));
      pb::FinishRequest finish;
      finish.set_shard(prepare.shard());
      *finish.mutable_id() = prepare.transaction().id();
      finish.mutable_decision()->set_time_ns(response.clock_ns());
      pb::CommitDecision::Vote& vote = *finish.mutable_decision()->add_votes();
      vote.set_shard(prepare.shard());
      vote.set_vote_id(response.vote_id());
      CO_ASSERT_OK(co_await CallShard(rpc_, cluster().follower(), shard_id, kFinish, finish));
    });
  }

  // Adds an entry for the inode at `path` without changing that inode.
  void AddOnlyEntry(const std::string& path, const std::string& directory,
                    const std::string& name) {
    pb::ShardSteps steps;
    pb::EntryStep& step = *steps.add_entries();
    step.set_parent(GetAttributes(directory).inode());
    step.set_name(name);
    step.mutable_replacement()->set_inode(GetAttributes(path).inode());
    step.mutable_replacement()->set_file_type(GetAttributes(path).mode() & S_IFMT);
    CommitSteps(GetInodeId(directory), steps);
  }

  // Changes the inode at `path` without changing an entry. It gains the name "new" in
  // `new_directory` unless that is empty, and loses its name unless `link_delta` is 1.
  void ChangeOnlyInode(const std::string& path, int32_t link_delta,
                       const std::string& new_directory = "") {
    const pb::Attributes attributes = GetAttributes(path);
    pb::ShardSteps steps;
    pb::InodeStep& step = *steps.add_inodes();
    step.set_inode(attributes.inode());
    step.set_expected_mode(attributes.mode());
    step.set_expected_parent(attributes.parent());
    step.set_is_change(true);
    step.set_link_delta(link_delta);
    if (link_delta <= 0) {
      step.mutable_removed_link()->set_parent(
          GetAttributes(path.substr(0, path.rfind('/') + 1)).inode());
      step.mutable_removed_link()->set_name(path.substr(path.rfind('/') + 1));
    }
    if (!new_directory.empty()) {
      step.mutable_added_link()->set_parent(GetAttributes(new_directory).inode());
      step.mutable_added_link()->set_name("new");
      if (S_ISDIR(attributes.mode())) step.set_new_parent(step.added_link().parent());
    }
    CommitSteps(InodeId{attributes.inode()}, steps);
  }

  Task<Status> RepairInodes(std::set<InodeId> inode_ids) {
    co_return co_await RepairLinks(inode_source(), admin_rpc_, DrawClient(), inode_ids,
                                   [this](const std::string& line) { lines_.push_back(line); });
  }

  void ExpectRepair() {
    simulator().RunFor(5s);
    const FsckReport report = RunFsck();
    ASSERT_THAT(report.problems, testing::Not(IsEmpty()));
    ASSERT_OK(simulator().Run(RepairInodes(report.mislinked_inodes)));
    EXPECT_THAT(lines_, testing::Not(Contains(HasSubstr("Cannot"))));
    ExpectConsistency();
  }

  RpcClient rpc_{cluster().pool()};
  ConnectionPool admin_pool_{simulator().driver(), SimulatedCluster::GetKeyring(Role::kAdmin)};
  RpcClient admin_rpc_{admin_pool_};
  uint64_t transaction_count_ = 0;
  std::vector<std::string> lines_;
};

TEST_F(LinkRepairTest, OrdinaryCallsRemoveAndReplaceNamesWithoutInodes) {
  ExpectSuccess({MakeFile("/a/1"), MakeFile("/a/2"), MakeFile("/a/file"), MakeDirectory("/a/3"),
                 RenamePath("/a/1", "/b/1"), RenamePath("/a/2", "/b/2"), RenamePath("/a/3", "/b/3"),
                 SetAttributes("/b", "mode: 01777")});
  for (const char* path : {"/b/1", "/b/2", "/b/3"}) ChangeOnlyInode(path, -1);
  Credentials user;
  user.set_uid(1000);
  EXPECT_EQ(Execute(UnlinkPath("/b/1"), user), EPERM);
  EXPECT_EQ(Execute(RenamePath("/b/1", "/a/file")), ENOENT);
  ExpectSuccess({UnlinkPath("/b/1"), RenamePath("/a/file", "/b/2"), RemoveDirectory("/b/3"),
                 UnlinkPath("/b/2"), RemoveDirectory("/b")});
  ExpectConsistency();
}

TEST_F(LinkRepairTest, NamesWithoutInodesAreRemovedFromASplitDirectory) {
  constexpr int kFileCount = 60;
  for (int index = 0; index < kFileCount; ++index)
    ExpectSuccess({MakeFile("/a/file"), RenamePath("/a/file", fmt::format("/b/{}", index))});
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(Execute(MakeFile("/b/0")), EEXIST);
    simulator().RunFor(3s);
  }
  ASSERT_GT(GetAttributes("/b").split_count(), 0);
  for (int index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("/b/{}", index);
    if (index % 2 == 0) {
      ChangeOnlyInode(path, -1);
    } else {
      ChangeOnlyInode(path, 1, "/c");
    }
  }
  ExpectRepair();
  lines_.clear();
  const auto dump = simulator().Run(inode_source().DumpInode(GetInodeId("/b"), 0)).value();
  ASSERT_OK(simulator().Run(RepairInodes({InodeId{dump.splits(0).partition()}})));
  EXPECT_THAT(lines_, IsEmpty());
  for (int index = 0; index < kFileCount; ++index)
    EXPECT_EQ(Execute(UnlinkPath(fmt::format("/b/{}", index))), index % 2 == 0 ? ENOENT : 0);
}

TEST_F(LinkRepairTest, NameOfAnUnlinkedOpenFileIsRemoved) {
  ExpectSuccess({MakeFile("/a/file")});
  ASSERT_OK(simulator().Run(OpenPath(DrawClient(), {}, "/a/file", O_RDONLY)));
  AddOnlyEntry("/a/file", "/b", "file");
  ExpectSuccess({UnlinkPath("/a/file")});
  ExpectRepair();
  ExpectSuccess({RemoveDirectory("/b")});
}

TEST_F(LinkRepairTest, FilesWithoutNamesAreRecoveredOnEveryShard) {
  std::map<std::string, InodeId> recovered_files;
  for (const std::string path : {"/a/file", "/b/file", "/c/file", "/d/file"}) {
    ExpectSuccess({MakeFile(path)});
    recovered_files[fmt::format("/lost+found/{}-new", GetInodeId(path))] = GetInodeId(path);
    ChangeOnlyInode(path, 1, "/a");
    ChangeOnlyInode(path, 1, "/b");
    ExpectSuccess({UnlinkPath(path)});
  }
  ExpectRepair();
  EXPECT_EQ(GetAttributes("/lost+found").mode(), S_IFDIR | 0700);
  for (const auto& [path, inode_id] : recovered_files) EXPECT_EQ(GetInodeId(path), inode_id);
}

TEST_F(LinkRepairTest, NothingIsRecoveredIntoADirectoryThatUsersCanRead) {
  ExpectSuccess({MakeFile("/a/file"), MakeDirectory("/lost+found", 0755)});
  EXPECT_ERROR(simulator().Run(RepairInodes({GetInodeId("/a/file")})), ErrorCode::kInvalidArgument);
}

TEST_F(LinkRepairTest, FileWithUncountedNamesSurvivesTheirRemoval) {
  ExpectSuccess({MakeFile("/a/file")});
  AddOnlyEntry("/a/file", "/b", "file");
  AddOnlyEntry("/a/file", "/c", "file");
  ExpectRepair();
  ExpectSuccess({UnlinkPath("/a/file"), UnlinkPath("/b/file")});
  EXPECT_EQ(GetAttributes("/c/file").link_count(), 1);
}

TEST_F(LinkRepairTest, DirectoryGetsTheParentOfItsEntry) {
  ExpectSuccess({MakeDirectory("/a/directory")});
  ChangeOnlyInode("/a/directory", 0, "/b");
  ExpectRepair();
  EXPECT_EQ(GetAttributes("/a/directory").parent(), GetAttributes("/a").inode());
}

TEST_F(LinkRepairTest, DirectoryWithTwoNamesKeepsItsOwn) {
  ExpectSuccess({MakeDirectory("/a/directory"), MakeFile("/a/directory/file")});
  AddOnlyEntry("/a/directory", "/b", "new");
  ChangeOnlyInode("/a/directory", 0, "/b");
  ExpectRepair();
  ExpectSuccess({RemoveDirectory("/a"), UnlinkPath("/b/new/file")});
}

TEST_F(LinkRepairTest, DirectoryKeepsTheNameThatFormsNoCycle) {
  ExpectSuccess({MakeDirectory("/a/child")});
  AddOnlyEntry("/a", "/a/child", "new");
  ChangeOnlyInode("/a", 0, "/a/child");
  ExpectRepair();
  ExpectSuccess({RemoveDirectory("/a/child")});
}

TEST_F(LinkRepairTest, UnreachableCycleIsRecovered) {
  ExpectSuccess({MakeDirectory("/a/child"), MakeFile("/a/child/file")});
  const InodeId file = GetInodeId("/a/child/file");
  pb::ShardSteps removal;
  pb::EntryStep& step = *removal.add_entries();
  step.set_parent(ToInteger(kRootInodeId));
  step.set_name("a");
  step.mutable_expected()->set_inode(GetAttributes("/a").inode());
  step.mutable_expected()->set_file_type(S_IFDIR);
  step.mutable_replacement();
  AddOnlyEntry("/a", "/a/child", "new");
  ChangeOnlyInode("/a", 0, "/a/child");
  CommitSteps(kRootInodeId, removal);
  simulator().RunFor(5s);
  const FsckReport report = RunFsck();
  ASSERT_THAT(report.problems, ElementsAre(HasSubstr("is its own ancestor")));
  ASSERT_OK(simulator().Run(RepairInodes(report.mislinked_inodes)));
  EXPECT_THAT(RunFsck().problems, IsEmpty());
  EXPECT_TRUE(std::ranges::any_of(TakeSnapshot(), [&](const auto& entry) {
    return entry.first.starts_with("/lost+found/") && InodeId{entry.second.inode()} == file;
  }));
}

// Every inode is treated as mislinked while its names change on several shards.
TEST_F(LinkRepairTest, RunningOperationsCauseNoRepair) {
  std::set<InodeId> inode_ids;
  TaskScope workers;
  int round_count = 0;
  for (int index = 0; index < 4; ++index) {
    const auto get_path = [index](char directory) {
      return fmt::format("/{}/{}", directory, index);
    };
    const bool is_directory = index % 2 == 0;
    ExpectSuccess({is_directory ? MakeDirectory(get_path('a')) : MakeFile(get_path('a'))});
    inode_ids.insert(GetInodeId(get_path('a')));
    workers.Spawn([&, get_path, is_directory]() -> Task<> {
      std::vector operations = {RenamePath(get_path('a'), get_path('b')),
                                RenamePath(get_path('b'), get_path('c')),
                                RenamePath(get_path('c'), get_path('a'))};
      if (!is_directory) {
        operations.back() = LinkPath(get_path('c'), get_path('a'));
        operations.push_back(UnlinkPath(get_path('c')));
      }
      while (round_count < 60) {
        for (const PathOperation& operation : operations)
          CO_ASSERT_OK(co_await ExecuteOperation(DrawClient(), {}, operation));
        co_await simulator().driver().Sleep(simulator().random().DrawDuration({0s, 20ms}));
      }
    });
  }
  for (; round_count < 60; ++round_count) {
    if (round_count == 30) InjectRandomFault();
    ASSERT_OK(simulator().Run(RepairInodes(inode_ids)));
  }
  simulator().Run(workers.Join());
  EXPECT_THAT(lines_, IsEmpty());
  ExpectConsistency();
}

}  // namespace
}  // namespace epochfs
