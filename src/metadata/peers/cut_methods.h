// The methods that shards call on each other for snapshots. proto/snapshot_cut.proto and
// proto/snapshot_space.proto have their contracts.
#pragma once

#include "metadata/peers/cross_shard_methods.h"
#include "proto/snapshot_cut.pb.h"
#include "proto/snapshot_space.pb.h"

namespace epochfs {

inline constexpr Duration kSynchronizationTimeout = 30s;
inline constexpr Duration kMaxFreezeDuration = 1s;

inline constexpr Method<pb::SynchronizeWritersRequest, pb::EmptySnapshotResponse>
    kSynchronizeWriters{{460, "SynchronizeWriters", Role::kServer}};
// All shards delay changes until the last of these two calls arrives.
inline constexpr Method<pb::SnapshotIdRequest, pb::FreezeShardResponse> kFreezeShard{
    {461, "FreezeShard", Role::kServer, Priority::kUrgent}};
inline constexpr Method<pb::CutShardRequest, pb::EmptySnapshotResponse> kCutShard{
    {462, "CutShard", Role::kServer, Priority::kUrgent}};
inline constexpr Method<pb::SnapshotIdRequest, pb::EmptySnapshotResponse> kDeleteCut{
    {463, "DeleteCut", Role::kServer, Priority::kUrgent}};
inline constexpr Method<pb::ListCutsRequest, pb::ListCutsResponse> kListCuts{
    {464, "ListCuts", Role::kServer}};
inline constexpr Method<pb::SnapshotIdRequest, pb::GetSnapshotStateResponse> kGetSnapshotState{
    {465, "GetSnapshotState", Role::kServer}};
inline constexpr Method<pb::CheckExclusionRequest, pb::CheckExclusionResponse> kCheckExclusion{
    {466, "CheckExclusion", Role::kServer}};
inline constexpr Method<pb::EstimateReleaseRequest, pb::EstimateReleaseResponse> kEstimateRelease{
    {469, "EstimateRelease", Role::kServer}};

// Fails unless the shard may write the formats of snapshots.
inline Task<Status> RequireSnapshotSupport(const ShardContext& shard) {
  if (shard.feature_level() >= FeatureLevel::kLevel2) co_return {};
  co_return co_await shard.store.Execute([&](Transaction& transaction) {
    return shard.RequireFeatureLevel(transaction, FeatureLevel::kLevel2, "snapshots");
  });
}

}  // namespace epochfs
