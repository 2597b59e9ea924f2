#include "stream/node_delays.h"

#include <gmock/gmock.h>

#include "map/cluster_map.h"
#include "support/assertions.h"

namespace epochfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Nodes 1 and 2 share a failure domain, as do 3 and 4, and so on.
class NodeDelayTableTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 12;

  NodeDelayTableTest() {
    pb::MapDelta delta;
    delta.set_format_version(kMapFormatVersion);
    delta.set_epoch(1);
    for (uint32_t node_id = 1; node_id <= kNodeCount; ++node_id) {
      pb::NodeInfo& node = *delta.add_nodes();
      node.set_node_id(node_id);
      node.set_failure_domain(std::to_string((node_id + 1) / 2));
    }
    EXPECT_OK(map_.ApplyDelta(delta));
  }

  void ReportDelay(uint32_t first_node_id, uint32_t last_node_id, Duration delay) {
    NodeDelaySamples samples;
    for (uint32_t node_id = first_node_id; node_id <= last_node_id; ++node_id) {
      samples.AddSample(NodeId{node_id}, delay);
    }
    NodeDelayReport report;
    samples.MoveToReport(report);
    table_.AddReport(map_, report, now_);
  }

  std::span<const NodeId> GetSlowNodesAfter(Duration duration) {
    now_ += duration;
    return table_.GetSlowNodes(map_, now_);
  }

  ClusterMap map_;
  NodeDelayTable table_;
  TimePoint now_;
};

TEST_F(NodeDelayTableTest, UnmeasuredNodeIsSlowWithItsFailureDomainUntilTheEvidenceDecays) {
  ReportDelay(3, 10, 500us);
  ReportDelay(1, 1, 10ms);
  EXPECT_THAT(GetSlowNodesAfter(1s), ElementsAre(NodeId{1}, NodeId{2}));
  EXPECT_THAT(GetSlowNodesAfter(20s), IsEmpty());
}

TEST_F(NodeDelayTableTest, UniformDelaysAndUnknownNodesMakeNoNodeSlow) {
  ReportDelay(1, kNodeCount, 10ms);
  ReportDelay(100, 110, 1h);
  EXPECT_THAT(GetSlowNodesAfter(1s), IsEmpty());
}

TEST_F(NodeDelayTableTest, OnlyTheSlowestThirdIsSlow) {
  ReportDelay(1, 7, 500us);
  ReportDelay(8, 8, 10ms);
  ReportDelay(9, kNodeCount, 20ms);
  EXPECT_THAT(GetSlowNodesAfter(1s), ElementsAre(NodeId{9}, NodeId{10}, NodeId{11}, NodeId{12}));
}

}  // namespace
}  // namespace epochfs
