// The directory `.snapshots` of the live directory `owner`. SnapshotBrowser has the contracts.
#pragma once

#include "client/snapshots/snapshot_namespace.h"

namespace epochfs {

// Returns st_ino. No inode has it before its shard has used half of its ids.
constexpr InodeId GetVisibleListId(InodeId owner) {
  return InodeId{ToInteger(owner) ^ uint64_t{1} << (kInodeCounterBits - 1)};
}

class SnapshotList {
 public:
  SnapshotList(ClientInstance& instance, SnapshotMetadataCache& cache, InodeId owner, InodeId root)
      : instance_(instance), cache_(cache), owner_(owner), root_(root) {}

  Task<Result<FoundNode>> Find();
  Task<Result<pb::Attributes>> GetAttributes();
  Task<Result<FoundNode>> Lookup(const Credentials& caller, std::string_view name);
  // The page has all remaining entries.
  Task<Result<DirectoryPage>> ReadDirectory(uint64_t cookie);

 private:
  SnapshotNamespace OpenSnapshot(const pb::Snapshot& snapshot) const;
  Task<Result<bool>> HasOwner(const pb::Snapshot& snapshot) const;
  // The same, but `owner_` must also have been at or below `root_`.
  Task<Result<bool>> IsVisible(const pb::Snapshot& snapshot) const;
  Task<Result<bool>> HasAnyEntry(SnapshotCatalog::Listing listing) const;

  ClientInstance& instance_;
  SnapshotMetadataCache& cache_;
  const InodeId owner_;
  const InodeId root_;
};

}  // namespace epochfs
