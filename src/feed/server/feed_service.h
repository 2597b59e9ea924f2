#pragma once

#include "feed/feed_methods.h"
#include "feed/server/consumer_leases.h"
#include "feed/server/feed_archiver.h"
#include "shard/shard_router.h"

namespace epochfs {

// The change feed of one active shard. It archives records from construction on.
// feed/feed_methods.h states the contract of each handler.
class FeedService {
 public:
  // `apply_decisions` adds this shard's records of the cross-shard operations that have returned.
  FeedService(const ShardContext& shard, std::function<Task<>()> apply_decisions);

  static void RegisterMethods(const ShardRoutes<FeedService>& routes);
  // Await it before the shard's first mutation.
  Task<Status> Start();
  // Adds a warning to `report` if a lagging consumer holds much space.
  void AddProblems(pb::ShardReport& report) const;

 private:
  Task<Result<pb::FeedConsumerResponse>> RegisterConsumer(CallContext& context,
                                                          pb::FeedConsumerRequest& request);
  Task<Result<pb::FeedConsumerResponse>> DeregisterConsumer(CallContext& context,
                                                            pb::FeedConsumerRequest& request);
  Task<Result<pb::FeedConsumerResponse>> AcknowledgeFeed(CallContext& context,
                                                         pb::AcknowledgeFeedRequest& request);
  Task<Result<pb::FeedConsumerResponse>> RenewConsumerLease(CallContext& context,
                                                            pb::FeedConsumerRequest& request);
  Task<Result<pb::FeedConsumerResponse>> ReleaseConsumerLease(CallContext& context,
                                                              pb::FeedConsumerRequest& request);
  Task<Result<pb::FeedStatus>> GetFeedStatus(CallContext& context,
                                             pb::GetFeedStatusRequest& request);
  Task<Result<pb::ReadFeedResponse>> ReadFeed(CallContext& context, pb::ReadFeedRequest& request);
  Task<Result<pb::ExchangeClockResponse>> ExchangeClock(CallContext& context,
                                                        pb::ExchangeClockRequest& request);

  Status ClaimCursor(Transaction& transaction, pb::FeedCursor& cursor,
                     const pb::AcknowledgeFeedRequest& request, InstanceId instance_id,
                     TimePoint deadline);
  Result<uint64_t> ResolveStartRecord(Transaction& transaction,
                                      const pb::ReadFeedRequest& request) const;
  Status SelectRecords(Transaction& transaction, const pb::ReadFeedRequest& request,
                       pb::ReadFeedResponse& response, BytesList& payload) const;

  ShardContext shard_;
  std::function<Task<>()> apply_decisions_;
  ConsumerLeases leases_;
  FeedArchiver archiver_;
};

}  // namespace epochfs
