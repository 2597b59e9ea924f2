#include "metadata/files/space_usage_service.h"

#include "protocol/metadata_methods.h"

namespace epochfs {
namespace {

constexpr Duration kRefreshInterval = 1s;
constexpr Duration kIdleRefreshInterval = 10s;
constexpr Duration kRefreshTimeout = 1s;

}  // namespace

void SpaceUsageService::RegisterMethods(const ShardRoutes<SpaceUsageService>& routes) {
  routes.Add(metadata_methods::kGetSpaceUsage, &SpaceUsageService::GetSpaceUsage);
}

Task<Result<pb::SpaceUsageResponse>> SpaceUsageService::GetSpaceUsage(
    CallContext& call, const pb::EmptyRequest& request) {
  CO_RETURN_IF_ERROR(executor_.AdmitRequest(call, request.header()));
  co_await RefreshUsageIfStale();
  CO_ASSIGN_OR_RETURN(const pb::SpaceUsage usage, usage_);
  pb::SpaceUsageResponse response;
  response.set_used_bytes(usage.used_bytes());
  response.set_available_bytes(usage.available_bytes());
  executor_.FillResponseHeader(Epoch{request.header().epoch()}, *response.mutable_header());
  co_return response;
}

Task<> SpaceUsageService::Run() {
  if (shard_.shard_id != GetShard(kRootInodeId)) co_return;  // Clients ask no other shard.
  while (true) {
    co_await RefreshUsageIfStale();
    co_await shard_.runtime.Sleep(usage_ ? kIdleRefreshInterval : kRefreshInterval);
  }
}

Status SpaceUsageService::CheckAvailableBytes(Transaction& transaction, uint64_t bytes) {
  if (shard_.runtime.GetTime() >= next_refresh_time_)
    return transaction.RetryAfter(RefreshUsageIfStale());
  if (!usage_ || bytes <= usage_->available_bytes()) return {};
  return MakeError(ErrorCode::kNoSpace, "bytes={} exceed available_bytes={} of the data pool",
                   bytes, usage_->available_bytes());
}

Task<> SpaceUsageService::RefreshUsageIfStale() {
  const Semaphore::Permit permit = co_await refresh_mutex_.Acquire();
  if (shard_.runtime.GetTime() < next_refresh_time_) co_return;
  auto usage =
      co_await shard_.map_service.Call(kGetSpaceUsage, pb::GetSpaceUsageRequest(), kRefreshTimeout);
  if (usage || !usage_) usage_ = std::move(usage);
  next_refresh_time_ = shard_.runtime.GetDeadline(kRefreshInterval);
}

}  // namespace epochfs
