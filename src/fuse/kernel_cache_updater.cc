#include "fuse/kernel_cache_updater.h"

#include "fuse/mount_state.h"

namespace epochfs::fuse {
namespace {

// Ends a deadlock: a drop can wait for a page whose read is held by this mount's own write, which
// waits for the other client's mount in the same way.
constexpr Duration kPageDropTimeout = 5s;

}  // namespace

KernelCacheUpdater::KernelCacheUpdater(MountState& mount) : mount_(mount) {
  mount_.client.SetKernelCacheObserver(this);
}

KernelCacheUpdater::~KernelCacheUpdater() { mount_.client.SetKernelCacheObserver(nullptr); }

std::shared_ptr<void> KernelCacheUpdater::BeginPageRead(InodeId inode) {
  const auto entry = page_reads_.emplace(inode, std::make_shared<Event>());
  return {nullptr, [this, entry](void*) { page_reads_.extract(entry).mapped()->Set(); }};
}

Task<> KernelCacheUpdater::WaitForPageReads(InodeId inode) {
  std::vector<std::shared_ptr<Event>> reads;
  for (auto [entry, end] = page_reads_.equal_range(inode); entry != end; ++entry)
    reads.push_back(entry->second);
  for (const std::shared_ptr<Event>& read : reads) co_await read->Wait();
}

Task<> KernelCacheUpdater::DropPages(InodeId inode) {
  co_await RunUntil(mount_.page_cache.DropOutdatedPages(inode),
                    mount_.runtime.Sleep(kPageDropTimeout));
}

Task<> KernelCacheUpdater::UpdateAttributes(InodeId inode,
                                            std::function<pb::Attributes()> get_attributes) {
  const KernelNode node = mount_.file_nodes.GetNode(inode);
  KernelSizes& kernel_sizes = mount_.kernel_sizes;
  co_await kernel_sizes.WaitForChangingThread(node);
  const pb::Attributes attributes = get_attributes();
  const std::optional<pb::Attributes> reported = mount_.reported_attributes.Find(inode);
  const bool has_new_owner =
      !reported || reported->uid() != attributes.uid() || reported->gid() != attributes.gid();
  mount_.session.InvalidateAttributes(node);  // Makes the kernel ignore the earlier replies.
  co_await kernel_sizes.EnsureSize(node, attributes.size());
  // No notification lowers the size or sets the owner.
  if (has_new_owner || kernel_sizes.MayExceedSize(node, attributes.size()))
    co_await kernel_sizes.RefreshSize(node, GetInodePath(mount_.mount_point, node),
                                      kRootLockTimeout);
}

}  // namespace epochfs::fuse
