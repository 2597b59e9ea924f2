// The shard's side of fallocate.
#include "protocol/limits.h"
#include "unit/metadata/single_shard_fixture.h"

namespace epochfs {
namespace {

class AllocationTest : public SingleShardFixture {
 protected:
  Result<pb::Attributes> AllocateRange(uint64_t offset, uint64_t length,
                                       bool should_keep_size = false) {
    pb::AttributeChanges changes;
    changes.mutable_allocation()->set_offset(offset);
    changes.mutable_allocation()->set_length(length);
    changes.mutable_allocation()->set_should_keep_size(should_keep_size);
    return RunTask(
        client.SetAttributes(GetSuperuser(), client.GetInodeId(file).value(), changes, file));
  }

  Client& client = cluster.AddClient();
  const FileHandle file = WriteWithoutClosing(client, "a", "abc").value();
};

TEST_F(AllocationTest, NeverShrinksAFileWithUncommittedWrites) {
  EXPECT_EQ(AllocateRange(0, 1).value().size(), 3U);
  Client& other = cluster.AddClient();
  ASSERT_OK_AND_ASSIGN(const FileHandle other_file, RunTask(OpenFileHandle(other, "/a", O_WRONLY)));
  ASSERT_OK(RunTask(other.Write(other_file, std::nullopt, Bytes::FromString("def"))));
  EXPECT_EQ(AllocateRange(0, 4).value().size(), 6U);
  EXPECT_EQ(AllocateRange(0, 100, /*should_keep_size=*/true).value().size(), 6U);
  EXPECT_EQ(AllocateRange(7, 1).value().size(), 8U);
  EXPECT_EQ(RunTask(ReadFile(other, "/a")).value(), std::string("abcdef\0\0", 8));
}

TEST_F(AllocationTest, OnlyTheHolesOfTheRangeNeedSpace) {
  SetDataQuota(10 * kMiB);
  ASSERT_OK(RunTask(client.Write(file, 20 * kMiB, Bytes::FromString(std::string(4 * kMiB, 'x')))));
  simulator.RunFor(5s);
  const uint64_t available_bytes = 6 * kMiB - 3;
  EXPECT_OK(AllocateRange(24 * kMiB - available_bytes - 4 * kMiB, available_bytes + 4 * kMiB));
  EXPECT_TRUE(HasErrorCode(AllocateRange(3, available_bytes + 1), ErrorCode::kNoSpace));
  EXPECT_TRUE(
      HasErrorCode(AllocateRange(22 * kMiB, 2 * kMiB + available_bytes + 1), ErrorCode::kNoSpace));
  EXPECT_EQ(RunTask(StatPath(client, "/a")).value().size(), 24 * kMiB);
}

TEST_F(AllocationTest, FullPoolRefusesEveryHole) {
  SetDataQuota(1);
  simulator.RunFor(5s);
  EXPECT_OK(AllocateRange(0, 3));
  EXPECT_TRUE(HasErrorCode(AllocateRange(0, 4), ErrorCode::kNoSpace));
}

TEST_F(AllocationTest, SucceedsWithoutTheMapService) {
  for (SimulatedProcess* map_server : cluster.processes()) map_server->Crash();
  EXPECT_EQ(AllocateRange(0, kMiB).value().size(), kMiB);
}

TEST_F(AllocationTest, RefusesInvalidRanges) {
  EXPECT_TRUE(HasErrorCode(AllocateRange(1, 0), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(HasErrorCode(AllocateRange(kMaxFileSize, 1), ErrorCode::kFileTooLarge));
  EXPECT_TRUE(HasErrorCode(AllocateRange(2, UINT64_MAX), ErrorCode::kFileTooLarge));
}

}  // namespace
}  // namespace epochfs
