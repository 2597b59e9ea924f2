#include "metadata/quotas/space_usage_service.h"

#include "metadata/peers/cross_shard_methods.h"
#include "protocol/metadata_methods.h"
#include "protocol/quota_methods.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr Duration kRefreshInterval = 1s;
constexpr Duration kRefreshTimeout = 1s;

// Only a quota limits the inodes. The result keeps `df -i` at or below 10%, and fits the statfs of
// a 32-bit program for as long as possible.
uint64_t GetUnlimitedFileCount(uint64_t used_file_count) {
  return std::max(uint64_t{1} << 31, 9 * used_file_count);
}

uint64_t ClampToZero(int64_t value) { return static_cast<uint64_t>(std::max<int64_t>(value, 0)); }

}  // namespace

void SpaceUsageService::RegisterMethods(const ShardRoutes<SpaceUsageService>& routes) {
  routes.Add(metadata_methods::kGetSpaceUsage, &SpaceUsageService::GetSpaceUsage);
}

Task<Result<pb::SpaceUsageResponse>> SpaceUsageService::GetSpaceUsage(
    CallContext& call, const pb::SpaceUsageRequest& request) {
  CO_RETURN_IF_ERROR(executor_.AdmitRequest(call, request.header()));
  CO_ASSIGN_OR_RETURN(const pb::SpaceUsage usage, co_await pool_.GetUsage());
  pb::SpaceUsageResponse response;
  response.set_used_bytes(usage.used_bytes());
  response.set_available_bytes(usage.available_bytes());
  CO_ASSIGN_OR_RETURN(const uint64_t quota_id,
                      co_await FindLimitingQuota(InodeId{request.inode()}));
  if (quota_id != 0) {
    CO_RETURN_IF_ERROR(co_await ApplyQuota(quota_id, response));
  } else {
    co_await AddInodeCounts(response);
  }
  executor_.FillResponseHeader(Epoch{request.header().epoch()}, *response.mutable_header());
  co_return response;
}

Task<Result<uint64_t>> SpaceUsageService::FindLimitingQuota(InodeId inode_id) {
  if (quotas_.empty() || inode_id == InodeId{} ||
      ToInteger(GetShard(inode_id)) >= shard_.map().shard_count()) {
    co_return 0;
  }
  pb::FetchStateRequest request;
  request.set_inode(ToInteger(inode_id));
  CO_ASSIGN_OR_RETURN(const auto state,
                      co_await CallPeerShard(shard_, GetShard(inode_id), kFetchState, request));
  if (state.inodes().empty()) co_return 0;
  for (const uint64_t quota_id : ListEnclosingQuotas(quotas_, state.inodes(0).quota_id())) {
    if (quotas_.at(quota_id).state() != pb::Quota::REMOVING) co_return quota_id;
  }
  co_return 0;
}

Task<Status> SpaceUsageService::ApplyQuota(uint64_t quota_id, pb::SpaceUsageResponse& response) {
  QuotaMap family = SelectQuotaFamily(quotas_, quota_id);
  const std::vector<uint64_t> enclosing_ids = ListEnclosingQuotas(family, quota_id);
  std::erase_if(family_usages_,
                [this](const auto& entry) { return !quotas_.contains(entry.first); });
  std::shared_ptr<CachedReplies> replies = family_usages_[enclosing_ids.back()];
  if (!replies || !std::ranges::equal(replies->request.quota_ids(), std::views::keys(family))) {
    replies = family_usages_[enclosing_ids.back()] = std::make_shared<CachedReplies>();
    for (const uint64_t id : std::views::keys(family)) replies->request.add_quota_ids(id);
  }
  CO_ASSIGN_OR_RETURN(auto shard_usages, co_await CollectUsage(*replies));
  const QuotaDistribution distribution(std::move(family), std::move(shard_usages));
  response.set_used_bytes(ClampToZero(distribution.GetTotalUsage(quota_id).bytes()));
  response.set_used_file_count(ClampToZero(distribution.GetTotalUsage(quota_id).file_count()));
  uint64_t available_file_count = kNoQuotaLimit;
  for (const uint64_t id : enclosing_ids) {
    const pb::Quota& quota = distribution.quotas().at(id);
    const pb::QuotaUsage& usage = distribution.GetTotalUsage(id);
    response.set_available_bytes(
        std::min(response.available_bytes(), ClampToZero(quota.byte_limit() - usage.bytes())));
    if (quota.file_limit() == kNoQuotaLimit) continue;
    available_file_count =
        std::min(available_file_count, ClampToZero(quota.file_limit() - usage.file_count()));
  }
  response.set_available_file_count(available_file_count != kNoQuotaLimit
                                        ? available_file_count
                                        : GetUnlimitedFileCount(response.used_file_count()));
  co_return {};
}

Task<> SpaceUsageService::AddInodeCounts(pb::SpaceUsageResponse& response) {
  const auto shard_usages = co_await CollectUsage(inode_counts_);
  if (!shard_usages ||
      !std::ranges::all_of(*shard_usages, &pb::CollectUsageResponse::has_inode_count)) {
    co_return;
  }
  uint64_t inode_count = 0;
  for (const pb::CollectUsageResponse& usage : *shard_usages) inode_count += usage.inode_count();
  response.set_used_file_count(inode_count);
  response.set_available_file_count(GetUnlimitedFileCount(inode_count));
}

Task<Result<std::vector<pb::CollectUsageResponse>>> SpaceUsageService::CollectUsage(
    CachedReplies& replies) {
  const Semaphore::Permit permit = co_await replies.refresh_mutex.Acquire();
  if (shard_.runtime.GetTime() >= replies.next_refresh_time) {
    replies.responses.resize(shard_.map().shard_count());
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        replies.responses, replies.responses.size(), [&](auto& last_response) -> Task<Status> {
          const auto shard_id = static_cast<ShardId>(&last_response - replies.responses.data());
          auto response = co_await CallPeerShard(shard_, shard_id, kCollectUsage, replies.request,
                                                 kRefreshTimeout);
          if (response) last_response = *std::move(response);
          co_return {};
        }));
    replies.next_refresh_time = shard_.runtime.GetDeadline(kRefreshInterval);
  }
  std::vector<pb::CollectUsageResponse> responses;
  for (const auto& response : replies.responses) {
    if (!response) {
      co_return MakeError(ErrorCode::kUnavailable, "shard={} has not reported its usage",
                          responses.size());
    }
    responses.push_back(*response);
  }
  co_return responses;
}

}  // namespace epochfs
