#include "metadata/quotas/quota_distribution.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "metadata/tables/usage_table.h"
#include "protocol/quota_methods.h"

namespace epochfs {
namespace {

// Reservations that streams may never use take at most 4% of a limit.
constexpr int64_t kReservedBytesDivisor = 25;

// Each shard gets all of a deficit, so that none reuses what it frees in a tree above its limit.
int64_t DivideRemainder(int64_t remainder, int64_t divisor) {
  return std::min(remainder, remainder / divisor);
}

}  // namespace

std::vector<uint64_t> ListEnclosingQuotas(const QuotaMap& quotas, uint64_t quota_id) {
  std::vector<uint64_t> quota_ids;
  for (auto quota = quotas.find(quota_id);
       quota != quotas.end() && quota_ids.size() < quotas.size();
       quota = quotas.find(quota->second.parent_id())) {
    quota_ids.push_back(quota->first);
  }
  return quota_ids;
}

QuotaMap SelectQuotaFamily(const QuotaMap& quotas, uint64_t quota_id) {
  QuotaMap family;
  if (!quotas.contains(quota_id)) {
    family[quota_id].set_byte_limit(kNoQuotaLimit);
    family[quota_id].set_file_limit(kNoQuotaLimit);
    return family;
  }
  const uint64_t outermost_id = ListEnclosingQuotas(quotas, quota_id).back();
  for (const auto& [id, quota] : quotas) {
    if (ListEnclosingQuotas(quotas, id).back() == outermost_id) family.emplace(id, quota);
  }
  return family;
}

QuotaDistribution::QuotaDistribution(QuotaMap quotas,
                                     std::vector<pb::CollectUsageResponse> shard_usages)
    : quotas_(std::move(quotas)), shard_usages_(std::move(shard_usages)) {
  absl::flat_hash_set<uint64_t> removed_ids;
  for (const auto& usage : shard_usages_)
    removed_ids.insert(usage.removed_quota_ids().begin(), usage.removed_quota_ids().end());
  for (int index = 0; const auto& [quota_id, quota] : quotas_) {
    for (const uint64_t enclosing_id : ListEnclosingQuotas(quotas_, quota_id)) {
      Total& total = totals_[enclosing_id];
      for (const auto& shard_usage : shard_usages_)
        AddQuotaUsage(shard_usage.usages(index), total.usage);
      if (enclosing_id != quota_id && !removed_ids.contains(quota_id))
        total.usage.set_file_count(total.usage.file_count() + 1);
      total.allowance_count += std::ssize(shard_usages_);
    }
    ++index;
  }
  for (auto& [quota_id, total] : totals_) {
    const pb::Quota& quota = quotas_.at(quota_id);
    total.free_bytes = quota.byte_limit() - total.usage.bytes() - total.usage.reserved_bytes();
    total.free_file_count = quota.file_limit() - total.usage.file_count();
  }
}

uint64_t QuotaDistribution::CountUnassignedRenames() const {
  uint64_t count = 0;
  for (const auto& shard_usage : shard_usages_) count += shard_usage.unassigned_rename_count();
  return count;
}

std::optional<std::map<uint64_t, int64_t>> QuotaDistribution::ListFileCountCorrections() const {
  if (!std::ranges::all_of(shard_usages_, &pb::CollectUsageResponse::has_inode_count))
    return std::nullopt;
  std::map<uint64_t, int64_t> corrections;
  for (int index = 0; const auto& [quota_id, quota] : quotas_) {
    pb::QuotaUsage usage;
    for (const auto& shard_usage : shard_usages_) AddQuotaUsage(shard_usage.usages(index), usage);
    if (usage.stored_file_count() != usage.file_count())
      corrections[quota_id] = usage.stored_file_count() - usage.file_count();
    ++index;
  }
  return corrections;
}

bool QuotaDistribution::HasRoom(uint64_t quota_id, const pb::RequestAllowanceRequest& request,
                                bool should_ignore_uncommitted_writes) const {
  const Total& total = totals_.at(quota_id);
  int64_t free_bytes = total.free_bytes;
  if (should_ignore_uncommitted_writes) {
    const int64_t max_unused_bytes = quotas_.at(quota_id).byte_limit() / kReservedBytesDivisor;
    free_bytes += std::max<int64_t>(total.usage.reserved_bytes() - max_unused_bytes, 0);
  }
  return request.bytes() <= std::max<int64_t>(free_bytes, 0) &&
         request.file_count() <= std::max<int64_t>(total.free_file_count, 0);
}

bool QuotaDistribution::CanAdmit(const pb::RequestAllowanceRequest& request,
                                 bool should_ignore_uncommitted_writes) const {
  return std::ranges::all_of(ListEnclosingQuotas(quotas_, request.quota_id()),
                             [&](uint64_t quota_id) {
                               return HasRoom(quota_id, request, should_ignore_uncommitted_writes);
                             });
}

bool QuotaDistribution::MayAdmitWithoutOrphans(const pb::RequestAllowanceRequest& request) const {
  return std::ranges::all_of(
      ListEnclosingQuotas(quotas_, request.quota_id()), [&](uint64_t quota_id) {
        return GetTotalUsage(quota_id).orphan_count() > 0 ||
               HasRoom(quota_id, request, /*should_ignore_uncommitted_writes=*/false);
      });
}

pb::QuotaAllowance QuotaDistribution::ComputeShare(uint64_t quota_id,
                                                   const pb::RequestAllowanceRequest& request,
                                                   bool is_requester) const {
  const std::vector<uint64_t> requested_ids = ListEnclosingQuotas(quotas_, request.quota_id());
  int64_t bytes = kNoQuotaLimit;
  int64_t file_count = kNoQuotaLimit;
  int64_t reserved_bytes = kNoQuotaLimit;
  for (const uint64_t enclosing_id : ListEnclosingQuotas(quotas_, quota_id)) {
    const Total& total = totals_.at(enclosing_id);
    const bool is_requested = std::ranges::count(requested_ids, enclosing_id) > 0;
    const int64_t divisor = 2 * (is_requester ? 1 : total.allowance_count);
    bytes = std::min(
        bytes, DivideRemainder(total.free_bytes - (is_requested ? request.bytes() : 0), divisor));
    file_count = std::min(file_count, DivideRemainder(total.free_file_count -
                                                          (is_requested ? request.file_count() : 0),
                                                      divisor));
    reserved_bytes = std::min(reserved_bytes, quotas_.at(enclosing_id).byte_limit() /
                                                  kReservedBytesDivisor / total.allowance_count);
  }
  pb::QuotaAllowance share;
  share.set_max_bytes(bytes + (is_requester ? request.bytes() : 0));
  share.set_max_file_count(file_count + (is_requester ? request.file_count() : 0));
  share.set_max_reserved_bytes(reserved_bytes);
  return share;
}

std::vector<pb::SetAllowancesRequest> QuotaDistribution::DivideAllowances(
    const pb::RequestAllowanceRequest& request) const {
  std::vector<pb::SetAllowancesRequest> allowances(shard_usages_.size());
  for (uint32_t shard = 0; shard < allowances.size(); ++shard) {
    allowances[shard].set_shard(shard);
    for (int index = 0; const auto& [quota_id, quota] : quotas_) {
      const pb::QuotaUsage& usage = shard_usages_[shard].usages(index++);
      allowances[shard].add_quota_ids(quota_id);
      pb::QuotaAllowance& allowance = *allowances[shard].add_allowances();
      allowance = ComputeShare(
          quota_id, request, quota_id == request.quota_id() && shard == request.requester_shard());
      allowance.set_max_bytes(allowance.max_bytes() + usage.bytes() + usage.reserved_bytes());
      allowance.set_max_file_count(allowance.max_file_count() + usage.file_count());
    }
  }
  return allowances;
}

}  // namespace epochfs
