#include "metadata/clones/segment_shares.h"

#include "metadata/peers/cross_shard_methods.h"

namespace epochfs {

Task<Result<SegmentShares>> SendShares(const ShardContext& shard, ShardId receiver,
                                       const SharesMethod& method, SegmentShares shares) {
  if (shares.empty()) co_return shares;
  pb::SharesRequest request;
  request.set_sender_shard(ToInteger(shard.shard_id));
  *request.mutable_shares() = std::move(shares);
  CO_ASSIGN_OR_RETURN(auto response, co_await CallPeerShard(shard, receiver, method,
                                                            std::move(request), kShareCallTimeout));
  co_return std::move(*response.mutable_shares());
}

Result<SegmentShares> SelectShares(
    const SegmentShares& shares,
    absl::FunctionRef<Result<bool>(const pb::SegmentShare&)> predicate) {
  SegmentShares selected;
  Status status;
  for (const pb::SegmentShare& share : shares) {
    const Result<bool> is_selected = predicate(share);
    if (!is_selected && status) status = std::unexpected(is_selected.error());
    if (is_selected.value_or(false)) *selected.Add() = share;
  }
  RETURN_IF_ERROR(status);
  return selected;
}

Task<Result<pb::SharesResponse>> SelectShares(
    ShardStore& store, const SegmentShares& shares,
    std::function<Result<bool>(Transaction&, const pb::SegmentShare&)> predicate) {
  pb::SharesResponse response;
  CO_RETURN_IF_ERROR(co_await store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(*response.mutable_shares(), SelectShares(shares, [&](const auto& share) {
      return predicate(transaction, share);
    }));
    return {};
  }));
  co_return response;
}

Task<Status> VisitSharePages(ShardStore& store, Partition partition, std::string key_prefix,
                             std::function<Task<Status>(SegmentShares)> visit, SegmentId begin_id) {
  SegmentShares page;
  const auto add_share = [&](std::string_view key, std::string_view /*value*/) {
    if (!key.starts_with(key_prefix)) return false;
    key.remove_prefix(key_prefix.size());
    if (!page.empty() &&
        GetAuthority(SegmentId{DecodeKey(key)}) != GetAuthority(GetSegmentId(page[0]))) {
      return false;
    }
    pb::SegmentShare& share = *page.Add();
    share.set_segment_id(DecodeKey(key));
    share.set_token(DecodeKey(key, 1));
    return std::cmp_less(page.size(), kMaxCloneExtentCount);
  };
  for (std::string begin_key = key_prefix + EncodeKey(begin_id);;) {
    CO_RETURN_IF_ERROR(co_await store.Execute([&](Transaction& transaction) {
      page.Clear();
      return transaction.Scan(partition, begin_key, add_share);
    }));
    if (page.empty()) co_return {};
    begin_key = key_prefix + EncodeKey(page.rbegin()->segment_id(), page.rbegin()->token() + 1);
    CO_RETURN_IF_ERROR(co_await visit(std::exchange(page, {})));
  }
}

}  // namespace epochfs
