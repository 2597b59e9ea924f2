// Every operation and errno, on one shard and across shards.
#include <gmock/gmock.h>
#include <sys/xattr.h>

#include "metadata/transactions/name_operations.h"
#include "protocol/limits.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

constexpr uint32_t kSharedGid = 50;

Credentials MakeCredentials(uint32_t id, const std::vector<uint32_t>& supplementary_gids = {}) {
  Credentials credentials;
  credentials.set_uid(id);
  credentials.set_gid(id);
  for (const uint32_t gid : supplementary_gids) credentials.add_supplementary_gids(gid);
  return credentials;
}

class PosixSemanticsTest : public testing::TestWithParam<uint32_t>, public NamespaceFixture {
 protected:
  PosixSemanticsTest() : NamespaceFixture(/*shard_count=*/GetParam()) {}
  void TearDown() override { ExpectConsistency(); }

  uint32_t GetPermissions(const std::string& path) { return GetAttributes(path).mode() & ALLPERMS; }
  uint32_t GetLinkCount(const std::string& path) { return GetAttributes(path).link_count(); }
  Result<std::string> GetXattr(const std::string& path, const std::string& name,
                               const Credentials& caller = {}) {
    return simulator().Run(DrawClient().GetXattr(caller, GetInodeId(path), name));
  }

  // Returns the paths that exist after `operation`, each with the initials of its changed times.
  std::vector<std::string> ListChangedTimes(const PathOperation& operation) {
    std::map<uint64_t, pb::Attributes> before;
    for (const auto& [path, attributes] : TakeSnapshot()) before[attributes.inode()] = attributes;
    ExpectSuccess({operation});
    std::vector<std::string> changes;
    for (const auto& [path, after] : TakeSnapshot()) {
      const pb::Attributes& old = before[after.inode()];
      const std::string initials =
          fmt::format("{}{}{}", after.atime_ns() != old.atime_ns() ? "a" : "",
                      after.mtime_ns() != old.mtime_ns() ? "m" : "",
                      after.ctime_ns() > old.ctime_ns() ? "c" : "");
      if (!initials.empty()) changes.push_back(fmt::format("{} {}", path, initials));
    }
    return changes;
  }

  const Credentials owner_ = MakeCredentials(1000, {kSharedGid});
  const Credentials group_member_ = MakeCredentials(1001, {kSharedGid});
  const Credentials other_user_ = MakeCredentials(1002);
};

INSTANTIATE_TEST_SUITE_P(ShardCount, PosixSemanticsTest, testing::Values(1, 4),
                         testing::PrintToStringParamName());

using testing::ElementsAre;

TEST_P(PosixSemanticsTest, CreatesEveryFileType) {
  for (const uint32_t type : {S_IFREG, S_IFDIR, S_IFIFO, S_IFSOCK, S_IFCHR, S_IFBLK}) {
    const std::string path = fmt::format("/a/{:o}", type);
    ExpectSuccess({MakeNode(path, type | 0640)});
    EXPECT_EQ(GetAttributes(path).mode(), type | 0640);
    EXPECT_EQ(Execute(MakeNode(path, type | 0640)), EEXIST);
  }
  ExpectSuccess({MakeSymlink("/a/link", "../b"), MakeFile("/a/\xff\xfe"),
                 MakeFile("/a/" + std::string(kMaxNameLength, 'n'))});
  EXPECT_EQ(GetAttributes("/a/link").size(), 4);
  EXPECT_EQ(simulator().Run(DrawClient().ReadSymlink(GetInodeId("/a/link"))), "../b");
  EXPECT_EQ(GetLinkCount("/a"), 3);
}

TEST_P(PosixSemanticsTest, RefusesInvalidCreations) {
  ExpectSuccess({MakeFile("/a/file"), MakeDirectory("/a/read_only", 0755),
                 MakeFile("/a/read_only/file"), MakeDirectory("/a/private", 0766),
                 MakeFile("/a/private/file")});
  EXPECT_EQ(Execute(MakeFile("/a/file/child")), ENOTDIR);
  EXPECT_EQ(Execute(MakeFile("/a/" + std::string(kMaxNameLength + 1, 'n'))), ENAMETOOLONG);
  EXPECT_EQ(Execute(MakeNode("/a/node", S_IFMT)), EINVAL);
  EXPECT_EQ(Execute(MakeSymlink("/a/link", "")), ENOENT);
  EXPECT_EQ(Execute(MakeSymlink("/a/link", std::string(kMaxPathLength + 1, 't'))), ENAMETOOLONG);
  EXPECT_EQ(Execute(MakeNode("/a/device", S_IFBLK | 0600), owner_), EPERM);
  EXPECT_ERROR(simulator().Run(DrawClient().MakeNode(owner_, GetInodeId("/a"), "device",
                                                     S_IFCHR | 0600, /*device=*/1)),
               ErrorCode::kNotPermitted);
  EXPECT_EQ(Execute(MakeFile("/a/read_only/new"), owner_), EACCES);
  EXPECT_EQ(Execute(MakeFile("/a/read_only/file"), owner_), EEXIST);
  EXPECT_EQ(Execute(MakeFile("/a/private/file"), owner_), EACCES);
}

TEST_P(PosixSemanticsTest, RemovedDirectoryAcceptsNoEntries) {
  const InodeId directory = GetInodeId("/b");
  ExpectSuccess({RemoveDirectory("/b"), MakeFile("/a/file")});
  EXPECT_ERROR(simulator().Run(DrawClient().MakeNode({}, directory, "new", S_IFREG)),
               ErrorCode::kNotFound);
  EXPECT_ERROR(simulator().Run(DrawClient().Rename({}, GetInodeId("/a"), "file", directory, "new")),
               ErrorCode::kNotFound);
}

TEST_P(PosixSemanticsTest, CountsHardLinks) {
  ExpectSuccess(
      {MakeFile("/a/file"), LinkPath("/a/file", "/b/link"), LinkPath("/b/link", "/a/link")});
  const InodeId inode_id = GetInodeId("/a/file");
  EXPECT_EQ(GetInodeId("/b/link"), inode_id);
  EXPECT_EQ(GetLinkCount("/b/link"), 3);
  EXPECT_EQ(Execute(LinkPath("/a/file", "/b/link")), EEXIST);
  EXPECT_EQ(Execute(LinkPath("/c", "/b/directory")), EPERM);
  ExpectSuccess({UnlinkPath("/a/file"), UnlinkPath("/a/link")});
  EXPECT_EQ(GetLinkCount("/b/link"), 1);
  ExpectSuccess({UnlinkPath("/b/link")});
  EXPECT_ERROR(simulator().Run(DrawClient().Link({}, inode_id, GetInodeId("/c"), "link")),
               ErrorCode::kNotFound);
}

TEST(LinkCountTest, HasALimit) {
  pb::StoredInode inode;
  inode.mutable_attributes()->set_mode(S_IFREG);
  inode.mutable_attributes()->set_link_count(kMaxLinkCount - 1);
  EXPECT_OK(CheckLinkDelta(inode, 1));
  inode.mutable_attributes()->set_link_count(kMaxLinkCount);
  EXPECT_ERROR(CheckLinkDelta(inode, 1), ErrorCode::kTooManyLinks);
}

TEST_P(PosixSemanticsTest, RefusesInvalidRemovals) {
  ExpectSuccess({MakeFile("/b/file"), SetAttributes("/b", "mode: 0755")});
  EXPECT_EQ(Execute(UnlinkPath("/b/missing")), ENOENT);
  EXPECT_EQ(Execute(UnlinkPath("/b")), EISDIR);
  EXPECT_EQ(Execute(RemoveDirectory("/b/file")), ENOTDIR);
  EXPECT_EQ(Execute(RemoveDirectory("/b")), ENOTEMPTY);
  EXPECT_EQ(Execute(UnlinkPath("/b/file"), owner_), EACCES);
  ExpectSuccess({UnlinkPath("/b/file"), RemoveDirectory("/b")});
  EXPECT_EQ(GetLinkCount("/"), 5);
}

TEST_P(PosixSemanticsTest, RenameReplacesFilesAndEmptyDirectories) {
  // With four shards, the parents, the moved inode and the replaced inode are on one each.
  ExpectSuccess({MakeFile("/c/moved"), RenamePath("/c/moved", "/a/source"), MakeFile("/d/replaced"),
                 LinkPath("/d/replaced", "/b/destination")});
  const InodeId moved = GetInodeId("/a/source");
  EXPECT_EQ(Execute(RenamePath("/a/source", "/b/destination", RENAME_NOREPLACE)), EEXIST);
  ExpectSuccess({RenamePath("/a/source", "/b/destination")});
  EXPECT_EQ(GetInodeId("/b/destination"), moved);
  EXPECT_EQ(GetLinkCount("/d/replaced"), 1);

  ExpectSuccess({MakeDirectory("/a/empty"), RenamePath("/b", "/a/empty")});
  EXPECT_EQ(GetInodeId("/a/empty/destination"), moved);
  EXPECT_EQ(InodeId{GetAttributes("/a/empty").parent()}, GetInodeId("/a"));
  EXPECT_EQ(GetLinkCount("/a"), 3);
  EXPECT_EQ(GetLinkCount("/"), 5);
}

TEST_P(PosixSemanticsTest, RenameBetweenLinksOfOneInodeChangesNothing) {
  ExpectSuccess({MakeFile("/a/file"), LinkPath("/a/file", "/b/link")});
  EXPECT_THAT(ListChangedTimes(RenamePath("/a/file", "/b/link")), ElementsAre());
  EXPECT_THAT(ListChangedTimes(RenamePath("/b", "/b")), ElementsAre());
  EXPECT_EQ(GetLinkCount("/a/file"), 2);
}

TEST_P(PosixSemanticsTest, RefusesInvalidRenames) {
  ExpectSuccess({MakeFile("/a/file"), RenamePath("/c", "/b/c"), RenamePath("/d", "/b/c/d"),
                 MakeFile("/b/c/d/file"), MakeDirectory("/a/read_only", 0755)});
  EXPECT_EQ(Execute(RenamePath("/a/missing", "/b/new")), ENOENT);
  EXPECT_EQ(Execute(RenamePath("/a/file", "/b/c")), EISDIR);
  EXPECT_EQ(Execute(RenamePath("/b/c", "/a/file")), ENOTDIR);
  EXPECT_EQ(Execute(RenamePath("/a", "/b/c")), ENOTEMPTY);
  EXPECT_EQ(Execute(RenamePath("/b", "/b/new")), EINVAL);
  EXPECT_EQ(Execute(RenamePath("/b", "/b/c/d/new")), EINVAL);
  EXPECT_EQ(Execute(RenamePath("/b/c/d/file", "/b")), ENOTEMPTY);
  // Changing a directory's parent needs write permission on it.
  EXPECT_EQ(Execute(RenamePath("/a/read_only", "/b/new"), owner_), EACCES);
  EXPECT_EQ(Execute(RenamePath("/b/c/d/file", "/a/read_only/new"), owner_), EACCES);
  EXPECT_EQ(Execute(RenamePath("/a/read_only", "/a/new"), owner_), 0);
}

TEST_P(PosixSemanticsTest, StickyDirectoryProtectsEntries) {
  ExpectSuccess({SetAttributes("/b", "mode: 01777 uid: 1001")});
  ExpectSuccess({MakeFile("/a/file"), LinkPath("/a/file", "/b/first"), MakeFile("/b/second")},
                owner_);
  ExpectSuccess({MakeFile("/c/file")}, other_user_);
  EXPECT_EQ(Execute(UnlinkPath("/b/first"), other_user_), EPERM);
  EXPECT_EQ(Execute(RenamePath("/b/first", "/c/new"), other_user_), EPERM);
  EXPECT_EQ(Execute(RenamePath("/c/file", "/b/first"), other_user_), EPERM);
  EXPECT_EQ(Execute(UnlinkPath("/b/first"), owner_), 0);
  EXPECT_EQ(Execute(UnlinkPath("/b/second"), group_member_), 0);
}

TEST_P(PosixSemanticsTest, SetgidDirectoryPassesOnItsGroup) {
  ExpectSuccess({SetAttributes("/b", "mode: 02777 gid: 50")});
  ExpectSuccess({MakeDirectory("/b/directory", 04750), MakeFile("/b/other", 02755)}, other_user_);
  ExpectSuccess({MakeFile("/b/member", 02755)}, group_member_);
  EXPECT_EQ(GetAttributes("/b/directory").gid(), kSharedGid);
  EXPECT_EQ(GetAttributes("/b/other").gid(), kSharedGid);
  EXPECT_EQ(GetPermissions("/b/directory"), 02750);
  EXPECT_EQ(GetPermissions("/b/other"), 0755);
  EXPECT_EQ(GetPermissions("/b/member"), 02755);
}

TEST_P(PosixSemanticsTest, ChecksDirectoryPermissionsWithSupplementaryGroups) {
  ExpectSuccess({SetAttributes("/b", "mode: 0730 gid: 50")});
  const InodeId directory = GetInodeId("/b");
  EXPECT_EQ(Execute(MakeFile("/b/file"), group_member_), 0);
  for (Client* client : clients()) {
    EXPECT_OK(simulator().Run(client->Lookup(group_member_, directory, "file")));
    EXPECT_ERROR(simulator().Run(client->Lookup(other_user_, directory, "file")),
                 ErrorCode::kAccessDenied);
    EXPECT_ERROR(simulator().Run(client->ReadDirectory(group_member_, directory, 0)),
                 ErrorCode::kAccessDenied);
  }
}

TEST_P(PosixSemanticsTest, ChecksPermissionsOfAttributeChanges) {
  ExpectSuccess({MakeFile("/b/file", 0664), SetAttributes("/b/file", "uid: 1000 gid: 50")}, owner_);
  const std::vector<std::tuple<std::string, Credentials, int>> cases = {
      {"uid: 1001", owner_, EPERM},
      {"gid: 1002", owner_, EPERM},
      {"gid: 1001", group_member_, EPERM},
      {"mode: 0666", group_member_, EPERM},
      {"mtime_ns: 1", group_member_, EPERM},
      {"is_mtime_now: true", group_member_, EPERM},
      {"is_atime_now: true is_mtime_now: true", group_member_, 0},
      {"is_atime_now: true is_mtime_now: true", other_user_, EACCES},
      {"size: 10 is_mtime_now: true", group_member_, 0},
      {"size: 0", other_user_, EACCES},
      {fmt::format("size: {}", kMaxFileSize + 1), owner_, EFBIG},
      {"mode: 0600 atime_ns: -5 mtime_ns: 7", owner_, 0}};
  for (const auto& [changes, caller, expected_errno] : cases) {
    EXPECT_EQ(Execute(SetAttributes("/b/file", changes), caller), expected_errno) << changes;
  }
  const pb::Attributes attributes = GetAttributes("/b/file");
  EXPECT_EQ(attributes.mode(), S_IFREG | 0600);
  EXPECT_EQ(attributes.size(), 10);
  EXPECT_EQ(attributes.atime_ns(), -5);
  EXPECT_EQ(attributes.mtime_ns(), 7);

  ExpectSuccess({MakeNode("/b/fifo", S_IFIFO | 0666)});
  EXPECT_EQ(Execute(SetAttributes("/b", "size: 0")), EISDIR);
  EXPECT_EQ(Execute(SetAttributes("/b/fifo", "size: 0")), EINVAL);
}

TEST_P(PosixSemanticsTest, ClearsSetuidAndSetgidBits) {
  const std::vector<std::tuple<uint32_t, std::string, Credentials, uint32_t>> cases = {
      {S_IFREG | 06777, "uid: 1001", {}, 0777},
      {S_IFREG | 06666, "gid: 50", owner_, 02666},
      {S_IFREG | 06777, "size: 1", {}, 06777},
      {S_IFREG | 06777, "size: 1", other_user_, 0777},
      {S_IFREG | 06777, "size: 1 mode: 0777", other_user_, 0777},
      {S_IFREG | 0777, "mode: 02755", MakeCredentials(1000), 0755},
      {S_IFDIR | 06777, "uid: 1001", {}, 06777}};
  for (int index = 0; const auto& [mode, changes, caller, expected_permissions] : cases) {
    const std::string path = fmt::format("/b/{}", index++);
    ExpectSuccess({MakeNode(path, mode),
                   SetAttributes(path, fmt::format("uid: 1000 gid: 50 mode: {}", mode))});
    ExpectSuccess({SetAttributes(path, changes)}, caller);
    EXPECT_EQ(GetPermissions(path), expected_permissions) << path;
  }
}

TEST_P(PosixSemanticsTest, UpdatesTimes) {
  EXPECT_THAT(ListChangedTimes(MakeFile("/a/f")), ElementsAre("/a mc", "/a/f amc"));
  EXPECT_THAT(ListChangedTimes(MakeDirectory("/b/d")), ElementsAre("/b mc", "/b/d amc"));
  EXPECT_THAT(ListChangedTimes(LinkPath("/a/f", "/b/f")), ElementsAre("/a/f c", "/b mc", "/b/f c"));
  EXPECT_THAT(ListChangedTimes(UnlinkPath("/b/f")), ElementsAre("/a/f c", "/b mc"));
  EXPECT_THAT(ListChangedTimes(RenamePath("/a/f", "/c/f")),
              ElementsAre("/a mc", "/c mc", "/c/f c"));
  EXPECT_THAT(ListChangedTimes(SetAttributes("/c/f", "mode: 0600")), ElementsAre("/c/f c"));
  EXPECT_THAT(ListChangedTimes(SetAttributes("/c/f", "size: 0")), ElementsAre("/c/f mc"));
  EXPECT_THAT(ListChangedTimes(SetXattr("/c/f", "user.key", "")), ElementsAre("/c/f c"));
  EXPECT_THAT(ListChangedTimes(RemoveDirectory("/b/d")), ElementsAre("/b mc"));
}

TEST_P(PosixSemanticsTest, StoresExtendedAttributes) {
  EXPECT_ERROR(GetXattr("/b", "user.key"), ErrorCode::kNoAttribute);
  EXPECT_EQ(Execute(SetXattr("/b", "user.key", "first", XATTR_REPLACE)), ENODATA);
  ExpectSuccess(
      {SetXattr("/b", "user.key", "first", XATTR_CREATE), SetXattr("/b", "trusted.key", "")});
  EXPECT_EQ(Execute(SetXattr("/b", "user.key", "second", XATTR_CREATE)), EEXIST);
  ExpectSuccess({SetXattr("/b", "user.key", "second", XATTR_REPLACE)});
  EXPECT_EQ(GetXattr("/b", "user.key"), "second");
  EXPECT_EQ(GetXattr("/b", "trusted.key"), "");
  const auto list_names = [&](const Credentials& caller) {
    return simulator().Run(DrawClient().ListXattrs(caller, GetInodeId("/b"))).value();
  };
  EXPECT_THAT(list_names({}), ElementsAre("trusted.key", "user.key"));
  EXPECT_THAT(list_names(owner_), ElementsAre("user.key"));
  EXPECT_EQ(Execute(SetXattr("/b", "user.key", std::nullopt)), 0);
  EXPECT_EQ(Execute(SetXattr("/b", "user.key", std::nullopt)), ENODATA);
  ExpectSuccess({RemoveDirectory("/b")});
}

TEST_P(PosixSemanticsTest, RefusesInvalidExtendedAttributes) {
  ExpectSuccess({MakeFile("/b/file", 0600), MakeSymlink("/b/link", "file")});
  EXPECT_EQ(Execute(SetXattr("/b/file", "system.nfs4_acl", "")), EOPNOTSUPP);
  EXPECT_EQ(Execute(SetXattr("/b/file", "user.", "")), EINVAL);
  EXPECT_EQ(Execute(SetXattr("/b/file", "user." + std::string(kMaxNameLength, 'n'), "")), ERANGE);
  EXPECT_EQ(Execute(SetXattr("/b/file", "user.key", std::string(kMaxXattrValueSize + 1, 'v'))),
            E2BIG);
  EXPECT_EQ(Execute(SetXattr("/b/link", "user.key", "")), EPERM);
  EXPECT_EQ(Execute(SetXattr("/", "user.key", ""), owner_), EPERM);
  EXPECT_EQ(Execute(SetXattr("/b", "trusted.key", ""), owner_), EPERM);
  EXPECT_EQ(Execute(SetXattr("/b/file", "user.key", ""), owner_), EACCES);
  EXPECT_ERROR(GetXattr("/b/file", "user.key", owner_), ErrorCode::kAccessDenied);
  for (uint32_t index = 0; index < kMaxXattrCount; ++index) {
    ExpectSuccess({SetXattr("/b/file", fmt::format("user.{}", index), "value")});
  }
  EXPECT_EQ(Execute(SetXattr("/b/file", "user.key", "")), ENOSPC);
}

}  // namespace
}  // namespace epochfs
