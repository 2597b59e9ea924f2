// The size and balance of the map over many repaired outages. Runs only the placement logic.
#include <gtest/gtest.h>

#include "map/server/coding_policy.h"
#include "map/server/placement/coded_group_creation.h"
#include "map/server/placement/group_creation.h"
#include "map/server/placement/group_repair.h"
#include "map/server/placement/group_targets.h"
#include "map/server/placement/rebalancing.h"
#include "map/server/storage_membership.h"
#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

constexpr uint64_t kQuotaBytes = 16 * 1024 * kGiB;
constexpr int kMaxRoundCount = 200;

// Every copy ends at once, and no group ever becomes empty, so none leaves the map.
class PlacementModel {
 public:
  PlacementModel(int node_count, int domain_count, FeatureLevel level = kHighestFeatureLevel)
      : domain_count_(domain_count) {
    editor_.SetFeatureLevel(level);
    AddNodes(node_count);
  }

  const ClusterMap& map() const { return state_.map; }
  size_t CountGroups(PoolId pool_id = PoolId::kData) const { return map().groups(pool_id).size(); }
  uint64_t copied_bytes() const { return copied_bytes_; }
  uint64_t GetNodeBytes(NodeId node_id) const {
    return usage_.GetNodePoolBytes(node_id, PoolId::kData);
  }
  MapEditor& editor() { return editor_; }

  void AddNodes(int count) {
    for (int index = 0; index < count; ++index) {
      pb::StartStorageNodeRequest request;
      request.set_name(fmt::format("s{}", map().nodes().size()));
      request.set_failure_domain(fmt::format("rack-{}", map().nodes().size() % domain_count_));
      request.set_quota_bytes(kQuotaBytes);
      stale_report_ids_.insert(
          StartStorageNode(editor_, request, editor_.AllocateInstanceId()).value());
    }
    PlaceGroups();
  }

  void EnableCoding() {
    pb::SetPoolCodingRequest request;
    request.set_is_enabled(true);
    ASSERT_OK(SetCodingPolicy(editor_, request));
    PlaceGroups();
  }

  // Raises the mean utilization by about `fraction`, in the writable groups, or the coded ones if
  // any exist.
  void WriteData(double fraction) {
    std::vector<GroupId> group_ids;
    size_t member_count = 0;
    for (const ReplicaGroup& group :
         map().coded_groups().empty() ? map().groups(PoolId::kData) : map().coded_groups()) {
      if (!map().IsGroupWritable(group)) continue;
      group_ids.push_back(group.group_id);
      member_count += group.member_count();
    }
    ASSERT_FALSE(group_ids.empty());
    const auto mean_bytes =
        static_cast<uint64_t>(fraction * kQuotaBytes * static_cast<double>(map().nodes().size())) /
        member_count;
    for (const GroupId group_id : group_ids)
      group_bytes_[group_id] += mean_bytes / 2 + runtime_.GetRandom(mean_bytes);
    for (const auto& [node_id, node] : map().nodes()) stale_report_ids_.insert(node_id);
    SendReports();
  }

  NodeId DrawNode() { return static_cast<NodeId>(1 + runtime_.GetRandom(map().nodes().size())); }

  // The nodes stay down until their groups are repaired, and then return without a group.
  void RunOutage(const std::vector<NodeId>& node_ids) {
    for (const NodeId node_id : node_ids) {
      SetNodeUp(editor_, node_id, false);
      editor_.EditNode(node_id).set_membership(pb::NodeInfo::OUT);
    }
    PlaceGroups();
    for (const NodeId node_id : node_ids) SetNodeUp(editor_, node_id, true);
    PlaceGroups();
  }

  // Returns once a round moves nothing.
  void Rebalance() {
    for (int round = 0; round < kMaxRoundCount; ++round) {
      RebalanceGroups(runtime_, editor_, usage_);
      if (!FinishCopies()) return PlaceGroups();
      // The passes take most of the test's time, and in a large cluster they change nothing here.
      if (map().nodes().size() < 100) PlaceGroups();
    }
    FAIL() << "rebalancing continues after round_count=" << kMaxRoundCount;
  }

  void PlaceGroups() {
    do {
      for (const PoolId pool_id : kAllPools) {
        const NodeList eligible_nodes = ListEligibleNodes(map(), pool_id);
        RepairGroups(runtime_, editor_, pool_id, eligible_nodes);
        CreateAndRetireGroups(runtime_, editor_, pool_id, eligible_nodes);
      }
      if (!map().pool(PoolId::kData).has_coding()) continue;
      const NodeList eligible_nodes = ListEligibleNodes(map(), PoolId::kData);
      RepairCodedGroups(runtime_, editor_, eligible_nodes, usage_, {});
      for (size_t count = SIZE_MAX;
           std::exchange(count, map().coded_groups().size()) != map().coded_groups().size();)
        CreateAndRetireCodedGroups(runtime_, editor_, eligible_nodes);
    } while (FinishCopies());
  }

  // Each node must have between `min_ratio` and `max_ratio` times the mean count of active groups.
  void ExpectBalancedCounts(PoolId pool_id, double min_ratio, double max_ratio) const {
    std::map<NodeId, double> counts;
    double mean_count = 0;
    for (const ReplicaGroup& group : map().groups(pool_id)) {
      if (group.is_retired) continue;
      for (const NodeId node_id : group.node_ids) ++counts[node_id];
      mean_count += static_cast<double>(kReplicaCount) / static_cast<double>(map().nodes().size());
    }
    for (const auto& [node_id, node] : map().nodes()) {
      SCOPED_TRACE(fmt::format("pool={} node_id={}", GetPoolName(pool_id), node_id));
      EXPECT_GE(counts[node_id], min_ratio * mean_count);
      EXPECT_LE(counts[node_id], max_ratio * mean_count);
    }
  }

  void ExpectDistinctFailureDomains() const {
    map().ForEachGroup([&](const ReplicaGroup& group) {
      for (size_t index = 0; index < group.member_count(); ++index)
        EXPECT_FALSE(SharesFailureDomain(map(), group, index));
    });
  }

 private:
  // Returns whether any member was copying.
  bool FinishCopies() {
    bool has_copied = false;
    map().ForEachGroup([&](const ReplicaGroup& current) {
      if (current.AreAllMembersTrusted()) return;
      has_copied = true;
      ReplicaGroup group = current;
      for (size_t index = 0; index < group.member_count(); ++index) {
        if (current.member_states[index] == MemberState::kTrusted) continue;
        TrustMember(group, index);
        if (GetPool(group.group_id) != PoolId::kData) continue;
        copied_bytes_ += group_bytes_[group.group_id];
        stale_report_ids_.insert({current.node_ids[index], current.former_node_ids[index]});
      }
      editor_.PutGroup(group);
    });
    if (editor_.has_edits()) editor_.TakeDelta();
    SendReports();
    return has_copied;
  }

  void SendReports() {
    absl::flat_hash_map<NodeId, pb::StorageReport> reports;
    for (const NodeId node_id : std::exchange(stale_report_ids_, {}))
      reports[node_id].add_pool_bytes(0);
    if (reports.empty()) return;
    std::vector<const ReplicaGroup*> groups;
    for (const auto& list : {map().groups(PoolId::kData), map().coded_groups()}) {
      for (const ReplicaGroup& group : list) groups.push_back(&group);
    }
    if (!map().coded_groups().empty()) std::ranges::sort(groups, {}, &ReplicaGroup::group_id);
    for (const ReplicaGroup* listed : groups) {
      const ReplicaGroup& group = *listed;
      for (size_t index = 0; index < group.member_count(); ++index) {
        const auto entry = reports.find(group.node_ids[index]);
        if (entry == reports.end()) continue;
        pb::StorageReport& report = entry->second;
        report.add_group_ids(ToInteger(group.GetStorageId(index)));
        report.add_group_bytes(group_bytes_[group.group_id]);
        report.set_pool_bytes(0, report.pool_bytes(0) + group_bytes_[group.group_id]);
      }
    }
    for (auto& [node_id, report] : reports) usage_.RecordReport(node_id, std::move(report));
  }

  Simulator simulator_;
  Runtime& runtime_ = simulator_.driver();
  size_t domain_count_;
  MapServiceState state_;
  MapEditor editor_{state_};
  UsageTracker usage_{state_.map};
  absl::flat_hash_map<GroupId, uint64_t> group_bytes_;
  absl::btree_set<NodeId> stale_report_ids_;
  uint64_t copied_bytes_ = 0;
};

// Returns the least and the greatest utilization of a node.
std::pair<double, double> GetUtilizationRange(const PlacementModel& model) {
  std::vector<double> utilizations;
  for (const auto& [node_id, node] : model.map().nodes())
    utilizations.push_back(static_cast<double>(model.GetNodeBytes(node_id)) / kQuotaBytes);
  const auto [min, max] = std::ranges::minmax(utilizations);
  return {min, max};
}

class MapGrowthByLevelTest : public testing::TestWithParam<FeatureLevel> {};

INSTANTIATE_TEST_SUITE_P(Levels, MapGrowthByLevelTest,
                         testing::Values(FeatureLevel::kLevel1, FeatureLevel::kLevel2));

TEST_P(MapGrowthByLevelTest, YearOfDailyFailuresAtSixHundredNodes) {
  constexpr int kNodeCount = 600;
  PlacementModel model(kNodeCount, /*domain_count=*/20, GetParam());
  const size_t initial_count = model.CountGroups();
  const size_t initial_size = model.map().SerializeSnapshot().size();
  model.WriteData(0.05);
  size_t half_year_count = 0;
  uint64_t failed_bytes = 0;
  for (int day = 1; day <= 365; ++day) {
    std::vector<NodeId> node_ids = {model.DrawNode()};
    if (day % 90 == 0) {  // The node's whole rack fails.
      const std::string domain = model.map().FindNode(node_ids[0])->failure_domain();
      node_ids.clear();
      for (const auto& [node_id, node] : model.map().nodes()) {
        if (node.failure_domain() == domain) node_ids.push_back(node_id);
      }
    }
    for (const NodeId node_id : node_ids) failed_bytes += model.GetNodeBytes(node_id);
    model.RunOutage(node_ids);
    ASSERT_NO_FATAL_FAILURE(model.Rebalance());
    if (day % 7 == 0) model.WriteData(0.01);
    if (day == 182) half_year_count = model.CountGroups();
  }
  const auto [min_utilization, max_utilization] = GetUtilizationRange(model);
  const double copy_ratio =
      static_cast<double>(model.copied_bytes()) / static_cast<double>(failed_bytes);
  fmt::print(
      "group_counts={},{},{} snapshot_sizes={},{} utilizations={:.2f},{:.2f} copy_ratio={:.2f}\n",
      initial_count, half_year_count, model.CountGroups(), initial_size,
      model.map().SerializeSnapshot().size(), min_utilization, max_utilization, copy_ratio);

  EXPECT_EQ(model.CountGroups(), half_year_count);
  EXPECT_LE(model.CountGroups(), initial_count * 5 / 4);
  EXPECT_LE(model.map().SerializeSnapshot().size(), initial_size * 3 / 2);
  for (const PoolId pool_id : kAllPools) model.ExpectBalancedCounts(pool_id, 0.7, 1.3);
  model.ExpectDistinctFailureDomains();
  EXPECT_LE(max_utilization - min_utilization, 0.2);
  // The repair copies a failed node's bytes once, and its return at most once more.
  EXPECT_LE(copy_ratio, 2.1);
}

TEST(MapGrowthTest, CodeLeavesOneDomainOfTheLargestQuota) {
  const auto choose_width = [](int node_count, int domain_count) {
    return ChooseStripeCode(PlacementModel(node_count, domain_count).map())
        .value_or(StripeCode())
        .fragment_count();
  };
  for (const auto& [count, expected_width] :
       {std::pair{5, 0}, {6, 5}, {7, 6}, {9, 6}, {10, 9}, {15, 9}, {16, 15}})
    EXPECT_EQ(choose_width(count, count), expected_width) << "node_count=" << count;
  EXPECT_EQ(choose_width(26, 16), 9);  // Ten racks of two nodes, and six single nodes.
}

TEST(MapGrowthTest, CodedGroupsStayBoundedAndFillNewNodes) {
  for (const int domain_count : {20, 600}) {
    SCOPED_TRACE(fmt::format("domain_count={}", domain_count));
    PlacementModel model(6, domain_count);
    model.EnableCoding();
    for (const int node_count : {8, 12, 20, 60, 200, 600}) {
      model.WriteData(0.5 - GetUtilizationRange(model).second);
      model.AddNodes(node_count - static_cast<int>(model.map().nodes().size()));
      ASSERT_NO_FATAL_FAILURE(model.Rebalance());
      const auto [min_utilization, max_utilization] = GetUtilizationRange(model);
      EXPECT_LE(max_utilization - min_utilization, 0.07) << "node_count=" << node_count;
    }
    const std::span<const ReplicaGroup> groups = model.map().coded_groups();
    EXPECT_EQ(std::ranges::count(groups, false, &ReplicaGroup::is_retired), 2560);
    EXPECT_LE(groups.size(), 2560 + 256);
    model.ExpectDistinctFailureDomains();
    ASSERT_OK_AND_ASSIGN(const ClusterMap copy,
                         ClusterMap::ParseSnapshot(model.map().SerializeSnapshot()));
    EXPECT_TRUE(std::ranges::equal(copy.coded_groups(), groups));
  }
}

TEST_P(MapGrowthByLevelTest, SmallClustersReachAPlateauAndKeepGroupsOnEveryNode) {
  for (const int node_count : {4, 5, 6, 7, 12, 24}) {
    SCOPED_TRACE(fmt::format("node_count={}", node_count));
    PlacementModel model(node_count, /*domain_count=*/node_count, GetParam());
    for (int day = 1; day <= 365; ++day) {
      model.WriteData(0.001);
      model.RunOutage({model.DrawNode()});
      ASSERT_NO_FATAL_FAILURE(model.Rebalance());
    }
    for (const PoolId pool_id : kAllPools) {
      EXPECT_LE(model.CountGroups(pool_id), GetGroupLimit(model.map(), pool_id));
      model.ExpectBalancedCounts(pool_id, 0.6, 1.4);
    }
    const auto [min_utilization, max_utilization] = GetUtilizationRange(model);
    EXPECT_LE(max_utilization - min_utilization, 0.2);
  }
}

// Adds groups as the outages under an earlier release did.
void TripleDataGroups(PlacementModel& model) {
  for (const size_t count = 3 * model.CountGroups(); model.CountGroups() < count;) {
    const GroupMembers node_ids = {model.DrawNode(), model.DrawNode(), model.DrawNode()};
    if (std::set(node_ids.begin(), node_ids.end()).size() == kReplicaCount)
      model.editor().AddGroup(PoolId::kData, node_ids);
  }
}

TEST_P(MapGrowthByLevelTest, MapAboveItsLimitStopsGrowing) {
  PlacementModel model(/*node_count=*/24, /*domain_count=*/24, GetParam());
  TripleDataGroups(model);
  const size_t group_count = model.CountGroups();
  model.WriteData(0.1);
  for (int day = 1; day <= 100; ++day) {
    model.RunOutage({model.DrawNode()});
    ASSERT_NO_FATAL_FAILURE(model.Rebalance());
  }
  EXPECT_EQ(model.CountGroups(), group_count);
  model.ExpectBalancedCounts(PoolId::kData, 0.6, 1.4);
}

TEST_P(MapGrowthByLevelTest, NodesAddedToAFullClusterGetWritableGroupsAboveTheLimit) {
  PlacementModel model(/*node_count=*/24, /*domain_count=*/48, GetParam());
  TripleDataGroups(model);
  for (const auto& [node_id, node] : model.map().nodes())
    model.editor().EditNode(node_id).set_is_full(true);
  model.AddNodes(20);
  EXPECT_GE(std::ranges::count_if(
                model.map().groups(PoolId::kData),
                [&](const ReplicaGroup& group) { return model.map().IsGroupWritable(group); }),
            9);
}

}  // namespace
}  // namespace epochfs
