#include "map/server/peer_monitor.h"

#include <gmock/gmock.h>

#include "support/map_service_fixture.h"

namespace epochfs {
namespace {

MonitoredPeer MakeEtcdMember(std::string name, int& remaining_error_count) {
  return {.name = std::move(name),
          .is_etcd_member = true,
          .probe = [&remaining_error_count](RpcClient rpc) -> Task<Status> {
            co_await rpc.runtime().Sleep(1ms);
            if (remaining_error_count-- <= 0) co_return {};
            co_return MakeError(ErrorCode::kUnavailable, "leader changed");
          }};
}

TEST(PeerMonitorTest, OneFailedReadDoesNotMarkAMemberAsDown) {
  Simulator simulator(/*seed=*/1);
  MapServiceFixture fixture(simulator);
  int healthy_error_count = 1;
  int failed_error_count = 1000;
  const std::vector peers{MakeEtcdMember("healthy", healthy_error_count),
                          MakeEtcdMember("failed", failed_error_count)};
  PeerMonitor monitor(RpcClient(fixture.pool()), peers);
  const auto only_failed_member = testing::ElementsAre(
      testing::Property(&pb::HealthProblem::message, "etcd member failed is down"));
  EXPECT_THAT(simulator.Run(monitor.ProbeAllPeers()), only_failed_member);
  EXPECT_THAT(monitor.FindProblems(), only_failed_member);
}

}  // namespace
}  // namespace epochfs
