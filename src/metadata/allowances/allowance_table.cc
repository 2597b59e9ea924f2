#include "metadata/allowances/allowance_table.h"

#include "base/metrics.h"
#include "metadata/peers/cross_shard_methods.h"
#include "protocol/quota_methods.h"

namespace epochfs {
namespace {

// One stream takes at most this fraction of what the shard may still reserve in advance.
constexpr int64_t kReservationDivisor = 4;
// An unlinked file is deleted once the clients that cached it have released it.
constexpr Duration kOrphanWaitDelay = 50ms;
constexpr int kMaxOrphanWaitCount = 20;
// Refusals come in series, such as the page faults of one file, which wait for each other.
constexpr Duration kMaxRefusalSeriesGap = 1s;

const Counter kRefusalCount("epochfs_quota_refusals_total",
                            "Requests that exceeded the quota of a directory or of a user.");

std::unexpected<Error> MakeRefusal(const pb::RequestAllowanceRequest& request) {
  const uint64_t quota_id = request.quota_id();
  return MakeError(ErrorCode::kQuotaExceeded, "bytes={} and file_count={} exceed {}",
                   request.bytes(), request.file_count(),
                   IsUserQuota(quota_id)
                       ? fmt::format("the quota of uid={}", GetQuotaUid(quota_id))
                       : fmt::format("a quota at or above directory={}", quota_id));
}

}  // namespace

Status AllowanceTable::CheckRound(const pb::QuotaRound& round) {
  authority_epoch_ = std::max(authority_epoch_, round.takeover_epoch());
  if (round.takeover_epoch() == authority_epoch_) return {};
  return MakeError(ErrorCode::kVersionMismatch, "the authority of takeover_epoch={} is deposed",
                   round.takeover_epoch());
}

void AllowanceTable::SuspendAllowance(uint64_t quota_id, const pb::QuotaRound& round) {
  entries_[quota_id] = {.round = round};
}

void AllowanceTable::SetAllowances(const pb::SetAllowancesRequest& request) {
  for (int index = 0; index < std::min(request.quota_ids_size(), request.allowances_size());
       ++index) {
    Entry& entry = entries_[request.quota_ids(index)];
    if (entry.round.takeover_epoch() == request.round().takeover_epoch() &&
        entry.round.sequence() == request.round().sequence()) {
      entry.allowance = request.allowances(index);
    }
  }
}

void AllowanceTable::DeductMovedUsage(uint64_t quota_id, int64_t bytes, int64_t file_count) {
  const auto entry = entries_.find(quota_id);
  if (entry == entries_.end()) return;
  entry->second.moved_bytes += bytes;
  entry->second.moved_file_count += file_count;
}

std::optional<pb::QuotaAllowance> AllowanceTable::FindAllowance(uint64_t quota_id) const {
  const auto entry = entries_.find(quota_id);
  if (entry == entries_.end()) return std::nullopt;
  std::optional<pb::QuotaAllowance> allowance = entry->second.allowance;
  if (allowance) {
    allowance->set_max_bytes(allowance->max_bytes() - entry->second.moved_bytes);
    allowance->set_max_file_count(allowance->max_file_count() - entry->second.moved_file_count);
  }
  return allowance;
}

int AllowanceTable::GetMaxOrphanWaitCount(uint64_t quota_id, int64_t orphan_count) const {
  const auto refusal = refusals_.find(quota_id);
  const bool is_repeated = refusal != refusals_.end() && orphan_count > 0 &&
                           refusal->second.orphan_count == orphan_count &&
                           shard_.runtime.GetTime() < refusal->second.time + kMaxRefusalSeriesGap;
  return is_repeated ? 1 : kMaxOrphanWaitCount;
}

void AllowanceTable::SetLimitedUsers(const pb::LimitedUsers& users) {
  limited_uids_.emplace(users.uids().begin(), users.uids().end());
}

uint64_t AllowanceTable::FindUserQuotaId(uint32_t uid) const {
  return !limited_uids_ || limited_uids_->contains(uid) ? MakeUserQuotaId(uid) : 0;
}

Task<> AllowanceTable::ResetIfExceeded(uint32_t uid) {
  const uint64_t quota_id = FindUserQuotaId(uid);
  if (quota_id == 0) co_return;
  bool is_within_allowance = false;
  std::ignore = co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const pb::QuotaUsage usage, LoadQuotaUsage(transaction, quota_id));
    const auto allowance = FindAllowance(quota_id);
    is_within_allowance = allowance && usage.file_count() <= allowance->max_file_count() &&
                          usage.bytes() + usage.reserved_bytes() <= allowance->max_bytes();
    return {};
  });
  if (is_within_allowance) co_return;
  pb::RequestAllowanceRequest request;
  request.set_requester_shard(ToInteger(shard_.shard_id));
  request.set_quota_id(quota_id);
  request.set_should_reset(true);
  // The call is repeated after each transient error, and the change has committed in any case.
  std::ignore =
      co_await CallPeerShard(shard_, kQuotaAuthorityShard, kRequestUserAllowance, request);
}

void AllowanceTable::ReserveBytes(Transaction& transaction, pb::StoredStream& stream,
                                  int64_t min_bytes, int64_t preferred_bytes) const {
  for (const uint64_t quota_id : GetQuotaIds(stream)) {
    if (quota_id == 0) continue;
    const auto allowance = FindAllowance(quota_id);
    int64_t spare_bytes = 0;
    if (const auto usage = LoadQuotaUsage(transaction, quota_id); usage && allowance) {
      const int64_t max_reserved_bytes =
          std::min(allowance->max_reserved_bytes(), allowance->max_bytes() - usage->bytes());
      spare_bytes = max_reserved_bytes - usage->reserved_bytes() + stream.reserved_bytes();
    }
    preferred_bytes = std::min(preferred_bytes, spare_bytes / kReservationDivisor);
  }
  const int64_t reserved_bytes = std::max(min_bytes, preferred_bytes);
  ChargeReservation(transaction, stream, reserved_bytes);
  stream.set_reserved_bytes(reserved_bytes);
}

Status QuotaAdmission::CheckAllowance(Transaction& transaction, uint64_t quota_id, int64_t bytes,
                                      int64_t file_count) {
  if (quota_id == 0) return {};
  ASSIGN_OR_RETURN(const pb::QuotaUsage usage, LoadQuotaUsage(transaction, quota_id));
  const auto allowance = table_.FindAllowance(quota_id);
  if (allowance &&
      (bytes == 0 || bytes <= allowance->max_bytes() - usage.bytes() - usage.reserved_bytes()) &&
      (file_count == 0 || file_count <= allowance->max_file_count() - usage.file_count())) {
    return {};
  }
  RETURN_IF_ERROR(status_);
  pb::RequestAllowanceRequest request;
  request.set_requester_shard(ToInteger(table_.shard_.shard_id));
  request.set_quota_id(quota_id);
  request.set_bytes(bytes);
  request.set_file_count(file_count);
  // That wait can be long, so a deletion that needs none gets time before it.
  request.set_should_wait_for_openers(orphan_wait_count_ == kMaxOrphanWaitCount / 2);
  return transaction.RetryAfter(RequestAllowance(std::move(request)));
}

Status QuotaAdmission::CheckUserAllowance(Transaction& transaction, uint32_t uid, int64_t bytes,
                                          int64_t file_count) {
  return CheckAllowance(transaction, table_.FindUserQuotaId(uid), bytes, file_count);
}

Status QuotaAdmission::CheckAddedBytes(Transaction& transaction, const pb::StoredInode& file,
                                       int64_t bytes) {
  RETURN_IF_ERROR(CheckAllowance(transaction, file.quota_id(), bytes, /*file_count=*/0));
  return CheckUserAllowance(transaction, file.attributes().uid(), bytes, /*file_count=*/0);
}

Task<> QuotaAdmission::RequestAllowance(pb::RequestAllowanceRequest request) {
  const auto& method = IsUserQuota(request.quota_id()) ? kRequestUserAllowance : kRequestAllowance;
  const auto response =
      co_await CallPeerShard(table_.shard_, kQuotaAuthorityShard, method, request);
  if (response && orphan_wait_count_ == 0) {
    max_orphan_wait_count_ =
        table_.GetMaxOrphanWaitCount(request.quota_id(), response->orphan_count());
  }
  if (!response) {
    status_ = std::unexpected(response.error());
  } else if (response->has_orphans() && ++orphan_wait_count_ <= max_orphan_wait_count_) {
    co_await table_.shard_.runtime.Sleep(kOrphanWaitDelay);
  } else if (response->is_exceeded()) {
    kRefusalCount.Increment();
    table_.refusals_[request.quota_id()] = {.time = table_.shard_.runtime.GetTime(),
                                            .orphan_count = response->orphan_count()};
    status_ = MakeRefusal(request);
  }
}

}  // namespace epochfs
