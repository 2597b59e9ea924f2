#include "metadata/clones/share_authority.h"

#include "metadata/files/segment_ledger.h"
#include "metadata/files/segment_lookup.h"

namespace epochfs {
namespace {

constexpr Duration kAuditInterval = 5min;
constexpr Duration kAuditPageInterval = 1s;
constexpr size_t kMaxReleasedTokenCount = 65536;

// Changes usage rows on behalf of no file.
class RowEditor {
 public:
  RowEditor(Transaction& transaction, DeletionQueue& deletions)
      : transaction_(transaction), deletions_(deletions) {}

  SegmentLedger& ledger() { return ledger_; }
  void FlushChanges() { deletions_.EnqueueDeletion(transaction_, ledger_.FlushChanges()); }

 private:
  Transaction& transaction_;
  DeletionQueue& deletions_;
  pb::FileContent content_;
  SegmentLedger ledger_{transaction_, content_};
};

}  // namespace

void ShareAuthority::RegisterMethods(const ShardRoutes<ShareAuthority>& routes) {
  routes.Add(kShareSegments, &ShareAuthority::ShareSegments);
  routes.Add(kReleaseSegments, &ShareAuthority::ReleaseSegments);
  routes.Add(kRestoreShares, &ShareAuthority::RestoreShares);
  routes.Add(kFindMissingShares, &ShareAuthority::FindMissingShares);
}

Result<bool> ShareAuthority::TryShare(Transaction& transaction, ShardId holder,
                                      const pb::SegmentShare& share) {
  RETURN_IF_ERROR(MoveSegmentToRow(transaction, inodes_, deletions_, GetSegmentId(share)));
  RowEditor editor(transaction, deletions_);
  ASSIGN_OR_RETURN(pb::SegmentUsage * usage, editor.ledger().FindUsage(GetSegmentId(share)));
  if (usage == nullptr || usage->is_registered() || usage->group_id() != share.group_id() ||
      usage->committed_length() < share.end_offset()) {
    return false;
  }
  usage->set_was_shared(true);
  if (holder != shard_.shard_id) AddShareToken(transaction, *usage, holder, share.token());
  editor.FlushChanges();
  return true;
}

ShareAuthority::SharesResult ShareAuthority::ShareSegments(CallContext& /*call*/,
                                                           const pb::SharesRequest& request) {
  pb::SharesResponse response;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(shard_.RequireFeatureLevel(transaction, FeatureLevel::kLevel2, "clones"));
    RETURN_IF_ERROR(transaction.ReserveSpace());
    const ShardId holder{request.sender_shard()};
    const auto try_share = [&](const pb::SegmentShare& share) -> Result<bool> {
      if (released_tokens_.contains({holder, share.token()})) return false;
      return TryShare(transaction, holder, share);
    };
    ASSIGN_OR_RETURN(*response.mutable_shares(), SelectShares(request.shares(), try_share));
    for (pb::SegmentShare& share : *response.mutable_shares()) {
      ASSIGN_OR_RETURN(const auto usage, FindUsageRow(transaction, GetSegmentId(share)));
      if (usage) share.set_end_offset(usage->committed_length());
    }
    return {};
  }));
  shard_.runtime.ReachTracePoint("clone.shared");
  co_return response;
}

Task<Status> ShareAuthority::Release(ShardId holder, const SegmentShares& shares) {
  co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    RowEditor editor(transaction, deletions_);  // Writes a row once for all of its tokens.
    RETURN_IF_ERROR(SelectShares(shares, [&](const pb::SegmentShare& share) -> Result<bool> {
      ASSIGN_OR_RETURN(pb::SegmentUsage * usage, editor.ledger().FindUsage(GetSegmentId(share)));
      if (usage != nullptr) RemoveShareToken(transaction, *usage, holder, share.token());
      return false;
    }));
    editor.FlushChanges();
    return {};
  });
}

void ShareAuthority::RecordReleasedTokens(ShardId holder, const SegmentShares& shares) {
  for (const pb::SegmentShare& share : shares) {
    if (!released_tokens_.emplace(holder, share.token()).second) continue;
    release_order_.emplace_back(holder, share.token());
    if (release_order_.size() <= kMaxReleasedTokenCount) continue;
    released_tokens_.erase(release_order_.front());
    release_order_.pop_front();
  }
}

ShareAuthority::SharesResult ShareAuthority::ReleaseSegments(CallContext& /*call*/,
                                                             const pb::SharesRequest& request) {
  RecordReleasedTokens(ShardId{request.sender_shard()}, request.shares());
  CO_RETURN_IF_ERROR(co_await Release(ShardId{request.sender_shard()}, request.shares()));
  shard_.runtime.ReachTracePoint("clone.released");
  co_return {};
}

Task<Status> ShareAuthority::Restore(ShardId holder, const SegmentShares& shares,
                                     bool may_have_lost_rows) {
  const auto restore = [&](Transaction& transaction,
                           const pb::SegmentShare& share) -> Result<bool> {
    RETURN_IF_ERROR(shard_.RequireFeatureLevel(transaction, FeatureLevel::kLevel2, "clones"));
    RETURN_IF_ERROR(MoveSegmentToRow(transaction, inodes_, deletions_, GetSegmentId(share)));
    RowEditor editor(transaction, deletions_);
    ASSIGN_OR_RETURN(const auto row, FindUsageRow(transaction, GetSegmentId(share)));
    if (!row && !may_have_lost_rows) return false;  // The segment is deleted.
    ASSIGN_OR_RETURN(pb::SegmentUsage * usage, editor.ledger().FindOrAddUsage(
                                                   GetSegmentId(share), GroupId{share.group_id()}));
    if (HasShareToken(*usage, holder, share.token())) return false;
    AddShareToken(transaction, *usage, holder, share.token());
    usage->set_was_shared(true);
    usage->set_committed_length(std::max(usage->committed_length(), share.end_offset()));
    editor.FlushChanges();
    return true;
  };
  CO_ASSIGN_OR_RETURN(const auto restored, co_await SelectShares(shard_.store, shares, restore));
  if (restored.shares().empty()) co_return {};
  shard_.runtime.ReachTracePoint("clone.token_restored");
  LOG(kWarning, "shard={} has restored token_count={} of shard={}", shard_.shard_id,
      restored.shares_size(), holder);
  co_return {};
}

ShareAuthority::SharesResult ShareAuthority::RestoreShares(CallContext& /*call*/,
                                                           const pb::SharesRequest& request) {
  CO_RETURN_IF_ERROR(co_await Restore(ShardId{request.sender_shard()}, request.shares(),
                                      /*may_have_lost_rows=*/false));
  co_return {};
}

ShareAuthority::SharesResult ShareAuthority::FindMissingShares(CallContext& /*call*/,
                                                               const pb::SharesRequest& request) {
  const auto is_missing = [&](Transaction& transaction,
                              const pb::SegmentShare& share) -> Result<bool> {
    RETURN_IF_ERROR(CheckSharesAreKnown(transaction));
    ASSIGN_OR_RETURN(const auto usage, FindUsageRow(transaction, GetSegmentId(share)));
    return !usage || !HasShareToken(*usage, ShardId{request.sender_shard()}, share.token());
  };
  co_return co_await SelectShares(shard_.store, request.shares(), is_missing);
}

Task<Status> ShareAuthority::RemoveDeniedTokens(ShardId holder) {
  const auto check_page = [&](SegmentShares shares) -> Task<Status> {
    if (holder != shard_.shard_id) {
      CO_ASSIGN_OR_RETURN(
          shares, co_await SendShares(shard_, holder, kFindDeniedShares, std::move(shares)));
      co_await shard_.runtime.Sleep(kAuditPageInterval);
    }
    if (!shares.empty()) shard_.runtime.ReachTracePoint("clone.token_denied");
    co_return co_await Release(holder, shares);
  };
  // Until then, a release would only renew the shard's own token.
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute(CheckSharesAreKnown));
  co_return co_await VisitSharePages(shard_.store, kIssuedTokenPartition, EncodeKey(holder),
                                     check_page);
}

Task<> ShareAuthority::RunAudits() {
  while (true) {
    // The schedule follows the wall clock, so that a failover does not restart the interval.
    co_await shard_.runtime.Sleep(kAuditInterval -
                                  Duration(shard_.runtime.GetWallTimeNs()) % kAuditInterval);
    for (uint32_t holder = 0; holder < shard_.map().shard_count(); ++holder) {
      if (const Status status = co_await RemoveDeniedTokens(ShardId{holder}); !status) {
        LOG(kInfo, "shard={} cannot check the tokens of shard={}: {}", shard_.shard_id, holder,
            status.error().message);
      }
    }
  }
}

}  // namespace epochfs
