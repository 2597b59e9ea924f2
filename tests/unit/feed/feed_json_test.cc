#include "feed/feed_json.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/simulation/random_source.h"

namespace epochfs {
namespace {

nlohmann::json ConvertToJson(const pb::FeedRecord& record) {
  std::string line;
  AppendRecordJson(ShardId{3}, record, line);
  EXPECT_EQ(line.find('\n'), line.size() - 1);
  return nlohmann::json::parse(line);
}

TEST(FeedJsonTest, FormatsRenameWithEscapedAndBinaryNames) {
  pb::FeedRecord record;
  record.set_record(9);
  record.set_type(pb::FeedRecord::RENAME);
  record.set_time_ns(5);
  record.set_inode(UINT64_MAX);
  record.set_parent(1);
  record.set_name("\"é\\\n");
  record.set_new_parent(2);
  record.set_new_name("\xff");
  EXPECT_EQ(ConvertToJson(record), nlohmann::json::parse(R"({
      "shard": 3, "record": 9, "type": "rename", "time": 5, "inode": 18446744073709551615,
      "parent": 1, "name": "\"é\\\n", "new_parent": 2, "new_name_base64": "/w==",
      "new_entry_shard": 0})"));
}

TEST(FeedJsonTest, FormatsAttributesAndEmptyXattrValue) {
  pb::FeedRecord record;
  record.mutable_attributes()->set_size(7);
  record.add_other_inodes()->set_inode(1);
  record.add_other_inodes()->set_inode(2);
  EXPECT_FALSE(ConvertToJson(record).contains("xattr_value"));
  record.set_xattr_value("");
  const nlohmann::json json = ConvertToJson(record);
  EXPECT_EQ(json["xattr_value"], "");
  EXPECT_EQ(json["attributes"]["size"], 7);
  EXPECT_EQ(json["other_inodes"][1]["inode"], 2);
}

TEST(FeedJsonTest, AcceptsAnyBytesInName) {
  RandomSource random(1);
  pb::FeedRecord record;
  record.set_parent(1);
  for (int count = 0; count < 20000; ++count) {
    // A lead byte and continuation bytes, which include overlong forms and surrogates.
    std::string name(1, static_cast<char>(0xc0 + random.DrawInteger(64)));
    for (uint64_t size = 1 + random.DrawInteger(4); name.size() < size;) {
      name += static_cast<char>(0x80 + random.DrawInteger(64));
    }
    record.set_name(name);
    const nlohmann::json json = ConvertToJson(record);
    ASSERT_NE(json.contains("name"), json.contains("name_base64"));
  }
}

}  // namespace
}  // namespace epochfs
