// The names of inodes, from which feed consumers compute paths. See journal/feed-paths.md.
//
// An inode holds one of its names, and Table::kExtraLink the others. A directory's earlier names,
// and the last name of a removed one, stay in Table::kFormerLink while a feed record may need them.
// The root, partitions and unlinked files have no name.
#pragma once

#include "metadata/tables/inode_table.h"
#include "proto/cross_shard.pb.h"
#include "proto/feed.pb.h"

namespace epochfs {

// Applies the names in `step` to `inode`, which has its new link count. The caller stores `inode`.
Status ChangeLinks(Transaction& transaction, const pb::InodeStep& step, int64_t record_time_ns,
                   pb::StoredInode& inode);
// Applies and stores each step that only records an existing name. Idempotent.
Status RestoreLinks(Transaction& transaction, InodeTable& inodes, const pb::ShardSteps& steps);
// Call it before `steps` are prepared or decided. It invalidates the names that consumers cache.
void CountDirectoryRenames(const pb::ShardSteps& steps, InodeTable& inodes);

// Returns every name of a file.
Result<std::vector<pb::Link>> ListFileLinks(Transaction& transaction, const pb::StoredInode& file);

// Adds `record`, which changes an inode but no name, to the feed with the inode's extra links.
Status AddInodeRecord(Transaction& transaction, pb::FeedRecord record);

// Returns the name of `directory` at `time_ns`, and a bounded number of its later names.
Result<std::vector<pb::GetDirectoryLinksResponse::Interval>> ReadDirectoryLinks(
    Transaction& transaction, InodeTable& inodes, InodeId directory, int64_t time_ns);

Result<bool> HasFormerLinks(Transaction& transaction);
// Deletes a bounded number of the names that ended before `time_ns`, and returns that number.
Result<size_t> DeleteFormerLinks(Transaction& transaction, int64_t time_ns);

}  // namespace epochfs
