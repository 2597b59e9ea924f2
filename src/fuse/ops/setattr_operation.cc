#include <linux/capability.h>
#include <sys/syscall.h>

#include "fuse/cache/end_of_file_calls.h"
#include "fuse/caller/path_calls.h"
#include "fuse/caller/privileges.h"
#include "fuse/names/restarted_change.h"
#include "fuse/ops/operations.h"
#include "fuse/ops/set_id_bits.h"
#include "protocol/acl.h"
#include "protocol/permissions.h"

namespace epochfs::fuse {
namespace {

// The shard clears the set-ID bits with each change of the owner, and with a change of the content
// by any user but root. Linux also clears them for root without CAP_FSETID, and for chown(-1, -1).
// That call sends no change, and so does the kernel before fallocate and copy_file_range.
Task<bool> ShouldClearSetIdBits(Request& request, InodeId inode,
                                const pb::AttributeChanges& changes) {
  if (changes.ByteSizeLong() == 0) {
    const std::optional<bool> is_owner_change =
        IsInOwnerChange(request, co_await ReadSystemCallOrUnknown(request, InodeId{}));
    if (is_owner_change == true) co_return true;
    if (!is_owner_change) {
      const auto attributes = request.mount().reported_attributes.Find(inode);
      co_return attributes&& HasOwnerRights(request.caller(), *attributes);
    }
  } else if (!changes.has_size() || !request.mount().reported_attributes.HasSetIdBits(inode)) {
    co_return false;
  }
  co_return request.caller().uid() == 0 && !HasCapability(request.thread_id(), CAP_FSETID);
}

// A 32-bit thread's call has no number.
Task<bool> IsInTruncateCall(Request& request) {
  constexpr auto kTruncateFunctions =
      std::to_array<std::string_view>({"vfs_truncate", "do_sys_truncate"});
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, InodeId{});
  if (call.has_number() || request.is_answered()) co_return call.number == SYS_truncate;
  co_return request.inspector()
      .IsInKernelFunction(request.thread_id(), kTruncateFunctions)
      .value_or(false);
}

// The request for O_TRUNC has no handle either, but the feed needs one to report the close. The
// kernel has checked the write permission.
Task<Result<pb::Attributes>> TruncateByPath(Request& request, InodeId inode,
                                            const pb::AttributeChanges& changes) {
  const std::optional<FileHandle> file = request.mount().file_nodes.FindWritableHandle(inode);
  if (file && !co_await IsInTruncateCall(request)) {
    auto attributes =
        co_await request.client().SetAttributes(request.caller(), inode, changes, file);
    if (!HasErrorCode(attributes, ErrorCode::kBadDescriptor)) co_return attributes;
  }
  co_return co_await request.client().SetAttributes(request.caller(), inode, changes);
}

Task<Status> TruncateFile(Request& request, KernelNode node, const pb::AttributeChanges& changes,
                          std::optional<FileHandle> file) {
  KernelSizes& kernel_sizes = request.mount().kernel_sizes;
  PageCache& page_cache = request.mount().page_cache;
  CO_ASSIGN_OR_RETURN(PageCache::Guard change,
                      co_await page_cache.BeginTruncation(node.inode(), changes.size()));
  kernel_sizes.BeginTruncation(node);
  auto attributes = co_await (
      file ? TruncateOpenFile({request, request.client(), kernel_sizes, *file, node}, changes)
           : TruncateByPath(request, node.inode(), changes));
  if (attributes) page_cache.watch().RecordTruncation(node.inode(), changes.size());
  attributes = co_await ClearRemainingSetIdBits(request, changes, std::move(attributes));
  change.reset();  // The notifications below can block on a held read.
  request.SetAbandonmentHandler([] { return false; });  // The rest waits for no server.
  co_await kernel_sizes.EndTruncation(node);
  CO_RETURN_IF_ERROR(attributes);
  if (co_await ReplyToChange(request, node, *attributes)) {
    kernel_sizes.RecordTruncation(node, attributes->size());
  } else if (request.mount().file_nodes.IsOpen(node.inode())) {
    co_await request.mount().kernel_cache_updater.RefreshOpenFile(node);
  }
  co_return {};
}

// A shard keeps only a regular file after its last name. The attributes of any other type remain in
// this mount, and the kernel has checked the caller's rights. A call by path restarts instead.
Task<Result<pb::Attributes>> ChangeAttributes(Request& request, InodeId inode,
                                              const pb::AttributeChanges& changes) {
  MountState& mount = request.mount();
  auto result = co_await mount.client.SetAttributes(request.caller(), inode, changes);
  if (!HasErrorCode(result, ErrorCode::kStale))
    co_return co_await ClearRemainingSetIdBits(request, changes, std::move(result));
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, inode);
  if (!IsChangeByDescriptor(call)) {
    CO_RETURN_IF_ERROR(co_await CheckNameOfDeletedInode(request, mount.client, inode, call));
    co_return result;
  }
  std::optional<pb::Attributes> attributes = mount.reported_attributes.Find(inode);
  if (!attributes || S_ISREG(attributes->mode())) co_return result;
  ApplyAttributeChanges(request.caller(), changes,
                        std::max(mount.runtime.GetWallTimeNs(), attributes->ctime_ns() + 1),
                        *attributes);
  attributes->set_link_count(0);
  co_return *attributes;
}

Task<Status> SetAttributes(Request& request, KernelNode node, struct stat* values, int field_mask,
                           fuse_file_info* file_info) {
  CO_RETURN_IF_ERROR(request.mount().file_nodes.CheckNotEvicted(node));
  pb::AttributeChanges changes = ToAttributeChanges(*values, field_mask);
  MountState& mount = request.mount();
  request.RefreshCaller();
  mount.kernel_sizes.RecordLockAcquisition(node);
  std::optional<FileHandle> file;
  if (file_info != nullptr) file = FileHandle{file_info->fh};
  changes.set_should_clear_set_id_bits(
      co_await ShouldClearSetIdBits(request, node.inode(), changes));
  if (changes.has_size()) co_return co_await TruncateFile(request, node, changes, file);
  CO_RETURN_IF_ERROR(co_await DirectoryMover::CheckNotFormerParent(request, node));
  if (changes.has_mtime_ns()) std::ignore = co_await mount.page_cache.WriteBackStores(node.inode());
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                      co_await ChangeAttributes(request, node.inode(), changes));
  if (changes.has_mode()) mount.kernel_acls.InvalidateAcls(node.inode());
  co_await ReplyToChange(request, node, attributes);
  co_return {};
}

}  // namespace

void BindSetattrOperation(fuse_lowlevel_ops& operations) {
  BindHandler<SetAttributes>(operations.setattr, "setattr");
}

}  // namespace epochfs::fuse
