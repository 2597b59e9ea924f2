#pragma once

#include <deque>
#include <span>
#include <string>

#include "feed/feed_consumer.h"
#include "runtime/task_scope.h"

namespace epochfs {

struct ShardBatch : FeedBatch {
  ShardId shard_id{};
};

// Follows every shard for one consumer, with the guarantees of FeedConsumer. It reads one batch
// ahead on each shard.
class FeedReader {
 public:
  // `cursors` holds each shard's last processed record. A cursor of 0 starts at the consumer's
  // first unacknowledged record.
  FeedReader(Runtime& runtime, FeedClient& client, const std::string& name,
             std::span<const uint64_t> cursors);

  // Returns the next records of any shard, or none after `max_wait`. A failed or cancelled call
  // consumes nothing.
  Task<Result<ShardBatch>> ReadBatch(Duration max_wait);

 private:
  Task<> FetchBatch(ShardId shard_id);
  Task<> WaitForBatch();

  Runtime& runtime_;
  std::deque<FeedConsumer> consumers_;
  std::deque<std::pair<ShardId, Result<FeedBatch>>> fetched_batches_;
  Condition batch_fetched_;
  TaskScope fetches_;
};

}  // namespace epochfs
