#include "fuse/directory_locations.h"

namespace epochfs::fuse {

std::optional<DirectoryLocations::Location> DirectoryLocations::FindLocation(
    InodeId directory) const {
  const auto entry = directories_.find(directory);
  if (entry == directories_.end() || !IsIndexed(directory, entry->second.location))
    return std::nullopt;
  return entry->second.location;
}

void DirectoryLocations::RecordLookup(InodeId directory, Location location) {
  ++directories_[directory].lookup_count;
  SetLocation(directory, std::move(location));
}

void DirectoryLocations::RecordRename(const Location& old_location, Location new_location) {
  const auto entry = directory_by_location_.find(old_location);
  if (entry != directory_by_location_.end()) SetLocation(entry->second, std::move(new_location));
}

void DirectoryLocations::ForgetLookups(InodeId inode, uint64_t lookup_count) {
  const auto entry = directories_.find(inode);
  if (entry == directories_.end()) return;
  entry->second.lookup_count -= lookup_count;
  if (entry->second.lookup_count > 0) return;
  RemoveFromIndex(inode, entry->second.location);
  directories_.erase(entry);
}

void DirectoryLocations::SetLocation(InodeId directory, Location location) {
  RemoveFromIndex(directory, std::exchange(directories_.at(directory).location, location));
  directory_by_location_[std::move(location)] = directory;
}

bool DirectoryLocations::IsIndexed(InodeId directory, const Location& location) const {
  const auto entry = directory_by_location_.find(location);
  return entry != directory_by_location_.end() && entry->second == directory;
}

void DirectoryLocations::RemoveFromIndex(InodeId directory, const Location& location) {
  if (IsIndexed(directory, location)) directory_by_location_.erase(location);
}

}  // namespace epochfs::fuse
