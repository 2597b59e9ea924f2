#pragma once

#include "unit/storage/node_fixture.h"

namespace epochfs {

// Names the members A, B and C of one data group, and a segment in it.
class GroupTestFixture : public testing::Test, public NodeFixture {
 protected:
  static constexpr size_t kRecordSize = 1000;

  explicit GroupTestFixture(const StorageClusterOptions& options = {})
      : NodeFixture(/*seed=*/1, options) {}

  Task<> Sleep(Duration duration) { return simulator().driver().Sleep(duration); }

  // NOLINTBEGIN(*-non-private-member-variables-in-classes)
  const ReplicaGroup group_ = map().groups(PoolId::kData).front();
  const NodeId node_a_ = group_.node_ids[0];
  const NodeId node_b_ = group_.node_ids[1];
  const NodeId node_c_ = group_.node_ids[2];
  const pb::SegmentGrant grant_ = GrantSegment(group_.group_id);
  // NOLINTEND(*-non-private-member-variables-in-classes)
};

}  // namespace epochfs
