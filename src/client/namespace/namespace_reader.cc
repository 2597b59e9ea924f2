#include "client/namespace/namespace_reader.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include "client/namespace/directory_lister.h"
#include "client/requests.h"
#include "protocol/acl.h"
#include "protocol/limits.h"
#include "protocol/partition_passes.h"
#include "protocol/permissions.h"
#include "protocol/split_directory_methods.h"

namespace epochfs {
namespace {

// That many misses cost a mount 10 to 50 times as much CPU time as the request that they cause.
constexpr uint32_t kTimesMissCountPerRequest = 256;

// Returns the user to charge for a call on `inode`.
uint32_t RecordUser(CachedInode& inode, uint32_t uid) {
  if (uid != kUnattributedUid) inode.last_uid = uid;
  return inode.last_uid;
}

std::unexpected<Error> MakeMissingNameError(std::string_view name) {
  return MakeError(ErrorCode::kNotFound, "name={:?} does not exist", name);
}

// If so, the attributes are the sum over the partitions of a split directory.
bool NeedsAllPartitions(const CachedInode& inode, Freshness freshness) {
  return inode.attributes.split_count() > 0 && freshness != Freshness::kDirectoryPermissions;
}

// After this many passes over the partitions, removals of subdirectories must be delayed.
constexpr int kUndelayedPassCount = 2;

// Below feature level 2, the client delays them. That doubles until it spans three passes.
uint32_t GetRemovalDelayMs(int pass_index) {
  return pass_index < kUndelayedPassCount ? 0 : 1U << std::min(pass_index - 1, 12);
}

pb::Attributes SumPartitions(std::span<const InodeReference> partitions) {
  pb::Attributes sum = partitions.front()->attributes;
  for (const InodeReference& partition : partitions.subspan(1))
    AddPartitionAttributes(partition->attributes, sum);
  return sum;
}

}  // namespace

std::optional<Result<pb::GetXattrResponse>> FindXattrInAttributes(const Credentials& caller,
                                                                  const pb::Attributes& attributes,
                                                                  std::string_view name) {
  pb::GetXattrResponse response;
  if (IsAclName(name)) {
    ASSIGN_OR_RETURN(*response.mutable_value(), GetAcl(attributes, name));
    return response;
  }
  if (attributes.xattr_count() > 0 || !CheckAccess(caller, attributes, R_OK)) return std::nullopt;
  ListAclNames(attributes, response);
  if (name.empty()) return response;
  return MakeError(ErrorCode::kNoAttribute, "inode={} has no attribute {:?}", attributes.inode(),
                   name);
}

Task<Result<pb::Attributes>> NamespaceReader::Lookup(const Credentials& caller, InodeId parent,
                                                     std::string_view name, Freshness freshness) {
  CO_RETURN_IF_ERROR(ValidateName(name));
  InodeReference directory = cache_.GetPartition(parent, name);
  CO_ASSIGN_OR_RETURN(std::optional<InodeId> inode_id,
                      co_await LookupInCache(caller, *directory, name));
  InodeId removed_inode_id{};
  while (true) {
    if (!inode_id) {
      const auto result = co_await LookupAtShard(caller, *directory, name);
      if (HasErrorCode(result, ErrorCode::kMoved)) {
        co_await RefreshSplits(*directory, name, caller.uid());
        directory = cache_.GetPartition(parent, name);
        continue;
      }
      if (!result) co_return std::unexpected(result.error());
      const Reply<pb::EntryResponse>& reply = *result;
      const pb::DirectoryEntry& entry = reply.message.entry();
      cache_.ApplyEntry(*directory, name, entry, reply.stamp);
      if (entry.has_state()) {
        const InodeReference inode = cache_.ApplyState(entry.state(), reply.stamp);
        inode->last_uid = caller.uid();
        pb::Attributes attributes = co_await WaitUntilUsable(*inode);
        if (attributes.split_count() > 0) {
          auto gathered = co_await GatherAttributes(*inode, freshness, caller.uid());
          if (HasErrorCode(gathered, ErrorCode::kStale) &&
              std::exchange(removed_inode_id, inode->id) != inode->id)
            continue;
          co_return gathered;
        }
        if (!inode->is_directory())
          co_await PrefetchSiblings(caller, *directory, reply.message.listable_entry_count());
        co_return attributes;
      }
      inode_id = InodeId{entry.inode()};
    }
    if (*inode_id == InodeId{}) co_return MakeMissingNameError(name);
    if (*inode_id == removed_inode_id) {
      co_return MakeError(ErrorCode::kIo, "name={:?} refers to the missing inode={}", name,
                          *inode_id);
    }
    auto attributes = co_await GetAttributes(*inode_id, freshness, caller.uid());
    if (attributes ? attributes->link_count() > 0 : attributes.error().code != ErrorCode::kStale)
      co_return attributes;
    // The name was removed or replaced between the two steps.
    removed_inode_id = *inode_id;
    inode_id.reset();
  }
}

Result<InodeReference> NamespaceReader::FindCachedEntry(const Credentials& caller, InodeId parent,
                                                        std::string_view name,
                                                        Freshness freshness) {
  RETURN_IF_ERROR(ValidateName(name));
  const InodeReference directory = cache_.GetPartition(parent, name);
  const std::optional<InodeId> inode_id = cache_.TryUseEntry(*directory, name);
  if (!inode_id) return nullptr;
  if (caller.uid() != 0) {
    if (!FindCachedInode(directory->id, Freshness::kDirectoryPermissions, caller.uid()))
      return nullptr;
    RETURN_IF_ERROR(CheckAccess(caller, directory->attributes, X_OK));
  }
  if (*inode_id == InodeId{}) return MakeMissingNameError(name);
  InodeReference inode = FindCachedInode(*inode_id, freshness, caller.uid());
  return inode && inode->attributes.link_count() > 0 ? inode : nullptr;
}

InodeReference NamespaceReader::FindCachedInode(InodeId inode_id, Freshness freshness,
                                                uint32_t uid) {
  InodeReference inode = cache_.GetInode(inode_id);
  RecordUser(*inode, uid);
  if (NeedsAllPartitions(*inode, freshness) || !TryUseCache(*inode, freshness)) return nullptr;
  return inode;
}

Task<Result<Reply<pb::EntryResponse>>> NamespaceReader::LookupAtShard(const Credentials& caller,
                                                                      CachedInode& directory,
                                                                      std::string_view name) {
  const bool is_first = !directory.pending_lookups.contains(name);
  if (is_first) directory.pending_lookups.emplace(name, std::make_shared<Condition>());
  const absl::Cleanup notify_waiters = [&] {
    if (is_first) directory.pending_lookups.extract(name).mapped()->NotifyAll();
  };
  auto request = MakeEntryRequest<pb::LookupRequest>(caller, directory.id, name);
  co_return co_await sessions_.GetSession(directory.id).Query(metadata_methods::kLookup, request);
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
  std::optional<InodeId> inode_id = cache_.TryUseEntry(directory, name);
  if (!inode_id) {
    // The reply to an earlier call may be outdated, so only the grant that it brings is shared.
    if (const auto pending = directory.pending_lookups.find(name);
        pending != directory.pending_lookups.end()) {
      const std::shared_ptr<Condition> finished = pending->second;
      co_await finished->Wait();
    }
    if (directory.complete_grant || directory.entries.contains(name)) {
      co_await sessions_.GetSession(directory.id).UseCacheAfterRenewal([&] {
        inode_id = cache_.TryUseEntry(directory, name);
        return inode_id.has_value();
      });
    }
  }
  if (inode_id && caller.uid() != 0) {
    const auto attributes =
        co_await GetAttributes(directory.id, Freshness::kDirectoryPermissions, caller.uid());
    if (!attributes) co_return std::nullopt;
    CO_RETURN_IF_ERROR(CheckAccess(caller, *attributes, X_OK));
  }
  co_return inode_id;
}

Task<Result<pb::Attributes>> NamespaceReader::GetAttributes(InodeId inode_id, Freshness freshness,
                                                            uint32_t uid) {
  const InodeReference inode = cache_.GetInode(inode_id);
  uid = RecordUser(*inode, uid);
  if (!NeedsAllPartitions(*inode, freshness) && !TryUseCache(*inode, freshness))
    CO_RETURN_IF_ERROR(co_await RefreshInode(*inode, freshness, uid));
  if (inode->attributes.split_count() > 0)
    co_return co_await GatherAttributes(*inode, freshness, uid);
  co_return inode->GetVisibleAttributes();
}

Task<Status> NamespaceReader::RefreshInode(CachedInode& inode, Freshness freshness, uint32_t uid) {
  if (co_await TryUseCacheAfterRenewal(inode, freshness)) co_return {};
  auto request = MakeUserRequest<pb::GetInodeRequest>(uid);
  if (freshness == Freshness::kWithMappedStores) request.set_extents_offset(kMaxFileSize);
  CO_RETURN_IF_ERROR(co_await FetchInode(inode, std::move(request)));
  co_return {};
}

Task<Result<std::vector<InodeReference>>> NamespaceReader::RefreshPartitions(CachedInode& directory,
                                                                             Freshness freshness,
                                                                             int pass_index,
                                                                             uint32_t uid) {
  auto request = MakeUserRequest<pb::GetInodeRequest>(uid);
  request.set_removal_delay_ms(GetRemovalDelayMs(pass_index));
  std::vector<InodeReference> partitions;
  const auto refresh_partition =
      [&](const pb::DirectorySplit& split) -> Task<Result<DirectorySplits>> {
    CachedInode& partition = *partitions.emplace_back(cache_.GetInode(InodeId{split.partition()}));
    bool is_cached = false;
    if (request.removal_delay_ms() == 0)
      is_cached = co_await TryUseCacheAfterRenewal(partition, freshness);
    const DirectorySplits& splits = cache_.splits().GetSplits(partition.id);
    if (std::cmp_greater_equal(splits.size(), partition.attributes.split_count()) && is_cached) {
      co_return splits;
    }
    CO_ASSIGN_OR_RETURN(const auto response, co_await FetchInode(partition, request));
    co_return response.state().splits();
  };
  std::vector<pb::DirectorySplit> splits = cache_.splits().ListAllSplits(directory.id);
  splits.insert(splits.begin(), MakeRootSplit(directory.id));
  CO_RETURN_IF_ERROR(co_await VisitPartitions(std::move(splits), refresh_partition));
  co_return partitions;
}

Task<Result<pb::Attributes>> NamespaceReader::GatherAttributes(CachedInode& directory,
                                                               Freshness freshness, uint32_t uid) {
  if (freshness == Freshness::kDirectoryPermissions) co_return directory.attributes;
  // The cached states are an earlier pass. A partition that has none began without subdirectories.
  const pb::Attributes cached_pass = SumPartitions(ListCachedPartitions(directory.id));
  std::vector<InodeReference> partitions;
  std::vector<pb::Attributes> passes;
  std::optional<pb::Attributes> result;
  for (int pass_index = 0; !result; ++pass_index) {
    if (pass_index == kUndelayedPassCount &&
        context_.map_follower.map().feature_level() >= FeatureLevel::kLevel2) {
      auto request = MakeUserRequest<pb::GatherAttributesRequest>(uid);
      request.set_inode(ToInteger(directory.id));
      CO_ASSIGN_OR_RETURN(
          const auto reply,
          co_await sessions_.GetSession(directory.id).Query(kGatherAttributes, request));
      result = reply.message.attributes();
      // The shard may have read a newer partition, whose clock must advance too.
      CO_ASSIGN_OR_RETURN(partitions,
                          co_await RefreshPartitions(directory, freshness, /*pass_index=*/0, uid));
      break;
    }
    CO_ASSIGN_OR_RETURN(partitions,
                        co_await RefreshPartitions(directory, freshness, pass_index, uid));
    passes.push_back(SumPartitions(partitions));
    if (HasSameSubdirectories(cached_pass, passes.back())) result = passes.back();
    if (const pb::Attributes* pass = FindAtomicPass(passes)) result = *pass;
  }
  const pb::Attributes& attributes = *result;
  // A later change in any partition must get a time above the one that the caller sees.
  TaskScope clock_calls;
  for (const InodeReference& partition : partitions) {
    ShardSession& session = sessions_.GetSession(partition->id);
    if (!session.HasClockReached(attributes.ctime_ns())) clock_calls.Spawn(session.AdvanceClock());
  }
  co_await clock_calls.Join();
  co_return attributes;
}

Task<Result<DirectoryPage>> NamespaceReader::ReadDirectory(const Credentials& caller,
                                                           InodeId directory, uint64_t cookie,
                                                           bool should_prefetch) {
  auto request = MakeInodeRequest<pb::ReadDirectoryRequest>(caller, directory);
  request.set_cookie(cookie);
  request.set_should_include_states(should_prefetch);
  return ReadDirectoryPage(sessions_, cache_, std::move(request));
}

Task<Result<std::string>> NamespaceReader::ReadSymlink(InodeId inode_id, uint32_t uid) {
  const InodeReference inode = cache_.GetInode(inode_id);
  uid = RecordUser(*inode, uid);
  if (inode->symlink_target.empty())
    CO_RETURN_IF_ERROR(co_await FetchInode(*inode, MakeUserRequest<pb::GetInodeRequest>(uid)));
  if (!S_ISLNK(inode->attributes.mode())) {
    co_return MakeError(ErrorCode::kInvalidArgument, "inode={} is not a symbolic link", inode_id);
  }
  co_return inode->symlink_target;
}

Task<Result<pb::GetXattrResponse>> NamespaceReader::GetXattr(const Credentials& caller,
                                                             InodeId inode_id,
                                                             std::string_view name) {
  if (IsAclName(name)) {
    CO_ASSIGN_OR_RETURN(
        const pb::Attributes attributes,
        co_await GetAttributes(inode_id, Freshness::kDirectoryPermissions, caller.uid()));
    co_return *FindXattrInAttributes(caller, attributes, name);
  }
  const InodeReference inode = cache_.GetInode(inode_id);
  if (co_await TryUseCacheAfterRenewal(*inode, Freshness::kDirectoryPermissions)) {
    if (auto response = FindXattrInAttributes(caller, inode->attributes, name))
      co_return *std::move(response);
  }
  auto request = MakeInodeRequest<pb::GetXattrRequest>(caller, inode_id);
  request.set_name(std::string(name));
  CO_ASSIGN_OR_RETURN(auto reply, co_await sessions_.GetSession(inode_id).Query(
                                      metadata_methods::kGetXattr, request));
  co_return std::move(reply.message);
}

absl::InlinedVector<InodeReference, 1> NamespaceReader::ListCachedPartitions(InodeId directory) {
  absl::InlinedVector<InodeReference, 1> partitions = {cache_.GetInode(directory)};
  for (const pb::DirectorySplit& split : cache_.splits().ListAllSplits(directory))
    partitions.push_back(cache_.GetInode(InodeId{split.partition()}));
  return partitions;
}

bool NamespaceReader::HasTimesGrants(InodeId directory) {
  return std::ranges::all_of(ListCachedPartitions(directory), [this](const auto& partition) {
    return TryUseCache(*partition, Freshness::kExact);
  });
}

bool NamespaceReader::RecordTimesMisses(InodeId directory, uint32_t miss_count) {
  const InodeReference inode = cache_.GetInode(directory);
  if (inode->times_miss_count >= kTimesMissCountPerRequest) return false;  // A request is running.
  inode->times_miss_count += miss_count;
  return inode->times_miss_count >= kTimesMissCountPerRequest;
}

Task<> NamespaceReader::RequestTimesGrants(InodeId directory) {
  const auto partitions = ListCachedPartitions(directory);
  auto request = MakeUserRequest<pb::GetInodeRequest>(partitions.front()->last_uid);
  request.set_should_grant_times(true);
  for (const InodeReference& partition : partitions) {
    if (TryUseCache(*partition, Freshness::kExact)) continue;
    // The grants of the other partitions would be useless without this one.
    if (!co_await FetchInode(*partition, request) || !TryUseCache(*partition, Freshness::kExact))
      break;
  }
  partitions.front()->times_miss_count = 0;
}

bool NamespaceReader::HasAttributesGrant(const pb::Attributes& attributes) {
  const InodeReference inode = cache_.GetInode(InodeId{attributes.inode()});
  return inode->attributes.version() == attributes.version() &&
         cache_.TryUseGrant(*inode, inode->attributes_grant);
}

std::optional<ExportedAttributes> NamespaceReader::ExportAttributes(InodeId inode_id) {
  const InodeReference inode = cache_.GetInode(inode_id);
  if (!inode->is_directory() && inode->reference_count > 1) return std::nullopt;
  return ExportInode(*inode);
}

std::optional<ExportedAttributes> NamespaceReader::ExportInode(CachedInode& inode) {
  if (!TryUseCache(inode, Freshness::kDirectoryPermissions)) return std::nullopt;
  inode.is_exported = true;
  return ExportedAttributes{
      .attributes = inode.GetVisibleAttributes(),
      .is_exact = !inode.is_directory() ||
                  (inode.attributes.split_count() == 0 && TryUseCache(inode, Freshness::kExact)),
      .lease = sessions_.GetSession(inode.id).GetExportLease()};
}

std::optional<ExportedEntry> NamespaceReader::ExportEntry(InodeId directory,
                                                          std::string_view name) {
  const InodeReference partition = cache_.GetPartition(directory, name);
  const std::optional<InodeId> inode_id = cache_.TryUseEntry(*partition, name);
  if (!inode_id) return std::nullopt;
  partition->is_exported = true;
  return ExportedEntry{*inode_id, sessions_.GetSession(partition->id).GetExportLease()};
}

std::optional<ExportedListing> NamespaceReader::ExportListing(InodeId directory_id,
                                                              size_t max_name_count) {
  const InodeReference directory = cache_.GetInode(directory_id);
  const size_t name_count = directory->entries.size() + directory->locked_names().size();
  if (name_count > max_name_count || directory->attributes.split_count() > 0 ||
      !cache_.splits().GetSplits(directory_id).empty() ||
      !cache_.TryUseGrant(*directory, directory->complete_grant)) {
    return std::nullopt;
  }
  directory->is_exported = true;
  ExportedListing listing{.lease = sessions_.GetSession(directory_id).GetExportLease()};
  listing.names.reserve(name_count);
  for (const auto& [name, entry] : directory->entries) listing.names.emplace_back(name);
  for (const std::string& name : directory->locked_names()) listing.names.emplace_back(name);
  return listing;
}

bool NamespaceReader::TryUseCache(CachedInode& inode, Freshness freshness) {
  if (!inode.is_directory())
    return inode.IsSettled() && cache_.TryUseGrant(inode, inode.attributes_grant);
  if (freshness == Freshness::kExact || freshness == Freshness::kWithMappedStores) {
    return inode.locked_names().empty() &&
           cache_.TryUseGrant(inode,
                              inode.complete_grant ? inode.complete_grant : inode.times_grant);
  }
  return cache_.TryUseGrant(inode, inode.attributes_grant);
}

Task<bool> NamespaceReader::TryUseCacheAfterRenewal(CachedInode& inode, Freshness freshness) {
  if (TryUseCache(inode, freshness)) co_return true;
  if (!inode.attributes_grant) co_return false;
  co_return co_await sessions_.GetSession(inode.id).UseCacheAfterRenewal(
      [&] { return TryUseCache(inode, freshness); });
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

// A split refuses many requests at once, at a shard that is overloaded, so they share their calls.
Task<> NamespaceReader::RefreshSplits(CachedInode& partition, std::string_view name, uint32_t uid) {
  const uint32_t refresh_count = partition.split_refresh_count;
  const Semaphore::Permit permit = co_await partition.refresh_mutex.Acquire();
  if (partition.split_refresh_count != refresh_count ||
      cache_.splits().FindPartition(partition.id, name) != partition.id) {
    co_return;
  }
  ++partition.split_refresh_count;
  std::ignore = co_await FetchInode(partition, MakeUserRequest<pb::GetInodeRequest>(uid));
}

Task<pb::Attributes> NamespaceReader::WaitUntilUsable(CachedInode& inode) {
  co_await context_.gate.PassBarrier(
      inode.id, inode.barrier_epoch,
      inode.was_granted ? AuditEventType::kGrantUsed : AuditEventType::kStateUsed);
  while (!inode.IsSettled()) co_await inode.changed.Wait();
  co_return inode.GetVisibleAttributes();
}

}  // namespace epochfs
