#include "fuse/cache/reply_table.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <cstring>

namespace epochfs::fuse {
namespace {

using enum ReplyTable::Outcome;

constexpr pid_t kThread = 100;
constexpr uint32_t kUser = 1000;
constexpr KernelNode kRoot = 1;
constexpr KernelNode kDirectory = 2;
constexpr KernelNode kFile = 3;
constexpr ExportLease kLease{.expiry = TimePoint(10s)};

// The table has /directory/file and the missing /directory/missing.
class ReplyTableTest : public testing::Test {
 protected:
  ReplyTableTest() {
    StoreInode(kRoot, S_IFDIR | 0755);
    StoreInode(kDirectory, S_IFDIR | 0755);
    StoreInode(kFile, S_IFREG | 0644);
    table_.StoreEntry(kRoot, "directory", kDirectory, kLease);
    table_.StoreEntry(kDirectory, "file", kFile, kLease);
    table_.StoreEntry(kDirectory, "missing", 0, kLease);
    EnableCaller();
  }

  void StoreInode(KernelNode node, uint32_t mode, bool is_exact = true) {
    pb::Attributes attributes;
    attributes.set_inode(node.id);
    attributes.set_mode(mode);
    table_.StoreAttributes(node, {attributes, is_exact, kLease}, /*expiry=*/TimePoint::max(),
                           /*allows_acl_replies=*/false);
  }
  void EnableCaller(const ReplyTable::CallerState& state = {}) {
    TakeHits();
    Credentials credentials;
    credentials.set_uid(kUser);
    credentials.set_gid(kUser);
    table_.EnableCaller(kThread, credentials, state);
  }
  ReplyTable::Outcome FindReply(uint32_t opcode, KernelNode node, std::string_view name = {}) {
    header_.opcode = opcode;
    header_.nodeid = node.id;
    query_.name = name;
    return table_.FindReply(query_, reply_);
  }
  ReplyTable::Outcome LookUpName(KernelNode parent, std::string_view name) {
    EnableCaller();
    return FindReply(FUSE_LOOKUP, parent, name);
  }
  ReplyTable::Hits TakeHits() {
    ReplyTable::Hits result;
    table_.TakeHits(kThread, [&](pid_t, const ReplyTable::Hits& hits) { result = hits; });
    return result;
  }

  ReplyTable table_;
  fuse_in_header header_{.unique = 42, .uid = kUser, .gid = kUser, .pid = kThread};
  ReplyTable::Query query_{.header = header_};
  TableReply reply_;
};

TEST_F(ReplyTableTest, EncodesAnEntryWithoutTimeouts) {
  ASSERT_EQ(LookUpName(kDirectory, "file"), kHit);
  EXPECT_EQ(reply_.header.unique, 42U);
  fuse_entry_out entry{};
  ASSERT_EQ(reply_.header.len, sizeof(reply_.header) + sizeof(entry));
  std::memcpy(&entry, reply_.body.data(), sizeof(entry));
  EXPECT_EQ(entry.nodeid, kFile.id);
  EXPECT_EQ(entry.attr.mode, S_IFREG | 0644U);
  EXPECT_EQ(entry.entry_valid + entry.entry_valid_nsec + entry.attr_valid + entry.attr_valid_nsec,
            0U);
}

TEST_F(ReplyTableTest, RowsEndWithTheLatestLeaseOfTheirShard) {
  query_.time = kLease.expiry - 1ns;
  EXPECT_EQ(FindReply(FUSE_GETATTR, kFile), kHit);
  table_.StoreEntry(kRoot, "other", 0, {.expiry = query_.time});
  EXPECT_EQ(FindReply(FUSE_GETATTR, kFile), kMiss);
  EXPECT_EQ(LookUpName(kDirectory, "file"), kMiss);
}

TEST_F(ReplyTableTest, LookupNeedsTheEntryTheInodeAndTheSearchPermission) {
  table_.InvalidateFile(kFile.inode());
  EXPECT_EQ(LookUpName(kDirectory, "file"), kMiss);
  StoreInode(kFile, S_IFREG | 0644);
  StoreInode(kDirectory, S_IFDIR | 0750);
  EXPECT_EQ(LookUpName(kDirectory, "file"), kMiss);
  StoreInode(kDirectory, S_IFDIR | 0751);
  EXPECT_EQ(LookUpName(kDirectory, "file"), kHit);
  table_.InvalidateEntry(kDirectory.inode(), "file");
  EXPECT_EQ(LookUpName(kDirectory, "file"), kMiss);
}

TEST_F(ReplyTableTest, ListingAnswersNewMissingNamesUntilItsLeaseOrItsInvalidation) {
  const auto store_listing = [&] {
    table_.StoreListing(kDirectory, {.names = {"file", "other"}, .lease = kLease});
  };
  store_listing();
  EXPECT_EQ(LookUpName(kDirectory, "new"), kNeedsSystemCall);
  query_.creates_no_name = true;
  EXPECT_EQ(LookUpName(kDirectory, "other"), kMiss);
  ASSERT_EQ(LookUpName(kDirectory, "new"), kHit);
  EXPECT_EQ(reply_.header.error, -ENOENT);
  table_.InvalidateEntry(kDirectory.inode(), "new");
  EXPECT_EQ(LookUpName(kDirectory, "new"), kMiss);
  EXPECT_EQ(LookUpName(kDirectory, "newer"), kHit);
  StoreInode(kDirectory, S_IFDIR | 0750);
  EXPECT_EQ(LookUpName(kDirectory, "newer"), kMiss);
  StoreInode(kDirectory, S_IFDIR | 0755);
  table_.InvalidateAllEntries(kDirectory.inode());
  EXPECT_EQ(LookUpName(kDirectory, "newer"), kMiss);
  store_listing();
  query_.time = kLease.expiry;
  EXPECT_EQ(LookUpName(kDirectory, "newer"), kMiss);
  table_.InvalidateAllRows();
  EXPECT_FALSE(table_.HasListing(kDirectory.inode()));
}

TEST_F(ReplyTableTest, InexactRowMissesUntilItsHandlerHasTakenTheHitCount) {
  StoreInode(kDirectory, S_IFDIR | 0755, /*is_exact=*/false);
  query_.is_permission_check = true;
  for (int index = 0; index < 256; ++index) ASSERT_EQ(FindReply(FUSE_GETATTR, kDirectory), kHit);
  EXPECT_EQ(FindReply(FUSE_GETATTR, kDirectory), kMiss);
  EXPECT_EQ(table_.TakeInexactHitCount(kDirectory.inode()), 256U);
  EXPECT_EQ(FindReply(FUSE_GETATTR, kDirectory), kHit);
}

TEST_F(ReplyTableTest, MissesForAnotherNodeThreadOrUser) {
  EXPECT_EQ(FindReply(FUSE_GETATTR, KernelNode(kFile.inode(), 1)), kMiss);
  ++header_.uid;
  EXPECT_EQ(FindReply(FUSE_GETATTR, kFile), kMiss);
  --header_.uid;
  table_.DisableCaller(kThread);
  EXPECT_EQ(FindReply(FUSE_GETATTR, kFile), kMiss);
  ++header_.pid;
  EXPECT_EQ(FindReply(FUSE_GETATTR, kFile), kMiss);
}

TEST_F(ReplyTableTest, LeavesTheDestinationOfARenameToItsHandler) {
  table_.AllowAclReplies(kDirectory);
  ASSERT_EQ(LookUpName(kDirectory, "file"), kHit);
  ASSERT_EQ(FindReply(FUSE_GETXATTR, kDirectory, "system.posix_acl_access"), kHit);
  EXPECT_EQ(FindReply(FUSE_LOOKUP, kRoot, "directory"), kMiss);
  const ReplyTable::Hits hits = TakeHits();
  EXPECT_EQ(hits.count, 2U);
  EXPECT_EQ(hits.trace, ReplyTable::Hits::Trace::kLastLookup);
  EXPECT_EQ(hits.last_lookup.node_id, kFile.id);
}

TEST_F(ReplyTableTest, LeavesTheLookupOfACreateToItsHandler) {
  EXPECT_EQ(LookUpName(kDirectory, "missing"), kNeedsSystemCall);
  query_.creates_no_name = true;
  ASSERT_EQ(LookUpName(kDirectory, "missing"), kHit);
  EXPECT_EQ(reply_.header.error, -ENOENT);
}

TEST_F(ReplyTableTest, AnswersALookupAfterThatOfAMissingName) {
  query_.creates_no_name = true;
  ASSERT_EQ(LookUpName(kDirectory, "missing"), kHit);
  EXPECT_EQ(FindReply(FUSE_LOOKUP, kDirectory, "file"), kHit);
}

TEST_F(ReplyTableTest, LeavesTheLookupsThatDirectoryTimeoutsNeedsToTheirHandler) {
  table_.DisableDirectoryLookups();
  EXPECT_EQ(LookUpName(kRoot, "directory"), kMiss);
  table_.CheckRenamesUntil(query_.time + 1ns);
  EXPECT_EQ(LookUpName(kDirectory, "file"), kNeedsSystemCall);
  query_.creates_no_name = true;
  EXPECT_EQ(LookUpName(kDirectory, "file"), kHit);
}

TEST_F(ReplyTableTest, AnswersAclsOnlyIfTheirInvalidationIsRecorded) {
  EXPECT_EQ(FindReply(FUSE_GETXATTR, kFile, "system.posix_acl_access"), kMiss);
  table_.AllowAclReplies(kFile);
  ASSERT_EQ(FindReply(FUSE_GETXATTR, kFile, "system.posix_acl_access"), kHit);
  EXPECT_EQ(reply_.header.error, -ENODATA);
}

TEST_F(ReplyTableTest, HeldDirectoryAnswersOnlyLookupsAndReportsEarlierSteps) {
  ASSERT_EQ(FindReply(FUSE_GETATTR, kDirectory), kHit);
  table_.LimitDirectory(kDirectory.inode(), TimePoint::min());
  EXPECT_EQ(FindReply(FUSE_GETATTR, kDirectory), kMiss);
  std::vector<uint64_t> step_node_ids;
  table_.TakeAllHits([&](pid_t, const auto& hits) { step_node_ids.push_back(hits.step_node_id); });
  EXPECT_EQ(step_node_ids, std::vector{kDirectory.id});
  EXPECT_EQ(table_.GetUnsentReplyCount(kThread), 1U);
  reply_ = {};
  EXPECT_EQ(table_.GetUnsentReplyCount(kThread), 0U);
  EXPECT_EQ(LookUpName(kRoot, "directory"), kHit);
}

TEST_F(ReplyTableTest, LookupCountOutlivesTheRowAndTakingItEndsTheHits) {
  ASSERT_EQ(LookUpName(kRoot, "directory"), kHit);
  table_.InvalidateAttributes(kDirectory.inode());
  StoreInode(kDirectory, S_IFDIR | 0755);
  ASSERT_EQ(LookUpName(kRoot, "directory"), kHit);
  EXPECT_EQ(table_.TakeLookupCount(kDirectory), 2U);
  EXPECT_EQ(LookUpName(kRoot, "directory"), kMiss);
  EXPECT_EQ(table_.TakeLookupCount(kDirectory), 0U);
}

TEST_F(ReplyTableTest, OutdatedTimesAnswerOnlyACallThatDoesNotReturnThem) {
  StoreInode(kDirectory, S_IFDIR | 0755, /*is_exact=*/false);
  EXPECT_EQ(FindReply(FUSE_GETATTR, kDirectory), kNeedsSystemCall);
  query_.is_permission_check = true;
  EXPECT_EQ(FindReply(FUSE_GETATTR, kDirectory), kHit);
}

}  // namespace
}  // namespace epochfs::fuse
