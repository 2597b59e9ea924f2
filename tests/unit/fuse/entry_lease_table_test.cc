#include "fuse/entry_lease_table.h"

#include <gtest/gtest.h>

namespace epochfs::fuse {
namespace {

constexpr InodeId kParent{10};
constexpr KernelNode kParentNode(kParent, 0);
constexpr TimePoint kStartTime = TimePoint() + 1h;

class EntryLeaseTableTest : public testing::Test {
 protected:
  std::shared_ptr<ReplyReceipt> AddLease(KernelNode parent, const std::string& name) {
    auto receipt = std::make_shared<ReplyReceipt>();
    table_.AddLease(parent, name, pb::Attributes(), receipt);
    return receipt;
  }

  EntryLeaseTable table_;
};

TEST_F(EntryLeaseTableTest, UnconfirmedReplyNeverExpires) {
  AddLease(kParentNode, "name");
  AddLease(kParentNode, "name")->confirmation_time = kStartTime;
  EXPECT_EQ(table_.RevokeLeases(kParent, "name", kStartTime + 24h).size(), 1);
  EXPECT_TRUE(table_.HasRevokedLeases(kParent));
}

TEST_F(EntryLeaseTableTest, TimeoutCountsFromTheLatestConfirmation) {
  for (const std::string name : {"live", "expired"}) {
    const auto delayed_receipt = AddLease(kParentNode, name);
    AddLease(kParentNode, name)->confirmation_time = kStartTime;
    delayed_receipt->confirmation_time = kStartTime + 5s;
  }
  const TimePoint expiry_time = kStartTime + 5s + EntryLease::kMaxDuration;
  EXPECT_TRUE(table_.RevokeLeases(kParent, "expired", expiry_time).empty());
  EXPECT_FALSE(table_.HasRevokedLeases(kParent));
  EXPECT_EQ(table_.RevokeLeases(kParent, "live", expiry_time - 1ns).size(), 1);
}

TEST_F(EntryLeaseTableTest, ParentHasRevokedLeasesUntilThoseOfEveryNodeEnd) {
  AddLease(kParentNode, "name");
  AddLease(KernelNode(kParent, 1), "name");
  AddLease(kParentNode, "sibling");
  const auto leases = table_.RevokeLeases(kParent, "name", kStartTime);
  ASSERT_EQ(leases.size(), 2);
  table_.EndLease(leases[0]);
  table_.EndLease(leases[0]);
  EXPECT_TRUE(table_.HasRevokedLeases(kParent));
  table_.EndLease(leases[1]);
  EXPECT_FALSE(table_.HasRevokedLeases(kParent));
}

TEST_F(EntryLeaseTableTest, NewLeaseOutlivesTheRevokedOne) {
  AddLease(kParentNode, "name");
  const auto leases = table_.RevokeLeases(kParent, "name", kStartTime);
  AddLease(kParentNode, "name");
  table_.EndLease(leases.at(0));
  EXPECT_EQ(table_.RevokeLeases(kParent, "name", kStartTime).size(), 1);
}

TEST_F(EntryLeaseTableTest, RenameCopiesTheReceiptsToTheNewParent) {
  const KernelNode new_parent(InodeId{11}, 0);
  const auto receipt = AddLease(kParentNode, "old");
  const auto leases = table_.RevokeLeases(kParent, "old", kStartTime);
  const auto copies = table_.CopyRevokedLeases(kParentNode, "old", new_parent, "new");
  table_.EndLease(leases.at(0));
  ASSERT_EQ(copies.size(), 1);
  EXPECT_EQ(table_.ListRevokedLeases(new_parent.inode()), copies);
  EXPECT_EQ(copies[0]->name, "new");
  EXPECT_FALSE(copies[0]->RemoveConfirmedReceipts());
  receipt->confirmation_time = kStartTime;
  EXPECT_TRUE(copies[0]->RemoveConfirmedReceipts());
}

}  // namespace
}  // namespace epochfs::fuse
