// The status on which `epochfs status --wait` lets a rolling restart continue.
#include <gmock/gmock.h>

#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

TEST(StrictStatusTest, NamesSilentNodesBeforeTheirHeartbeatTimeout) {
  FakeCluster cluster;
  cluster.AddStorageNodes(4);
  cluster.AddMetadataServers(1);
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  const auto list_messages = [&] {
    pb::GetClusterStatusRequest request;
    request.set_should_require_answers(true);
    const pb::ClusterStatus status = cluster.Call(kGetClusterStatus, request).value();
    std::vector<std::string> messages;
    for (const pb::HealthProblem& problem : status.problems())
      messages.push_back(problem.message());
    return messages;
  };
  cluster.GetProcess("s2").Pause();
  cluster.simulator.RunFor(1500ms);  // The command's last request is no earlier.
  EXPECT_THAT(list_messages(), testing::Contains("storage node s2 does not answer"));
  cluster.GetProcess("s2").Resume();
  EXPECT_THAT(list_messages(), testing::IsEmpty());
}

}  // namespace
}  // namespace epochfs
