#include "metadata/capabilities/revocation_set.h"

#include <algorithm>

namespace epochfs {
namespace {

// The check is then repeated, unless the stream has ended.
constexpr Duration kCommitCheckTimeout = 2s;

}  // namespace

RevocationSet::~RevocationSet() {
  for (const GrantKey& key : blocked_keys_) table_.RemoveBlock(key);
}

void RevocationSet::RevokeEntry(InodeId directory_id, std::string_view name) {
  RevokeCacheGrants({pb::CAPABILITY_LOOKUP, directory_id, std::string(name)});
  RevokeDirectoryAttributes(directory_id);
}

void RevocationSet::RevokeDirectoryAttributes(InodeId directory_id) {
  RevokeCacheGrants({pb::CAPABILITY_TIMES, directory_id});
  if (RevokeCacheGrants({pb::CAPABILITY_COMPLETE, directory_id})) {
    table_.contention().MarkContended(directory_id);
  }
}

void RevocationSet::RevokeDirectoryPermissions(InodeId directory_id) {
  RevokeCacheGrants({pb::CAPABILITY_PERMISSIONS, directory_id});
  RevokeDirectoryAttributes(directory_id);
}

void RevocationSet::RevokeReaders(InodeId inode_id) {
  // A stream survives a takeover, and proves that no other client caches the file.
  if (table_.reconnect_window().is_open() &&
      table_.FindGrant(requester_id_, MakeStreamKey(inode_id)) == nullptr) {
    RevokeCacheGrants({pb::CAPABILITY_READ, inode_id});
  } else {
    RevokeConflicts({pb::CAPABILITY_READ, inode_id});
  }
}

void RevocationSet::RevokeWriters(InodeId inode_id) {
  if (RevokeConflicts(MakeStreamKey(inode_id))) table_.contention().MarkContended(inode_id);
}

void RevocationSet::RevokeExclusiveWriter(InodeId inode_id) {
  if (table_.GetWriteCapability(inode_id) == pb::CAPABILITY_EXCLUSIVE_WRITE) {
    RevokeWriters(inode_id);
  }
}

Status RevocationSet::CheckReleased(Transaction& transaction) {
  std::vector<GrantKey> keys = std::exchange(conflicting_keys_, {});
  if (std::optional<GrantKey> key = std::exchange(inherited_conflict_, std::nullopt)) {
    table_.runtime_.ReachTracePoint("capability.waiting_for_reconnect");
    return transaction.RetryAfter(table_.reconnect_window().WaitForRelease(*std::move(key)));
  }
  if (keys.empty()) return {};
  return transaction.RetryAfter(WaitForReleases(std::move(keys)));
}

Status RevocationSet::CheckWritesCommitted(Transaction& transaction, InodeId inode_id) {
  if (FindUnrevokedPageStream(inode_id) != nullptr) {
    if (committed_inode_id_ == inode_id) return {};
    return transaction.RetryAfter(RequestCommit(inode_id));
  }
  RevokeExclusiveWriter(inode_id);
  return CheckReleased(transaction);
}

HeldGrant* RevocationSet::FindUnrevokedPageStream(InodeId inode_id) const {
  CapabilityTable::Holders* const writers = table_.FindHolders(MakeStreamKey(inode_id));
  if (writers == nullptr) return nullptr;
  HeldGrant& grant = writers->begin()->second;
  return grant.is_page_stream && !grant.is_revoked && IsConflicting(grant) ? &grant : nullptr;
}

Task<> RevocationSet::RequestCommit(InodeId inode_id) {
  const HeldGrant* const stream = FindUnrevokedPageStream(inode_id);
  if (stream == nullptr) co_return;
  const bool is_answered =
      co_await table_.holder_checks().QueryHolder(*stream->holder, pb::Revocation::WRITES, inode_id,
                                                  table_.runtime_.GetDeadline(kCommitCheckTimeout));
  if (is_answered) committed_inode_id_ = inode_id;
}

Status RevocationSet::CheckStreamsUnblocked(Transaction& transaction, InodeId inode_id) {
  GrantKey key = MakeStreamKey(inode_id);
  // Two requests that both block the key would wait for each other.
  if (HasBlocked(key) || FindBlockedResource(key) == nullptr) return {};
  return transaction.RetryAfter(WaitUntilUnblocked(std::move(key)));
}

bool RevocationSet::IsConflicting(const HeldGrant& grant) const {
  if (grant.holder->instance_id != requester_id_) return true;
  return !IsWriteCapability(grant.capability) &&
         std::ranges::count(exempt_inodes_, ToInteger(grant.key->inode_id)) == 0;
}

bool RevocationSet::HasBlocked(const GrantKey& key) const {
  return std::ranges::count(blocked_keys_, key) > 0;
}

CapabilityTable::Resource* RevocationSet::FindBlockedResource(const GrantKey& key) const {
  CapabilityTable::Resource* const resource = table_.resources_.Find(key);
  return resource == nullptr || resource->block_count == 0 ? nullptr : resource;
}

bool RevocationSet::RevokeCacheGrants(GrantKey key) {
  if (table_.reconnect_window().MayBeHeld(key)) inherited_conflict_ = key;
  return RevokeConflicts(std::move(key));
}

bool RevocationSet::RevokeConflicts(GrantKey key) {
  CapabilityTable::Resource* const resource = table_.resources_.Find(key);
  if (resource == nullptr) return false;
  bool has_conflict = false;
  for (auto& [instance_id, grant] : resource->holders) {
    if (!IsConflicting(grant)) continue;
    CapabilityTable::RevokeGrant(grant);
    has_conflict = true;
  }
  if (!has_conflict) return false;
  if (!HasBlocked(key)) {
    ++resource->block_count;
    blocked_keys_.push_back(key);
  }
  conflicting_keys_.push_back(std::move(key));
  return true;
}

Task<> RevocationSet::WaitForReleases(std::vector<GrantKey> keys) {
  const auto is_pending = [this](const auto& entry) {
    return entry.second.is_revoked && IsConflicting(entry.second);
  };
  for (const GrantKey& key : keys) {
    // This object's block keeps the resource in the table.
    CapabilityTable::Resource& resource = *table_.resources_.Find(key);
    while (std::ranges::any_of(resource.holders, is_pending)) co_await resource.changed.Wait();
  }
}

Task<> RevocationSet::WaitUntilUnblocked(GrantKey key) {
  while (CapabilityTable::Resource* resource = FindBlockedResource(key)) {
    co_await resource->changed.Wait();
  }
}

}  // namespace epochfs
