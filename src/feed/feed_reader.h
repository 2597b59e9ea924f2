#pragma once

#include <deque>
#include <span>
#include <string>

#include "feed/feed_consumer.h"
#include "feed/path_resolver.h"
#include "feed/record_filter.h"
#include "runtime/task_scope.h"

namespace epochfs {

struct ShardBatch : FeedBatch {
  ShardId shard_id{};
  uint64_t cursor = 0;  // The shard's last consumed record. 0 if the read consumed nothing.
};

struct FeedReaderOptions {
  // Indexed by shard. A value of 0, or none, selects the consumer's first unacknowledged record.
  // A shard that is added while the reader exists starts at record 1.
  std::vector<uint64_t> start_records;
  // Reads only this shard, and ignores its records' dependencies.
  std::optional<ShardId> shard_id;
  // Reads the shards whose number modulo worker_count is worker_index. A dependency on another
  // worker's shard is met once the consumer has acknowledged it.
  uint32_t worker_index = 0;
  uint32_t worker_count = 1;
  // Reads the records that exist at the start and those that they depend on, lowest shard first.
  bool should_stop_at_end = false;
  // Keeps other processes from acknowledging the selected shards. See FeedClient::HoldLease.
  bool should_hold_leases = false;
  bool should_add_paths = false;  // A filter with a subtree implies it.
  RecordFilter filter;            // A batch omits the other records, but its cursor covers them.
};

// Fails with kInvalidArgument for a shard or a worker that does not exist.
Status ValidateReaderOptions(const FeedReaderOptions& options, FeedClient& client);
// Returns the start_records that follow `cursors`, each shard's last processed record or 0.
std::vector<uint64_t> MakeStartRecords(std::span<const uint64_t> cursors);

// Follows several shards for one consumer, with the guarantees of FeedConsumer, and delivers a
// record only after those that it depends on. It discovers added shards, and reads one batch ahead
// on each shard.
class FeedReader {
 public:
  // `options` must be valid.
  FeedReader(FeedClient& client, std::string name, FeedReaderOptions options = {});

  // Returns the next records of any shard, or none after `max_wait` or at the end. A failed or
  // cancelled call consumes nothing.
  Task<Result<ShardBatch>> ReadBatch(Duration max_wait = Duration::max());
  // Returns whether a reader with should_stop_at_end has nothing more to deliver.
  bool IsAtEnd() const;

 private:
  struct Shard {
    FeedConsumer consumer;
    // The last record that is delivered or precedes the start. For another worker's shard, the last
    // record that is known to be acknowledged.
    uint64_t cursor = 0;
    uint64_t required_record = 0;        // The highest dependency on this shard so far.
    std::optional<uint64_t> end_record;  // The end of the feed in the first reply.
    Result<FeedBatch> fetched;           // The records after `cursor`, or an undelivered error.
    FeedBatch unresolved;                // Read, but still without paths.
    bool is_fetching = false;
    // Other workers wait for the acknowledgement of `cursor`, so an empty batch delivers it again.
    bool is_start_unacknowledged = false;
  };

  bool IsSelected(uint32_t shard_index) const;
  bool IsNeeded(const Shard& shard, uint64_t record) const;
  bool AreDependenciesMet(const pb::FeedRecord& record) const;
  bool IsDeliverable(const Shard& shard) const;
  void RequireDependencies();
  void AddShards();
  Task<> RunShardDiscovery();
  void StartFetches();
  Task<> RunFetch(Shard& shard, Task<Result<FeedBatch>> fetch);
  Task<Result<FeedBatch>> FetchBatch(ShardId shard_id);
  Task<Result<FeedBatch>> FetchAcknowledgedRecord(ShardId shard_id);
  Result<uint64_t> FindAcknowledgedRecord(const pb::FeedStatus& status) const;
  std::optional<ShardId> ChooseShard();
  Result<ShardBatch> TakeBatch(ShardId shard_id);

  FeedClient& client_;
  std::string name_;
  FeedReaderOptions options_;
  PathResolver paths_{client_};
  std::deque<Shard> shards_;  // Indexed by shard, selected or not.
  size_t next_shard_index_ = 0;
  bool has_unexamined_reply_ = false;  // A fetch has ended since StartFetches.
  Condition state_changed_;
  MapFollower::Subscription map_subscription_;
  TaskScope fetches_;
  TaskScope lease_tasks_;
};

}  // namespace epochfs
