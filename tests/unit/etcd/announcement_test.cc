#include "etcd/announcement.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

constexpr uint64_t kLargestValue = kAnnouncedValueLimit - 1;

TEST(AnnouncementTest, FormattedTextParsesUnchanged) {
  for (const MemberAnnouncement& announcement : std::vector<MemberAnnouncement>{
           MemberWithoutData{.nonce = kLargestValue}, MemberWithoutData{.nonce = 1, .token = 0},
           EtcdLogPosition{.term = 2, .index = 3, .cluster_id = kLargestValue}}) {
    EXPECT_EQ(ParseAnnouncement(FormatAnnouncement(announcement)), announcement);
  }
}

TEST(AnnouncementTest, HasTheTextOfRelease020) {
  EXPECT_EQ(FormatAnnouncement(MemberWithoutData{.nonce = 5, .token = 6}),
            "epochfs_etcd_member_has_no_data 1\n"
            "epochfs_etcd_member_bootstrap_nonce 5\n"
            "epochfs_etcd_member_bootstrap_token 6\n");
  EXPECT_EQ(ParseAnnouncement("# TYPE epochfs_etcd_member_log_term gauge\n"
                              "epochfs_etcd_member_log_term 2\n"
                              "epochfs_etcd_member_log_index 3\n"
                              "epochfs_etcd_member_cluster_id 2.5e+14\n"),
            MemberAnnouncement(EtcdLogPosition{2, 3, 250'000'000'000'000}));
}

TEST(AnnouncementTest, OtherMetricsAreNoAnnouncement) {
  EXPECT_EQ(ParseAnnouncement(""), std::nullopt);
  EXPECT_EQ(ParseAnnouncement("etcd_server_has_leader 1\nepochfs_etcd_member_log_term 2\n"),
            std::nullopt);
}

}  // namespace
}  // namespace epochfs
