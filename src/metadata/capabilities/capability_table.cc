#include "metadata/capabilities/capability_table.h"

#include <sys/stat.h>

#include "base/metrics.h"
#include "metadata/capabilities/grant_log.h"

namespace epochfs {
namespace {

constexpr size_t kBytesPerGrant = 250;
constexpr size_t kMaxShardGrantLimit = 1'000'000;
constexpr size_t kMinHolderGrantLimit = 256;
constexpr size_t kMaxHolderGrantLimit = 65'536;
constexpr size_t kMinClientCountForTimes = 64;
// A revocation and a new grant cost a client as many calls as polling for this long.
constexpr Duration kMinUnchangedDurationForTimes = 1s;
// A requested grant saves only the client's CPU time, and delays the directory's next change.
constexpr Duration kMinUnchangedDurationForRequestedTimes = 5s;

const Counter kIssuedCount("epochfs_metadata_grants_issued_total", "Capability grants issued.");
const Counter kRevocationCount("epochfs_metadata_revocations_total", "Grants revoked or recalled.");
const Gauge kHeldCount("epochfs_metadata_grants", "Grants that clients hold.");

}  // namespace

CapabilityTable::CapabilityTable(Runtime& runtime, const ClusterMap& map, Epoch takeover_epoch,
                                 uint64_t budget_bytes)
    : runtime_(runtime), map_(map), takeover_epoch_(takeover_epoch), contention_(runtime) {
  SetBudget(budget_bytes);
}

CapabilityTable::~CapabilityTable() {
  for (const auto& [key, resource] : resources_.entries())
    kHeldCount.Add(-std::ssize(resource.holders));
}

bool CapabilityTable::GrantOnInode(Transaction& transaction, GrantHolder& holder,
                                   pb::Capability capability, Epoch file_barrier_epoch,
                                   pb::InodeState& state) {
  return TryGrant(transaction, holder, {capability, InodeId{state.attributes().inode()}},
                  file_barrier_epoch, [&] { return state.add_grants(); });
}

void CapabilityTable::GrantLookup(Transaction& transaction, GrantHolder& holder,
                                  InodeId directory_id, std::string_view name,
                                  pb::DirectoryEntry& entry) {
  if (is_lookup_excluded_ && is_lookup_excluded_(directory_id, name)) return;
  if (!S_ISDIR(entry.file_type()) &&
      FindGrant(holder.instance_id, {pb::CAPABILITY_COMPLETE, directory_id}) != nullptr) {
    return;
  }
  TryGrant(transaction, holder, {pb::CAPABILITY_LOOKUP, directory_id, std::string(name)}, Epoch{},
           [&] { return entry.mutable_grant(); });
}

std::vector<std::string> CapabilityTable::ListGrantedNames(InodeId directory_id) {
  std::vector<std::string> names;
  for (const auto& [key, resource] : resources_.entries()) {
    if (key.inode_id == directory_id && key.capability == pb::CAPABILITY_LOOKUP)
      names.push_back(key.name);
  }
  std::ranges::sort(names);  // The order of the table differs between runs of one seed.
  return names;
}

bool CapabilityTable::GrantComplete(Transaction& transaction, GrantHolder& holder,
                                    pb::InodeState& state) {
  return !contention_.IsContended(InodeId{state.attributes().inode()}) &&
         GrantOnInode(transaction, holder, pb::CAPABILITY_COMPLETE, Epoch{}, state);
}

void CapabilityTable::GrantTimes(Transaction& transaction, GrantHolder& holder,
                                 pb::InodeState& state) {
  const pb::Attributes& attributes = state.attributes();
  const Holders* clients = FindHolders({pb::CAPABILITY_PERMISSIONS, InodeId{attributes.inode()}});
  if (clients != nullptr && clients->size() >= kMinClientCountForTimes &&
      Duration(runtime_.GetWallTimeNs() - attributes.ctime_ns()) >= kMinUnchangedDurationForTimes) {
    GrantOnInode(transaction, holder, pb::CAPABILITY_TIMES, Epoch{}, state);
  }
}

void CapabilityTable::GrantRequestedTimes(Transaction& transaction, GrantHolder& holder,
                                          pb::InodeState& state) {
  const Duration unchanged_duration(runtime_.GetWallTimeNs() - state.attributes().ctime_ns());
  if (S_ISDIR(state.attributes().mode()) &&
      unchanged_duration >= kMinUnchangedDurationForRequestedTimes &&
      std::ranges::count(state.grants(), pb::CAPABILITY_TIMES, &pb::Grant::capability) == 0) {
    GrantOnInode(transaction, holder, pb::CAPABILITY_TIMES, Epoch{}, state);
  }
}

void CapabilityTable::EndLookup(Transaction& transaction, GrantHolder& holder, InodeId directory_id,
                                std::string_view name) {
  GrantKey key{pb::CAPABILITY_LOOKUP, directory_id, std::string(name)};
  if (FindGrant(holder.instance_id, key) == nullptr) return;
  transaction.OnCommit([this, instance_id = holder.instance_id, key = std::move(key)] {
    RemoveGrant(instance_id, key);
  });
}

bool CapabilityTable::TryGrant(Transaction& transaction, GrantHolder& holder, GrantKey key,
                               Epoch file_barrier_epoch,
                               absl::FunctionRef<pb::Grant*()> add_to_response) {
  if (IsCacheCapability(key.capability) && !IsGrantable(holder, key)) return false;
  if (holder.is_mount && holder.confirms_writer && grant_log_ != nullptr &&
      (key.capability == pb::CAPABILITY_READ || key.capability == pb::CAPABILITY_OPEN)) {
    const Holders* const holders = FindHolders(key);
    grant_log_->declared_ranges().CoverGrant(transaction, holder.instance_id, key.inode_id,
                                             holders != nullptr ? holders->size() : 0);
  }
  const uint64_t sequence = ++holder.last_sequence;
  const Epoch barrier_epoch = GetBarrierEpoch(file_barrier_epoch);
  pb::Grant& grant = *add_to_response();
  grant.set_capability(key.capability);
  grant.set_sequence(sequence);
  grant.set_barrier_epoch(ToInteger(barrier_epoch));
  transaction.OnCommit([this, &holder, key = std::move(key), sequence, barrier_epoch]() mutable {
    const pb::Capability capability = key.capability;
    ReportGrant(holder, key.inode_id, barrier_epoch);
    AddGrant(holder, std::move(key), capability, sequence);
  });
  return true;
}

bool CapabilityTable::IsGrantable(const GrantHolder& holder, const GrantKey& key) const {
  if (holder.cache_grant_count >= 2 * holder_grant_limit_) return false;
  const Resource* const resource = resources_.Find(key);
  if (resource == nullptr) return true;
  const auto held = resource->holders.find(holder.instance_id);
  return resource->block_count == 0 &&
         (held == resource->holders.end() || !held->second.is_revoked);
}

void CapabilityTable::ReportGrant(const GrantHolder& holder, InodeId inode_id,
                                  Epoch barrier_epoch) {
  kIssuedCount.Increment();
  runtime_.RecordAuditEvent({.type = AuditEventType::kGrantIssued,
                             .epoch = map_.epoch(),
                             .instance_id = holder.instance_id,
                             .object_id = ToInteger(inode_id),
                             .barrier_epoch = barrier_epoch});
}

void CapabilityTable::ReportRelease(const GrantHolder& holder, InodeId inode_id,
                                    Epoch last_seen_epoch) {
  runtime_.RecordAuditEvent({.type = AuditEventType::kGrantReleased,
                             .epoch = last_seen_epoch,
                             .instance_id = holder.instance_id,
                             .object_id = ToInteger(inode_id)});
}

void CapabilityTable::AddGrant(GrantHolder& holder, GrantKey key, pb::Capability capability,
                               uint64_t sequence) {
  auto& [stored_key, resource] = resources_.FindOrInsert(std::move(key));
  const auto [position, is_new] = resource.holders.try_emplace(holder.instance_id);
  HeldGrant& grant = position->second;
  grant.holder = &holder;
  grant.key = &stored_key;
  grant.capability = capability;
  grant.sequence = std::max(grant.sequence, sequence);
  grant.unlink();
  if (IsCacheCapability(capability)) {
    holder.cache_grants.push_back(grant);
    if (is_new) ++holder.cache_grant_count;
  } else {
    holder.open_and_write_grants.push_back(grant);
  }
  if (!is_new) return;
  kHeldCount.Add(1);
  const bool is_logged =
      IsCacheCapability(capability) || (capability == pb::CAPABILITY_OPEN && holder.is_mount);
  if (is_logged && holder.confirms_writer && grant_log_ != nullptr) grant_log_->AddGrant(grant);
}

void CapabilityTable::RemoveGrant(InstanceId instance_id, const GrantKey& key,
                                  uint64_t max_sequence) {
  Resource* const found = resources_.Find(key);
  if (found == nullptr) return;
  Resource& resource = *found;
  const auto held = resource.holders.find(instance_id);
  if (held == resource.holders.end() || held->second.sequence > max_sequence) return;

  // `key` may be the resource's own.
  const pb::Capability capability = key.capability;
  const InodeId inode_id = key.inode_id;
  if (IsCacheCapability(capability)) --held->second.holder->cache_grant_count;
  if (grant_log_ != nullptr) grant_log_->RemoveGrant(held->second);
  resource.holders.erase(held);
  kHeldCount.Add(-1);
  resource.changed.NotifyAll();
  if (!resource.holders.empty()) return;
  if (resource.block_count == 0) resources_.Erase(key);
  if (use_observer_) use_observer_(inode_id);
}

void CapabilityTable::ApplyRelease(GrantHolder& holder, const pb::Release& release) {
  if (IsWriteCapability(release.capability())) return;
  const InodeId inode_id{release.inode()};
  const GrantKey key{release.capability(), inode_id, release.name()};
  ReportRelease(holder, inode_id, Epoch{release.last_seen_epoch()});
  if (key.capability == pb::CAPABILITY_READ && release.is_open() &&
      FindGrant(holder.instance_id, key) != nullptr) {
    AddGrant(holder, {pb::CAPABILITY_OPEN, inode_id}, pb::CAPABILITY_OPEN, release.sequence());
  }
  RemoveGrant(holder.instance_id, key, release.sequence());
  // What remains may be a grant whose response was lost.
  if (key.capability == pb::CAPABILITY_READ && use_observer_) use_observer_(inode_id);
}

void CapabilityTable::RevokeGrant(HeldGrant& grant) {
  if (std::exchange(grant.is_revoked, true)) return;
  GrantHolder& holder = *grant.holder;
  grant.revocation_age = grant.delivery_duration = {};
  grant.unlink();
  holder.revoked_grants.push_back(grant);
  pb::Revocation& revocation = holder.revocations.emplace_back();
  revocation.set_capability(grant.capability);
  revocation.set_inode(ToInteger(grant.key->inode_id));
  if (!grant.key->name.empty()) revocation.set_name(grant.key->name);
  revocation.set_sequence(grant.sequence);
  grant.revocation_number = holder.confirmed_revocation_count + holder.revocations.size();
  holder.poll_wakeup.NotifyAll();
  kRevocationCount.Increment();
}

void CapabilityTable::RecallGrants(GrantHolder& holder) {
  for (HeldGrant* stream : holder.ListWriteGrants()) {
    if (stream->capability == pb::CAPABILITY_SHARED_WRITE &&
        !contention_.IsContended(stream->key->inode_id)) {
      RevokeGrant(*stream);
    }
  }
  if (holder.cache_grant_count <= holder_grant_limit_) return;
  runtime_.ReachTracePoint("capability.recalled");
  // cache_grants.size() would traverse the longer list.
  size_t count = holder.cache_grant_count;
  for (const HeldGrant& grant : holder.revoked_grants)
    count -= IsCacheCapability(grant.capability) ? 1 : 0;
  for (; count > holder_grant_limit_; --count) {
    RevokeGrant(holder.cache_grants.front());
  }
}

void CapabilityTable::ResetHolder(GrantHolder& holder) {
  holder.last_sequence = 1;
  std::erase_if(holder.revocations, [](const pb::Revocation& revocation) {
    return revocation.check() == pb::Revocation::NONE;  // A request may wait for a check.
  });
  holder.confirmed_revocation_count = 0;
  holder.poll_wakeup.NotifyAll();
  GrantList grants;
  for (GrantList* list :
       {&holder.cache_grants, &holder.open_and_write_grants, &holder.revoked_grants}) {
    grants.splice(grants.end(), *list);
  }
  while (!grants.empty()) {
    HeldGrant& grant = grants.front();
    grants.pop_front();
    if (!IsWriteCapability(grant.capability)) {
      RemoveGrant(holder.instance_id, *grant.key);
    } else if (std::exchange(grant.is_revoked, false)) {
      RevokeGrant(grant);
    } else {
      holder.open_and_write_grants.push_back(grant);
    }
  }
}

void CapabilityTable::SetBudget(uint64_t budget_bytes) {
  shard_grant_limit_ = std::min(budget_bytes / kBytesPerGrant, kMaxShardGrantLimit);
  SetHolderCount(holder_count_);
}

void CapabilityTable::SetHolderCount(size_t holder_count) {
  holder_count_ = holder_count;
  holder_grant_limit_ = std::clamp(shard_grant_limit_ / (holder_count + 1), kMinHolderGrantLimit,
                                   kMaxHolderGrantLimit);
}

CapabilityTable::Holders* CapabilityTable::FindHolders(const GrantKey& key) {
  Resource* const resource = resources_.Find(key);
  return resource == nullptr || resource->holders.empty() ? nullptr : &resource->holders;
}

HeldGrant* CapabilityTable::FindGrant(InstanceId instance_id, const GrantKey& key) {
  Holders* holders = FindHolders(key);
  if (holders == nullptr) return nullptr;
  const auto position = holders->find(instance_id);
  return position == holders->end() ? nullptr : &position->second;
}

bool CapabilityTable::HasOtherWriter(InstanceId instance_id, InodeId inode_id) {
  const Holders* writers = FindHolders(MakeStreamKey(inode_id));
  return writers != nullptr && writers->size() > writers->count(instance_id);
}

std::vector<InstanceId> CapabilityTable::ListOtherMounts(InstanceId instance_id, InodeId inode_id) {
  std::vector<InstanceId> mount_ids;
  if (const Holders* holders = FindHolders({pb::CAPABILITY_OPEN, inode_id})) {
    for (const auto& [holder_id, grant] : *holders) {
      if (holder_id != instance_id && grant.holder->is_mount) mount_ids.push_back(holder_id);
    }
  }
  return mount_ids;
}

bool CapabilityTable::MayHaveUnknownMount(InstanceId instance_id, InodeId inode_id) {
  if (!MayHaveUnknownOpener(inode_id) || !reconnect_window_.MayBeOpenOnMount(inode_id))
    return false;
  // Such a stream survives a takeover, and never coexists with another mount's open file.
  const HeldGrant* const stream = FindGrant(instance_id, MakeStreamKey(inode_id));
  return stream == nullptr || stream->capability != pb::CAPABILITY_EXCLUSIVE_WRITE ||
         stream->is_page_stream;
}

bool CapabilityTable::HasKnownUse(InodeId inode_id) {
  const auto writer = unclosed_writers_.lower_bound({inode_id, InstanceId{}});
  if (writer != unclosed_writers_.end() && writer->first == inode_id) return true;
  return retained_inode_ids_.contains(inode_id) ||
         FindHolders({pb::CAPABILITY_READ, inode_id}) != nullptr ||
         FindHolders({pb::CAPABILITY_OPEN, inode_id}) != nullptr ||
         FindHolders(MakeStreamKey(inode_id)) != nullptr;
}

void CapabilityTable::AddUnclosedWriter(InodeId inode_id, InstanceId writer_id) {
  unclosed_writers_.emplace(inode_id, writer_id);
}

void CapabilityTable::RemoveUnclosedWriter(InodeId inode_id, InstanceId writer_id) {
  if (unclosed_writers_.erase({inode_id, writer_id}) > 0 && use_observer_) use_observer_(inode_id);
}

void CapabilityTable::RetainOpenFiles(GrantHolder& holder) {
  for (const GrantList* list :
       {&holder.cache_grants, &holder.open_and_write_grants, &holder.revoked_grants}) {
    for (const HeldGrant& grant : *list) {
      if (grant.capability != pb::CAPABILITY_READ && grant.capability != pb::CAPABILITY_OPEN)
        continue;
      holder.retained_inode_ids.push_back(grant.key->inode_id);
      retained_inode_ids_.insert(grant.key->inode_id);
    }
  }
}

void CapabilityTable::ReleaseOpenFiles(GrantHolder& holder) {
  for (const InodeId inode_id : std::exchange(holder.retained_inode_ids, {})) {
    retained_inode_ids_.erase(retained_inode_ids_.find(inode_id));
    if (use_observer_) use_observer_(inode_id);
  }
}

void CapabilityTable::SetOpenFilesUnknown(GrantHolder& holder, bool are_unknown) {
  if (std::exchange(holder.has_unknown_open_files, are_unknown) == are_unknown) return;
  if (are_unknown) {
    ++unknown_opener_count_;
    first_tracked_inode_id_.reset();
  } else if (--unknown_opener_count_ == 0) {
    open_files_known_.NotifyAll();
  }
}

void CapabilityTable::RecordNewFile(const GrantHolder& creator, InodeId inode_id) {
  if (grant_log_ != nullptr) grant_log_->declared_ranges().RecordNewFile(inode_id);
  if (creator.has_unknown_open_files) {
    first_tracked_inode_id_.reset();
  } else if (!first_tracked_inode_id_) {
    first_tracked_inode_id_ = inode_id;
  }
}

bool CapabilityTable::MayHaveUnknownOpener(InodeId inode_id) const {
  return has_unknown_open_files() &&
         (!first_tracked_inode_id_ || inode_id < *first_tracked_inode_id_);
}

Task<> CapabilityTable::WaitUntilOpenFilesAreKnown() {
  while (has_unknown_open_files()) co_await open_files_known_.Wait();
}

void CapabilityTable::RemoveBlock(const GrantKey& key) {
  Resource& resource = *resources_.Find(key);
  if (--resource.block_count > 0) return;
  resource.changed.NotifyAll();
  if (resource.holders.empty()) resources_.Erase(key);
}

}  // namespace epochfs
