#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "feed/feed_methods.h"
#include "map/map_follower.h"
#include "map/map_service_client.h"
#include "map/reachability/silence_reporter.h"
#include "map/shard_call.h"
#include "runtime/task_scope.h"
#include "stream/storage_client.h"

namespace epochfs {

struct AcknowledgeOptions {
  bool is_transient = false;  // Acquires no lease, for a process that acknowledges only once.
  // If not 0, the shard requires this id in each later acknowledgement, instead of a lease.
  uint64_t index_id = 0;
};

// One instance's access to the change feed of every shard. Read records with FeedConsumer.
// Each call retries through reconnects and failovers, without a timeout.
class FeedClient {
 public:
  // `pool` has Role::kConsumer or Role::kAdmin, and must outlive the client.
  static Task<Result<std::unique_ptr<FeedClient>>> Connect(ConnectionPool& pool,
                                                           std::vector<Address> map_addresses);
  // Releases the leases and ends the instance. Without this call, both expire later.
  // No other call may be in progress or follow.
  Task<Status> Close();

  // Shards are numbered from 0. The count can grow at every suspension.
  uint32_t shard_count() const { return map_follower_.map().shard_count(); }

  const RpcClient& rpc() const { return rpc_; }
  MapFollower& map_follower() { return map_follower_; }

  // Registers `name` on every shard that lacks it, starting at that shard's next record.
  // A name has 1 to 64 letters, digits, '.', '_' and '-'. A temporary consumer is deregistered once
  // this instance is blocklisted, at most 20 minutes after its process has died.
  Task<Status> RegisterConsumer(std::string name, bool is_temporary = false);
  // Registers `name` unless it exists, and gives it to the consumer key `key_name`. Needs kAdmin.
  Task<Status> AssignConsumer(std::string name, std::string key_name);
  // Fails with kNotFound if no shard has `name`.
  Task<Status> DeregisterConsumer(std::string name);
  // Cumulative and durable. Fails with kOutOfRange for a record beyond the end.
  // It acquires the consumer's lease on the shard, which this object renews while it exists.
  // It waits for another instance's lease to expire, and fails with kBusy if that instance still
  // renews it.
  Task<Status> Acknowledge(std::string name, ShardId shard_id, uint64_t through_record,
                           AcknowledgeOptions options = {});
  // Acquires the lease like Acknowledge, once `name` is registered, and renews it until the task is
  // cancelled. Returns if the shard refuses the lease.
  Task<> HoldLease(std::string name, ShardId shard_id);
  // Returns each shard's last record and cursors, indexed by shard.
  Task<Result<std::vector<pb::FeedStatus>>> GetStatus();
  Task<Result<pb::FeedStatus>> GetShardStatus(ShardId shard_id);
  Task<Result<pb::GetDirectoryLinksResponse>> GetDirectoryLinks(
      pb::GetDirectoryLinksRequest request);

 private:
  friend class FeedConsumer;

  FeedClient(ConnectionPool& pool, std::unique_ptr<MapServiceClient> map_service,
             Registration registration);

  pb::AcknowledgeFeedRequest MakeAcknowledgeRequest(const std::string& name,
                                                    ShardId shard_id) const;
  // Returns 0 if this instance has never acknowledged for the cursor.
  uint64_t GetLeaseId(const std::string& name, ShardId shard_id) const;
  Task<> RunLeaseRenewal(std::string name, ShardId shard_id);
  Task<Result<pb::ReadFeedResponse>> ReadFeed(pb::ReadFeedRequest request, Bytes* payload);
  template <typename Request, typename Response>
  Task<Result<Response>> Call(const Method<Request, Response>& method, Request request,
                              ShardCallOptions options = {});
  template <typename Request, typename Response>
  Task<Result<std::vector<Response>>> CallEveryShard(const Method<Request, Response>& method,
                                                     Request request);

  std::unique_ptr<MapServiceClient> map_service_;
  RpcClient rpc_;
  MapFollower map_follower_;
  SilenceReporter silence_reporter_{rpc_, map_follower_};
  StorageClient storage_;
  std::map<std::pair<std::string, ShardId>, uint64_t> lease_ids_;  // Including lost leases.
  std::set<std::pair<std::string, ShardId>> renewed_leases_;       // Also those of HoldLease.
  TaskScope lease_renewals_;
};

}  // namespace epochfs
