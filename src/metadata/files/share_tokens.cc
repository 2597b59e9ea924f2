#include "metadata/files/share_tokens.h"

#include <algorithm>

namespace epochfs {
namespace {

auto FindToken(const pb::SegmentUsage& usage, ShardId holder, uint64_t token) {
  return std::find_if(usage.share_tokens().begin(), usage.share_tokens().end(),
                      [&](const pb::ShareToken& other) {
                        return ShardId{other.shard()} == holder && other.token() == token;
                      });
}

}  // namespace

bool HasShareToken(const pb::SegmentUsage& usage, ShardId holder, uint64_t token) {
  return FindToken(usage, holder, token) != usage.share_tokens().end();
}

void AddShareToken(Transaction& transaction, pb::SegmentUsage& usage, ShardId holder,
                   uint64_t token) {
  if (HasShareToken(usage, holder, token)) return;
  pb::ShareToken& added = *usage.add_share_tokens();
  added.set_shard(ToInteger(holder));
  added.set_token(token);
  transaction.Put(kIssuedTokenPartition, EncodeKey(holder, usage.segment_id(), token), "");
}

void RemoveShareToken(Transaction& transaction, pb::SegmentUsage& usage, ShardId holder,
                      uint64_t token) {
  if (!HasShareToken(usage, holder, token)) return;
  usage.mutable_share_tokens()->erase(FindToken(usage, holder, token));
  transaction.Delete(kIssuedTokenPartition, EncodeKey(holder, usage.segment_id(), token));
}

void AddPendingRelease(Transaction& transaction, SegmentId segment_id, uint64_t token) {
  transaction.Put(kPendingReleasePartition, EncodeKey(segment_id, token), "");
}

void RemovePendingRelease(Transaction& transaction, SegmentId segment_id, uint64_t token) {
  transaction.Delete(kPendingReleasePartition, EncodeKey(segment_id, token));
}

bool TryKeepForShareRecovery(Transaction& transaction, pb::SegmentUsage& usage) {
  if (CheckSharesAreKnown(transaction)) return false;  // After kRetry, the body runs again.
  AddShareToken(transaction, usage, GetAuthority(SegmentId{usage.segment_id()}), /*token=*/0);
  return true;
}

Status CheckSharesAreKnown(Transaction& transaction) {
  ASSIGN_OR_RETURN(const auto marker, transaction.Get(kShareRecoveryPartition, ""));
  if (!marker) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "after a rollback, the shard has yet to fetch its tokens from all shards");
}

}  // namespace epochfs
