#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "base/ids.h"

namespace epochfs::fuse {

// Mirrors where the kernel has each directory. The kernel keeps one entry per directory, even after
// it expires, and cannot move it to another parent during a rename: that rename fails with ESTALE.
// So the entry of a directory that another client moved must be removed first.
class DirectoryLocations {
 public:
  using Location = std::pair<InodeId, std::string>;  // A parent and a name.

  std::optional<Location> FindLocation(InodeId directory) const;
  void RecordLookup(InodeId directory, Location location);
  // Has no effect unless a directory is at `old_location`.
  void RecordRename(const Location& old_location, Location new_location);
  void ForgetLookups(InodeId inode, uint64_t lookup_count);

 private:
  struct Directory {
    Location location;
    uint64_t lookup_count = 0;
  };

  void SetLocation(InodeId directory, Location location);
  bool IsIndexed(InodeId directory, const Location& location) const;
  void RemoveFromIndex(InodeId directory, const Location& location);

  absl::flat_hash_map<InodeId, Directory> directories_;
  absl::flat_hash_map<Location, InodeId> directory_by_location_;
};

}  // namespace epochfs::fuse
