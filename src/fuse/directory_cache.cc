#include "fuse/directory_cache.h"

#include <algorithm>
#include <vector>

#include "base/metrics.h"
#include "fuse/caller.h"
#include "runtime/compute_on_worker.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kMinThreadPollInterval = 200us;
constexpr Duration kMaxThreadPollInterval = 10ms;
// The kernel applies a reply in microseconds, so a thread that has run this long is past that.
constexpr Duration kMaxApplyCpuTime = 20ms;

const Counter kExpiryCount("epochfs_mount_expired_leases_total",
                           "Cached directory entries that a notification ended early.");

// Returns whether WaitForConfirmation ends for the receipts of `thread`.
bool CanConfirmReceipts(ThreadRecord& thread) {
  if (!thread.is_observable) thread.is_observable = ReadCpuTime(thread.thread_id()).has_value();
  return *thread.is_observable;
}

}  // namespace

DirectoryCache::DirectoryCache(SystemRuntime& runtime, Client& client, const KernelSession& session,
                               const DirectoryNodes& nodes, KernelAcls& acls)
    : runtime_(runtime), client_(client), session_(session), nodes_(nodes), acls_(acls) {
  client_.SetDirectoryObserver(this);
}

DirectoryCache::~DirectoryCache() { client_.SetDirectoryObserver(nullptr); }

Duration DirectoryCache::LeaseEntry(ThreadRecord& thread, const Location& location, KernelNode node,
                                    const pb::Attributes& attributes) {
  const KernelNode parent = location.first;
  const std::string& name = location.second;
  if (!stored_permissions_.RecordReply(node, attributes, thread) ||
      changing_entries_.contains({parent.inode(), name}) ||
      changing_directories_.contains(node.inode()) || !CanConfirmReceipts(thread) ||
      !client_.HasEntryGrants(parent.inode(), name, attributes)) {
    return 0s;
  }
  leases_.AddLease(parent, name, attributes, thread.GetReceipt());
  return EntryLease::kTimeout;
}

Duration DirectoryCache::LeaseAttributes(ThreadRecord& thread, KernelNode node,
                                         const pb::Attributes& attributes) {
  const InodeId directory = node.inode();
  if (!stored_permissions_.RecordReply(node, attributes, thread) || HasRevokedEntries(directory) ||
      changing_directories_.contains(directory) || nodes_.HasSeveralNodes(directory)) {
    return 0s;
  }
  const Duration timeout = client_.LeaseAttributes(attributes);
  if (timeout == 0s) return 0s;
  AttributeLease& lease = attribute_leases_[directory];
  lease.node = node;
  if (!lease.expiry_timer.is_armed()) {
    runtime_.StartTimer(lease.expiry_timer, runtime_.GetDeadline(timeout),
                        [this, directory] { InvalidateAttributes(directory); });
  }
  return timeout;
}

void DirectoryCache::RecordUncachedReply(ThreadRecord& thread, KernelNode node,
                                         const pb::Attributes& attributes) {
  stored_permissions_.RecordReply(node, attributes, thread);
  if (nodes_.HasSeveralNodes(node.inode())) InvalidateAttributes(node.inode());
}

Task<> DirectoryCache::WaitForRevokedEntries(InodeId directory) {
  for (const LeasePointer& lease : leases_.ListRevokedLeases(directory)) {
    if (!lease->ended.is_set()) co_await RunUntil(lease->ended.Wait(), VerifyEntry(lease));
  }
}

Task<> DirectoryCache::RunEntryChange(ThreadRecord& thread, std::optional<Location> source,
                                      Location target, Task<bool> change) {
  EntryLeaseTable::LeaseList removed_leases;
  std::vector<std::pair<InodeId, std::string>> changing_entries;
  const auto begin_removal = [&](KernelNode parent, const std::string& name) {
    changing_entries_.insert(changing_entries.emplace_back(parent.inode(), name));
    for (const auto& lease : leases_.RevokeLeases(parent.inode(), name, KernelClock::now())) {
      BlockPathWalks(lease);
      if (lease->parent.id == parent.id) {
        removed_leases.push_back(lease);
      } else {
        StartExpiry(lease);  // The kernel applies the change to one node of the parent.
      }
    }
  };
  begin_removal(target.first, target.second);
  EntryLeaseTable::LeaseList moved_leases;
  if (source) {
    begin_removal(source->first, source->second);
    moved_leases =
        leases_.CopyRevokedLeases(source->first, source->second, target.first, target.second);
    for (const LeasePointer& lease : moved_leases) BlockPathWalks(lease);
  }

  const bool is_changed = co_await std::move(change);

  for (const auto& entry : changing_entries) changing_entries_.erase(changing_entries_.find(entry));
  for (const LeasePointer& lease : removed_leases) {
    if (is_changed && CanConfirmReceipts(thread)) {
      EndLeaseAfter(lease, WaitForConfirmation(thread.GetReceipt()));
    } else {
      StartExpiry(lease);
    }
  }
  for (const LeasePointer& lease : moved_leases) {
    if (is_changed) {
      StartExpiry(lease);
    } else {
      leases_.EndLease(lease);
    }
  }
}

Task<Result<pb::Attributes>> DirectoryCache::RunAttributeChange(
    InodeId directory, bool is_owner_change, Task<Result<pb::Attributes>> change) {
  changing_directories_.insert(directory);
  InvalidateAttributes(directory);
  if (is_owner_change) RevokeOwner(directory);
  Result<pb::Attributes> attributes = co_await std::move(change);
  changing_directories_.erase(changing_directories_.find(directory));
  co_return attributes;
}

void DirectoryCache::StartEntryInvalidation(KernelNode parent, std::string name) {
  revocations_.Spawn(NotifyKernel(parent, std::move(name), /*should_invalidate=*/true));
}

Task<> DirectoryCache::Stop() {
  is_stopped_ = true;
  co_await notifications_.Join();
}

void DirectoryCache::HandleGrantRelease(const GrantKey& key) {
  if (key.capability == pb::CAPABILITY_LOOKUP) {
    RevokeEntry(key.inode_id, key.name);
    return;
  }
  InvalidateAttributes(key.inode_id);
  if (key.capability != pb::CAPABILITY_PERMISSIONS) return;
  acls_.InvalidateAcls(key.inode_id);
  RevokeOwner(key.inode_id);
}

void DirectoryCache::InvalidateAttributes(InodeId directory) {
  if (const auto lease = attribute_leases_.extract(directory)) {
    session_.InvalidateAttributes(lease.mapped().node);
  }
}

void DirectoryCache::RevokeEntry(InodeId parent, const std::string& name) {
  for (const LeasePointer& lease : leases_.RevokeLeases(parent, name, KernelClock::now())) {
    BlockPathWalks(lease);
    StartExpiry(lease);
  }
}

void DirectoryCache::RevokeOwner(InodeId directory) {
  for (const auto& [parent, name] : nodes_.ListLocations(directory)) {
    RevokeEntry(KernelNode(parent).inode(), name);
  }
}

void DirectoryCache::BlockPathWalks(const LeasePointer& lease) {
  InvalidateAttributes(lease->parent.inode());
  EndLeaseAfter(lease, WaitForTimeout(lease));
}

void DirectoryCache::StartExpiry(const LeasePointer& lease) {
  lease->verifiable.Set();
  EndLeaseAfter(lease, ExpireEntry(lease));
}

void DirectoryCache::EndLeaseAfter(LeasePointer lease, Task<> condition) {
  if (lease->ended.is_set()) return;
  revocations_.Spawn(
      [this, lease = std::move(lease), condition = std::move(condition)]() mutable -> Task<> {
        co_await RunUntil(std::move(condition), lease->ended.Wait());
        leases_.EndLease(lease);
      });
}

// Between the reply to a revalidation, an rmdir or a rename and the update of the entry, the kernel
// does not sleep. The first delay lets the thread's next request confirm `receipt` at no cost.
Task<> DirectoryCache::WaitForConfirmation(std::shared_ptr<ReplyReceipt> receipt) {
  std::optional<Duration> first_cpu_time;
  const auto has_run = [&] {
    const std::optional<Duration> cpu_time = ReadCpuTime(receipt->thread_id);
    if (!first_cpu_time) first_cpu_time = cpu_time;
    return cpu_time && *cpu_time - *first_cpu_time > kMaxApplyCpuTime;
  };
  for (Duration delay = kMinThreadPollInterval; !receipt->confirmation_time;
       delay = std::min(2 * delay, kMaxThreadPollInterval)) {
    co_await runtime_.Sleep(delay);
    if (!receipt->confirmation_time && (IsBlockedOrExited(receipt->thread_id) || has_run())) {
      receipt->confirmation_time = KernelClock::now();
    }
  }
}

Task<> DirectoryCache::WaitUntilStored(LeasePointer lease) {
  TaskScope confirmations;
  for (const auto& receipt : lease->receipts) confirmations.Spawn(WaitForConfirmation(receipt));
  co_await confirmations.Join();
  lease->RemoveConfirmedReceipts();
}

Task<> DirectoryCache::WaitForTimeout(LeasePointer lease) {
  co_await WaitUntilStored(lease);
  while (KernelClock::now() < lease->expiry_time) {
    co_await runtime_.Sleep(lease->expiry_time - KernelClock::now());
  }
}

// A reply that the kernel applies after the expiry would make the entry valid again.
Task<> DirectoryCache::ExpireEntry(LeasePointer lease) {
  co_await WaitUntilStored(lease);
  co_await NotifyKernel(lease->parent, lease->name, /*should_invalidate=*/false);
}

Task<> DirectoryCache::NotifyKernel(KernelNode parent, std::string name, bool should_invalidate) {
  Semaphore::Permit permit = co_await worker_slots_.Acquire();
  const auto succeeded = std::make_shared<Event>();
  const auto send_notification = [this, should_invalidate, parent, name] {
    return should_invalidate ? session_.InvalidateEntry(parent, name)
                             : session_.ExpireEntry(parent, name);
  };
  if (!is_stopped_) {
    notifications_.Spawn([=, this, permit = std::move(permit)]() -> Task<> {
      if (co_await ComputeOnWorker(runtime_, send_notification)) succeeded->Set();
    });
  }
  co_await succeeded->Wait();
  kExpiryCount.Increment();
}

Task<> DirectoryCache::VerifyEntry(LeasePointer lease) {
  co_await lease->verifiable.Wait();
  const auto attributes = co_await client_.Lookup(GetRootCredentials(), lease->parent.inode(),
                                                  lease->name, Freshness::kDirectoryPermissions);
  const bool is_removed = attributes ? InodeId{attributes->inode()} != lease->directory
                                     : HasErrorCode(attributes, ErrorCode::kNotFound);
  if (attributes && !is_removed && lease->owner == std::pair(attributes->uid(), attributes->gid()))
    co_return;
  // Unlike an expiry, an invalidation need not wait for a delayed thread, because it unhashes the
  // entry. That would break getcwd and the mounts below an entry that still exists.
  if (is_removed && !lease->RemoveConfirmedReceipts() &&
      !std::exchange(lease->is_invalidation_started, true)) {
    EndLeaseAfter(lease, NotifyKernel(lease->parent, lease->name, /*should_invalidate=*/true));
  }
  co_await std::suspend_always();
}

}  // namespace epochfs::fuse
