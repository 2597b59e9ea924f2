#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "metadata/clones/segment_shares.h"
#include "shard/shard_router.h"

namespace epochfs {

// Obtains and releases the tokens for the segments of other shards that this shard's files use.
class ShareHolder {
 public:
  // The shares of one clone. Each token is journaled as a pending release before it is sent, and is
  // released after the claim ends, or after a failover, unless a usage row has adopted it.
  class Claim {
   public:
    explicit Claim(ShareHolder& holder) : holder_(holder) {}
    Claim(const Claim&) = delete;
    ~Claim() { holder_.active_tokens_.erase(token_); }

    // Asks the authorities for `shares`, with a new token. Any failure is a refusal. While another
    // claim asks for one of them, it only waits, because that claim's rows make a token needless.
    Task<> Acquire(SegmentShares shares);
    // Whether Acquire has asked for all of `shares`, and no rollback of an authority may have lost
    // the tokens since.
    bool HasRequested(const SegmentShares& shares) const;
    bool HasSegment(SegmentId segment_id) const {
      return listing_count_ == holder_.listing_count_ && segment_lengths_.contains(segment_id);
    }
    // Gives the token and the segment's length to the new `usage` row of such a segment.
    void Adopt(Transaction& transaction, pb::SegmentUsage& usage) const;

   private:
    ShareHolder& holder_;
    uint64_t token_ = 0;
    std::optional<uint64_t> listing_count_;
    std::optional<TimePoint> wait_deadline_;
    absl::btree_set<SegmentId> requested_ids_;
    absl::btree_map<SegmentId, uint64_t> segment_lengths_;  // Of the accepted shares.
  };

  explicit ShareHolder(const ShardContext& shard) : shard_(shard) {}

  static void RegisterMethods(const ShardRoutes<ShareHolder>& routes);
  // Returns those of `shares` that no row with a token covers, and that therefore need a claim.
  static Result<SegmentShares> SelectUnheldShares(Transaction& transaction,
                                                  const SegmentShares& shares);
  // See pb::ListSharesRequest.
  Task<Result<pb::SharePage>> ReadPage(SegmentId begin_segment_id);
  // Sends the pending releases until it is cancelled.
  Task<> Run();

 private:
  Task<Result<pb::SharesResponse>> FindDeniedShares(CallContext& call,
                                                    const pb::SharesRequest& request);
  Task<Result<pb::SharePage>> ListShares(CallContext& call, const pb::ListSharesRequest& request);
  Task<Result<pb::SharePage>> CheckShares(CallContext& call, const pb::ListSharesRequest& request);

  Result<bool> IsHeld(Transaction& transaction, const pb::SegmentShare& share) const;
  Task<Result<pb::SharesResponse>> SelectDeniedShares(const SegmentShares& shares);
  Task<Status> SendReleases(SegmentShares shares);

  const ShardContext& shard_;
  absl::btree_set<uint64_t> active_tokens_;        // Of the existing claims.
  uint64_t listing_count_ = 0;                     // Of kListShares requests.
  absl::btree_multiset<SegmentId> acquiring_ids_;  // Of the Acquire calls that await a response.
  Condition acquisition_ended_;
};

}  // namespace epochfs
