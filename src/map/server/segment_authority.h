// The authority of the shards' journal and checkpoint streams. See map_methods.h for the contracts.
#pragma once

#include "map/server/committer.h"
#include "rpc/rpc_server.h"

namespace epochfs {

class SegmentAuthority {
 public:
  SegmentAuthority(Runtime& runtime, const Keyring& keyring, Committer& committer)
      : runtime_(runtime), keyring_(keyring), committer_(committer) {}

  Task<Result<pb::RegisterShardSegmentsResponse>> RegisterSegments(
      const CallContext& context, const pb::RegisterShardSegmentsRequest& request);
  Task<Result<pb::ShardManifest>> ReadManifest(const CallContext& context,
                                               const pb::ReadManifestRequest& request);
  Task<Result<pb::SwapManifestResponse>> SwapManifest(const CallContext& context,
                                                      const pb::SwapManifestRequest& request);
  Task<Result<pb::FindUnregisteredSegmentsResponse>> FindUnregisteredSegments(
      const CallContext& context, const pb::FindUnregisteredSegmentsRequest& request);

 private:
  Result<const pb::ShardManifest*> FindManifest(ShardId shard_id) const;
  Status CheckWriter(ShardId shard_id, InstanceId instance_id);

  Runtime& runtime_;
  const Keyring& keyring_;
  Committer& committer_;
};

}  // namespace epochfs
