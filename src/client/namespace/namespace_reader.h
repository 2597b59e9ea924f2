#pragma once

#include <string_view>

#include "client/cache/inode_cache.h"
#include "client/client_types.h"

namespace epochfs {

// Returns the answer to a pb::GetXattrRequest if `attributes` determine it, as they do for an ACL.
std::optional<Result<pb::GetXattrResponse>> FindXattrInAttributes(const Credentials& caller,
                                                                  const pb::Attributes& attributes,
                                                                  std::string_view name);

// Answers namespace queries from the cache where a grant allows it, and otherwise from the shard.
// Client has the contracts.
class NamespaceReader {
 public:
  NamespaceReader(InstanceContext& context, ShardSessions& sessions, InodeCache& cache)
      : context_(context), sessions_(sessions), cache_(cache) {}

  Task<Result<pb::Attributes>> Lookup(const Credentials& caller, InodeId parent,
                                      std::string_view name, Freshness freshness);
  Task<Result<pb::Attributes>> GetAttributes(InodeId inode_id, Freshness freshness, uint32_t uid);
  // These two return the inode whose visible attributes are the result of that call, or null if the
  // call would wait. FindCachedEntry also returns the call's error for a missing name.
  Result<InodeReference> FindCachedEntry(const Credentials& caller, InodeId parent,
                                         std::string_view name, Freshness freshness);
  InodeReference FindCachedInode(InodeId inode_id, Freshness freshness, uint32_t uid);
  Task<Result<DirectoryPage>> ReadDirectory(const Credentials& caller, InodeId directory,
                                            uint64_t cookie, bool should_prefetch);
  Task<Result<std::string>> ReadSymlink(InodeId inode_id, uint32_t uid);
  // An empty `name` lists the names.
  Task<Result<pb::GetXattrResponse>> GetXattr(const Credentials& caller, InodeId inode_id,
                                              std::string_view name);

  bool HasTimesGrants(InodeId directory);
  // Returns true if the caller must start RequestTimesGrants.
  bool RecordTimesMisses(InodeId directory, uint32_t miss_count);
  Task<> RequestTimesGrants(InodeId directory);
  bool HasAttributesGrant(const pb::Attributes& attributes);
  std::optional<ExportedAttributes> ExportAttributes(InodeId inode_id);
  // The same, but also for a file that is in use.
  std::optional<ExportedAttributes> ExportInode(CachedInode& inode);
  std::optional<ExportedEntry> ExportEntry(InodeId directory, std::string_view name);
  std::optional<ExportedListing> ExportListing(InodeId directory_id, size_t max_name_count);
  bool IsKnownUnlinked(InodeId inode_id) const { return cache_.IsKnownUnlinked(inode_id); }

  // Returns whether the cached state of `inode` may answer a query now.
  bool TryUseCache(CachedInode& inode, Freshness freshness);
  // The same, but first waits for the renewal of a lapsed lease if `inode` has a grant.
  Task<bool> TryUseCacheAfterRenewal(CachedInode& inode, Freshness freshness);
  PageQueryLimiter& page_queries() { return sessions_.page_queries(); }
  // Sends `request` for `inode`. Its state may then answer the calling operation, even without a
  // grant, until that suspends.
  Task<Result<pb::InodeResponse>> FetchInode(CachedInode& inode, pb::GetInodeRequest request);
  // Call after `partition` has refused `name` with kMoved. The repeated request reports any error.
  Task<> RefreshSplits(CachedInode& partition, std::string_view name, uint32_t uid);
  // Returns the attributes of `inode`, which a reply to the calling operation has updated.
  Task<pb::Attributes> WaitUntilUsable(CachedInode& inode);
  // Returns the attributes of a split directory. For kDirectoryPermissions, its own inode must
  // already have that `freshness`.
  Task<Result<pb::Attributes>> GatherAttributes(CachedInode& directory, Freshness freshness,
                                                uint32_t uid);

 private:
  absl::InlinedVector<InodeReference, 1> ListCachedPartitions(InodeId directory);
  // Returns all partitions, starting with `directory`.
  Task<Result<std::vector<InodeReference>>> RefreshPartitions(CachedInode& directory,
                                                              Freshness freshness, int pass_index,
                                                              uint32_t uid);
  Task<Status> RefreshInode(CachedInode& inode, Freshness freshness, uint32_t uid);
  Task<Result<std::optional<InodeId>>> LookupInCache(const Credentials& caller,
                                                     CachedInode& directory, std::string_view name);
  Task<Result<Reply<pb::EntryResponse>>> LookupAtShard(const Credentials& caller,
                                                       CachedInode& directory,
                                                       std::string_view name);
  Task<> PrefetchSiblings(const Credentials& caller, CachedInode& directory,
                          uint32_t listable_entry_count);

  InstanceContext& context_;
  ShardSessions& sessions_;
  InodeCache& cache_;
};

}  // namespace epochfs
