#include "fuse/locks/lock_owners.h"

#include <gtest/gtest.h>

namespace epochfs::fuse {
namespace {

constexpr uint64_t kKernelId = 7;
constexpr FileHandle kFirstFile{1};
constexpr FileHandle kSecondFile{2};

class LockOwnersTest : public testing::Test {
 protected:
  uint64_t RequestId(FileHandle file, bool is_description = false) {
    return owners_.RecordRequest(kKernelId, file, is_description)->id;
  }

  LockOwners owners_;
};

TEST_F(LockOwnersTest, ProcessKeepsItsIdUntilItHasClosedEachFile) {
  const uint64_t id = RequestId(kFirstFile);
  EXPECT_TRUE(owners_.IsKeptByOtherFiles(kKernelId, kSecondFile));
  EXPECT_EQ(RequestId(kSecondFile), id);
  EXPECT_EQ(owners_.RecordFlush(kKernelId, kSecondFile)->id, id);
  owners_.RecordRelease(kSecondFile);
  EXPECT_EQ(owners_.RecordFlush(kKernelId, kFirstFile)->id, id);
  EXPECT_EQ(owners_.RecordFlush(kKernelId, kFirstFile), nullptr);
  EXPECT_NE(RequestId(kFirstFile), id);
}

TEST_F(LockOwnersTest, FlushKeepsTheIdOfAWaitingRequest) {
  LockOwners::OwnerPointer waiter = owners_.RecordRequest(kKernelId, kFirstFile, false);
  const uint64_t id = owners_.RecordFlush(kKernelId, kFirstFile)->id;
  waiter.reset();
  EXPECT_EQ(RequestId(kFirstFile), id);
}

TEST_F(LockOwnersTest, ReleaseEndsTheIdOfADescription) {
  const uint64_t id = RequestId(kFirstFile);
  owners_.RecordRelease(kFirstFile);
  EXPECT_EQ(owners_.RecordFlush(kKernelId, kSecondFile), nullptr);
  EXPECT_NE(RequestId(kSecondFile), id);
}

TEST_F(LockOwnersTest, LateReleaseDoesNotAffectTheNextDescription) {
  const uint64_t first_id = RequestId(kFirstFile);
  const uint64_t second_id = RequestId(kSecondFile, /*is_description=*/true);
  EXPECT_NE(second_id, first_id);
  owners_.RecordRelease(kFirstFile);
  EXPECT_EQ(RequestId(kSecondFile, /*is_description=*/true), second_id);
}

}  // namespace
}  // namespace epochfs::fuse
