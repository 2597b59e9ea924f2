#include <sys/syscall.h>

#include "fuse/caller/path_calls.h"
#include "fuse/names/deferred_rename.h"
#include "fuse/names/directory_calls.h"
#include "fuse/ops/operations.h"

namespace epochfs::fuse {
namespace {

// After this time, a stat whose path is still unread also fetches the directory's times. A mount
// that only lacks CPU time must not reach it, or it would add requests when it is overloaded.
constexpr Duration kTimesFetchDelay = 2s;

// lseek returns the cached size, which an eviction during any earlier wait has made wrong.
Task<Status> ReplyToGetattr(Request& request, KernelNode node, const pb::Attributes& attributes,
                            std::optional<FileHandle> seeking_file) {
  KernelSizes& kernel_sizes = request.mount().kernel_sizes;
  co_await kernel_sizes.PrepareAttributesReply(request, node, attributes.size());
  if (seeking_file) {
    CO_RETURN_IF_ERROR(request.client().GetInodeId(*seeking_file));
    kernel_sizes.RecordSeekingThread(node, request.thread_id());
  }
  SendAttributes(request, node, attributes);
  co_return {};
}

// Runs before the attributes of a directory are read, and returns the freshness that they need.
// Each path walk sends this request for a permission check, which needs no times.
Task<Freshness> PrepareDirectoryReply(Request& request, KernelNode node) {
  const InodeId directory = node.inode();
  MountState& mount = request.mount();
  const bool is_gated = !request.KeepAdmission() && mount.directory_gate.IsContended(directory);
  if (!is_gated && mount.client.HasTimesGrants(directory)) co_return Freshness::kExact;
  if (!is_gated)
    mount.client.RecordTimesMisses(directory, 1 + mount.reply_table.TakeInexactHitCount(directory));
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, directory);
  const MountedTree tree{mount.client, mount.directory_nodes, mount.mount_point,
                         mount.session.root().inode()};
  if (is_gated && co_await PredictChange(request, tree, directory, call))
    request.thread().trace.admission = co_await mount.directory_gate.WaitForAdmission(directory);
  if (IsPermissionCheck(call)) co_return Freshness::kDirectoryPermissions;
  if (IsStatByPath(call) && !request.is_answered()) {
    if (const auto is_check = IsInPermissionCheck(request.inspector(), request.thread_id()))
      co_return *is_check ? Freshness::kDirectoryPermissions : Freshness::kExact;
  }
  const auto fetch_times = [&]() -> Task<> {
    co_await mount.runtime.Sleep(kTimesFetchDelay);
    std::ignore =
        co_await mount.client.GetAttributes(directory, Freshness::kExact, request.caller().uid());
  };
  const bool is_descendant = co_await IsStatOfDescendant(request, tree, node, call, fetch_times());
  co_return is_descendant ? Freshness::kDirectoryPermissions : Freshness::kExact;
}

Task<Result<pb::Attributes>> ReadAttributes(Request& request, KernelNode node,
                                            std::optional<FileHandle> file) {
  MountState& mount = request.mount();
  const InodeId inode = node.inode();
  Freshness freshness = Freshness::kExact;
  const bool is_directory = mount.directory_nodes.IsDirectory(inode);
  if (is_directory) {
    co_await mount.directory_mover.MoveOutdatedAncestor(request);
    freshness = co_await PrepareDirectoryReply(request, node);
  }
  const auto get_attributes = [&] {
    return file ? mount.client.GetOpenFileAttributes(*file)
                : mount.client.GetAttributes(inode, freshness, request.caller().uid());
  };
  auto attributes = co_await get_attributes();
  // A refresh uses no `..`, and the thread that waits for it may hold the locks that a move needs.
  if (attributes && !mount.inode_updater.IsRefreshing(request.thread_id()) &&
      mount.directory_nodes.FindOutdatedParent(node, InodeId{attributes->parent()})) {
    co_await mount.directory_mover.MoveEntry(request, node, InodeId{attributes->parent()});
    attributes = co_await get_attributes();
    if (request.thread().trace.former_parent.node_id != 0)
      mount.directory_timeouts.SuspendAllTimeouts();
  }
  // No permission check follows the getattr of lseek.
  if (attributes && !file && !request.is_mutation() &&
      co_await ConfirmPermissions(request, node, *attributes)) {
    attributes = co_await get_attributes();
  }
  while (attributes &&
         !mount.kernel_link_counts.TryPrepareReply(request.thread_id(), *attributes)) {
    co_await mount.runtime.Sleep(KernelLinkCounts::kReplyRetryInterval);
    attributes = co_await get_attributes();
  }
  if (is_directory) {
    co_await mount.directory_timeouts.WaitForOutdatedEntries(node);
    co_await mount.create_barrier.PrepareDirectoryReply(request, node);
  }
  co_return attributes;
}

// lseek returns the cached size even if the kernel ignores the reply, and no notification lowers
// it.
Task<> PrepareSeekReply(Request& request, KernelNode node, uint64_t size) {
  KernelSizes& kernel_sizes = request.mount().kernel_sizes;
  co_await kernel_sizes.PrepareSeekReply(node, size);
  if (!kernel_sizes.MayExceedSize(node, size)) co_return;
  const Result<SystemCall> call = co_await ReadSystemCall(request, node.inode());
  if (call && call->number == SYS_lseek) {
    co_await kernel_sizes.RefreshSize(
        node,
        fmt::format("/proc/{}/fd/{}", request.thread_id(), static_cast<int>(call->arguments[0])),
        kWorkerDeadlockTimeout);
  } else if (call && !call->has_number()) {
    co_await kernel_sizes.RefreshSize(node, /*path=*/"", kRootLockTimeout);
  }
}

// The kernel ignores every other reply for an evicted node; see KernelSizes::kEvictedSize.
Task<bool> TryReplyToEvictedPermissionCheck(Request& request, KernelNode node,
                                            const pb::Attributes& attributes) {
  const FileNodes& file_nodes = request.mount().file_nodes;
  if (file_nodes.CheckNotEvicted(node)) co_return false;
  const Result<SystemCall> call = co_await ReadSystemCall(request, node.inode());
  if (!call || !IsPermissionCheck(*call)) co_return false;
  co_await request.mount().kernel_sizes.WaitForSeekingThread(node);
  if (file_nodes.CheckNotEvicted(node)) co_return false;
  struct stat values = ToStat(attributes);
  if (request.mount().kernel_sizes.NeedsEvictedSize(node))
    values.st_size = KernelSizes::kEvictedSize;
  request.Reply(fuse_reply_attr, &values, /*attr_timeout=*/0.0);
  co_return true;
}

Task<Status> GetAttributes(Request& request, KernelNode node, fuse_file_info* file_info) {
  if (request.thread().deferred_rename) co_await WaitForDeferredRename(request, request.client());
  CO_RETURN_IF_ERROR(co_await DirectoryMover::CheckNotFormerParent(request, node));
  std::optional<FileHandle> seeking_file;
  if (file_info == nullptr) {  // stat sends no handle.
    request.AllowThreadedReply();
  } else {
    CO_RETURN_IF_ERROR(request.mount().file_nodes.CheckNotEvicted(node));
    seeking_file = FileHandle{file_info->fh};
  }
  co_return co_await ReplyWithCurrentAttributes(request, node, seeking_file);
}

}  // namespace

Task<Status> ReplyWithCurrentAttributes(Request& request, KernelNode node,
                                        std::optional<FileHandle> seeking_file) {
  const auto attributes = co_await ReadAttributes(request, node, seeking_file);
  if (attributes && co_await TryReplyToEvictedPermissionCheck(request, node, *attributes))
    co_return {};
  if (attributes) {
    if (!request.mount().inode_updater.IsRefreshing(request.thread_id()))
      co_await request.mount().page_cache.PrepareSizeReply(node.inode(), attributes->size());
    co_await (seeking_file
                  ? PrepareSeekReply(request, node, attributes->size())
                  : request.mount().kernel_sizes.PrepareStatReply(node, attributes->size()));
    co_return co_await ReplyToGetattr(request, node, *attributes, seeking_file);
  }
  // An eviction deletes the unlinked files, whose last reported size may be outdated.
  CO_RETURN_IF_ERROR(request.mount().file_nodes.CheckNotEvicted(node));
  auto last_attributes = request.mount().reported_attributes.Find(node.inode());
  // Another client may have changed a regular file since. A call by path restarts, and its lookup
  // then retains the file.
  if (attributes.error().code != ErrorCode::kStale || !last_attributes ||
      S_ISREG(last_attributes->mode())) {
    co_return std::unexpected(attributes.error());
  }
  last_attributes->set_link_count(0);
  co_return co_await ReplyToGetattr(request, node, *last_attributes, seeking_file);
}

void BindGetattrOperation(fuse_lowlevel_ops& operations) {
  BindHandler<GetAttributes>(operations.getattr, "getattr");
}

}  // namespace epochfs::fuse
