#include "map/server/segment_authority.h"

#include <absl/container/flat_hash_set.h>

#include "map/map_methods.h"
#include "map/segment_grant.h"

namespace epochfs {
namespace {

constexpr uint32_t kMaxRegistrationCount = 1024;
// Allows for slow disks, because a retry makes a new commit, which is no faster.
constexpr Duration kRegistrationCopyTimeout = 4s;

// True if `manifest` is the result of `request`, which is then a retry.
bool IsSwapApplied(const pb::ShardManifest& manifest, const pb::SwapManifestRequest& request,
                   const absl::flat_hash_set<uint64_t>& deregistered_ids) {
  return manifest.version() == request.expected_version() + 1 &&
         manifest.body() == request.body() &&
         std::ranges::none_of(manifest.segments(), [&](const pb::RegisteredSegment& segment) {
           return deregistered_ids.contains(segment.segment_id());
         });
}

}  // namespace

Task<Result<pb::RegisterShardSegmentsResponse>> SegmentAuthority::RegisterSegments(
    const CallContext& context, const pb::RegisterShardSegmentsRequest& request) {
  const ShardId shard_id{request.shard_id()};
  CO_RETURN_IF_ERROR(co_await committer_.WaitForVerification());
  // While the mirrors fail, each retry would otherwise register more segments.
  const Status mirror_status = co_await committer_.WaitForCopies();
  CO_ASSIGN_OR_RETURN(const pb::ShardManifest* current, FindManifest(shard_id));
  CO_RETURN_IF_ERROR(CheckWriter(shard_id, context.instance_id));
  if (request.count() == 0 || request.count() > kMaxRegistrationCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "count={} is not between 1 and {}",
                        request.count(), kMaxRegistrationCount);
  }
  if (current->segments_size() + request.count() > kMaxManifestSegmentCount) {
    co_return MakeError(ErrorCode::kTooLarge, "shard={} would exceed {} registered segments",
                        shard_id, kMaxManifestSegmentCount);
  }
  std::vector<NodeId> avoided_node_ids;
  for (const uint32_t node_id : request.avoided_node_ids())
    avoided_node_ids.push_back(NodeId{node_id});
  const std::vector<const ReplicaGroup*> groups = committer_.committed_map().ChooseWritableGroups(
      runtime_, PoolId::kMetadata, request.count(), avoided_node_ids);
  if (groups.empty()) {
    co_return MakeError(ErrorCode::kUnavailable, "the metadata pool has no writable group");
  }
  CO_RETURN_IF_ERROR(mirror_status);

  pb::RegisterShardSegmentsResponse response;
  pb::ShardManifest& manifest = committer_.EditManifest(shard_id);
  for (const ReplicaGroup* group : groups) {
    manifest.set_last_segment_counter(committer_.AllocateSegmentCounter());
    const SegmentId segment_id =
        MakeSegmentId(kMapServiceAuthority, manifest.last_segment_counter());
    pb::RegisteredSegment& segment = *manifest.add_segments();
    segment.set_segment_id(ToInteger(segment_id));
    segment.set_group_id(ToInteger(group->group_id));
    segment.set_group_version(group->version);
    segment.set_stream_id(request.stream_id());
    segment.set_writer_instance_id(ToInteger(context.instance_id));
    *response.add_grants() = IssueSegmentGrant(keyring_, segment_id, *group, context.instance_id);
  }
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  runtime_.ReachTracePoint("map.segments_registered");
  CO_RETURN_IF_ERROR(co_await committer_.WaitForCopies(kRegistrationCopyTimeout));
  co_return response;
}

Task<Result<pb::ShardManifest>> SegmentAuthority::ReadManifest(
    const CallContext& /*context*/, const pb::ReadManifestRequest& request) {
  CO_RETURN_IF_ERROR(co_await committer_.WaitForVerification());
  CO_ASSIGN_OR_RETURN(const pb::ShardManifest* current, FindManifest(ShardId{request.shard_id()}));
  pb::ShardManifest manifest = *current;
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  co_return manifest;
}

Task<Result<pb::SwapManifestResponse>> SegmentAuthority::SwapManifest(
    const CallContext& context, const pb::SwapManifestRequest& request) {
  const ShardId shard_id{request.shard_id()};
  CO_RETURN_IF_ERROR(co_await committer_.WaitForVerification());
  CO_ASSIGN_OR_RETURN(const pb::ShardManifest* current, FindManifest(shard_id));
  CO_RETURN_IF_ERROR(CheckWriter(shard_id, context.instance_id));
  if (request.body().size() > kMaxManifestBodySize) {
    co_return MakeError(ErrorCode::kTooLarge, "manifest body of {} bytes exceeds {} bytes",
                        request.body().size(), kMaxManifestBodySize);
  }
  const absl::flat_hash_set<uint64_t> deregistered_ids(request.deregistered_segment_ids().begin(),
                                                       request.deregistered_segment_ids().end());
  const uint64_t version = current->version();
  const bool is_retry = IsSwapApplied(*current, request, deregistered_ids);
  if (version == request.expected_version()) {
    pb::ShardManifest& manifest = committer_.EditManifest(shard_id);
    manifest.set_version(version + 1);
    manifest.set_body(request.body());
    auto& segments = *manifest.mutable_segments();
    const auto removed =
        std::ranges::remove_if(segments, [&](const pb::RegisteredSegment& segment) {
          return deregistered_ids.contains(segment.segment_id());
        });
    segments.erase(removed.begin(), removed.end());
  }
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  if (version != request.expected_version() && !is_retry) {
    co_return MakeError(ErrorCode::kVersionMismatch,
                        "the manifest of shard={} has version={}; expected_version={}", shard_id,
                        version, request.expected_version());
  }
  runtime_.ReachTracePoint("map.manifest_swapped");
  pb::SwapManifestResponse response;
  response.set_version(request.expected_version() + 1);
  // A takeover does not need three storage nodes, so this does not wait for them.
  response.set_is_mirrored((co_await committer_.WaitForCopies(0s)).has_value());
  co_return response;
}

Task<Result<pb::FindUnregisteredSegmentsResponse>> SegmentAuthority::FindUnregisteredSegments(
    const CallContext& /*context*/, const pb::FindUnregisteredSegmentsRequest& request) {
  CO_RETURN_IF_ERROR(co_await committer_.WaitForVerification());
  CO_RETURN_IF_ERROR(committer_.CheckNotBehind(Epoch{request.epoch()}));
  const MapServiceState& state = committer_.state();
  absl::flat_hash_set<uint64_t> registered_ids;
  for (const auto& [shard_id, manifest] : state.manifests) {
    for (const auto& segment : manifest.segments()) registered_ids.insert(segment.segment_id());
  }
  const SegmentId last_issued_id =
      MakeSegmentId(kMapServiceAuthority, state.counters.segment_counter());
  pb::FindUnregisteredSegmentsResponse response;
  for (const uint64_t id : request.segment_ids()) {
    if (GetAuthority(SegmentId{id}) == kMapServiceAuthority && SegmentId{id} <= last_issued_id &&
        !registered_ids.contains(id)) {
      response.add_segment_ids(id);
    }
  }
  if (response.segment_ids().empty()) co_return response;
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  CO_RETURN_IF_ERROR(co_await committer_.WaitForCopies());
  co_return response;
}

Result<const pb::ShardManifest*> SegmentAuthority::FindManifest(ShardId shard_id) const {
  const MapServiceState& state = committer_.state();
  RETURN_IF_ERROR(state.map.CheckShardExists(shard_id));
  const auto entry = state.manifests.find(shard_id);
  return entry == state.manifests.end() ? &pb::ShardManifest::default_instance() : &entry->second;
}

Status SegmentAuthority::CheckWriter(ShardId shard_id, InstanceId instance_id) {
  const ClusterMap& map = committer_.state().map;
  if (instance_id != InstanceId{} && !map.IsBlocklisted(instance_id) &&
      instance_id == InstanceId{map.FindShard(shard_id)->writer_instance_id()}) {
    return {};
  }
  runtime_.ReachTracePoint("map.fenced_writer_rejected");
  return MakeError(ErrorCode::kBlocklisted, "instance_id={} is not the writer of shard={}",
                   instance_id, shard_id);
}

}  // namespace epochfs
