#include "unit/client/client_fixture.h"

namespace epochfs {
namespace {

using ConnectionLimitTest = ClientTest;

TEST_F(ConnectionLimitTest, ClientThatASuccessorRefusesIsNotEvicted) {
  ASSERT_OK_AND_ASSIGN(const FileHandle file,
                       simulator_.Run(OpenFileHandle(first_, "/file", O_RDWR | O_CREAT)));
  std::vector<InstanceId> instance_ids = {first_.instance_id()};
  while (instance_ids.size() < 32) {
    Client& client = cluster_.AddClient();
    ASSERT_OK(simulator_.Run(OpenFileHandle(client, "/file", O_RDONLY)));
    instance_ids.push_back(client.instance_id());
  }
  const auto set_descriptor_limit = [&](size_t limit) {
    for (SimulatedProcess* server : cluster_.metadata_servers()) server->SetDescriptorLimit(limit);
  };
  set_descriptor_limit(64);
  cluster_.GetActiveServer(ShardId{0}).Crash();
  simulator_.RunFor(1min);
  set_descriptor_limit(1 << 20);
  simulator_.RunFor(30s);
  for (const InstanceId instance_id : instance_ids)
    EXPECT_FALSE(cluster_.map().IsBlocklisted(instance_id));
  EXPECT_OK(simulator_.Run(first_.Write(file, 0, Bytes::Copy("content"))));
}

// 32 clients have /file open, and the metadata servers then admit only some of them.
class RefusingServerTest : public ClientTest {
 protected:
  RefusingServerTest() {
    EXPECT_OK(simulator_.Run(WriteFile(first_, "/file", "content")));
    while (clients_.size() < 32) {
      Client& client = *clients_.emplace_back(&cluster_.AddClient());
      EXPECT_OK(simulator_.Run(OpenFileHandle(client, "/file", O_RDONLY)));
    }
    for (SimulatedProcess* server : cluster_.metadata_servers()) server->SetDescriptorLimit(64);
    simulator_.network().ResetConnections(cluster_.GetActiveServer(ShardId{0}));
    simulator_.RunFor(2s);
  }

  std::vector<Client*> clients_;
};

TEST_F(RefusingServerTest, OnlyDeadClientsAreEvicted) {
  std::vector<std::pair<InstanceId, bool>> expected_evictions;
  for (size_t index = 0; index < clients_.size(); ++index) {
    const bool is_dead = index % 16 == 0;
    expected_evictions.emplace_back(clients_[index]->instance_id(), is_dead);
    if (is_dead) cluster_.CrashClient(*clients_[index]);
  }
  for (const Duration duration : {15s, 70s}) {
    simulator_.RunFor(duration);
    for (const auto& [instance_id, is_dead] : expected_evictions)
      EXPECT_EQ(cluster_.map().IsBlocklisted(instance_id), is_dead);
  }
}

TEST_F(RefusingServerTest, ShardStaysAndStatusNamesTheLimit) {
  simulator_.RunFor(1min);
  EXPECT_EQ(simulator_.GetTracePointCount("map.shard_failover"), 0);
  ASSERT_OK_AND_ASSIGN(const pb::ClusterStatus status,
                       simulator_.Run(cluster_.client().Call(kGetClusterStatus, {})));
  EXPECT_TRUE(std::ranges::any_of(status.problems(), [](const pb::HealthProblem& problem) {
    return problem.message().contains("refuses clients");
  }));
}

}  // namespace
}  // namespace epochfs
