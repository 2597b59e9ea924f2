#include "inspection/user_totals.h"

#include "map/shard_call.h"
#include "protocol/quota_methods.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr Duration kCallTimeout = 60s;  // Covers a failover.

void AddUsage(const pb::UserUsage& usage, UserTotals& totals) {
  pb::UserUsage& total = totals[usage.uid()];
  total.set_uid(usage.uid());
  total.set_bytes(total.bytes() + usage.bytes());
  total.set_xattr_bytes(total.xattr_bytes() + usage.xattr_bytes());
  total.set_file_count(total.file_count() + usage.file_count());
  total.set_reserved_bytes(total.reserved_bytes() + usage.reserved_bytes());
}

Task<Status> AddShardUsage(const RpcClient& rpc, MapFollower& map_follower, ShardId shard_id,
                           UserTotals& totals) {
  pb::ListUserUsageRequest request;
  request.set_shard(ToInteger(shard_id));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto page,
                        co_await CallShard(rpc, map_follower, shard_id, kListUserUsage, request,
                                           {.timeout = kCallTimeout}));
    for (const pb::UserUsage& usage : page.usages()) {
      request.set_begin_uid(uint64_t{usage.uid()} + 1);
      if (usage.bytes() != 0 || usage.file_count() != 0) AddUsage(usage, totals);
    }
    if (page.is_end()) co_return {};
  }
}

Task<Status> ForEachShard(const MapFollower& map_follower,
                          std::function<Task<Status>(ShardId)> visit_shard) {
  std::vector<Task<Status>> visits;
  visits.reserve(map_follower.map().shard_count());
  for (uint32_t index = 0; index < map_follower.map().shard_count(); ++index)
    visits.push_back(visit_shard(ShardId{index}));
  co_return co_await WaitForAllToSucceed(std::move(visits));
}

bool AreTotalsEqual(const UserTotals& left, const UserTotals& right) {
  return std::ranges::equal(left, right, [](const auto& first, const auto& second) {
    return first.first == second.first && first.second.bytes() == second.second.bytes() &&
           first.second.file_count() == second.second.file_count();
  });
}

}  // namespace

void AddInodeToTotals(const pb::Attributes& inode, UserTotals& totals) {
  if (inode.is_partition()) return;
  pb::UserUsage usage;
  usage.set_uid(inode.uid());
  usage.set_bytes(static_cast<int64_t>(inode.allocated_bytes()));
  usage.set_file_count(1);
  AddUsage(usage, totals);
}

Task<Result<UserTotals>> FetchUserTotals(const RpcClient& rpc, MapFollower& map_follower) {
  CO_RETURN_IF_ERROR(CheckFeatureLevel(map_follower.map().feature_level(), FeatureLevel::kLevel2,
                                       "the usage by user"));
  UserTotals totals;
  CO_RETURN_IF_ERROR(co_await ForEachShard(map_follower, [&](ShardId shard_id) {
    return AddShardUsage(rpc, map_follower, shard_id, totals);
  }));
  for (auto& [uid, usage] : totals) usage.set_bytes(usage.bytes() + usage.xattr_bytes());
  co_return totals;
}

Task<Result<std::vector<std::string>>> VerifyUserTotals(const RpcClient& rpc,
                                                        MapFollower& map_follower, ShardId shard_id,
                                                        bool should_repair) {
  pb::VerifyUserUsageRequest request;
  request.set_shard(ToInteger(shard_id));
  request.set_should_repair(should_repair);
  pb::VerifyUserUsageResponse response;
  while (!response.is_finished()) {
    CO_ASSIGN_OR_RETURN(response, co_await CallShard(rpc, map_follower, shard_id, kVerifyUserUsage,
                                                     request, {.timeout = kCallTimeout}));
  }
  std::vector<std::string> descriptions;
  for (const pb::UserUsage& difference : response.differences()) {
    descriptions.push_back(fmt::format(
        "the usage of uid={} on shard={} differs from its inodes by bytes={:+} files={:+}",
        difference.uid(), shard_id, difference.bytes(), difference.file_count()));
  }
  co_return descriptions;
}

Task<Status> CheckUserTotals(const RpcClient& rpc, MapFollower& map_follower,
                             std::map<ShardId, UserTotals> inode_totals, FsckReport& report) {
  if (map_follower.map().feature_level() < FeatureLevel::kLevel2) co_return {};
  co_return co_await ForEachShard(map_follower, [&](ShardId shard_id) -> Task<Status> {
    UserTotals totals;
    const Status status = co_await AddShardUsage(rpc, map_follower, shard_id, totals);
    if (HasErrorCode(status, ErrorCode::kBusy)) co_return {};  // It reports no usage yet.
    CO_RETURN_IF_ERROR(status);
    if (AreTotalsEqual(totals, inode_totals[shard_id])) co_return {};
    CO_ASSIGN_OR_RETURN(
        const auto differences,
        co_await VerifyUserTotals(rpc, map_follower, shard_id, /*should_repair=*/false));
    for (const std::string& difference : differences) report.AddProblem("{}", difference);
    if (!differences.empty()) report.miscounted_shards.insert(shard_id);
    co_return {};
  });
}

}  // namespace epochfs
