#include "map/server/domain_layout.h"

#include <gmock/gmock.h>

#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

std::vector<std::string> ListMessages(const DomainLayout& layout) {
  std::vector<std::string> messages;
  for (const pb::HealthProblem& problem : FindSinglePointsOfFailure(layout))
    messages.push_back(problem.message());
  return messages;
}

TEST(DomainLayoutTest, AcceptsALayoutThatSurvivesEachDomain) {
  EXPECT_THAT(ListMessages({.etcd_domains = {"a", "a", "b", "b", "c"},
                            .map_domains = {"a", "a", "b"},
                            .metadata_domains = {"a", "b"}}),
              IsEmpty());
}

TEST(DomainLayoutTest, AcceptsARoleWithASingleNode) {
  EXPECT_THAT(
      ListMessages({.etcd_domains = {"a"}, .map_domains = {"a"}, .metadata_domains = {"a"}}),
      IsEmpty());
}

TEST(DomainLayoutTest, NamesEachDomainThatARoleNeeds) {
  EXPECT_THAT(ListMessages({.etcd_domains = {"a", "b", "a", "c", "a"},
                            .map_domains = {"b", "b", "b"},
                            .metadata_domains = {"c", "c"}}),
              ElementsAre(StartsWith("failure domain a has 3 of the 5 etcd members"),
                          StartsWith("failure domain b has 3 of the 3 map servers"),
                          StartsWith("failure domain c has 2 of the 2 metadata servers")));
  EXPECT_THAT(ListMessages({.etcd_domains = {"a", "a", "b", "c"}}),
              ElementsAre(StartsWith("failure domain a has 2 of the 4 etcd members")));
}

TEST(DomainLayoutTest, StatusReportsTheConfiguredLayout) {
  FakeCluster cluster({.layout = {.map_domains = {"a", "a", "a"}}});
  cluster.AddStorageNodes(3);
  cluster.AddMetadataServers(2);
  cluster.simulator.RunFor(10s);
  EXPECT_THAT(cluster.GetProblemCodes(), ElementsAre("single_point_of_failure"));
}

}  // namespace
}  // namespace epochfs
