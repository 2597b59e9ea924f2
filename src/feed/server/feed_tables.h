// The feed's state in the shard store. Each class is a view through one transaction, and each
// method that reads may fail with kRetry.
#pragma once

#include <string_view>
#include <vector>

#include "map/cluster_map.h"
#include "proto/feed.pb.h"
#include "shard/shard_store.h"
#include "stream/storage_client.h"

namespace epochfs {

// The registered consumers and their cursors.
class FeedCursorTable {
 public:
  explicit FeedCursorTable(Transaction& transaction) : transaction_(transaction) {}

  // Fails with kNotFound if `consumer_name` is not registered.
  Result<pb::FeedCursor> GetCursor(std::string_view consumer_name);
  // Returns an upper bound of the consumer's durable cursor, and does not delay the outcome until a
  // pending acknowledgement is journaled. Fails like GetCursor.
  Result<uint64_t> PeekAcknowledgedRecord(std::string_view consumer_name);
  Result<std::vector<pb::FeedCursor>> ListCursors();
  // Returns the slowest consumer's cursor or, if none is below it, an unnamed one at `last_record`.
  Result<pb::FeedCursor> FindLowest(uint64_t last_record);
  void PutCursor(const pb::FeedCursor& cursor);
  void DeleteCursor(std::string_view consumer_name);
  // Deletes the cursors of the temporary consumers whose instances `map` blocklists.
  Status DeleteAbandonedCursors(const ClusterMap& map);
  // Registers the consumers of another shard at record 1.
  void InheritCursors(const pb::FeedStatus& source);
  Result<bool> HasInheritedCursors();

 private:
  Transaction& transaction_;
};

// The archived runs, and the segments that hold them. A registered segment is pending until a run
// refers to it.
class FeedArchiveIndex {
 public:
  explicit FeedArchiveIndex(Transaction& transaction) : transaction_(transaction) {}

  void RegisterSegment(SegmentLocation segment);
  // Returns whether storage nodes must keep `segment_id` for the feed.
  Result<bool> HasSegment(SegmentId segment_id);

  // `run` must end after every indexed run.
  Status AddRun(const pb::FeedArchiveRun& run);
  // Returns the run that holds `record`, or fails with kCorrupt.
  Result<pb::FeedArchiveRun> FindRun(uint64_t record);
  // Deregisters and returns the pending segments, and those of a bounded number of the runs that
  // end at or before `through_record`. No run may be in the process of being written.
  Result<std::vector<SegmentLocation>> RemoveObsoleteSegments(uint64_t through_record);
  Result<uint64_t> GetArchiveBytes();

 private:
  Status AdjustArchiveBytes(uint64_t added_bytes, uint64_t removed_bytes);

  Transaction& transaction_;
};

}  // namespace epochfs
