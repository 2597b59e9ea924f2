#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <set>

#include "base/text_file.h"
#include "config/cluster_layout.h"
#include "config/inventory.h"
#include "config/key_files.h"
#include "support/assertions.h"
#include "support/temporary_directory.h"

namespace epochfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kMinimalConfig = R"(version = 1
shard_count = 2
[[node]]
name = "map-0"
role = "map"
address = "127.0.0.1:7400"
data_directory = "nodes/map-0"
[[node]]
name = "storage-0"
role = "storage"
address = "127.0.0.1:7402"
data_directory = "nodes/storage-0"
quota = "1.5 GiB"
)";

constexpr const char* kInventory = R"(base_port = 9000
storage_quota = "1GiB"
[[host]]
name = "meta"
address = "192.0.2.1"
metadata_servers = 2
[[host]]
name = "store{08..10}"
storage_nodes = 2
data_directory = "/data"
)";

// A change to a valid file, and the expected part of the error message.
struct InvalidEdit {
  const char* old_text;
  const char* new_text;
  const char* expected_message;
};

class ConfigTest : public testing::Test {
 protected:
  std::string WriteFile(std::string_view content) {
    const std::string path = directory_.path() + "/input.toml";
    EXPECT_OK(ReplaceTextFile(path, content, 0644));
    return path;
  }

  void ExpectErrors(Result<ClusterConfig> (*load)(const std::string&), const char* valid_text,
                    std::initializer_list<InvalidEdit> edits) {
    for (const InvalidEdit& edit : edits) {
      const auto config =
          load(WriteFile(absl::StrReplaceAll(valid_text, {{edit.old_text, edit.new_text}})));
      ASSERT_FALSE(config) << edit.new_text;
      EXPECT_THAT(config.error().message, HasSubstr(edit.expected_message));
    }
  }

  TemporaryDirectory directory_;
};

TEST_F(ConfigTest, AcceptsByteOrderMarkAndCrlf) {
  const auto config = LoadClusterConfig(
      WriteFile("\xef\xbb\xbf" + absl::StrReplaceAll(kMinimalConfig, {{"\n", "\r\n"}})));
  ASSERT_OK(config);
  EXPECT_EQ(config->shard_count, 2U);
  EXPECT_EQ(config->nodes.at(1).quota_bytes, 1536 * kMiB);
  EXPECT_EQ(config->nodes.at(1).failure_domain, "storage-0");
  EXPECT_EQ(config->ResolvePath("/data/a"), "/data/a");
}

TEST_F(ConfigTest, ErrorNamesFileAndLine) {
  ExpectErrors(LoadClusterConfig, kMinimalConfig,
               {{"quota", "qouta", "input.toml:13: unknown key \"qouta\""},
                {"nodes/map-0", "~/data", "input.toml:7: data_directory: `~` is not expanded"},
                {"shard_count", "shards", "input.toml:2: unknown key \"shards\""},
                {"role = \"map", "rol = \"map", "input.toml:5: unknown key \"rol\""},
                {"[[node]]", "[[nodes]]", "input.toml:3: unknown key \"nodes\""},
                {"1.5 GiB", "1.5 GX", "input.toml:13: quota: invalid size"},
                {"\"1.5 GiB\"", "4096", "input.toml:13: quota: expected at least"},
                {"quota = \"1.5 GiB\"", "", "input.toml:8: quota: the key is required"},
                {"version = 1", "version = 2", "input.toml:1: version"},
                {"version = 1", "version = 1\nrequire_encryption = \"true\"",
                 "input.toml:2: require_encryption: expected true or false, got \"true\""},
                {"= 2", "= \"2\"",
                 "input.toml:2: shard_count: expected an integer from 1 to 1024, got \"2\""},
                {":7402", ":70000", "input.toml:11: address"},
                {":7402", ":7400", "input.toml:11: address: another node"},
                {"\"storage-0", "\"../storage-0", "input.toml:9: name"},
                {"nodes/storage-0", "nodes/./map-0/", "input.toml:12: data_directory: another"},
                {"\"storage\"", "\"disk\"", "input.toml:10: role"},
                {"quota =", "device_class = \"SSD\"\nquota =",
                 "input.toml:13: device_class: expected one of ssd, hdd"},
                {"\"storage\"", "storage", "input.toml:10: "}});
}

TEST_F(ConfigTest, FormattedConfigLoadsUnchanged) {
  Result<ClusterConfig> config = ExpandInventory(WriteFile(kInventory));
  ASSERT_OK(config);
  config->repair_delay_seconds = 5;
  EXPECT_TRUE(config->relay_hot_reads);
  config->relay_hot_reads = false;
  config->nodes.back().data_directory = "/quote\" backslash\\ newline\n é";
  config->nodes.back().memory_budget_bytes = kGiB + 1;
  const Result<ClusterConfig> loaded = LoadClusterConfig(WriteFile(FormatClusterConfig(*config)));
  ASSERT_OK(loaded);
  config->path = loaded->path;
  EXPECT_EQ(*loaded, *config);
}

TEST_F(ConfigTest, InventoryExpandsRangesAndPlacesEtcdAndMapServers) {
  const Result<ClusterConfig> config = ExpandInventory(WriteFile(kInventory));
  ASSERT_OK(config);
  EXPECT_EQ(config->shard_count, 2U);
  EXPECT_THAT(config->GetAddresses(NodeRole::kEtcd),
              ElementsAre("192.0.2.1:9000", "192.0.2.1:9002", "store08:9000", "store09:9000",
                          "store10:9000"));
  EXPECT_EQ(config->GetAddresses(NodeRole::kMap).size(), kMapServerCount);
  const NodeConfig expected_node{.name = "storage-5",
                                 .role = NodeRole::kStorage,
                                 .host = "store10",
                                 .address = "store10:9004",
                                 .listen_address = "0.0.0.0:9004",
                                 .metrics_address = "0.0.0.0:9005",
                                 .data_directory = "/data/storage-5",
                                 .failure_domain = "store10",
                                 .quota_bytes = kGiB};
  EXPECT_EQ(config->nodes.back(), expected_node);
}

TEST_F(ConfigTest, InventorySpreadsEtcdAndMapServersOverFailureDomains) {
  struct Layout {
    std::vector<int> host_counts;  // By rack.
    std::string expected_etcd_hosts;
    std::string expected_map_hosts;
  };
  for (const Layout& layout : std::vector<Layout>{{{3, 3, 3, 3, 3}, "a1 b1 c1 d1 e1", "a1 b1 c1"},
                                                  {{9, 9, 9}, "a1 a2 b1 b2 c1", "a1 b1 c1"},
                                                  {{1, 2, 2}, "a1 b1 b2 c1 c2", "a1 b1 c1"},
                                                  {{9, 1, 1}, "a1 a2 b1 b1 c1", "a1 b1 c1"}}) {
    std::string inventory;
    for (char rack = 'a'; const int host_count : layout.host_counts) {
      inventory += fmt::format(
          "[[host]]\nname = '{0}{{1..{1}}}'\nfailure_domain = '{0}'\n"
          "metadata_servers = 1\nstorage_nodes = 1\n",
          rack++, host_count);
    }
    const Result<ClusterConfig> config = ExpandInventory(WriteFile(inventory));
    ASSERT_OK(config);
    std::map<NodeRole, std::vector<std::string>> hosts;
    for (const NodeConfig& node : config->nodes) hosts[node.role].push_back(node.host);
    EXPECT_EQ(absl::StrJoin(hosts[NodeRole::kEtcd], " "), layout.expected_etcd_hosts);
    EXPECT_EQ(absl::StrJoin(hosts[NodeRole::kMap], " "), layout.expected_map_hosts);
  }
}

TEST_F(ConfigTest, InventoryErrorNamesFileAndLine) {
  ExpectErrors(ExpandInventory, kInventory,
               {{"storage_nodes", "storage_node", "input.toml:9: unknown key"},
                {"/data", "~/data", "input.toml:10: data_directory: `~` is not expanded"},
                {"08..10", "08..09", "at least 3 failure domains, got 2"},
                {"08..10", "10..08", "input.toml:8: name"},
                {"08..10", "0..4000000000", "input.toml:8: name"},
                {"\"meta\"", "\"store09\"", "input.toml:8: name: host \"store09\" is listed twice"},
                {"base_port = 9000", "device_class = \"nvme\"", "input.toml:1: device_class"},
                {"9000", "65530", "input.toml:4: name: port 65536"},
                {"metadata_servers = 2", "", "no host has metadata_servers"}});
}

TEST_F(ConfigTest, ClientNeedsOnlyItsOwnKeyFile) {
  const std::string key_directory = directory_.path() + "/keys";
  const Keyring server_keyring(Role::kServer, std::string(kKeySize, 'k'));
  ASSERT_OK(WriteKeyFiles(key_directory, server_keyring));
  for (const auto& entry : std::filesystem::directory_iterator(key_directory)) {
    EXPECT_EQ(entry.status().permissions(), std::filesystem::perms{0600}) << entry.path();
    if (entry.path().filename() != "client.key") std::filesystem::remove(entry);
  }
  const Result<ClusterAccess> access = LoadClusterAccess(WriteFile(kMinimalConfig), Role::kClient);
  ASSERT_OK(access);
  EXPECT_EQ(access->keyring.key(), server_keyring.DeriveKeyring(Role::kClient).key());
  EXPECT_THAT(access->map_addresses, ElementsAre("127.0.0.1:7400"));
  EXPECT_ERROR(LoadKeyring(key_directory, Role::kAdmin), ErrorCode::kNotFound);

  ASSERT_OK(ReplaceTextFile(key_directory + "/client.key", "abc\n", 0600));
  EXPECT_ERROR(LoadKeyring(key_directory, Role::kClient), ErrorCode::kInvalidArgument);
}

TEST(ClusterLayoutTest, FullSizeClusterFitsThePortsAndMemoryOfOneHost) {
  constexpr uint64_t kHostMemory = 128 * kGiB;
  ClusterConfig config;
  const std::string address = ChooseLoopbackAddress(/*random_value=*/1);
  ASSERT_OK(AddNodes(config, MakeLocalHostLayout(config, address), NodeRole::kMetadata, 32));
  ASSERT_OK(AddNodes(config, MakeLocalHostLayout(config, address), NodeRole::kStorage, 600));
  std::set<Address> addresses;
  uint64_t total_budget = 0;
  for (const NodeConfig& node : config.nodes) {
    addresses.insert({node.address, node.metrics_address});
    total_budget += GetMemoryBudget(config, node, kHostMemory);
  }
  EXPECT_EQ(addresses.size(), 2 * config.nodes.size());
  EXPECT_LT(total_budget, kHostMemory / 2);
  EXPECT_GT(GetMemoryBudget(config, config.nodes.back(), kHostMemory), 32 * kMiB);
}

}  // namespace
}  // namespace epochfs
