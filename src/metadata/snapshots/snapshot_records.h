#pragma once

#include "metadata/versions/preserving_transaction.h"
#include "shard/shard_context.h"

namespace epochfs {

// Adds a feed record of the type SNAPSHOT. No freeze delays it.
inline Status AddSnapshotRecord(const ShardContext& shard, Transaction& transaction,
                                pb::FeedRecord::SnapshotEvent event, uint64_t snapshot_id,
                                const std::string& name) {
  IgnoreFreeze(transaction);
  pb::FeedRecord record;
  record.set_type(pb::FeedRecord::SNAPSHOT);
  record.set_time_ns(shard.clock.GenerateTimestamp());
  record.set_snapshot_event(event);
  record.set_snapshot_id(snapshot_id);
  record.set_snapshot_name(name);
  return transaction.AddFeedRecord(std::move(record));
}

}  // namespace epochfs
