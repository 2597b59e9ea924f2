// What the holders and the authorities of shared segments have in common.
#pragma once

#include "metadata/files/share_tokens.h"
#include "protocol/clone_methods.h"
#include "shard/shard_context.h"

namespace epochfs {

using SegmentShares = google::protobuf::RepeatedPtrField<pb::SegmentShare>;

inline constexpr Duration kShareCallTimeout = 5s;

inline SegmentId GetSegmentId(const pb::SegmentShare& share) {
  return SegmentId{share.segment_id()};
}

// Sends `shares`, if there are any, and returns those of the response.
Task<Result<SegmentShares>> SendShares(const ShardContext& shard, ShardId receiver,
                                       const SharesMethod& method, SegmentShares shares);

// Returns the shares for which `predicate` holds. It continues after kRetry, so that the store
// reads all missing rows in one batch.
Result<SegmentShares> SelectShares(
    const SegmentShares& shares,
    absl::FunctionRef<Result<bool>(const pb::SegmentShare&)> predicate);
// The same in a transaction of its own.
Task<Result<pb::SharesResponse>> SelectShares(
    ShardStore& store, const SegmentShares& shares,
    std::function<Result<bool>(Transaction&, const pb::SegmentShare&)> predicate);

// Awaits `visit` for each page of the keys of `partition` that consist of `key_prefix`, a segment
// id and a token, from `begin_id` on. A page has the segments of one authority.
Task<Status> VisitSharePages(ShardStore& store, Partition partition, std::string key_prefix,
                             std::function<Task<Status>(SegmentShares)> visit,
                             SegmentId begin_id = {});

}  // namespace epochfs
