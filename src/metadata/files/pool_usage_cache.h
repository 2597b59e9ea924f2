#pragma once

#include "metadata/sessions/request_executor.h"
#include "shard/shard_router.h"

namespace epochfs {

// Answers statfs from a cached reply of the map service, whose load therefore does not grow with
// the client count. While the map service is unavailable, it answers with the last reply.
class SpaceUsageService {
 public:
  SpaceUsageService(const ShardContext& shard, RequestExecutor& executor)
      : shard_(shard), executor_(executor) {}

  static void RegisterMethods(const ShardRoutes<SpaceUsageService>& routes);
  // Keeps a recent reply at hand for an outage. Runs until it is cancelled.
  Task<> Run();
  // Fails with kNoSpace if the data pool is known to have less than `bytes` available.
  Status CheckAvailableBytes(Transaction& transaction, uint64_t bytes);

 private:
  Task<Result<pb::SpaceUsageResponse>> GetSpaceUsage(CallContext& call,
                                                     const pb::EmptyRequest& request);
  Task<> RefreshUsageIfStale();

  const ShardContext& shard_;
  RequestExecutor& executor_;
  Result<pb::SpaceUsage> usage_ = MakeError(ErrorCode::kUnavailable, "the space usage is unknown");
  TimePoint next_refresh_time_ = TimePoint::min();
  Semaphore refresh_mutex_{1};
};

}  // namespace epochfs
