#include "inspection/share_checker.h"

#include "map/shard_call.h"
#include "protocol/clone_methods.h"

namespace epochfs {

Task<Status> CheckSharedSegments(const RpcClient& rpc, MapFollower& map_follower,
                                 FsckReport& report) {
  constexpr Duration kCallTimeout = 60s;
  if (map_follower.map().feature_level() < FeatureLevel::kLevel2) co_return {};
  for (uint32_t shard = 0; shard < map_follower.map().shard_count(); ++shard) {
    pb::ListSharesRequest request;
    request.set_shard(shard);
    do {
      CO_ASSIGN_OR_RETURN(const pb::SharePage page,
                          co_await CallShard(rpc, map_follower, ShardId{shard}, kCheckShares,
                                             request, {.timeout = kCallTimeout}));
      for (const pb::SegmentShare& share : page.shares()) {
        report.AddProblem(
            "a clone on shard={} uses segment_id={}, which shard={} does not keep for it", shard,
            share.segment_id(), GetAuthority(SegmentId{share.segment_id()}));
      }
      request.set_begin_segment_id(page.next_segment_id());
    } while (request.begin_segment_id() != 0);
  }
  co_return {};
}

}  // namespace epochfs
