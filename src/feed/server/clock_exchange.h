#pragma once

#include "proto/feed.pb.h"
#include "shard/shard_context.h"

namespace epochfs {

// A record's time selects the names of its ancestors, which can be on any shard. These functions
// order a directory's rename with the other shards' records, whatever the clock skew. Both wait for
// every shard, unless `shard` has no consumer. See journal/bugs/feed-paths-and-clocks.md.

// Makes the later times of `shard` exceed those of every shard's committed records.
Task<Status> CollectClocks(const ShardContext& shard);
// Makes every shard's later times exceed those of the committed records of `shard`.
Task<Status> PublishClock(const ShardContext& shard);

// Like CollectClocks, but also without a consumer. Call it at a takeover: a stat of a split
// directory relies on the predecessor's clock, which the journal has only as of its last batch.
Task<> CollectClocksForTakeover(const ShardContext& shard);

// Serves kExchangeClock.
Task<Result<pb::ExchangeClockResponse>> AnswerClockExchange(
    const ShardContext& shard, const pb::ExchangeClockRequest& request);

}  // namespace epochfs
