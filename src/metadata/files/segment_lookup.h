#pragma once

#include "metadata/tables/inode_table.h"
#include "proto/stored_file.pb.h"

namespace epochfs {

// Returns the usage of one of the shard's segments, from its inode or its row, or nullopt if it has
// none.
Result<std::optional<pb::SegmentUsage>> FindSegmentUsage(Transaction& transaction,
                                                         InodeTable& inodes, SegmentId segment_id);

}  // namespace epochfs
