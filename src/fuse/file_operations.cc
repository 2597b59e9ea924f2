#include <sys/uio.h>

#include <climits>

#include "fuse/end_of_file_calls.h"
#include "fuse/entry_replies.h"
#include "fuse/operations.h"

namespace epochfs::fuse {
namespace {

// __FMODE_EXEC: the kernel sets it in the flags of the open for execve, and a caller cannot.
constexpr int kExecOpenFlag = 0x20;
// copy_file_range returns a short count beyond this size.
constexpr size_t kMaxCopySize = 16 * kMiB;

void RecordClose(MountState& mount, KernelNode node, FileHandle file, int flags) {
  mount.file_attributes.RecordClose(node.inode());
  mount.kernel_sizes.RecordClose(node, flags);
  mount.cache_invalidator.UnwatchFile(file);
  mount.io_uring_files.erase(file);
}

// `entry` is set for a create. Without keep_cache, each open drops the pages of earlier mappings.
Task<> ReplyWithFile(Request& request, KernelNode node, const OpenedFile& file, int flags,
                     const fuse_entry_param* entry) {
  MountState& mount = request.mount();
  co_await mount.kernel_sizes.PrepareOpenReply(node, file.attributes.size(), flags,
                                               request.thread_id());
  mount.file_attributes.RecordOpen(node.inode());
  if ((flags & O_ACCMODE) != O_WRONLY) mount.cache_invalidator.WatchFile(file.handle, node);
  fuse_file_info file_info{};
  file_info.fh = ToInteger(file.handle);
  file_info.direct_io = 1;
  const bool is_delivered = request.Reply([&](fuse_req_t handle) {
    mount.session.AllowParallelWritesInNextReply();
    return entry != nullptr ? fuse_reply_create(handle, entry, &file_info)
                            : fuse_reply_open(handle, &file_info);
  });
  if (!is_delivered) {
    RecordClose(mount, node, file.handle, flags);
    std::ignore = mount.client.Close(file.handle);
  } else if (entry != nullptr) {
    mount.file_attributes.RecordLookup(node.inode());
  }
}

Task<Result<OpenedFile>> OpenInode(Request& request, InodeId inode, int flags) {
  // Execution needs no read permission, and the kernel has checked the execute permission.
  const Credentials& caller =
      (flags & kExecOpenFlag) != 0 ? GetRootCredentials() : request.caller();
  CO_ASSIGN_OR_RETURN(OpenedFile file, co_await request.client().Open(caller, inode, flags));
  request.mount().reported_attributes.Record(file.attributes);
  if ((flags & O_TRUNC) == 0) co_return file;
  const Status status = co_await ClearSetIdBits(request, inode);
  if (status) co_return file;
  std::ignore = request.client().Close(file.handle);
  co_return std::unexpected(status.error());
}

Task<Status> OpenFile(Request& request, KernelNode node, fuse_file_info* file_info) {
  const int flags = file_info->flags;
  CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await OpenInode(request, node.inode(), flags));
  co_await ReplyWithFile(request, node, file, flags, /*entry=*/nullptr);
  co_return {};
}

// Another client may create or remove the name at any time after the kernel's lookup.
Task<Result<OpenedFile>> CreateOrOpenFile(Request& request, InodeId parent, std::string_view name,
                                          mode_t mode, int flags) {
  while (true) {
    auto file = co_await request.client().Create(request.caller(), parent, name, mode, flags);
    if (!HasErrorCode(file, ErrorCode::kAlreadyExists) || (flags & O_EXCL) != 0) co_return file;
    const auto existing = co_await request.client().Lookup(request.caller(), parent, name);
    if (HasErrorCode(existing, ErrorCode::kNotFound)) continue;
    CO_RETURN_IF_ERROR(existing);
    if (!S_ISREG(existing->mode())) {  // ESTALE makes the kernel resolve the path again.
      co_return MakeError(ErrorCode::kStale, "name={} is not a regular file", name);
    }
    file = co_await OpenInode(request, InodeId{existing->inode()}, flags);
    if (!HasErrorCode(file, ErrorCode::kStale)) co_return file;
  }
}

Task<Status> CreateFile(Request& request, KernelNode parent, std::string name, mode_t mode,
                        fuse_file_info* file_info) {
  const int flags = file_info->flags;
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await CreateOrOpenFile(request, parent.inode(), name, mode, flags));
  const fuse_entry_param entry = MakeFileEntry(request.mount(), parent, name, file.attributes);
  request.mount().kernel_sizes.RecordSize(entry.ino, file.attributes.size());
  request.mount().kernel_sizes.RecordChangingThread(entry.ino, request.thread_id());
  co_await ReplyWithFile(request, entry.ino, file, flags, &entry);
  request.mount().rename_prefetcher.RecordCreate(request.caller(), parent.inode(), name);
  co_return {};
}

Task<Status> CloseFile(Request& request, KernelNode node, fuse_file_info* file_info) {
  const FileHandle file{file_info->fh};
  RecordClose(request.mount(), node, file, file_info->flags);
  co_await ReleaseFileLocks(request.mount(), *file_info);
  co_return request.client().Close(file);
}

Task<Status> ReadFile(Request& request, KernelNode node, size_t size, uint64_t offset,
                      fuse_file_info* file_info) {
  MountState& mount = request.mount();
  const FileHandle file{file_info->fh};
  const bool is_page_read = file_info->lock_owner == 0;  // Only that has no owner.
  if (is_page_read) {
    CO_RETURN_IF_ERROR(co_await mount.cache_invalidator.WatchPages(file, node.inode()));
    CO_RETURN_IF_ERROR(co_await mount.kernel_sizes.PreparePageRead(node, offset, size));
  } else {
    CO_RETURN_IF_ERROR(co_await RefuseIoUring(request, file, node.inode(), file_info->flags));
  }
  CO_ASSIGN_OR_RETURN(BytesList data, co_await request.client().Read(file, offset, size));
  const uint64_t end_offset = offset + GetTotalSize(data);
  const bool is_short = end_offset < offset + size;
  if (is_page_read && is_short) mount.kernel_sizes.RecordShortPageRead(node, end_offset);
  if (!is_page_read && !is_short) {
    CO_RETURN_IF_ERROR(co_await mount.kernel_sizes.PrepareReadReply(node, end_offset));
  }
  if (data.size() >= IOV_MAX) data = {Concatenate(data)};
  absl::InlinedVector<iovec, 8> parts;
  for (const Bytes& bytes : data) {
    parts.push_back({.iov_base = const_cast<char*>(bytes.data()), .iov_len = bytes.size()});
  }
  request.Reply(fuse_reply_iov, parts.data(), parts.size());
  co_return {};
}

// A store to a mapping must not extend a file that another client has truncated.
Task<Result<uint64_t>> WritePages(Client& client, FileHandle file, InodeId inode, uint64_t offset,
                                  Bytes data) {
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes, co_await client.GetAttributes(inode));
  const uint64_t max_size = attributes.size() - std::min(offset, attributes.size());
  co_return co_await client.Write(file, offset, data.Slice(0, std::min(data.size(), max_size)));
}

void ReplyWithWrittenSize(Request& request, KernelNode node, uint64_t offset, size_t size) {
  if (request.Reply(fuse_reply_write, size) && size > 0) {
    request.mount().kernel_sizes.RecordWrite(node, offset + size);
  }
}

Task<Status> WriteFile(Request& request, KernelNode node, const char* buffer, size_t size,
                       uint64_t offset, fuse_file_info* file_info) {
  const FileHandle file{file_info->fh};
  Bytes data = Bytes::Copy({buffer, size});
  if (file_info->writepage != 0) {
    CO_RETURN_IF_ERROR(
        co_await WritePages(request.client(), file, node.inode(), offset, std::move(data)));
    request.Reply(fuse_reply_write, size);
  } else {
    const int flags = file_info->flags;
    request.mount().kernel_sizes.RecordWriteRequest(node);
    CO_RETURN_IF_ERROR(co_await RefuseIoUring(request, file, node.inode(), flags));
    CO_RETURN_IF_ERROR(co_await WriteOrAppend(request, file, node, offset, std::move(data),
                                              (flags & O_APPEND) != 0));
    ReplyWithWrittenSize(request, node, offset, size);
  }
  co_return {};
}

// The kernel's fallback would make one durable write per 64 KiB.
Task<Status> CopyFileRange(Request& request, KernelNode source_node, uint64_t source_offset,
                           fuse_file_info* source_info, KernelNode target_node,
                           uint64_t target_offset, fuse_file_info* target_info, size_t size,
                           int /*flags*/) {
  const FileHandle source{source_info->fh};
  const FileHandle target{target_info->fh};
  CO_ASSIGN_OR_RETURN(
      const BytesList data,
      co_await request.client().Read(source, source_offset, std::min(size, kMaxCopySize)));
  const size_t copied_size = GetTotalSize(data);
  if (copied_size > 0) {
    CO_RETURN_IF_ERROR(co_await ClearSetIdBits(request, target_node.inode()));
    CO_RETURN_IF_ERROR(co_await request.client().Write(target, target_offset, Concatenate(data)));
  }
  // The copy has taken effect, so only a later call may report an error.
  std::ignore = co_await request.mount().kernel_sizes.PrepareCopyReply(source_node);
  ReplyWithWrittenSize(request, target_node, target_offset, copied_size);
  co_return {};
}

// Every write takes new space, so no mode that promises to reserve space is supported.
Task<Status> PunchHole(Request& request, fuse_ino_t inode, int mode, uint64_t offset,
                       uint64_t length, fuse_file_info* file_info) {
  if (mode != (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE)) {
    co_return MakeError(ErrorCode::kUnsupported, "unsupported fallocate mode={:#x}", mode);
  }
  pb::AttributeChanges changes;
  changes.set_hole_offset(offset);
  changes.set_hole_length(length);
  CO_RETURN_IF_ERROR(co_await request.client().SetAttributes(request.caller(), InodeId{inode},
                                                             changes, FileHandle{file_info->fh}));
  co_return {};
}

Task<Status> SeekFile(Request& request, fuse_ino_t /*inode*/, uint64_t offset, int whence,
                      fuse_file_info* file_info) {
  CO_ASSIGN_OR_RETURN(const uint64_t found_offset,
                      co_await request.client().Seek(FileHandle{file_info->fh}, offset, whence));
  request.Reply(fuse_reply_lseek, found_offset);
  co_return {};
}

}  // namespace

void BindFileOperations(fuse_lowlevel_ops& operations) {
  BindHandler<OpenFile>(operations.open, "open");
  BindHandler<CreateFile>(operations.create, "create");
  BindHandler<CloseFile>(operations.release, "release");
  BindHandler<ReadFile>(operations.read, "read");
  BindHandler<WriteFile>(operations.write, "write");
  BindHandler<CopyFileRange>(operations.copy_file_range, "copy_file_range");
  BindHandler<PunchHole>(operations.fallocate, "fallocate");
  BindHandler<SeekFile>(operations.lseek, "lseek");
}

}  // namespace epochfs::fuse
