#include "indexer/index_changes.h"

#include "protocol/directory_partition.h"

namespace epochfs {

void IndexChanges::AddRecord(ShardId shard_id, const pb::FeedRecord& record) {
  const auto set_attributes = [&](const pb::Attributes& attributes) {
    if (!attributes.is_partition()) inodes[attributes.inode()].attributes = attributes;
    if (BelongsToSplitDirectory(attributes)) partitions[attributes.inode()] = attributes;
  };
  if (record.has_attributes()) set_attributes(record.attributes());
  if (!record.symlink_target().empty())
    inodes[record.inode()].symlink_target = record.symlink_target();
  std::ranges::for_each(record.other_inodes(), set_attributes);
  std::ranges::for_each(record.partitions(), set_attributes);

  const bool is_removal = record.type() == pb::FeedRecord::UNLINK ||
                          record.type() == pb::FeedRecord::RMDIR ||
                          record.type() == pb::FeedRecord::RENAME;
  if (record.parent() != 0)
    entries[{record.parent(), record.name()}] = is_removal ? 0 : record.inode();
  // An entry on another shard is changed by that shard's own record, in that shard's order.
  if (record.new_parent() != 0 && GetNewEntryShard(record) == shard_id) {
    entries[{record.new_parent(), record.new_name()}] =
        record.type() == pb::FeedRecord::EXCHANGE ? record.new_inode() : record.inode();
  }
}

void IndexChanges::AddScannedPage(const pb::InodeDump& page) {
  const uint64_t inode = page.attributes().inode();
  inodes[inode] = {page.attributes(), page.symlink_target()};
  for (const pb::Attributes& partition : page.partition_attributes())
    partitions[partition.inode()] = partition;
  for (const pb::DirectoryEntry& entry : page.entries()) {
    entries[{inode, entry.name()}] = entry.inode();
  }
}

}  // namespace epochfs
