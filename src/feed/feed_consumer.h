#pragma once

#include <google/protobuf/arena.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "feed/feed_client.h"
#include "proto/feed_record.pb.h"

namespace epochfs {

// Consecutive records of one shard.
struct FeedBatch {
  // Returns the time from the commit of `record` until `now`. It does not depend on the clock skew
  // between hosts, and is too high by the time that the latest request took to reach the shard.
  Duration GetLag(const pb::FeedRecord& record, TimePoint now) const {
    return now - shard_clock_origin - Duration(record.time_ns());
  }

  std::vector<pb::FeedRecord*> records;  // Owned by `arena`.
  uint64_t last_record = 0;              // The end of the shard's feed at the latest request.
  TimePoint shard_clock_origin;          // The local time at which the shard's clock was 0.
  TimePoint reply_time;                  // A local time by which the records were committed.
  std::shared_ptr<google::protobuf::Arena> arena;
};

// Reads one shard's feed for a registered consumer: each record exactly once, in commit order and
// without gaps, across reconnects and failovers. FeedReader follows several shards.
//
//   FeedConsumer consumer(client, "indexer", shard_id);
//   CO_ASSIGN_OR_RETURN(const FeedBatch batch, co_await consumer.ReadBatch());
//   for (const pb::FeedRecord* record : batch.records) Apply(*record);
//   CO_RETURN_IF_ERROR(co_await consumer.AcknowledgeDelivered());
class FeedConsumer {
 public:
  // Starts at `start_record` or, if it is 0, at the consumer's first unacknowledged record.
  FeedConsumer(FeedClient& client, std::string name, ShardId shard_id, uint64_t start_record = 0)
      : client_(client), name_(std::move(name)), shard_id_(shard_id), next_record_(start_record) {}

  // Returns the next records, or none if none is committed within `max_wait` (at most
  // kMaxFeedWait). One call at a time. A failed or cancelled call consumes nothing.
  // Fails with kNotFound for an unknown consumer, or kOutOfRange if the next record is not
  // retained.
  Task<Result<FeedBatch>> ReadBatch(Duration max_wait = kMaxFeedWait);

  // Acknowledges every record that ReadBatch has returned. It may overlap a ReadBatch. Each call
  // is a journal entry, so call it a few times a second rather than for every batch.
  Task<Status> AcknowledgeDelivered();

  // The record before the next one to return. 0 until a start_record of 0 is resolved.
  uint64_t cursor() const { return std::max<uint64_t>(next_record_, 1) - 1; }

 private:
  Task<Result<Bytes>> FetchRecords(Duration max_wait);
  Task<Status> FetchBlocks(const pb::ReadFeedResponse& response);
  Result<FeedBatch> ParseBatch(const Bytes& serialized_batch);

  FeedClient& client_;
  std::string name_;
  ShardId shard_id_;
  uint64_t next_record_;
  uint64_t last_record_ = 0;
  TimePoint next_poll_time_;
  TimePoint shard_clock_origin_;
  TimePoint reply_time_;
  // The archive blocks from next_record_ on, with their compressed bytes.
  std::deque<std::pair<pb::FeedBlock, Bytes>> fetched_blocks_;
};

}  // namespace epochfs
