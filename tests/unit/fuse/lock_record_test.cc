#include "fuse/locks/lock_record.h"

#include <fstream>

#include "support/assertions.h"
#include "support/temporary_directory.h"

namespace epochfs::fuse {
namespace {

constexpr InodeId kInode{5};

class LockRecordTest : public testing::Test {
 protected:
  // Returns the predecessors of a new mount, which differs from `mount_` in its device by default.
  std::vector<PredecessorRecord> OpenPredecessors(const MountIdentity& mount = {"/mnt", 2, 1}) {
    return PredecessorRecord::OpenAll(directory_.path(), mount).value();
  }
  void EndMountWithLock() {
    const auto guard = record_->AddInode(kInode).value();
    record_.reset();
  }
  bool HasRecordFile() const { return !std::filesystem::is_empty(directory_.path()); }

  const TemporaryDirectory directory_;
  const MountIdentity mount_{.mount_point = "/mnt", .device = 1, .mount_namespace_id = 1};
  std::shared_ptr<LockRecord> record_ = LockRecord::Create(directory_.path(), mount_).value();
};

TEST_F(LockRecordTest, MountWithoutLocksLeavesNoRecord) {
  ASSERT_OK(record_->AddInode(kInode));
  record_.reset();
  EXPECT_FALSE(HasRecordFile());
}

TEST_F(LockRecordTest, SuccessorReadsTheInodesThatWereLockedAtTheEnd) {
  std::vector<std::shared_ptr<void>> guards;
  std::set<InodeId> expected_inodes;
  for (uint64_t number = 1; number <= 2000; ++number) {
    guards.push_back(record_->AddInode(InodeId{number}).value());
    ASSERT_OK(record_->AddInode(InodeId{number}));  // Another owner, which unlocks at once.
    if (number % 3 == 0) {
      guards.pop_back();
    } else {
      expected_inodes.insert(InodeId{number});
    }
  }
  record_.reset();
  guards.clear();
  const auto predecessors = OpenPredecessors();
  ASSERT_EQ(predecessors.size(), 1);
  EXPECT_FALSE(predecessors[0].IsMountRunning());
  EXPECT_EQ(predecessors[0].device(), mount_.device);
  EXPECT_EQ(predecessors[0].ReadInodes().value(), expected_inodes);
}

TEST_F(LockRecordTest, RunningMountAddsNoInodeWhileItHasASuccessor) {
  auto predecessors = OpenPredecessors();
  ASSERT_EQ(predecessors.size(), 1);
  EXPECT_TRUE(predecessors[0].IsMountRunning());
  EXPECT_ERROR(record_->AddInode(kInode), ErrorCode::kIo);
  EXPECT_TRUE(predecessors[0].ReadInodes().value().empty());
  predecessors.clear();
  EXPECT_OK(record_->AddInode(kInode));
}

TEST_F(LockRecordTest, MountInAnotherNamespaceIsAPredecessorOnlyAfterItsEnd) {
  const MountIdentity mount{.mount_point = "/mnt", .device = 2, .mount_namespace_id = 2};
  EXPECT_TRUE(OpenPredecessors(mount).empty());
  EndMountWithLock();
  EXPECT_EQ(OpenPredecessors(mount).size(), 1);
}

TEST_F(LockRecordTest, MountOnAnotherDirectoryKeepsTheRecordUnlessItReusesTheDevice) {
  EndMountWithLock();
  EXPECT_TRUE(OpenPredecessors({.mount_point = "/other", .device = 2}).empty());
  EXPECT_TRUE(HasRecordFile());
  EXPECT_TRUE(OpenPredecessors({.mount_point = "/other", .device = mount_.device}).empty());
  EXPECT_FALSE(HasRecordFile());
}

TEST_F(LockRecordTest, FileWithoutACompleteHeaderIsIgnored) {
  record_.reset();
  std::ofstream(directory_.path() + "/short") << "efslock1";
  std::ofstream(directory_.path() + "/other-format") << std::string(8192, 'x');
  EXPECT_TRUE(OpenPredecessors().empty());
}

}  // namespace
}  // namespace epochfs::fuse
