// The reference feed consumer. Its effects are exactly-once across its own crashes because it
// commits its cursors in the same transaction as its rows, and acknowledges only afterwards.
//
// A new index records each shard's end of feed, scans the namespace while that changes, and then
// replays the feed from the recorded ends.
#pragma once

#include <string>

#include "feed/feed_client.h"
#include "runtime/system_runtime.h"

namespace epochfs {

struct IndexerOptions {
  std::string consumer_name;
  std::string database_path;
  bool should_exit_when_current = false;  // Ends at the records that exist when the scan has ended.
};

// Registers the consumer if the database is new. It is safe to cancel or kill at any time.
Task<Status> RunIndexer(SystemRuntime& runtime, FeedClient& client, IndexerOptions options);

}  // namespace epochfs
