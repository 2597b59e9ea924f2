#include "fuse/ops/permission_updates.h"

#include <unistd.h>

#include "fuse/caller/path_calls.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kRefreshRetryInterval = 20ms;

// Returns false if the kernel ignores all replies, as during its own extending copy.
Task<bool> RefreshPermissions(Request& request, const ReportedPermissions& permissions,
                              InodeUpdater::Target target) {
  MountState& mount = request.mount();
  if (!permissions.is_in_change_reply()) {
    co_await mount.kernel_sizes.WaitForChangingThread(target.node);
  } else if (mount.kernel_sizes.HasAppliedChangeReply(target.node, request.thread_id())) {
    co_return true;
  }
  target.needs_size = false;
  co_return co_await mount.inode_updater.RefreshAttributes(std::move(target), nullptr) !=
      InodeUpdater::Outcome::kIgnored;
}

// The mount's own threads send the refresh, and pass every check. So does a stat of a file.
Task<bool> WaitForConfirmation(Request& request, std::shared_ptr<ReportedPermissions> permissions,
                               InodeUpdater::Target target) {
  MountState& mount = request.mount();
  if (!mount.file_nodes.CheckNotEvicted(target.node) ||
      request.inspector().ReadProcessId(request.thread_id()) == getpid()) {
    co_return false;
  }
  const auto refresh = [&] { return RefreshPermissions(request, *permissions, target); };
  while (!co_await permissions->TryConfirm(mount.runtime, refresh) && !request.is_answered() &&
         (mount.directory_nodes.IsDirectory(target.node.inode()) ||
          !IsStat(co_await ReadSystemCallOrUnknown(request, InodeId{})))) {
    co_await mount.runtime.Sleep(kRefreshRetryInterval);
  }
  co_return true;
}

}  // namespace

std::shared_ptr<ReportedPermissions> GetPermissions(MountState& mount, KernelNode node) {
  auto permissions = mount.directory_nodes.FindPermissions(node);
  return permissions ? permissions : mount.kernel_sizes.GetPermissions(node);
}

Task<bool> ConfirmPermissions(Request& request, KernelNode node, const pb::Attributes& attributes) {
  MountState& mount = request.mount();
  auto permissions = GetPermissions(mount, node);
  if (S_ISDIR(attributes.mode())) {
    permissions->Record(attributes);
  } else {
    permissions->RecordForExistingInode(attributes);
  }
  if (permissions->is_confirmed()) co_return false;
  InodeUpdater::Target target{.node = node, .thread_ids = {request.thread_id()}};
  if (node.id == mount.session.root().id) {
    target = {.node = node, .path = mount.mount_point};
  } else if (!mount.has_write_privileges && !S_ISDIR(attributes.mode()) &&
             !S_ISLNK(attributes.mode())) {
    target.path = mount.inode_updater.GetInodePath(node);
  }
  co_return co_await WaitForConfirmation(request, std::move(permissions), std::move(target));
}

// chmod, chown and a removal from a sticky directory check the owner without a getattr.
Task<bool> ConfirmOwner(Request& request, KernelNode file, const pb::Attributes& attributes) {
  auto permissions = GetPermissions(request.mount(), file);
  permissions->Record(attributes);
  if (permissions->is_owner_confirmed() || !request.mount().has_write_privileges) co_return false;
  co_return co_await WaitForConfirmation(request, std::move(permissions), {.node = file});
}

}  // namespace epochfs::fuse
