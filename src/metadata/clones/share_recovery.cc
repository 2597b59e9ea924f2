#include "metadata/clones/share_recovery.h"

#include "metadata/peers/cross_shard_methods.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

// In kShareRecoveryPartition: the number of rollbacks from which the shard has recovered.
constexpr std::string_view kRollbackCountKey = "rollback_count";

}  // namespace

Task<Status> ShareRecovery::Start() {
  const uint64_t rollback_count = shard_.journal_manifest.rollback_offsets().size();
  // No shard has a clone before the map has this level.
  if (rollback_count == 0 || shard_.map().feature_level() < FeatureLevel::kLevel2) co_return {};
  bool is_recovered = false;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const auto value, transaction.Get(kShareRecoveryPartition, kRollbackCountKey));
    is_recovered = value && DecodeKey(*value) == rollback_count;
    if (is_recovered) return {};
    RETURN_IF_ERROR(shard_.RequireFeatureLevel(transaction, FeatureLevel::kLevel2, "clones"));
    transaction.Put(kShareRecoveryPartition, "", "");
    return {};
  }));
  if (!is_recovered) recovery_.Spawn(Recover());
  co_return {};
}

Task<Status> ShareRecovery::ExchangeShares(ShardId peer) {
  pb::ListSharesRequest request;
  request.set_begin_segment_id(ToInteger(MakeSegmentId(shard_.shard_id, 0)));
  do {
    CO_ASSIGN_OR_RETURN(const auto page, co_await CallPeerShard(shard_, peer, kListShares, request,
                                                                kShareCallTimeout));
    CO_RETURN_IF_ERROR(
        co_await authority_.Restore(peer, page.shares(), /*may_have_lost_rows=*/true));
    request.set_begin_segment_id(page.next_segment_id());
  } while (request.begin_segment_id() != 0);

  SegmentId begin_segment_id = MakeSegmentId(peer, 0);
  do {
    CO_ASSIGN_OR_RETURN(const auto page, co_await holder_.ReadPage(begin_segment_id));
    CO_RETURN_IF_ERROR(co_await SendShares(shard_, peer, kRestoreShares, page.shares()));
    begin_segment_id = SegmentId{page.next_segment_id()};
  } while (begin_segment_id != SegmentId{});
  co_return {};
}

Task<> ShareRecovery::Recover() {
  shard_.runtime.ReachTracePoint("clone.recovering");
  Backoff backoff(shard_.runtime, 100ms, 10s);
  const auto repeat_until_done = [&](std::function<Task<Status>()> step) -> Task<> {
    for (Status status = co_await step(); !status; status = co_await step()) {
      LOG(kInfo, "shard={} frees no file data until it has recovered its shared segments: {}",
          shard_.shard_id, status.error().message);
      co_await backoff.Wait();
    }
  };
  for (uint32_t peer = 0; peer < shard_.map().shard_count(); ++peer) {
    if (ShardId{peer} != shard_.shard_id)
      co_await repeat_until_done([&] { return ExchangeShares(ShardId{peer}); });
  }
  const auto finish = [&](Transaction& transaction) {
    transaction.Delete(kShareRecoveryPartition, "");
    transaction.Put(kShareRecoveryPartition, kRollbackCountKey,
                    EncodeKey(shard_.journal_manifest.rollback_offsets().size()));
    return Status{};
  };
  co_await repeat_until_done(
      [&]() -> Task<Status> { co_return co_await shard_.store.Execute(finish); });
  shard_.runtime.ReachTracePoint("clone.recovered");
  co_await repeat_until_done([&] { return authority_.RemoveDeniedTokens(shard_.shard_id); });
}

}  // namespace epochfs
