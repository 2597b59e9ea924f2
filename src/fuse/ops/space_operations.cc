#include <linux/falloc.h>

#include "fuse/ops/operations.h"
#include "protocol/limits.h"

namespace epochfs::fuse {
namespace {

constexpr uint64_t kStatfsBlockSize = 4 * kKiB;
constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;

Result<pb::AttributeChanges> MakeFallocateChanges(int mode, uint64_t offset, uint64_t length) {
  if ((mode & ~(FALLOC_FL_KEEP_SIZE | kZeroingModes)) != 0)
    return MakeError(ErrorCode::kUnsupported, "unsupported fallocate mode={:#x}", mode);
  pb::AttributeChanges changes;
  if ((mode & kZeroingModes) != 0) {
    changes.set_hole_offset(offset);
    changes.set_hole_length(length);
  }
  if ((mode & FALLOC_FL_PUNCH_HOLE) == 0) {
    pb::Allocation& allocation = *changes.mutable_allocation();
    allocation.set_offset(offset);
    allocation.set_length(length);
    allocation.set_should_keep_size((mode & FALLOC_FL_KEEP_SIZE) != 0);
  }
  return changes;
}

// It reserves no space, because every write takes new space. See journal/fallocate.md.
Task<Status> Fallocate(Request& request, KernelNode node, int mode, uint64_t offset,
                       uint64_t length, fuse_file_info* file_info) {
  MountState& mount = request.mount();
  const FileHandle file{file_info->fh};
  mount.kernel_sizes.RecordLockAcquisition(node);
  CO_ASSIGN_OR_RETURN(const pb::AttributeChanges changes,
                      MakeFallocateChanges(mode, offset, length));
  // This includes the file's last page, whose stores after the end must not become content.
  CO_ASSIGN_OR_RETURN(
      const PageCache::Guard change,
      co_await mount.page_cache.BeginChange(file, changes.hole_offset(), changes.hole_length()));
  CO_ASSIGN_OR_RETURN(
      const pb::Attributes attributes,
      co_await mount.client.SetAttributes(request.caller(), node.inode(), changes, file));
  const bool may_extend = (mode & FALLOC_FL_KEEP_SIZE) == 0;
  // Otherwise the kernel extends its size when the caller next runs, and may zero newer bytes.
  if (may_extend) co_await mount.kernel_sizes.EnsureSize(node, attributes.size());
  if (!request.Reply(fuse_reply_err, 0)) co_return {};
  mount.kernel_sizes.RecordChangingThread(node, request.thread_id());
  if (changes.hole_length() > 0) mount.kernel_cache_updater.StartDropAfterZeroing(node);
  if (!may_extend) co_return {};
  mount.kernel_sizes.RecordWrite(node, offset + length);
  // The kernel has ignored any lower size during the call, and now raises its size to the range.
  const auto current_attributes = co_await mount.client.GetAttributes(node.inode());
  if (current_attributes && mount.kernel_sizes.MayExceedSize(node, current_attributes->size()))
    mount.kernel_cache_updater.StartRefreshAfterCall(node);
  co_return {};
}

Task<Status> GetSpaceUsage(Request& request, fuse_ino_t inode) {
  CO_ASSIGN_OR_RETURN(const SpaceUsage usage, co_await request.client().GetSpaceUsage(
                                                  InodeId{inode}, request.caller().uid()));
  struct statvfs values{};
  values.f_bsize = kStatfsBlockSize;
  values.f_frsize = kStatfsBlockSize;
  values.f_blocks = usage.total_bytes / kStatfsBlockSize;
  values.f_bfree = usage.available_bytes / kStatfsBlockSize;
  values.f_bavail = values.f_bfree;
  values.f_files = usage.total_file_count;
  values.f_ffree = usage.available_file_count;
  values.f_namemax = kMaxNameLength;
  request.Reply(fuse_reply_statfs, &values);
  co_return {};
}

}  // namespace

void BindSpaceOperations(fuse_lowlevel_ops& operations) {
  BindHandler<Fallocate>(operations.fallocate, "fallocate");
  BindHandler<GetSpaceUsage>(operations.statfs, "statfs");
}

}  // namespace epochfs::fuse
