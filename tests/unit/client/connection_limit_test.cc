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

}  // namespace
}  // namespace epochfs
