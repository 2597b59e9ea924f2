#include "fuse/cache/listing_table.h"

#include <absl/hash/hash.h>

#include "protocol/limits.h"
#include "protocol/snapshot_list_name.h"

namespace epochfs::fuse {

bool IsReservedName(std::string_view name) {
  return name.starts_with(".epochfs-") || name == kSnapshotListName;
}

std::optional<ShardId> ListingTable::FindMissingName(KernelNode directory,
                                                     std::string_view name) const {
  const auto entry = listings_.find(directory.inode());
  if (entry == listings_.end()) return std::nullopt;
  const Listing& listing = entry->second;
  if (listing.node_id != directory.id || listing.name_hashes.contains(absl::HashOf(name)) ||
      IsReservedName(name) || !ValidateName(name)) {
    return std::nullopt;
  }
  return listing.shard_id;
}

void ListingTable::StoreListing(KernelNode directory, const ExportedListing& exported) {
  RemoveListing(directory.inode());
  if (name_count_ + exported.names.size() >= kMaxNameCount) *this = {};
  Listing& listing = listings_[directory.inode()];
  listing.node_id = directory.id;
  listing.shard_id = exported.lease.shard_id;
  listing.name_hashes.reserve(exported.names.size());
  for (const std::string_view name : exported.names) listing.name_hashes.insert(absl::HashOf(name));
  name_count_ += 1 + listing.name_hashes.size();
}

void ListingTable::AddName(InodeId directory, std::string_view name) {
  const auto entry = listings_.find(directory);
  if (entry == listings_.end() || !entry->second.name_hashes.insert(absl::HashOf(name)).second)
    return;
  if (++name_count_ > kMaxNameCount || entry->second.name_hashes.size() > kMaxNameCountPerDirectory)
    RemoveListing(directory);
}

void ListingTable::RemoveListing(InodeId directory) {
  if (const auto entry = listings_.extract(directory))
    name_count_ -= 1 + entry.mapped().name_hashes.size();
}

}  // namespace epochfs::fuse
