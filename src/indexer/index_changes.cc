#include "indexer/index_changes.h"

namespace epochfs {

void IndexChanges::AddRecord(ShardId shard_id, const pb::FeedRecord& record) {
  if (record.has_attributes()) {
    Inode& inode = inodes[record.inode()];
    inode.attributes = record.attributes();
    if (!record.symlink_target().empty()) inode.symlink_target = record.symlink_target();
  }
  for (const pb::Attributes& other : record.other_inodes()) {
    inodes[other.inode()].attributes = other;
  }

  // An entry on another shard is changed by that shard's own record, in that shard's order.
  const auto set_entry = [&](uint64_t parent, const std::string& name, uint64_t inode) {
    if (parent != 0 && GetShard(InodeId{parent}) == shard_id) entries[{parent, name}] = inode;
  };
  const bool is_removal =
      record.type() == pb::FeedRecord::UNLINK || record.type() == pb::FeedRecord::RMDIR ||
      record.type() == pb::FeedRecord::RENAME || record.type() == pb::FeedRecord::ENTRY_REMOVE;
  set_entry(record.parent(), record.name(), is_removal ? 0 : record.inode());
  set_entry(record.new_parent(), record.new_name(), record.inode());
}

void IndexChanges::AddScannedPage(const pb::InodeDump& page) {
  const uint64_t inode = page.attributes().inode();
  inodes[inode] = {page.attributes(), page.symlink_target()};
  for (const pb::DirectoryEntry& entry : page.entries()) {
    entries[{inode, entry.name()}] = entry.inode();
  }
}

}  // namespace epochfs
