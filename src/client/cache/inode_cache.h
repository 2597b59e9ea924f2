#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>
#include <string_view>
#include <vector>

#include "base/generational_map.h"
#include "client/cache/cached_inode.h"
#include "client/cache/split_cache.h"
#include "client/client_types.h"
#include "client/sessions/shard_sessions.h"

namespace epochfs {

// The inodes and directory entries of one instance, and the life cycle of the grants that cover
// them. Releasing a grant never waits for an operation, so revocations cannot deadlock.
class InodeCache {
 public:
  InodeCache(EpochGate& gate, ShardSessions& sessions, const ClientOptions& options)
      : gate_(gate), sessions_(sessions), options_(options) {}

  // Returns the record of `inode_id`, which is empty if it is new.
  InodeReference GetInode(InodeId inode_id);
  // Returns the record of the partition of `directory` that holds `name`, as far as is known.
  InodeReference GetPartition(InodeId directory, std::string_view name);
  const SplitCache& splits() const { return splits_; }
  ExportObserver* export_observer() const { return options_.export_observer; }
  void EraseIfUnused(CachedInode& inode);

  // Returns whether `grant` on `inode` is held, leased and past its barrier.
  bool TryUseGrant(CachedInode& inode, const CachedGrant& grant);
  // Returns the inode that `name` refers to (0 for none), if the cache knows that.
  std::optional<InodeId> TryUseEntry(CachedInode& directory, std::string_view name);

  // These store a part of a reply and acquire or release each of its grants.
  InodeReference ApplyState(const pb::InodeState& state, CallStamp stamp);
  void ApplyEntry(CachedInode& directory, std::string_view name, const pb::DirectoryEntry& entry,
                  CallStamp stamp);
  void ApplyListing(const pb::ReadDirectoryResponse& listing, CallStamp stamp);
  // For this client's own mutation, which has locked `name`. An empty `entry` removes the name.
  void ApplyEntryChange(CachedInode& directory, const std::string& name,
                        const pb::DirectoryEntry& entry, CallStamp stamp);

  // Also releases CAPABILITY_TIMES, which the same changes outdate.
  void ReleaseCompleteGrant(CachedInode& directory, uint64_t revoked_sequence = 0);
  // Releases every grant that allows caching. An open file keeps CAPABILITY_OPEN.
  void ReleaseGrants(CachedInode& inode);

  // Count the open files of `inode`. While there is one, the shard keeps the file after an unlink,
  // provided that it has granted CAPABILITY_READ or CAPABILITY_OPEN.
  void AddOpenFile(CachedInode& inode);
  void RemoveOpenFile(CachedInode& inode);

  // See SessionObserver.
  void HandleRevocation(const pb::Revocation& revocation);
  void HandleSessionEnd(ShardId shard_id);
  void HandleSessionStart(const std::vector<InodeId>& open_inodes);
  std::vector<InodeId> ListOpenInodes(ShardId shard_id) const;
  // Reports every grant to the DirectoryObserver as released.
  void ReportEviction();

  // Only the recently recorded inodes are known.
  void RecordLastUnlink(InodeId inode_id) { unlinked_inodes_.Store(inode_id, true); }
  void RecordLink(InodeId inode_id) { unlinked_inodes_.Extract(inode_id); }
  bool IsKnownUnlinked(InodeId inode_id) const {
    return unlinked_inodes_.Find(inode_id).has_value();
  }

 private:
  // Renews `held`, acquires `grant` or releases it. Returns whether it is newly acquired.
  bool AcceptGrant(CachedInode& inode, const GrantKey& key, CachedGrant& held,
                   const pb::Grant& grant, CallStamp stamp, bool can_acquire);
  // Releases the closed files whose entries only the complete_grant of `directory` covers.
  void ReleaseListedFiles(const CachedInode& directory);
  // Keeps `entry` only if a grant covers it.
  void StoreEntry(CachedInode& directory, std::string_view name, const CachedEntry& entry);
  void ReleaseAttributesGrant(CachedInode& inode, pb::Capability capability,
                              uint64_t revoked_sequence = 0);
  void ReleaseLookupGrant(CachedInode& directory, const std::string& name,
                          uint64_t revoked_sequence = 0);
  void ReleaseHeldGrant(CachedInode& inode, GrantKey key, CachedGrant& held,
                        uint64_t revoked_sequence);
  void ReleaseOpenGrantIfClosed(CachedInode& inode);
  void SendRelease(CachedInode& inode, GrantKey key, uint64_t sequence);
  void ReportRelease(const CachedInode& directory, GrantKey key);
  void MarkRecentlyUsed(CachedInode& inode);
  void EvictLeastRecentlyUsed();

  EpochGate& gate_;
  ShardSessions& sessions_;
  const ClientOptions& options_;
  SplitCache splits_;
  size_t entry_count_ = 0;
  absl::node_hash_map<InodeId, CachedInode> inodes_;
  absl::btree_set<InodeId> open_inodes_;
  RecencyList<CachedInode> recency_list_;  // Every inode with a grant.
  GenerationalMap<InodeId, bool, 200> unlinked_inodes_;
};

}  // namespace epochfs
