#include "metadata/clones/share_holder.h"

#include <absl/cleanup/cleanup.h>

#include "metadata/files/segment_ledger.h"

namespace epochfs {
namespace {

constexpr Duration kReleaseInterval = 2s;

SegmentId GetEndSegmentId(ShardId authority) {
  return MakeSegmentId(ShardId{ToInteger(authority) + 1}, 0);
}

}  // namespace

Task<> ShareHolder::Claim::Acquire(SegmentShares shares) {
  const ShardContext& shard = holder_.shard_;
  if (!wait_deadline_) wait_deadline_ = shard.runtime.GetDeadline(kShareCallTimeout);
  if (shard.runtime.GetTime() < *wait_deadline_ &&
      std::ranges::any_of(shares, [this](const pb::SegmentShare& share) {
        return holder_.acquiring_ids_.contains(GetSegmentId(share));
      })) {
    co_await shard.runtime.WaitUntil(holder_.acquisition_ended_, *wait_deadline_);
    co_return;
  }
  requested_ids_.clear();
  for (const pb::SegmentShare& share : shares) requested_ids_.insert(GetSegmentId(share));
  holder_.acquiring_ids_.insert(requested_ids_.begin(), requested_ids_.end());
  const absl::Cleanup end_acquisition = [this] {
    for (const SegmentId segment_id : requested_ids_)
      holder_.acquiring_ids_.erase(holder_.acquiring_ids_.find(segment_id));
    holder_.acquisition_ended_.NotifyAll();
  };
  holder_.active_tokens_.erase(std::exchange(token_, 0));
  segment_lengths_.clear();
  listing_count_ = holder_.listing_count_;
  const Status status = co_await shard.store.Execute([&](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(transaction.ReserveSpace());
    const uint64_t token = transaction.AllocateId();
    for (const pb::SegmentShare& share : shares)
      AddPendingRelease(transaction, GetSegmentId(share), token);
    transaction.OnCommit([this, token] { holder_.active_tokens_.insert(token_ = token); });
    return {};
  });
  if (!status) co_return;
  shard.runtime.ReachTracePoint("clone.token_journaled");

  std::map<ShardId, SegmentShares> shares_by_authority;
  for (pb::SegmentShare& share : shares) {
    share.set_token(token_);
    *shares_by_authority[GetAuthority(GetSegmentId(share))].Add() = share;
  }
  TaskScope requests;
  for (const auto& entry : shares_by_authority) {
    requests.Spawn([this, &shard, &entry]() -> Task<> {
      const auto accepted = co_await SendShares(shard, entry.first, kShareSegments, entry.second);
      if (!accepted) co_return;
      for (const pb::SegmentShare& share : *accepted)
        segment_lengths_[GetSegmentId(share)] = share.end_offset();
    });
  }
  co_await requests.Join();
  shard.runtime.ReachTracePoint("clone.claimed");
}

bool ShareHolder::Claim::HasRequested(const SegmentShares& shares) const {
  return std::ranges::all_of(shares, [this](const pb::SegmentShare& share) {
    return listing_count_ == holder_.listing_count_ && requested_ids_.contains(GetSegmentId(share));
  });
}

void ShareHolder::Claim::Adopt(Transaction& transaction, pb::SegmentUsage& usage) const {
  usage.set_own_token(token_);
  usage.set_was_shared(true);
  usage.set_committed_length(segment_lengths_.at(SegmentId{usage.segment_id()}));
  RemovePendingRelease(transaction, SegmentId{usage.segment_id()}, token_);
}

void ShareHolder::RegisterMethods(const ShardRoutes<ShareHolder>& routes) {
  routes.Add(kFindDeniedShares, &ShareHolder::FindDeniedShares);
  routes.Add(kListShares, &ShareHolder::ListShares);
  routes.Add(kCheckShares, &ShareHolder::CheckShares);
}

Result<SegmentShares> ShareHolder::SelectUnheldShares(Transaction& transaction,
                                                      const SegmentShares& shares) {
  return SelectShares(shares, [&](const pb::SegmentShare& share) -> Result<bool> {
    ASSIGN_OR_RETURN(const auto usage, FindUsageRow(transaction, GetSegmentId(share)));
    return !usage || usage->own_token() == 0 || usage->group_id() != share.group_id() ||
           usage->committed_length() < share.end_offset();
  });
}

Result<bool> ShareHolder::IsHeld(Transaction& transaction, const pb::SegmentShare& share) const {
  ASSIGN_OR_RETURN(const auto usage, FindUsageRow(transaction, GetSegmentId(share)));
  return active_tokens_.contains(share.token()) || (usage && usage->own_token() == share.token());
}

Task<Result<pb::SharesResponse>> ShareHolder::SelectDeniedShares(const SegmentShares& shares) {
  return SelectShares(shard_.store, shares,
                      [this](Transaction& transaction, const auto& share) -> Result<bool> {
                        ASSIGN_OR_RETURN(const bool is_held, IsHeld(transaction, share));
                        return !is_held;
                      });
}

Task<Result<pb::SharesResponse>> ShareHolder::FindDeniedShares(CallContext& /*call*/,
                                                               const pb::SharesRequest& request) {
  return SelectDeniedShares(request.shares());
}

Task<Result<pb::SharePage>> ShareHolder::ReadPage(SegmentId begin_segment_id) {
  CO_ASSIGN_OR_RETURN(std::vector<uint64_t> segment_ids,
                      co_await shard_.store.ListOwners(Table::kSegment, ToInteger(begin_segment_id),
                                                       kMaxCloneExtentCount));
  std::erase_if(segment_ids, [&](uint64_t segment_id) {
    return GetAuthority(SegmentId{segment_id}) != GetAuthority(begin_segment_id);
  });
  pb::SharePage page;
  if (!segment_ids.empty()) page.set_next_segment_id(segment_ids.back() + 1);
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
    page.clear_shares();
    Status status;
    for (const uint64_t segment_id : segment_ids) {  // Continues after kRetry, to load all at once.
      const auto usage = FindUsageRow(transaction, SegmentId{segment_id});
      if (!usage) status = std::unexpected(usage.error());
      if (!usage || !*usage || (*usage)->own_token() == 0) continue;
      pb::SegmentShare& share = *page.add_shares();
      share.set_segment_id(segment_id);
      share.set_token((*usage)->own_token());
      share.set_group_id((*usage)->group_id());
      share.set_end_offset((*usage)->committed_length());
    }
    return status;
  }));
  co_return page;
}

Task<Result<pb::SharePage>> ShareHolder::ListShares(CallContext& /*call*/,
                                                    const pb::ListSharesRequest& request) {
  ++listing_count_;
  return ReadPage(SegmentId{request.begin_segment_id()});
}

Task<Result<pb::SharePage>> ShareHolder::CheckShares(CallContext& /*call*/,
                                                     const pb::ListSharesRequest& request) {
  CO_ASSIGN_OR_RETURN(const std::vector<uint64_t> first_ids,
                      co_await shard_.store.ListOwners(Table::kSegment, request.begin_segment_id(),
                                                       /*max_count=*/1));
  if (first_ids.empty()) co_return {};
  const SegmentId begin_segment_id{first_ids.front()};
  const ShardId authority = GetAuthority(begin_segment_id);
  pb::SharePage page;
  if (authority != shard_.shard_id) {
    CO_ASSIGN_OR_RETURN(page, co_await ReadPage(begin_segment_id));
  }
  if (page.next_segment_id() == 0) page.set_next_segment_id(ToInteger(GetEndSegmentId(authority)));
  if (!shard_.map().CheckShardExists(authority)) co_return page;  // A map restore has lost it.
  CO_ASSIGN_OR_RETURN(const SegmentShares missing,
                      co_await SendShares(shard_, authority, kFindMissingShares, page.shares()));
  // A share may have been released meanwhile.
  CO_ASSIGN_OR_RETURN(
      const auto held,
      co_await SelectShares(shard_.store, missing, std::bind_front(&ShareHolder::IsHeld, this)));
  *page.mutable_shares() = held.shares();
  co_return page;
}

Task<Status> ShareHolder::SendReleases(SegmentShares shares) {
  const ShardId authority = GetAuthority(GetSegmentId(shares[0]));
  // A claim may still need a token, or may have adopted it since the scan.
  CO_ASSIGN_OR_RETURN(const auto released, co_await SelectDeniedShares(shares));
  CO_RETURN_IF_ERROR(co_await SendShares(shard_, authority, kReleaseSegments, released.shares()));
  co_return co_await shard_.store.Execute([&](Transaction& transaction) {
    for (const pb::SegmentShare& share : released.shares())
      RemovePendingRelease(transaction, GetSegmentId(share), share.token());
    return Status{};
  });
}

Task<> ShareHolder::Run() {
  while (true) {
    co_await shard_.runtime.Sleep(kReleaseInterval);
    // An authority that does not answer delays the others by one timeout.
    for (std::optional<SegmentId> begin_id = SegmentId{}; begin_id;) {
      const auto send_page = [&](SegmentShares shares) -> Task<Status> {
        const ShardId authority = GetAuthority(GetSegmentId(shares[0]));
        const Status status = co_await SendReleases(std::move(shares));
        if (!status) begin_id = GetEndSegmentId(authority);
        co_return status;
      };
      const Status status = co_await VisitSharePages(shard_.store, kPendingReleasePartition, "",
                                                     send_page, *std::exchange(begin_id, {}));
      if (!status)
        LOG(kInfo, "shard={} will retry releases: {}", shard_.shard_id, status.error().message);
    }
  }
}

}  // namespace epochfs
