#include "fuse/cache/end_of_file_calls.h"
#include "fuse/caller/io_uring_guard.h"
#include "fuse/ops/operations.h"
#include "fuse/ops/set_id_bits.h"
#include "fuse/session/kernel_messages.h"

namespace epochfs::fuse {
namespace {

// copy_file_range returns a short count beyond this size.
constexpr size_t kMaxCopySize = 16 * kMiB;
// A smaller clone could keep a far larger segment, and a copy of this size is as fast.
constexpr size_t kMinCloneSize = 1 * kMiB;
// The count in a reply has 32 bits. Before 6.17, Linux does not limit the request's length.
constexpr size_t kMaxCloneSize = 4 * kGiB - 4 * kKiB;

void ReplyWithWrittenSize(Request& request, KernelNode node, uint64_t offset, size_t size) {
  CHECK(std::in_range<uint32_t>(size), "size={}", size);
  if (request.Reply(fuse_reply_write, size) && size > 0) {
    request.mount().kernel_sizes.RecordWrite(node, offset + size);
  }
}

Task<> EnsureCurrentSize(MountState& mount, KernelNode node) {
  if (const auto attributes = co_await mount.client.GetAttributes(node.inode()))
    co_await mount.kernel_sizes.EnsureSize(node, attributes->size());
}

Task<Status> WriteFromCaller(Request& request, KernelNode node, FileHandle file, int flags,
                             uint64_t offset, Bytes data, bool may_be_lazy) {
  MountState& mount = request.mount();
  const Transfer transfer{file, flags, /*is_write=*/true, offset};
  CO_ASSIGN_OR_RETURN(
      const SplitWrites::PreparedWrite write,
      co_await mount.split_writes.PrepareWrite(request, node.inode(), transfer, data, may_be_lazy));
  if (write.data.empty()) {
    ReplyWithWrittenSize(request, node, offset, data.size());
    co_return {};
  }
  CO_RETURN_IF_ERROR(
      co_await CheckIoUringTransfer(request, mount.io_uring_tracker, node.inode(), transfer));
  CO_ASSIGN_OR_RETURN(const PageCache::Guard change,
                      co_await mount.page_cache.BeginChange(file, offset, write.data.size()));
  CO_ASSIGN_OR_RETURN(
      const uint64_t actual_offset,
      co_await WriteOrAppend({request, mount.client, mount.kernel_sizes, file, node}, offset,
                             write.data, (flags & O_APPEND) != 0));
  // Only a successful reply raises the cached size, and only to the requested end. If that leaves
  // a gap, the kernel zeroes it when the caller next runs, by when it can have newer bytes.
  const bool has_pages = mount.page_cache.MayHaveVisiblePages(node.inode());
  if (actual_offset > offset || request.is_answered() ||
      (has_pages && offset > 0 && !mount.kernel_sizes.IsBelowCachedSize(node, offset - 1))) {
    co_await EnsureCurrentSize(mount, node);
  }
  if (!has_pages) request.AllowThreadedReply();
  ReplyWithWrittenSize(request, node, offset, data.size());
  co_return {};
}

// libfuse passes a write's data in place, directly after its arguments, but omits this flag.
bool LacksFsetidCapability(const char* data) {
  fuse_write_in arguments{};
  std::memcpy(&arguments, data - sizeof(arguments), sizeof(arguments));
  return (arguments.write_flags & FUSE_WRITE_KILL_SUIDGID) != 0;
}

Task<Status> WriteFile(Request& request, KernelNode node, const char* buffer, size_t size,
                       uint64_t offset, fuse_file_info* file_info) {
  const FileHandle file{file_info->fh};
  const int flags = file_info->flags;
  const bool lacks_fsetid = LacksFsetidCapability(buffer);
  Bytes data = request.mount().dispatcher.ShareRequestData({buffer, size});
  if (file_info->writepage != 0)
    co_return MakeError(ErrorCode::kIo, "a read-only mount was remounted with rw, and mapped");
  request.mount().kernel_sizes.RecordLockAcquisition(node);
  request.mount().flushed_files.erase(file);
  if (lacks_fsetid && request.caller().uid() == 0)
    CO_RETURN_IF_ERROR(co_await ClearSetIdBits(request, file));
  // The second attempt has a copy. One in a file must be repeated until a page grant has ended.
  for (bool may_be_lazy = true;; may_be_lazy = false) {
    const Status status =
        co_await WriteFromCaller(request, node, file, flags, offset, data, may_be_lazy);
    if (!status) request.mount().split_writes.RecordFailure(file, request.thread_id());
    if (!HasErrorCode(status, WriteData::kLoadErrorCode) || request.is_answered()) co_return status;
  }
}

// Returns 0 if the data must be copied instead.
Task<Result<uint64_t>> CloneRange(Request& request, FilePosition source, InodeId target_inode,
                                  FilePosition target, size_t size) {
  MountState& mount = request.mount();
  if (!mount.are_clones_enabled || size < kMinCloneSize) co_return 0;
  const auto has_pages = [&] {
    return mount.page_cache.MayHaveVisiblePages(target_inode) ||
           mount.client.HasPageGrant(target_inode);
  };
  if (has_pages()) co_return 0;
  CO_ASSIGN_OR_RETURN(const PageCache::Guard change,
                      co_await mount.page_cache.BeginChange(target.file, target.offset, size));
  if (has_pages()) co_return 0;
  co_return co_await mount.client.CloneRange(request.caller(), source, target, size, kMinCloneSize);
}

// The kernel's fallback would make one durable write per 64 KiB.
Task<Result<uint64_t>> CopyRange(Request& request, FilePosition source, FilePosition target,
                                 size_t size) {
  CO_ASSIGN_OR_RETURN(
      const BytesList parts,
      co_await request.client().Read(source.file, source.offset, std::min(size, kMaxCopySize)));
  const Bytes data = Concatenate(parts);
  if (data.empty()) co_return 0;
  CO_ASSIGN_OR_RETURN(
      const PageCache::Guard change,
      co_await request.mount().page_cache.BeginChange(target.file, target.offset, data.size()));
  CO_RETURN_IF_ERROR(co_await request.client().Write(target.file, target.offset, data,
                                                     WriteCondition::kNone, &request.caller()));
  co_return data.size();
}

Task<Status> CopyFileRange(Request& request, KernelNode source_node, uint64_t source_offset,
                           fuse_file_info* source_info, KernelNode target_node,
                           uint64_t target_offset, fuse_file_info* target_info, size_t size,
                           int /*flags*/) {
  size = std::min(size, kMaxCloneSize);
  const FilePosition source{FileHandle{source_info->fh}, source_offset};
  const FilePosition target{FileHandle{target_info->fh}, target_offset};
  request.mount().kernel_sizes.RecordLockAcquisition(target_node);
  request.mount().flushed_files.erase(target.file);
  CO_RETURN_IF_ERROR(request.client().GetInodeId(target.file));
  CO_RETURN_IF_ERROR(co_await request.mount().page_cache.WriteBackStores(source_node.inode(),
                                                                         source_offset, size));
  CO_ASSIGN_OR_RETURN(uint64_t copied_size,
                      co_await CloneRange(request, source, target_node.inode(), target, size));
  if (copied_size == 0) {
    CO_ASSIGN_OR_RETURN(copied_size, co_await CopyRange(request, source, target, size));
  }
  // The copy has taken effect, so only a later call may report an error.
  std::ignore = co_await request.mount().kernel_sizes.PrepareCopyReply(source_node);
  if (request.is_answered()) co_await EnsureCurrentSize(request.mount(), target_node);
  if (request.is_answered()) co_return {};
  ReplyWithWrittenSize(request, target_node, target_offset, copied_size);
  request.mount().kernel_sizes.RecordChangingThread(target_node, request.thread_id());
  // The reply raises the cached size even after another client's truncation.
  if (copied_size == 0) co_return {};
  const auto attributes = co_await request.client().GetAttributes(target_node.inode());
  if (attributes && attributes->size() < target_offset + copied_size)
    request.mount().kernel_cache_updater.StartRefreshAfterCall(target_node);
  co_return {};
}

}  // namespace

void BindWriteOperations(fuse_lowlevel_ops& operations) {
  BindHandler<WriteFile>(operations.write, "write");
  BindHandler<CopyFileRange>(operations.copy_file_range, "copy_file_range");
}

}  // namespace epochfs::fuse
