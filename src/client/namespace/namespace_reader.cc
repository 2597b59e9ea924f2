#include "client/namespace/namespace_reader.h"

#include <unistd.h>

#include "client/requests.h"
#include "protocol/limits.h"
#include "protocol/listing_block.h"
#include "protocol/permissions.h"

namespace epochfs {
namespace {

// Returns until when the times of `directory` satisfy Freshness::kRecentDirectoryTimes.
TimePoint GetTimesExpiry(const CachedInode& directory, TimePoint now) {
  if (directory.complete_grant) return now + kDirectoryCacheTimeout;
  if (directory.attributes_time < directory.last_seen_change_time) return now;
  return directory.attributes_time + kDirectoryCacheTimeout;
}

}  // namespace

Task<Result<pb::Attributes>> NamespaceReader::Lookup(const Credentials& caller, InodeId parent,
                                                     std::string_view name, Freshness freshness) {
  CO_RETURN_IF_ERROR(ValidateName(name));
  const InodeReference directory = cache_.GetInode(parent);
  CO_ASSIGN_OR_RETURN(std::optional<InodeId> inode_id,
                      co_await LookupInCache(caller, *directory, name));
  InodeId removed_inode_id{};
  while (true) {
    if (!inode_id) {
      auto request = MakeEntryRequest<pb::LookupRequest>(caller, parent, name);
      CO_ASSIGN_OR_RETURN(const auto reply, co_await sessions_.GetSession(parent).Query(
                                                metadata_methods::kLookup, request));
      const pb::DirectoryEntry& entry = reply.message.entry();
      cache_.ApplyEntry(*directory, name, entry, reply.stamp);
      cache_.ApplyDirectoryVersion(*directory, name, reply.message, context_.runtime.GetTime());
      if (entry.has_state()) {
        const InodeReference inode = cache_.ApplyState(entry.state(), reply.stamp);
        pb::Attributes attributes = co_await WaitUntilUsable(*inode);
        if (!inode->is_directory())
          co_await PrefetchSiblings(caller, *directory, reply.message.listable_entry_count());
        co_return attributes;
      }
      inode_id = InodeId{entry.inode()};
    }
    if (*inode_id == InodeId{})
      co_return MakeError(ErrorCode::kNotFound, "name={:?} does not exist", name);
    if (*inode_id == removed_inode_id) {
      co_return MakeError(ErrorCode::kIo, "name={:?} refers to the missing inode={}", name,
                          *inode_id);
    }
    auto attributes = co_await GetAttributes(*inode_id, freshness);
    if (attributes ? attributes->link_count() > 0 : attributes.error().code != ErrorCode::kStale)
      co_return attributes;
    // The name was removed or replaced between the two steps.
    removed_inode_id = *inode_id;
    inode_id.reset();
  }
}

// Lists the directory once its lookups have cost as much as a listing, so at worst it doubles them.
Task<> NamespaceReader::PrefetchSiblings(const Credentials& caller, CachedInode& directory,
                                         uint32_t listable_entry_count) {
  constexpr uint32_t kEntryCountPerLookupCost = 16;
  constexpr uint32_t kMinMissCount = 3;
  if (listable_entry_count <= kMinMissCount ||
      ++directory.file_miss_count < kMinMissCount + listable_entry_count / kEntryCountPerLookupCost)
    co_return;
  directory.file_miss_count = 0;
  std::ignore =
      co_await ReadDirectory(caller, directory.id, /*cookie=*/0, /*should_prefetch=*/true);
}

Task<Result<std::optional<InodeId>>> NamespaceReader::LookupInCache(const Credentials& caller,
                                                                    CachedInode& directory,
                                                                    std::string_view name) {
  const std::optional<InodeId> inode_id = cache_.TryUseEntry(directory, name);
  if (inode_id && caller.uid() != 0) {
    const auto attributes = co_await GetAttributes(directory.id, Freshness::kDirectoryPermissions);
    if (!attributes) co_return std::nullopt;
    CO_RETURN_IF_ERROR(CheckAccess(caller, *attributes, X_OK));
  }
  co_return inode_id;
}

Task<Result<pb::Attributes>> NamespaceReader::GetAttributes(InodeId inode_id, Freshness freshness) {
  const InodeReference inode = cache_.GetInode(inode_id);
  if (!TryUseCache(*inode, freshness)) CO_RETURN_IF_ERROR(co_await FetchInode(*inode, {}));
  co_return inode->GetVisibleAttributes();
}

Task<Result<DirectoryPage>> NamespaceReader::ReadDirectory(const Credentials& caller,
                                                           InodeId directory, uint64_t cookie,
                                                           bool should_prefetch) {
  auto request = MakeInodeRequest<pb::ReadDirectoryRequest>(caller, directory);
  request.set_cookie(cookie);
  request.set_should_include_states(should_prefetch);
  CO_ASSIGN_OR_RETURN(auto reply, co_await sessions_.GetSession(directory).Query(
                                      metadata_methods::kReadDirectory, request));
  cache_.ApplyListing(reply.message, reply.stamp);

  DirectoryPage page{.parent = InodeId{reply.message.directory().attributes().parent()},
                     .is_end = reply.message.is_end()};
  size_t max_entry_count = reply.message.entries_size();
  for (const pb::ListingBlock& block : reply.message.blocks()) {
    max_entry_count += GetMaxEntryCount(block);
  }
  page.entries.reserve(max_entry_count);
  for (pb::DirectoryEntry& entry : *reply.message.mutable_entries()) {
    page.entries.push_back({.name = std::move(*entry.mutable_name()),
                            .inode = InodeId{entry.inode()},
                            .file_type = entry.file_type(),
                            .cookie = entry.cookie()});
  }
  for (const pb::ListingBlock& block : reply.message.blocks()) {
    CO_RETURN_IF_ERROR(VisitListingBlock(block, [&](const EntryView& entry) {
      if (entry.cookie <= cookie) return;
      page.entries.emplace_back(std::string(entry.name), entry.inode_id, entry.file_type,
                                entry.cookie);
    }));
  }
  co_return page;
}

Task<Result<std::string>> NamespaceReader::ReadSymlink(InodeId inode_id) {
  const InodeReference inode = cache_.GetInode(inode_id);
  if (inode->symlink_target.empty()) CO_RETURN_IF_ERROR(co_await FetchInode(*inode, {}));
  if (!S_ISLNK(inode->attributes.mode())) {
    co_return MakeError(ErrorCode::kInvalidArgument, "inode={} is not a symbolic link", inode_id);
  }
  co_return inode->symlink_target;
}

Task<Result<pb::GetXattrResponse>> NamespaceReader::GetXattr(const Credentials& caller,
                                                             InodeId inode_id,
                                                             std::string_view name) {
  const InodeReference inode = cache_.GetInode(inode_id);
  if (TryUseCache(*inode, Freshness::kDirectoryPermissions) &&
      inode->attributes.xattr_count() == 0 && CheckAccess(caller, inode->attributes, R_OK)) {
    if (name.empty()) co_return pb::GetXattrResponse();
    co_return MakeError(ErrorCode::kNoAttribute, "inode={} has no attribute {:?}", inode_id, name);
  }
  auto request = MakeInodeRequest<pb::GetXattrRequest>(caller, inode_id);
  request.set_name(std::string(name));
  CO_ASSIGN_OR_RETURN(auto reply, co_await sessions_.GetSession(inode_id).Query(
                                      metadata_methods::kGetXattr, request));
  co_return std::move(reply.message);
}

bool NamespaceReader::HasEntryGrants(InodeId parent, std::string_view name,
                                     const pb::Attributes& attributes) {
  if (!HasAttributesGrant(attributes)) return false;
  const InodeReference directory = cache_.GetInode(parent);
  // CAPABILITY_COMPLETE is not enough, because its release does not name the entry.
  return cache_.TryUseEntry(*directory, name) == InodeId{attributes.inode()} &&
         directory->entries.find(name)->second.lookup_grant;
}

Duration NamespaceReader::LeaseAttributes(const pb::Attributes& attributes) {
  if (!HasAttributesGrant(attributes)) return 0s;
  const InodeReference inode = cache_.GetInode(InodeId{attributes.inode()});
  const TimePoint now = context_.runtime.GetTime();
  const TimePoint deadline =
      std::min(GetTimesExpiry(*inode, now), sessions_.GetSession(inode->id).lease_expiry());
  if (deadline <= now) return 0s;
  inode->leased_version = attributes.version();
  return deadline - now;
}

bool NamespaceReader::HasAttributesGrant(const pb::Attributes& attributes) {
  const InodeReference inode = cache_.GetInode(InodeId{attributes.inode()});
  return inode->attributes.version() == attributes.version() &&
         cache_.TryUseGrant(*inode, inode->attributes_grant);
}

bool NamespaceReader::TryUseCache(CachedInode& inode, Freshness freshness) {
  if (!inode.is_directory())
    return inode.IsSettled() && cache_.TryUseGrant(inode, inode.attributes_grant);
  if (freshness == Freshness::kExact)
    return inode.locked_names.empty() && cache_.TryUseGrant(inode, inode.complete_grant);
  const TimePoint now = context_.runtime.GetTime();
  const bool are_times_acceptable =
      freshness == Freshness::kDirectoryPermissions || now < GetTimesExpiry(inode, now);
  return are_times_acceptable && cache_.TryUseGrant(inode, inode.attributes_grant);
}

Task<Result<pb::InodeResponse>> NamespaceReader::FetchInode(CachedInode& inode,
                                                            pb::GetInodeRequest request) {
  request.set_inode(ToInteger(inode.id));
  CO_ASSIGN_OR_RETURN(auto reply, co_await sessions_.GetSession(inode.id).Query(
                                      metadata_methods::kGetInode, request));
  cache_.ApplyState(reply.message.state(), reply.stamp);
  co_await WaitUntilUsable(inode);
  co_return std::move(reply.message);
}

Task<pb::Attributes> NamespaceReader::WaitUntilUsable(CachedInode& inode) {
  co_await context_.gate.PassBarrier(
      inode.id, inode.barrier_epoch,
      inode.was_granted ? AuditEventType::kGrantUsed : AuditEventType::kStateUsed);
  while (!inode.IsSettled()) co_await inode.changed.Wait();
  co_return inode.GetVisibleAttributes();
}

}  // namespace epochfs
