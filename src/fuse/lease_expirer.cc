#include "fuse/lease_expirer.h"

#include <absl/container/btree_set.h>

#include "base/metrics.h"
#include "client/client_types.h"
#include "fuse/caller.h"
#include "runtime/compute_on_worker.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kThreadPollInterval = 1ms;

const Counter kExpiryCount("epochfs_mount_expired_leases_total",
                           "Revocations that did not wait for the timeout of a directory lease.");

}  // namespace

void LeaseExpirer::RecordLease(InodeId directory, pid_t thread_id) {
  const TimePoint now = runtime_.GetTime();
  leases_.push_back({.time = now, .directory = directory, .thread_id = thread_id});
  while (leases_.front().time + kMaxKernelLeaseDuration < now) {
    leases_.pop_front();
  }
}

Task<> LeaseExpirer::ExpireGrant(GrantKey key) {
  if (is_stopped_ || co_await expiries_.Run(TryExpireGrant(std::move(key))) != true) {
    co_await std::suspend_always();
  }
  kExpiryCount.Increment();
}

Task<> LeaseExpirer::ExpireContent(InodeId directory) {
  for (const KernelNode node : nodes_.ListNodes(directory)) {
    for (const auto& location : nodes_.ListSubdirectoryLocations(node)) {
      co_await ExpireLocation(location);
    }
  }
  co_await ExpireAttributes(directory);
}

Task<> LeaseExpirer::Stop() {
  is_stopped_ = true;
  expiries_.CancelAll();
  co_await notifications_.Join();
}

Task<bool> LeaseExpirer::TryExpireGrant(GrantKey key) {
  if (key.capability == pb::CAPABILITY_LOOKUP) {
    for (const KernelNode parent : nodes_.ListNodes(key.inode_id)) {
      co_await ExpireLocation({parent.id, key.name});
    }
    co_return true;
  }
  // While the entry is valid, the kernel checks chmod and chown against the cached owner.
  const auto locations = nodes_.ListLocations(key.inode_id);
  for (const auto& location : locations) co_await ExpireLocation(location);
  co_await ExpireAttributes(key.inode_id);
  co_return std::ranges::all_of(nodes_.ListLocations(key.inode_id), [&](const auto& location) {
    return std::ranges::count(locations, location) > 0;
  });
}

Task<> LeaseExpirer::ExpireAttributes(InodeId directory) {
  co_await WaitUntilStored(directory);
  for (const KernelNode node : nodes_.ListNodes(directory)) session_.InvalidateAttributes(node);
}

Task<> LeaseExpirer::ExpireLocation(DirectoryNodes::Location location) {
  if (const auto node = nodes_.FindNode(location)) co_await WaitUntilStored(node->inode());
  Semaphore::Permit permit = co_await worker_slots_.Acquire();
  const auto expired = std::make_shared<Event>();
  if (!is_stopped_) {
    notifications_.Spawn([=, this, permit = std::move(permit)]() -> Task<> {
      const bool is_expired = co_await ComputeOnWorker(
          runtime_, [=, this] { return session_.ExpireEntry(location.first, location.second); });
      if (is_expired) expired->Set();
    });
  }
  co_await expired->Wait();
}

Task<> LeaseExpirer::WaitUntilStored(InodeId directory) {
  absl::btree_set<pid_t> thread_ids;
  for (const Lease& lease : leases_) {
    if (lease.directory == directory) thread_ids.insert(lease.thread_id);
  }
  while (true) {
    absl::erase_if(thread_ids, IsAsleepOrGone);
    if (thread_ids.empty()) co_return;
    co_await runtime_.Sleep(kThreadPollInterval);
  }
}

}  // namespace epochfs::fuse
