#pragma once

#include "metadata/files/deletion_queue.h"
#include "metadata/tables/inode_table.h"
#include "proto/stored_file.pb.h"

namespace epochfs {

// Returns the usage of one of the shard's segments, from its inode or its row, or nullopt if it has
// none.
Result<std::optional<pb::SegmentUsage>> FindSegmentUsage(Transaction& transaction,
                                                         InodeTable& inodes, SegmentId segment_id);

// Moves the usage of an embedded segment to a row, where the ledger of every file finds it.
Status MoveSegmentToRow(Transaction& transaction, InodeTable& inodes, DeletionQueue& deletions,
                        SegmentId segment_id);

}  // namespace epochfs
