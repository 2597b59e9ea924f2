#pragma once

#include <tuple>

#include "base/generational_map.h"
#include "client/snapshots/node.h"
#include "client/snapshots/snapshot_catalog.h"

namespace epochfs {

// The metadata of snapshots. It never changes, so the cache needs no grants and outlasts evictions.
struct SnapshotMetadataCache {
  using State = std::shared_ptr<const pb::InodeState>;

  SnapshotCatalog catalog;
  GenerationalMap<std::pair<uint64_t, InodeId>, State, 14'000> states;
  // By snapshot id, directory and name. The value is 0 if the name does not exist.
  GenerationalMap<std::tuple<uint64_t, InodeId, std::string>, InodeId, 14'000> entries;
};

// The namespace of one existing snapshot, for one operation. SnapshotBrowser has the contracts.
class SnapshotNamespace {
 public:
  using State = SnapshotMetadataCache::State;

  // `uid` names the user in the load report.
  SnapshotNamespace(ClientInstance& instance, SnapshotMetadataCache& cache, uint64_t snapshot_id,
                    uint32_t slot, uint32_t uid)
      : instance_(instance), cache_(cache), snapshot_id_(snapshot_id), slot_(slot), uid_(uid) {}

  ClientInstance& instance() const { return instance_; }

  // Fails with kStale if the snapshot lacks the inode.
  Task<Result<State>> GetState(InodeId inode_id);
  Task<Result<pb::InodeState>> FetchExtents(InodeId inode_id, uint64_t offset);
  Task<Result<FoundNode>> FindNode(InodeId inode_id, InodeId list_owner);
  // Returns `directory` and then its ancestors, up to `root` or else the root of the file system.
  Task<Result<std::vector<State>>> ListPath(InodeId directory, InodeId root = kRootInodeId);
  // Checks that `caller` may search each ancestor of `directory`, up to and including `root`.
  Task<Status> CheckAncestors(const Credentials& caller, InodeId directory, InodeId root);
  Task<Result<FoundNode>> Lookup(const Credentials& caller, Node parent, std::string_view name);
  Task<Result<DirectoryPage>> ReadDirectory(const Credentials& caller, Node directory,
                                            uint64_t cookie, bool should_prefetch);
  Task<Result<pb::GetXattrResponse>> GetXattr(const Credentials& caller, InodeId inode_id,
                                              std::string_view name);
  // Returns st_ino, which distinguishes the inode from its other versions.
  InodeId GetVisibleId(InodeId inode_id) const;

 private:
  template <typename Request, typename Response>
  Task<Result<Response>> Query(const Method<Request, Response>& method, InodeId inode_id,
                               Request request);
  State StoreState(pb::InodeState state);
  // Returns a page that is not empty unless it is the last.
  Task<Result<pb::ReadDirectoryResponse>> ReadPartition(pb::ReadDirectoryRequest request);
  void StoreEntry(InodeId directory, std::string_view name, pb::DirectoryEntry& entry);
  Task<Result<InodeId>> FindEntry(const Credentials& caller, InodeId directory,
                                  std::string_view name);
  // Checks `access_mask`, and returns whether the directory shows its entries.
  Task<Result<bool>> OpenDirectory(const Credentials& caller, Node directory, uint32_t access_mask);

  ClientInstance& instance_;
  SnapshotMetadataCache& cache_;
  const uint64_t snapshot_id_;
  const uint32_t slot_;
  const uint32_t uid_;
};

}  // namespace epochfs
