#include "client/cache/inode_cache.h"

#include <algorithm>

#include "base/metrics.h"

namespace epochfs {
namespace {

const Counter kRevocationCount("epochfs_client_revocations_total",
                               "Cache grants that shards revoked.");

// A closed file keeps at most this many extents.
constexpr size_t kMaxClosedFileExtentCount = 16;

CachedEntry GetEntry(const CachedInode& directory, std::string_view name) {
  const auto iterator = directory.entries.find(name);
  return iterator == directory.entries.end() ? CachedEntry{} : iterator->second;
}

GrantKey MakeKey(pb::Capability capability, const CachedInode& inode, std::string_view name = {}) {
  return {.capability = capability, .inode_id = inode.id, .name = std::string(name)};
}

}  // namespace

InodeReference InodeCache::GetInode(InodeId inode_id) {
  return &inodes_.try_emplace(inode_id, *this, inode_id).first->second;
}

InodeReference InodeCache::GetPartition(InodeId directory, std::string_view name) {
  InodeReference partition = GetInode(splits_.FindPartition(directory, name));
  partition->directory_id = directory;
  return partition;
}

void InodeCache::EraseIfUnused(CachedInode& inode) {
  // Not in ApplyState, because the creator of a file opens it only after applying the reply.
  ReleaseOpenGrantIfClosed(inode);
  if (inode.attributes_grant || inode.complete_grant || inode.times_grant || !inode.entries.empty())
    return;
  recency_list_.Remove(inode);
  inodes_.erase(InodeId{inode.id});
}

bool InodeCache::TryUseGrant(CachedInode& inode, const CachedGrant& grant) {
  if (!grant || inode.has_pending_change() || !sessions_.GetSession(inode.id).UseLease())
    return false;
  MarkRecentlyUsed(inode);
  return gate_.TryPassBarrier(inode.id, grant.barrier_epoch);
}

std::optional<InodeId> InodeCache::TryUseEntry(CachedInode& directory, std::string_view name) {
  if (directory.locked_names().contains(name)) return std::nullopt;
  const CachedEntry entry = GetEntry(directory, name);
  if (!TryUseGrant(directory, entry.lookup_grant ? entry.lookup_grant : directory.complete_grant))
    return std::nullopt;
  return entry.inode_id;
}

InodeReference InodeCache::ApplyState(const pb::InodeState& state, CallStamp stamp) {
  EvictLeastRecentlyUsed();
  InodeReference inode = GetInode(InodeId{state.attributes().inode()});
  inode->UpdateAttributes(state.attributes());
  splits_.StoreSplits(inode->id, state.splits());
  if (S_ISLNK(state.attributes().mode())) inode->symlink_target = state.symlink_target();
  if (S_ISREG(state.attributes().mode()) &&
      state.attributes().content_version() == inode->attributes.content_version()) {
    inode->layout.AddCommittedExtents(state);
  }
  inode->barrier_epoch = std::max(inode->barrier_epoch, Epoch{state.barrier_epoch()});
  inode->was_granted |= !state.grants().empty();
  for (const pb::Grant& grant : state.grants()) {
    inode->barrier_epoch = std::max(inode->barrier_epoch, Epoch{grant.barrier_epoch()});
    const GrantKey key = MakeKey(grant.capability(), *inode);
    if (grant.capability() == pb::CAPABILITY_OPEN) {
      inode->open_sequence = std::max(inode->open_sequence, grant.sequence());
    } else if (grant.capability() == pb::CAPABILITY_COMPLETE) {
      AcceptGrant(*inode, key, inode->complete_grant, grant, stamp, inode->locked_names().empty());
    } else if (grant.capability() == pb::CAPABILITY_TIMES) {
      AcceptGrant(*inode, key, inode->times_grant, grant, stamp, inode->locked_names().empty());
    } else {
      // CAPABILITY_READ would keep the shard from deleting an unlinked file.
      const bool is_needed =
          inode->is_directory() || inode->attributes.link_count() > 0 || inode->open_count > 0;
      AcceptGrant(*inode, key, inode->attributes_grant, grant, stamp, is_needed);
    }
  }
  return inode;
}

void InodeCache::ApplyEntry(CachedInode& directory, std::string_view name,
                            const pb::DirectoryEntry& entry, CallStamp stamp) {
  if (!entry.has_grant()) return;
  EvictLeastRecentlyUsed();
  CachedEntry cached = GetEntry(directory, name);
  if (AcceptGrant(directory, MakeKey(pb::CAPABILITY_LOOKUP, directory, name), cached.lookup_grant,
                  entry.grant(), stamp, !directory.locked_names().contains(name))) {
    cached.inode_id = InodeId{entry.inode()};
  }
  StoreEntry(directory, name, cached);
}

void InodeCache::ApplyListing(const pb::ReadDirectoryResponse& listing, CallStamp stamp) {
  const InodeReference directory = GetInode(InodeId{listing.directory().attributes().inode()});
  const bool was_complete = static_cast<bool>(directory->complete_grant);
  ApplyState(listing.directory(), stamp);
  for (const pb::DirectoryEntry& entry : listing.entries()) {
    if (!was_complete && directory->complete_grant && !directory->entries.contains(entry.name())) {
      StoreEntry(*directory, entry.name(), {.inode_id = InodeId{entry.inode()}});
    }
    ApplyEntry(*directory, entry.name(), entry, stamp);
    if (entry.has_state()) ApplyState(entry.state(), stamp);
  }
}

// No grant on a locked name is acquired from another reply. One that is held now has therefore
// been held since before the mutation, and no other client has changed the name after it.
void InodeCache::ApplyEntryChange(CachedInode& directory, const std::string& name,
                                  const pb::DirectoryEntry& entry, CallStamp stamp) {
  const GrantKey key = MakeKey(pb::CAPABILITY_LOOKUP, directory, name);
  CachedEntry cached = entry.inode() == 0 ? CachedEntry{} : GetEntry(directory, name);
  cached.inode_id = InodeId{entry.inode()};
  if (entry.has_grant())
    AcceptGrant(directory, key, cached.lookup_grant, entry.grant(), stamp, /*can_acquire=*/true);
  StoreEntry(directory, name, cached);

  CallTracker& calls = sessions_.GetSession(directory.id).calls();
  if (calls.GetOldestCall() == 0) return;
  calls.RecordChange(key);
  calls.RecordChange(MakeKey(pb::CAPABILITY_COMPLETE, directory));
  calls.RecordChange(MakeKey(pb::CAPABILITY_TIMES, directory));
}

void InodeCache::ReleaseCompleteGrant(CachedInode& directory, uint64_t revoked_sequence) {
  if (directory.complete_grant) {
    entry_count_ -= absl::erase_if(directory.entries,
                                   [](const auto& entry) { return !entry.second.lookup_grant; });
  }
  ReleaseHeldGrant(directory, MakeKey(pb::CAPABILITY_COMPLETE, directory), directory.complete_grant,
                   revoked_sequence);
  ReleaseHeldGrant(directory, MakeKey(pb::CAPABILITY_TIMES, directory), directory.times_grant,
                   /*revoked_sequence=*/0);
}

// Without its entry, a file is reachable only through a lookup at the shard, which grants it again.
// If the other client is emptying the directory, this saves one revocation per file.
void InodeCache::ReleaseListedFiles(const CachedInode& directory) {
  for (const auto& [name, entry] : directory.entries) {
    if (entry.lookup_grant || !inodes_.contains(entry.inode_id)) continue;
    const InodeReference file = GetInode(entry.inode_id);
    if (file->attributes_grant && !file->is_directory() && file->open_count == 0)
      ReleaseGrants(*file);
  }
}

void InodeCache::ReleaseGrants(CachedInode& inode) {
  if (inode.is_directory()) ReleaseCompleteGrant(inode);
  ReleaseAttributesGrant(inode,
                         inode.is_directory() ? pb::CAPABILITY_PERMISSIONS : pb::CAPABILITY_READ);
  while (!inode.entries.empty())
    ReleaseLookupGrant(inode, std::string(inode.entries.rbegin()->first));
}

void InodeCache::AddOpenFile(CachedInode& inode) {
  if (inode.open_count++ == 0) open_inodes_.insert(inode.id);
}

void InodeCache::RemoveOpenFile(CachedInode& inode) {
  if (--inode.open_count > 0) return;
  open_inodes_.erase(inode.id);
  ReleaseOpenGrantIfClosed(inode);
  // CAPABILITY_READ would keep the shard from deleting an unlinked file.
  if (inode.attributes_grant && inode.attributes.link_count() == 0) ReleaseGrants(inode);
  if (inode.layout.committed_extent_count() > kMaxClosedFileExtentCount)
    inode.layout.ClearCommittedExtents();
}

void InodeCache::HandleRevocation(const pb::Revocation& revocation) {
  kRevocationCount.Increment();
  const InodeReference inode = GetInode(InodeId{revocation.inode()});
  if (revocation.capability() == pb::CAPABILITY_LOOKUP) {
    ReleaseLookupGrant(*inode, revocation.name(), revocation.sequence());
  } else if (revocation.capability() == pb::CAPABILITY_COMPLETE) {
    ReleaseListedFiles(*inode);
    ReleaseCompleteGrant(*inode, revocation.sequence());
  } else if (revocation.capability() == pb::CAPABILITY_TIMES) {
    ReleaseHeldGrant(*inode, MakeKey(pb::CAPABILITY_TIMES, *inode), inode->times_grant,
                     revocation.sequence());
  } else {
    ReleaseAttributesGrant(*inode, revocation.capability(), revocation.sequence());
  }
}

void InodeCache::HandleSessionEnd(ShardId shard_id) {
  std::vector<InodeReference> shard_inodes;
  for (CachedInode& inode : recency_list_) {
    if (GetShard(inode.id) == shard_id) shard_inodes.emplace_back(&inode);
  }
  for (const InodeReference& inode : shard_inodes) ReleaseGrants(*inode);
  for (const InodeId inode_id : ListOpenInodes(shard_id)) GetInode(inode_id)->open_sequence = 0;
}

void InodeCache::HandleSessionStart(const std::vector<InodeId>& open_inodes) {
  for (const InodeId inode_id : open_inodes) {
    const InodeReference inode = GetInode(inode_id);
    inode->open_sequence = 1;
    ReleaseOpenGrantIfClosed(*inode);
  }
}

std::vector<InodeId> InodeCache::ListOpenInodes(ShardId shard_id) const {
  return {open_inodes_.lower_bound(MakeInodeId(shard_id, 0)),
          open_inodes_.lower_bound(MakeInodeId(ShardId{ToInteger(shard_id) + 1}, 0))};
}

void InodeCache::ReportEviction() {
  for (const CachedInode& inode : recency_list_) {
    if (inode.is_directory()) ReportRelease(inode, MakeKey(pb::CAPABILITY_PERMISSIONS, inode));
    for (const auto& [name, entry] : inode.entries)
      ReportRelease(inode, MakeKey(pb::CAPABILITY_LOOKUP, inode, name));
  }
}

bool InodeCache::AcceptGrant(CachedInode& inode, const GrantKey& key, CachedGrant& held,
                             const pb::Grant& grant, CallStamp stamp, bool can_acquire) {
  const bool is_new = !held;
  if (is_new && !(can_acquire && sessions_.GetSession(inode.id).calls().IsCurrent(
                                     key, grant.sequence(), stamp.call_number))) {
    SendRelease(inode, key, grant.sequence());
    return false;
  }
  // A new grant on the times makes a directory's attributes exact.
  if (is_new || Epoch{grant.barrier_epoch()} > held.barrier_epoch)
    inode.InvalidateExport(key.capability, key.name);
  held.sequence = std::max(held.sequence, grant.sequence());
  held.barrier_epoch = std::max(held.barrier_epoch, Epoch{grant.barrier_epoch()});
  MarkRecentlyUsed(inode);
  return is_new;
}

void InodeCache::StoreEntry(CachedInode& directory, std::string_view name,
                            const CachedEntry& entry) {
  if (directory.is_exported && GetEntry(directory, name).inode_id != entry.inode_id)
    directory.InvalidateExport(pb::CAPABILITY_LOOKUP, name);
  if (entry.lookup_grant || (directory.complete_grant && entry.inode_id != InodeId{})) {
    if (directory.entries.insert_or_assign(std::string(name), entry).second) ++entry_count_;
  } else {
    entry_count_ -= directory.entries.erase(name);
  }
}

void InodeCache::ReleaseAttributesGrant(CachedInode& inode, pb::Capability capability,
                                        uint64_t revoked_sequence) {
  if (capability == pb::CAPABILITY_READ && options_.on_read_release)
    options_.on_read_release(inode.id);
  ReleaseHeldGrant(inode, MakeKey(capability, inode), inode.attributes_grant, revoked_sequence);
}

void InodeCache::ReleaseLookupGrant(CachedInode& directory, const std::string& name,
                                    uint64_t revoked_sequence) {
  CachedEntry entry = GetEntry(directory, name);
  ReleaseHeldGrant(directory, MakeKey(pb::CAPABILITY_LOOKUP, directory, name), entry.lookup_grant,
                   revoked_sequence);
  StoreEntry(directory, name, entry);
}

void InodeCache::ReleaseHeldGrant(CachedInode& inode, GrantKey key, CachedGrant& held,
                                  uint64_t revoked_sequence) {
  // The cached state may be newer than a reply in flight, and is about to be discarded.
  sessions_.GetSession(inode.id).calls().RecordChange(key);
  if (held) inode.InvalidateExport(key.capability, key.name);
  if (held && key.capability != pb::CAPABILITY_READ) ReportRelease(inode, key);
  const uint64_t sequence = std::max(std::exchange(held, {}).sequence, revoked_sequence);
  if (sequence != 0) SendRelease(inode, std::move(key), sequence);
}

void InodeCache::ReleaseOpenGrantIfClosed(CachedInode& inode) {
  if (inode.open_count > 0 || inode.open_sequence == 0) return;
  SendRelease(inode, MakeKey(pb::CAPABILITY_OPEN, inode), std::exchange(inode.open_sequence, 0));
}

void InodeCache::SendRelease(CachedInode& inode, GrantKey key, uint64_t sequence) {
  const bool is_open = key.capability == pb::CAPABILITY_READ && inode.open_count > 0;
  if (is_open) inode.open_sequence = std::max(inode.open_sequence, sequence);
  ShardSession& session = sessions_.GetSession(inode.id);
  session.calls().RecordEnd(key, sequence);
  session.releases().Add({.key = std::move(key), .sequence = sequence, .is_open = is_open});
}

void InodeCache::ReportRelease(const CachedInode& directory, GrantKey key) {
  const bool is_partition = directory.directory_id != directory.id;
  if (options_.directory_observer == nullptr ||
      (is_partition && key.capability != pb::CAPABILITY_LOOKUP))
    return;
  key.inode_id = directory.directory_id;
  options_.directory_observer->HandleGrantRelease(key);
}

void InodeCache::MarkRecentlyUsed(CachedInode& inode) { recency_list_.MarkUsed(inode); }

void InodeCache::EvictLeastRecentlyUsed() {
  while (!recency_list_.empty() &&
         recency_list_.total_weight() + entry_count_ > options_.max_grant_count) {
    const InodeReference inode = recency_list_.PopIfAbove(0);
    ReleaseGrants(*inode);
  }
}

}  // namespace epochfs
