#include "metadata/paths/link_service.h"

#include "base/log.h"
#include "feed/feed_methods.h"
#include "map/shard_call.h"
#include "metadata/tables/link_table.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr Duration kExpiryInterval = 10s;

}  // namespace

LinkService::LinkService(const ShardContext& context, InodeTable& inodes)
    : context_(context), inodes_(inodes) {
  expiry_.Spawn(RunExpiry());
}

void LinkService::RegisterMethods(const ShardRoutes<LinkService>& routes) {
  routes.Add(kGetDirectoryLinks, &LinkService::GetDirectoryLinks);
}

Task<Result<pb::GetDirectoryLinksResponse>> LinkService::GetDirectoryLinks(
    CallContext& /*call*/, pb::GetDirectoryLinksRequest& request) {
  if (std::cmp_greater(request.queries_size(), kMaxLinkQueryCount)) {
    co_return MakeError(ErrorCode::kTooLarge, "query_count={} exceeds {}", request.queries_size(),
                        kMaxLinkQueryCount);
  }
  // A query waits for each prepared rename that rename_count includes.
  pb::GetDirectoryLinksResponse response;
  response.set_takeover_epoch(ToInteger(context_.takeover_epoch));
  response.set_rename_count(inodes_.link_state().directory_rename_count);
  const auto answer_query = [&](const pb::GetDirectoryLinksRequest::Query& query) -> Task<Status> {
    std::vector<pb::GetDirectoryLinksResponse::Interval> intervals;
    CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
      ASSIGN_OR_RETURN(intervals, ReadDirectoryLinks(transaction, inodes_,
                                                     InodeId{query.directory()}, query.time_ns()));
      return {};
    }));
    for (auto& interval : intervals) *response.add_intervals() = std::move(interval);
    co_return {};
  };
  // Proves that no successor has taken over, also for a request without queries.
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([](Transaction&) { return Status(); }));
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(request.queries(), kMaxLinkQueryCount, answer_query));
  response.set_shard_epoch(context_.map().shard_epoch());
  co_return response;
}

Task<> LinkService::RunExpiry() {
  while (true) {
    co_await context_.runtime.Sleep(kExpiryInterval);
    if (const Status status = co_await DeleteExpiredLinks(); !status) {
      LOG(kWarning, "shard={} cannot delete former directory names: {}", context_.shard_id,
          status.error().message);
    }
  }
}

Task<Status> LinkService::DeleteExpiredLinks() {
  bool has_links = false;
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(has_links, HasFormerLinks(transaction));
    return {};
  }));
  if (!has_links) co_return {};
  CO_ASSIGN_OR_RETURN(const int64_t time_ns, co_await WaitForConsumers());
  for (size_t deleted_count = 1; deleted_count > 0;) {
    CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
      transaction.DeferWrites();
      ASSIGN_OR_RETURN(deleted_count, DeleteFormerLinks(transaction, time_ns));
      return {};
    }));
  }
  context_.runtime.ReachTracePoint("links.expired");
  co_return {};
}

Task<Result<int64_t>> LinkService::WaitForConsumers() {
  int64_t time_ns = INT64_MAX;
  std::vector<uint64_t> last_records;
  while (last_records.size() < context_.map().shard_count()) {
    CO_ASSIGN_OR_RETURN(const pb::FeedStatus status,
                        co_await GetFeedStatus(last_records.size(), /*should_journal_clock=*/true));
    time_ns = std::min(time_ns, status.clock_ns());
    last_records.push_back(status.last_record());
  }
  for (uint32_t index = 0; index < last_records.size();) {
    CO_ASSIGN_OR_RETURN(const pb::FeedStatus status,
                        co_await GetFeedStatus(index, /*should_journal_clock=*/false));
    const auto is_behind = [&](const pb::FeedCursor& cursor) {
      return cursor.acknowledged_record() < last_records[index];
    };
    if (std::ranges::any_of(status.cursors(), is_behind)) {
      co_await context_.runtime.Sleep(kExpiryInterval);
    } else {
      ++index;
    }
  }
  co_return time_ns;
}

Task<Result<pb::FeedStatus>> LinkService::GetFeedStatus(uint32_t shard_index,
                                                        bool should_journal_clock) {
  pb::GetFeedStatusRequest request;
  request.set_shard_id(shard_index);
  request.set_should_journal_clock(should_journal_clock);
  co_return co_await CallShard(context_.rpc, context_.map_follower, ShardId{shard_index},
                               kGetFeedStatus, request);
}

}  // namespace epochfs
