#include "fuse/stored_permissions.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace epochfs::fuse {
namespace {

class StoredPermissionsTest : public testing::Test {
 protected:
  bool AnswerRequest(pid_t thread_id, mode_t mode, InodeId directory = InodeId{10}) {
    pb::Attributes attributes;
    attributes.set_mode(S_IFDIR | mode);
    const auto thread = threads_.GetRecord(thread_id);
    thread->BeginRequest(TimePoint());
    return permissions_.RecordReply(KernelNode(directory, 0), attributes, *thread);
  }

  ThreadTable threads_;
  StoredPermissions permissions_;
};

TEST_F(StoredPermissionsTest, FirstReplyInitializesEveryNodeButTheRoot) {
  permissions_.AddRoot(KernelNode(kRootInodeId, 0));
  EXPECT_FALSE(AnswerRequest(1, 0755));
  EXPECT_TRUE(AnswerRequest(2, 0755));
  EXPECT_FALSE(AnswerRequest(1, 0755, kRootInodeId));
  EXPECT_FALSE(AnswerRequest(2, 0755, kRootInodeId));
}

TEST_F(StoredPermissionsTest, ChangeIsStoredOnlyAfterAConfirmedLaterReply) {
  AnswerRequest(1, 0755);
  EXPECT_FALSE(AnswerRequest(1, 0700));
  EXPECT_FALSE(AnswerRequest(1, 0700));
  EXPECT_FALSE(AnswerRequest(2, 0700));
  EXPECT_TRUE(AnswerRequest(1, 0700));
  EXPECT_TRUE(AnswerRequest(3, 0700));
  EXPECT_FALSE(AnswerRequest(2, 0755));
}

}  // namespace
}  // namespace epochfs::fuse
