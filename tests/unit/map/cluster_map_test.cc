#include "map/cluster_map.h"

#include <gmock/gmock.h>

#include "map/map_history.h"
#include "map/segment_grant.h"
#include "map/server/map_editor.h"
#include "support/map_service_fixture.h"

namespace epochfs {
namespace {

using testing::ElementsAre;

TEST(InstanceSetTest, MatchesAReferenceSet) {
  Simulator simulator;
  for (int round = 0; round < 300; ++round) {
    std::array<InstanceSet, 2> sets;
    std::array<std::set<uint64_t>, 2> expected;
    for (int step = 0; step < 20; ++step) {
      const uint64_t first = simulator.driver().GetRandom(60);
      const uint64_t last = first + simulator.driver().GetRandom(6);
      sets[step % 2].InsertRange(InstanceId{first}, InstanceId{last});
      for (uint64_t id = first; id <= last; ++id) expected[step % 2].insert(id);
    }
    const InstanceSet difference = sets[0].ComputeDifference(sets[1]);
    size_t range_count = 0;
    for (uint64_t id = 0; id < 70; ++id) {
      ASSERT_EQ(sets[0].Contains(InstanceId{id}), expected[0].contains(id));
      ASSERT_EQ(difference.Contains(InstanceId{id}),
                expected[0].contains(id) && !expected[1].contains(id));
      if (expected[0].contains(id) && !expected[0].contains(id + 1)) ++range_count;
    }
    ASSERT_EQ(sets[0].ranges().size(), range_count);
  }
}

TEST(SegmentGrantTest, IsValidOnlyUnmodifiedAndForItsWriter) {
  const Keyring keyring = MapServiceFixture::GetKeyring();
  pb::SegmentGrant grant = IssueSegmentGrant(keyring, SegmentId{5},
                                             {.group_id = GroupId{3}, .version = 9}, InstanceId{7});
  EXPECT_TRUE(VerifySegmentGrant(keyring, grant, InstanceId{7}));
  EXPECT_FALSE(VerifySegmentGrant(keyring, grant, InstanceId{8}));
  grant.set_group_version(10);
  EXPECT_FALSE(VerifySegmentGrant(keyring, grant, InstanceId{7}));
}

class ClusterMapTest : public testing::Test {
 protected:
  ClusterMapTest() {
    history_.RetainDeltas();
    for (int index = 1; index <= 6; ++index)
      editor_.AddNode(fmt::format("s{}", index)).set_is_up(true);
    editor_.AddGroup(PoolId::kData, {NodeId{1}, NodeId{2}, NodeId{3}});
    editor_.AddGroup(PoolId::kData, {NodeId{4}, NodeId{5}, NodeId{6}});
    editor_.AddGroup(PoolId::kMetadata, {NodeId{1}, NodeId{2}, NodeId{3}});
    editor_.AddShard();
    editor_.Blocklist(InstanceId{1});
    CommitEpoch();
  }

  void CommitEpoch() {
    pb::MapUpdate update;
    update.set_first_delta_epoch(editor_.next_epoch());
    update.add_deltas(editor_.TakeDelta().SerializeAsString());
    MapChange change;
    ASSERT_OK(history_.Apply(update, change));
  }

  Simulator simulator_;
  MapServiceState state_;
  MapEditor editor_{state_};
  const ClusterMap& map_ = state_.map;
  MapHistory history_;
};

TEST_F(ClusterMapTest, DeltasAndSnapshotsReproduceTheEditedMap) {
  editor_.RemoveGroup(map_.groups(PoolId::kData)[1].group_id);
  editor_.RemoveNode(NodeId{6});
  editor_.EditPool(PoolId::kFeed).set_quota_bytes(5);
  editor_.EditMetadataServer("m1").set_is_up(true);
  CommitEpoch();
  EXPECT_EQ(history_.map().SerializeSnapshot(), map_.SerializeSnapshot());
  ASSERT_OK_AND_ASSIGN(const ClusterMap parsed,
                       ClusterMap::ParseSnapshot(map_.SerializeSnapshot()));
  EXPECT_EQ(parsed.SerializeSnapshot(), map_.SerializeSnapshot());
  EXPECT_EQ(parsed.nodes().size(), 5);
  EXPECT_EQ(parsed.pool(PoolId::kFeed).quota_bytes(), 5);
}

TEST_F(ClusterMapTest, MalformedDeltaChangesNothing) {
  const std::vector<std::function<void(pb::MapDelta&)>> corruptions = {
      [](auto& delta) { delta.set_format_version(kMapFormatVersion + 1); },
      [](auto& delta) { delta.set_epoch(0); },
      [](auto& delta) { delta.mutable_groups()->set_node_ids(0, 99); },
      [](auto& delta) { delta.mutable_groups()->add_node_ids(1); },
      [](auto& delta) { delta.mutable_groups()->set_member_states(0, 4); },
      [](auto& delta) { delta.add_pools()->set_pool_id(3); },
      [](auto& delta) { delta.add_shards()->set_shard_id(kMaxShardCount); },
      [](auto& delta) { delta.add_blocklisted_ranges(4); }};
  for (const auto& corrupt : corruptions) {
    ClusterMap map;
    pb::MapDelta delta = map_.ComputeDeltaFrom(map);
    corrupt(delta);
    EXPECT_ERROR(map.ApplyDelta(delta), ErrorCode::kCorrupt);
    EXPECT_EQ(map.SerializeSnapshot(), ClusterMap().SerializeSnapshot());
  }
}

TEST_F(ClusterMapTest, FullNodeMakesOnlyItsDataGroupsUnwritable) {
  editor_.EditNode(NodeId{1}).set_is_full(true);
  EXPECT_FALSE(map_.IsGroupWritable(map_.groups(PoolId::kData)[0]));
  EXPECT_TRUE(map_.IsGroupWritable(map_.groups(PoolId::kData)[1]));
  EXPECT_TRUE(map_.IsGroupWritable(map_.groups(PoolId::kMetadata)[0]));
}

TEST_F(ClusterMapTest, ChoosesAnAvoidedNodeOnlyWithoutAnAlternative) {
  Runtime& runtime = simulator_.driver();
  const auto spread = map_.ChooseWritableGroups(runtime, PoolId::kData, 2);
  EXPECT_NE(spread.at(0), spread.at(1));
  const std::array avoided = {NodeId{2}};
  const auto chosen = map_.ChooseWritableGroups(runtime, PoolId::kData, 20, avoided);
  EXPECT_EQ(chosen, std::vector(20, &map_.groups(PoolId::kData)[1]));
  editor_.EditNode(NodeId{5}).set_is_up(false);
  EXPECT_EQ(map_.ChooseWritableGroup(runtime, PoolId::kData, avoided),
            map_.groups(PoolId::kData).data());
  editor_.EditNode(NodeId{1}).set_is_up(false);
  EXPECT_TRUE(map_.ChooseWritableGroups(runtime, PoolId::kData, 2).empty());
}

TEST_F(ClusterMapTest, FollowerFarBehindGetsASnapshotAndLearnsWhatChanged) {
  MapHistory follower;
  MapChange change;
  ASSERT_OK(follower.Apply(history_.BuildUpdate(follower.epoch()), change));
  editor_.EditNode(NodeId{4}).set_is_up(false);
  for (uint64_t id = 2; id <= 3000; ++id) {
    editor_.Blocklist(InstanceId{id});
    CommitEpoch();
  }
  const pb::MapUpdate recent = history_.BuildUpdate(Epoch{2990});
  EXPECT_EQ(recent.deltas_size(), 10);
  change = {};
  ASSERT_OK(follower.Apply(recent, change));
  EXPECT_EQ(follower.epoch(), Epoch{1}) << "deltas after a gap must be ignored";

  ASSERT_OK(follower.Apply(history_.BuildUpdate(follower.epoch()), change));
  EXPECT_EQ(follower.epoch(), Epoch{3000});
  EXPECT_THAT(change.blocklisted.ranges(), ElementsAre(std::pair(InstanceId{2}, InstanceId{3000})));
  EXPECT_THAT(change.node_ids, ElementsAre(NodeId{4}));
  EXPECT_TRUE(change.group_ids.empty());
}

}  // namespace
}  // namespace epochfs
