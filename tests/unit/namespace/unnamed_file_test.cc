// O_TMPFILE, and the link that gives such a file its name.
#include <fcntl.h>

#include "support/client_files.h"
#include "support/quota_admin.h"
#include "support/snapshot_admin.h"

namespace epochfs {
namespace {

constexpr std::string_view kContent = "content";

// The parameter is the directory of the link. The file is created in /a.
class UnnamedFileTest : public testing::TestWithParam<std::string>, public NamespaceFixture {
 protected:
  UnnamedFileTest() : NamespaceFixture(/*shard_count=*/4) {}
  void TearDown() override { ExpectConsistency(); }

  void CreateFile(const std::string& directory = "/a", int flags = 0) {
    file_ =
        simulator().Run(OpenFileHandle(creator_, directory, O_TMPFILE | O_RDWR | flags)).value();
    inode_id_ = creator_.GetInodeId(file_).value();
    ASSERT_OK(simulator().Run(creator_.Write(file_, 0, Bytes::Copy(kContent))));
  }
  Status LinkFile(const std::string& directory = GetParam(), const std::string& name = "file") {
    RETURN_IF_ERROR(simulator().Run(creator_.Link({}, inode_id_, GetInodeId(directory), name)));
    return {};
  }
  void ExpectContent(const std::string& path = GetParam() + "/file") {
    EXPECT_EQ(simulator().Run(ReadFile(DrawClient(), path)), kContent);
  }
  void ExpectDeletion() {
    simulator().RunFor(1min);
    EXPECT_ERROR(simulator().Run(DrawClient().GetAttributes(inode_id_)), ErrorCode::kStale);
  }
  pb::QuotaUsage GetQuotaUsage() {
    return CallAsAdmin(*this, kListQuotas).value().entries(0).usage();
  }

  Client& creator_ = cluster().AddClient();
  FileHandle file_{};
  InodeId inode_id_{};
};

INSTANTIATE_TEST_SUITE_P(LinkDirectory, UnnamedFileTest, testing::Values("/a", "/b"));

TEST_P(UnnamedFileTest, LinkKeepsTheFileBeyondItsCloseAndAFailover) {
  const pb::Attributes directory = GetAttributes("/a");
  CreateFile();
  EXPECT_EQ(GetAttributes("/a").version(), directory.version());
  EXPECT_EQ(simulator().Run(creator_.GetOpenFileAttributes(file_))->link_count(), 0U);
  ASSERT_OK(LinkFile());
  ASSERT_OK(creator_.Close(file_));
  simulator().RunFor(1s);
  cluster().GetActiveServer(GetShard(inode_id_)).Crash();
  simulator().RunFor(1min);
  ExpectContent();
  EXPECT_EQ(GetAttributes(GetParam() + "/file").link_count(), 1U);
}

TEST_P(UnnamedFileTest, CloseDeletesTheFile) {
  CreateFile();
  ASSERT_OK(creator_.Close(file_));
  ExpectDeletion();
  EXPECT_ERROR(LinkFile(), ErrorCode::kNotFound);
}

TEST_P(UnnamedFileTest, CloseDeletesTheFileAfterALostResponse) {
  CreateFile();
  simulator().RunFor(10s);
  SimulatedProcess& server = cluster().GetActiveServer(GetShard(inode_id_));
  simulator().AddTracePointObserver(
      [&, has_reset = false](SimulatedProcess& process, std::string_view name) mutable {
        if (name == "shard.batch_acknowledged" && &process == &server &&
            !std::exchange(has_reset, true))
          simulator().network().ResetConnections(cluster().GetClientProcess(creator_));
      });
  pb::AttributeChanges changes;
  changes.set_mode(0600);
  ASSERT_OK(simulator().Run(creator_.SetAttributes({}, inode_id_, changes)));
  EXPECT_EQ(simulator().GetTracePointCount("request.replayed"), 1U);
  ASSERT_OK(creator_.Close(file_));
  ExpectDeletion();
}

TEST_P(UnnamedFileTest, CrashOfTheCreatorDeletesTheFile) {
  CreateFile();
  cluster().CrashClient(creator_);
  ExpectDeletion();
}

TEST_P(UnnamedFileTest, EvictionDeletesTheFile) {
  CreateFile();
  ASSERT_OK(simulator().Run(cluster().client().Blocklist({creator_.instance_id()})));
  ExpectDeletion();
  EXPECT_ERROR(LinkFile(), ErrorCode::kNotFound);
}

TEST_P(UnnamedFileTest, ExclusiveOrUnlinkedFileGetsNoName) {
  CreateFile("/a", O_EXCL);
  EXPECT_ERROR(LinkFile(), ErrorCode::kNotFound);
  ASSERT_OK(creator_.Close(file_));
  CreateFile();
  ASSERT_OK(LinkFile());
  ExpectSuccess({UnlinkPath(GetParam() + "/file")});
  EXPECT_ERROR(LinkFile(), ErrorCode::kNotFound);
  EXPECT_EQ(simulator().Run(ReadFile(creator_, file_)), kContent);
  ASSERT_OK(creator_.Close(file_));
  ExpectDeletion();
}

TEST_P(UnnamedFileTest, RefusedLinkCanBeRepeatedAfterAFailover) {
  CreateFile();
  ExpectSuccess({MakeFile(GetParam() + "/existing")});
  EXPECT_ERROR(LinkFile(GetParam(), "existing"), ErrorCode::kAlreadyExists);
  cluster().GetActiveServer(GetShard(inode_id_)).Crash();
  simulator().RunFor(1min);
  ASSERT_OK(LinkFile());
  ExpectContent();
  ASSERT_OK(creator_.Close(file_));
}

TEST_P(UnnamedFileTest, OnlySnapshotsAfterTheLinkHaveTheFile) {
  SnapshotAdmin admin(cluster());
  CreateFile();
  ASSERT_OK(simulator().Run(admin.CreateSnapshot("before")));
  ASSERT_OK(LinkFile());
  ASSERT_OK(simulator().Run(admin.CreateSnapshot("after")));
  ASSERT_OK(creator_.Close(file_));
  ExpectSuccess({UnlinkPath(GetParam() + "/file")});
  ExpectDeletion();
  EXPECT_ERROR(simulator().Run(ReadFile(DrawClient(), GetParam() + "/.snapshots/before/file")),
               ErrorCode::kNotFound);
  ExpectContent(GetParam() + "/.snapshots/after/file");
}

TEST_P(UnnamedFileTest, FileBelongsToTheQuotaOfItsDirectory) {
  ExpectSuccess({MakeDirectory("/a/removed")});
  CreateFile();
  SetQuota(*this, "/a", kMiB, /*file_limit=*/2);
  EXPECT_EQ(GetQuotaUsage().bytes(), std::ssize(kContent));
  EXPECT_ERROR(simulator().Run(OpenFileHandle(creator_, "/a", O_TMPFILE | O_RDWR)),
               ErrorCode::kQuotaExceeded);
  EXPECT_ERROR(LinkFile("/b"), ErrorCode::kCrossDevice);
  ASSERT_OK(LinkFile("/a/removed"));
  ASSERT_OK(creator_.Close(file_));
  simulator().RunFor(1s);
  EXPECT_EQ(GetQuotaUsage().orphan_count(), 0);
  EXPECT_EQ(GetQuotaUsage().file_count(), 2);

  ExpectSuccess({UnlinkPath("/a/removed/file")});
  CreateFile("/a/removed");
  ExpectSuccess({RemoveDirectory("/a/removed")});
  EXPECT_ERROR(LinkFile("/b"), ErrorCode::kCrossDevice);
  ASSERT_OK(LinkFile("/a"));
  ASSERT_OK(creator_.Close(file_));
}

TEST_P(UnnamedFileTest, CreationNeedsAWritableDirectory) {
  ExpectSuccess({MakeDirectory("/a/read_only", 0755), MakeFile("/a/file")});
  Credentials user;
  user.set_uid(1000);
  const auto open_path = [&](const char* path, int access_mode) {
    return simulator().Run(OpenPath(creator_, user, path, O_TMPFILE | access_mode));
  };
  EXPECT_ERROR(open_path("/a/read_only", O_RDWR), ErrorCode::kAccessDenied);
  EXPECT_ERROR(open_path("/a/file", O_RDWR), ErrorCode::kNotDirectory);
  EXPECT_ERROR(open_path("/a/missing", O_RDWR), ErrorCode::kNotFound);
  EXPECT_ERROR(open_path("/a", O_RDONLY), ErrorCode::kInvalidArgument);
}

TEST(UnnamedFileUpgradeTest, CreationIsUnsupportedBeforeTheUpgrade) {
  NamespaceFixture fixture({.map = {.feature_level = FeatureLevel::kLevel1}}, {}, /*seed=*/1,
                           /*client_count=*/1);
  const auto create_file = [&] {
    return fixture.simulator().Run(OpenFileHandle(fixture.DrawClient(), "/a", O_TMPFILE | O_RDWR));
  };
  EXPECT_ERROR(create_file(), ErrorCode::kUnsupported);
  UpgradeCluster(fixture);
  fixture.simulator().RunFor(1s);
  EXPECT_OK(create_file());
}

}  // namespace
}  // namespace epochfs
