#include "support/storage_test_instance.h"

#include "map/segment_grant.h"

namespace epochfs {
namespace {

Identity RegisterInstance(StorageClusterFixture& cluster) {
  MapServiceClient client(cluster.pool(), cluster.addresses());
  EXPECT_OK(cluster.simulator().Run(client.RegisterInstance()));
  return client.identity();
}

}  // namespace

StorageTestInstance::StorageTestInstance(StorageClusterFixture& cluster, std::string name)
    : cluster_(cluster),
      process_(cluster.simulator().AddProcess(std::move(name))),
      pool_(process_, StorageClusterFixture::GetKeyring()),
      rpc_(pool_, RegisterInstance(cluster)),
      follower_(rpc_, {.source_addresses = cluster.addresses()}),
      storage_(rpc_, follower_) {
  EXPECT_OK(Run(follower_.WaitForEpoch(cluster.map().epoch(), 1min)));
}

Task<Result<std::vector<pb::SegmentGrant>>> StorageTestInstance::AllocateSegments(
    uint32_t count, std::vector<NodeId> avoided_nodes) {
  if (allocation_error_) co_return MakeError(*allocation_error_, "injected allocation error");
  std::vector<pb::SegmentGrant> grants = RegisterSegments(count, avoided_nodes);
  // As a shard does. Otherwise a test would depend on whether the full flags precede this request.
  if (grants.empty() && cluster_.map().pool(PoolId::kData).is_full())
    co_return MakeError(ErrorCode::kNoSpace, "the data pool is full");
  co_return grants;
}

std::vector<pb::SegmentGrant> StorageTestInstance::RegisterSegments(
    uint32_t count, std::span<const NodeId> avoided_nodes) {
  std::vector<pb::SegmentGrant> grants;
  for (const ReplicaGroup* group :
       cluster_.map().ChooseWritableGroups(process_, PoolId::kData, count, avoided_nodes)) {
    const uint64_t counter = ToInteger(instance_id()) << 20 | registered_segments_.size();
    grants.push_back(IssueSegmentGrant(pool_.keyring(), MakeSegmentId(ShardId{0}, counter), *group,
                                       instance_id()));
    registered_segments_.push_back(grants.back());
  }
  return grants;
}

}  // namespace epochfs
