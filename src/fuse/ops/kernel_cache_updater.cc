#include "fuse/ops/kernel_cache_updater.h"

#include <map>

#include "fuse/ops/mount_state.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kRefreshRetryInterval = 500ms;
// The refresh can be blocked on a page whose read waits for the changing client.
constexpr Duration kEarlierRefreshTimeout = 1s;

}  // namespace

KernelCacheUpdater::KernelCacheUpdater(MountState& mount) : mount_(mount) {
  mount_.client.SetKernelCacheObserver(this);
}

KernelCacheUpdater::~KernelCacheUpdater() { mount_.client.SetKernelCacheObserver(nullptr); }

Task<> KernelCacheUpdater::WaitForPageReads(InodeId inode) {
  return mount_.page_cache.WaitForPageReads(inode);
}

Task<> KernelCacheUpdater::DropPages(InodeId inode) {
  return mount_.page_cache.DropOutdatedPages(inode);
}

Task<> KernelCacheUpdater::UpdateAttributes(InodeId inode, KnownAttributesGetter get_attributes) {
  const KernelNode node = mount_.file_nodes.GetNode(inode);
  KernelSizes& kernel_sizes = mount_.kernel_sizes;
  // An earlier refresh may still zero the last page of its size, which it drops only afterwards.
  // But its page read waits for an own change, and that may wait for the changing client.
  const auto wait_for_change = [&]() -> Task<> {
    co_await RunUntil(mount_.page_cache.WaitForChange(inode),
                      mount_.runtime.Sleep(kEarlierRefreshTimeout));
  };
  co_await RunUntil(mount_.inode_updater.WaitForEarlierJobs(inode), wait_for_change());
  co_await mount_.page_cache.WaitForSmallFileOpens(inode, get_attributes().attributes.size());
  co_await kernel_sizes.WaitForChangingThread(node);
  const pb::Attributes attributes = get_attributes().attributes;
  const bool has_new_owner = mount_.reported_attributes.MayHaveOtherOwner(attributes);
  mount_.session.InvalidateAttributes(node);  // Makes the kernel ignore the earlier replies.
  co_await kernel_sizes.EnsureSize(node, attributes.size());
  // No notification lowers the size or sets the owner.
  if (!has_new_owner && !kernel_sizes.MayExceedSize(node, attributes.size())) co_return;
  const uint64_t lowering_id = kernel_sizes.BeginLowering(node);
  if (!co_await RefreshOpenFile(node, get_attributes)) co_return;
  kernel_sizes.ConfirmLowering(node, lowering_id);
  if (has_new_owner) mount_.reported_attributes.ConfirmOwner(attributes);
}

Task<> KernelCacheUpdater::UpdateOwner(pb::Attributes attributes) {
  const InodeId inode{attributes.inode()};
  std::map<uint64_t, bool> may_be_open_by_node_id;
  if (S_ISFIFO(attributes.mode())) may_be_open_by_node_id[ToInteger(inode)] = true;
  if (inode == mount_.session.root().inode())
    may_be_open_by_node_id[mount_.session.root().id] = false;
  for (const auto& location : mount_.directory_nodes.ListLocations(inode)) {  // An open may follow.
    if (const auto node = mount_.directory_nodes.FindNode(location))
      may_be_open_by_node_id[node->id] = false;
  }
  for (const auto& [handle, node] : mount_.open_directories) {
    if (node.inode() == inode) may_be_open_by_node_id[node.id] = true;
  }
  for (const auto& [node_id, may_be_open] : may_be_open_by_node_id) {
    co_await mount_.kernel_sizes.WaitForChangingThread(node_id);
    if (!mount_.session.InvalidateAttributes(node_id)) continue;
    InodeUpdater::Target target{.node = node_id, .should_search_all_processes = may_be_open};
    if (node_id == mount_.session.root().id) target.path = mount_.mount_point;
    co_await mount_.inode_updater.RefreshAttributes(std::move(target), nullptr);
  }
}

void KernelCacheUpdater::RecordEviction() {
  absl::flat_hash_set<InodeId> inodes;
  for (const auto& [handle, node] : mount_.open_directories) inodes.insert(node.inode());
  for (const InodeId fifo : mount_.reported_attributes.ListRecentFifos()) {
    if (mount_.session.InvalidateAttributes(ToInteger(fifo))) inodes.insert(fifo);
  }
  for (const InodeId inode : inodes) {
    owner_updates_.Spawn([this, inode]() -> Task<> {
      const auto attributes =
          co_await mount_.client.GetAttributes(inode, Freshness::kDirectoryPermissions);
      if (attributes && mount_.reported_attributes.MayHaveOtherOwner(*attributes))
        co_await UpdateOwner(*attributes);
    });
  }
}

// The kernel reports no open of a FIFO.
bool KernelCacheUpdater::MayHaveOpenDirectoryOrFifo(ShardId shard_id) const {
  return mount_.reported_attributes.HasFifo(shard_id) ||
         std::ranges::any_of(mount_.open_directories, [shard_id](const auto& entry) {
           return GetShard(entry.second.inode()) == shard_id;
         });
}

// In a deadlock, the shard evicts this mount.
Task<bool> KernelCacheUpdater::RefreshOpenFile(KernelNode node,
                                               KnownAttributesGetter get_attributes) {
  KernelSizes& kernel_sizes = mount_.kernel_sizes;
  InodeUpdater::Target target{.node = node,
                              .thread_ids = kernel_sizes.ListOpeningThreads(node),
                              .path = mount_.inode_updater.GetInodePath(node)};
  while (true) {
    using enum InodeUpdater::Outcome;
    const auto outcome = co_await mount_.inode_updater.RefreshAttributes(target, get_attributes);
    // The call during which the kernel ignores the replies may wait for the changing client.
    if (outcome == kIgnored) StartRefreshAfterCall(node);
    if (outcome != kFailed) co_return outcome == kCached;
    if (!mount_.file_nodes.IsOpen(node.inode()) || !mount_.file_nodes.CheckNotEvicted(node))
      co_return false;
    if (std::exchange(target.should_search_all_processes, true))
      co_await mount_.runtime.Sleep(kRefreshRetryInterval);
  }
}

void KernelCacheUpdater::StartDropAfterZeroing(KernelNode node) {
  deferred_refreshes_.Spawn([this, node]() -> Task<> {
    co_await mount_.kernel_sizes.WaitForChangingThread(node, ChangeReply::Stage::kPagesZeroed);
    co_await mount_.page_cache.DropVisiblePages(node.inode());
  });
}

void KernelCacheUpdater::StartRefreshAfterCall(KernelNode node) {
  if (lock_probes_.Contains(node.id)) return;
  deferred_refreshes_.Spawn([this, node, probe = lock_probes_.Begin(node.id)]() mutable -> Task<> {
    KernelSizes& kernel_sizes = mount_.kernel_sizes;
    const bool has_call_ended =
        co_await mount_.inode_updater.ProbeInodeLock(node, kernel_sizes.ListOpeningThreads(node));
    probe.reset();
    if (has_call_ended && mount_.file_nodes.IsOpen(node.inode())) co_await RefreshOpenFile(node);
  });
}

}  // namespace epochfs::fuse
