#pragma once

#include <absl/container/btree_map.h>

#include <string>

#include "base/ids.h"
#include "proto/feed_record.pb.h"
#include "proto/inspection.pb.h"

namespace epochfs {

// How far the index has got on one shard.
struct ShardProgress {
  uint64_t record = 0;  // The index has every change through this feed record.
  // The inodes in [scan_begin_inode, scan_end_inode) are still to be scanned.
  uint64_t scan_begin_inode = 0;
  uint64_t scan_end_inode = 0;
};

// The rows of one index transaction. Each change overwrites a whole row, so only the last change of
// a row is kept, and replaying records over a newer scan converges.
struct IndexChanges {
  struct Inode {
    pb::Attributes attributes;   // A link_count of 0 deletes the row.
    std::string symlink_target;  // Empty keeps the stored one.
  };

  void AddRecord(ShardId shard_id, const pb::FeedRecord& record);
  void AddScannedPage(const pb::InodeDump& page);
  size_t GetRowCount() const { return inodes.size() + entries.size(); }

  absl::btree_map<uint64_t, Inode> inodes;
  // Of split directories, including their own inodes. A link_count of 0 deletes the row.
  absl::btree_map<uint64_t, pb::Attributes> partitions;
  // By parent and name. An inode of 0 deletes the row.
  absl::btree_map<std::pair<uint64_t, std::string>, uint64_t> entries;
};

}  // namespace epochfs
