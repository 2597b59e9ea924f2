#include "client/paths.h"
#include "fuse/caller/blocked_call.h"
#include "fuse/caller/call_buffers.h"
#include "fuse/caller/io_uring_guard.h"
#include "fuse/names/restarted_create.h"
#include "fuse/ops/operations.h"
#include "fuse/ops/read_table_updates.h"
#include "fuse/ops/replies.h"
#include "fuse/pages/read_buffer.h"
#include "protocol/permissions.h"

namespace epochfs::fuse {
namespace {

// __FMODE_EXEC: the kernel sets it in the flags of the open for execve, and a caller cannot.
constexpr int kExecOpenFlag = 0x20;
constexpr Duration kCreateConflictTimeout = 2s;
constexpr Duration kCreateRetryInterval = 1ms;

void RecordClose(MountState& mount, KernelNode node, FileHandle file, int flags) {
  RecallReads(mount, file);
  mount.reply_table.read_table().RemoveHandle(file);
  mount.kernel_sizes.RecordClose(node, file, flags);
  mount.file_nodes.RecordClose(node, file);
  mount.kernel_sizes.SetEvicted(node, !mount.file_nodes.CheckNotEvicted(node));
  mount.flushed_files.erase(file);
  mount.io_uring_tracker.RecordClose(file);
  mount.split_reads.RecordClose(file);
  mount.split_writes.RecordClose(file);
  mount.page_cache.RecordClose(file);
}

Status RecordOpen(Request& request, KernelNode node, FileHandle file, int flags) {
  MountState& mount = request.mount();
  RETURN_IF_ERROR(mount.client.GetInodeId(file));  // An eviction may have followed the open.
  ThreadRecord& thread = request.thread();
  // A restart without a lookup, however long it took, has kept a node from before an eviction.
  const bool keeps_node = thread.has_restarted_since_open && thread.found_file.id != node.id;
  const bool is_restarted = keeps_node || request.IsRestarted();
  // The kernel restarts only once.
  const bool is_last_attempt = std::exchange(thread.stale_open_inode, {}) == node.inode();
  if (Status status = mount.file_nodes.RecordOpen(node, file, flags, is_restarted); !status) {
    thread.found_file = 0;
    if (keeps_node || is_last_attempt) {
      status.error().code = ErrorCode::kIo;
    } else {
      thread.stale_open_inode = node.inode();
    }
    return status;
  }
  thread.has_restarted_since_open = false;
  thread.create_conflict.reset();
  mount.page_cache.RecordOpen(node, file, flags);
  return {};
}

// `entry` is set for a create.
Task<Status> ReplyWithFile(Request& request, KernelNode node, const OpenedFile& file, int flags,
                           const fuse_entry_param* entry) {
  MountState& mount = request.mount();
  co_await mount.kernel_sizes.PrepareOpenReply(node, file.handle, file.attributes.size(), flags,
                                               request.thread_id());
  // Until now, KernelCacheUpdater may have missed another client's writes.
  if (const auto attributes = co_await mount.client.GetAttributes(node.inode()))
    co_await mount.kernel_sizes.EnsureSize(node, attributes->size());
  if (const Status status = RecordOpen(request, node, file.handle, flags); !status) {
    mount.kernel_sizes.RecordClose(node, file.handle, flags);
    std::ignore = mount.client.Close(file.handle);
    co_return status;
  }
  mount.kernel_sizes.SetEvicted(node, false);
  if (co_await mount.kernel_sizes.MayHaveEvictedSize(node)) {
    // The reply to a create sets the size.
    if (entry == nullptr) co_await mount.kernel_cache_updater.RefreshOpenFile(node);
    mount.kernel_sizes.RecordRestoredSize(node);
  }
  const Result<int> backing_id =
      co_await mount.page_cache.PrepareOpenReply(file.handle, request.thread_id());
  fuse_file_info file_info{};
  file_info.fh = ToInteger(file.handle);
  file_info.direct_io = 1;
  const bool is_delivered = backing_id && request.Reply([&](fuse_req_t handle) {
    mount.session.SetBackingIdOfNextReply(*backing_id);
    return entry != nullptr ? fuse_reply_create(handle, entry, &file_info)
                            : fuse_reply_open(handle, &file_info);
  });
  if (!is_delivered) {
    RecordClose(mount, node, file.handle, flags);
    std::ignore = mount.client.Close(file.handle);
  }
  CO_RETURN_IF_ERROR(backing_id);
  co_return {};
}

Task<Result<OpenedFile>> OpenInode(Request& request, InodeId inode, int flags) {
  // Execution needs no read permission, and the kernel has checked the execute permission.
  const Credentials caller = (flags & kExecOpenFlag) != 0
                                 ? MakePrivilegedCredentials(request.caller().uid())
                                 : request.caller();
  CO_ASSIGN_OR_RETURN(OpenedFile file, co_await request.client().Open(caller, inode, flags));
  request.mount().reported_attributes.Record(file.attributes);
  co_return file;
}

Task<Status> OpenFile(Request& request, KernelNode node, fuse_file_info* file_info) {
  // An alias has its own pages. ESTALE makes the kernel repeat the lookup, with a new history.
  if (node.alias_index() % 2 != 0) {
    co_return MakeError(ErrorCode::kStale, "node_id={} is an alias", node.id);
  }
  const int flags = file_info->flags;
  CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await OpenInode(request, node.inode(), flags));
  request.AllowThreadedReply();
  co_return co_await ReplyWithFile(request, node, file, flags, /*entry=*/nullptr);
}

// Another client may create or remove the name at any time after the kernel's lookup.
Task<Result<OpenedFile>> CreateOrOpenFile(Request& request, InodeId parent, std::string_view name,
                                          mode_t mode, int flags) {
  // A restarted call cannot restart again, so it first waits for a conflicting entry's removal.
  Runtime& runtime = request.mount().runtime;
  const bool is_restarted = request.thread().has_restarted_since_open && request.IsRestarted();
  const TimePoint deadline = runtime.GetDeadline(is_restarted ? kCreateConflictTimeout : 0s);
  while (true) {
    auto file = co_await request.client().Create(request.caller(), parent, name, mode, flags);
    if (!HasErrorCode(file, ErrorCode::kAlreadyExists) || (flags & O_EXCL) != 0) co_return file;
    const auto existing = co_await request.client().Lookup(request.caller(), parent, name);
    if (HasErrorCode(existing, ErrorCode::kNotFound)) continue;
    CO_RETURN_IF_ERROR(existing);
    if (S_ISDIR(existing->mode()))
      co_return MakeError(ErrorCode::kIsDirectory, "name={} is a directory", name);
    if (!S_ISREG(existing->mode())) {  // ESTALE makes the kernel resolve the path again.
      if (runtime.GetTime() < deadline) {
        co_await runtime.Sleep(kCreateRetryInterval);
        continue;
      }
      if (S_ISLNK(existing->mode()) &&
          !co_await TryRetainSymlink(request.mount(), InodeId{existing->inode()})) {
        continue;
      }
      co_await RecordCreateConflict(request, parent, name, *existing);
      co_return MakeError(ErrorCode::kStale, "name={} is not a regular file", name);
    }
    // The kernel makes no check of its own, because it takes the file for a new one.
    CO_RETURN_IF_ERROR(
        co_await CheckMayOpenExisting(request.client(), request.caller(), parent, *existing));
    file = co_await OpenInode(request, InodeId{existing->inode()}, flags);
    if (!HasErrorCode(file, ErrorCode::kStale)) co_return file;
  }
}

Task<Status> CreateFile(Request& request, KernelNode parent, std::string name, mode_t mode,
                        fuse_file_info* file_info) {
  const int flags = file_info->flags;
  const bool is_unnamed = (flags & O_TMPFILE) == O_TMPFILE;  // `name` is then "/".
  RenameBarrier::Guard barrier;
  if (!is_unnamed) {
    request.BeginDirectoryChange(parent);
    barrier = request.mount().create_barrier.BeginCreate(request, parent, name);
  }
  if ((mode & S_ISGID) != 0) request.RefreshCaller();  // Only a member of the group keeps the bit.
  CO_ASSIGN_OR_RETURN(
      const OpenedFile file,
      co_await (is_unnamed
                    ? request.client().CreateUnnamed(request.caller(), parent.inode(), mode, flags)
                    : CreateOrOpenFile(request, parent.inode(), name, mode, flags)));
  const KernelNode node = request.mount().file_nodes.GetNode(InodeId{file.attributes.inode()});
  const fuse_entry_param entry = RecordFileEntry(request, {parent.id, name}, node, file.attributes);
  request.mount().kernel_sizes.RecordChangingThread(entry.ino, request.thread_id(),
                                                    /*holds_inode_lock=*/false);
  co_return co_await ReplyWithFile(request, entry.ino, file, flags, &entry);
}

Task<> CloseFile(MountState& mount, KernelNode node, FileHandle file, int flags) {
  // The kernel keeps a file open only until a request's answer, but its handler may still use it.
  if (auto& abandoned = mount.abandoned_requests; abandoned.Contains(ToInteger(file))) {
    mount.client.ReleaseLocks(file);  // They must not outlive the killed caller.
    co_await abandoned.WaitForEnd(ToInteger(file), ToInteger(file));
  }
  if (mount.page_cache.has_watched_pages()) co_await mount.page_cache.PrepareClose(file);
  RecordClose(mount, node, file, flags);
  std::ignore = mount.client.Close(file);  // It fails only after an eviction.
}

Task<Status> ReleaseFile(Request& request, KernelNode node, fuse_file_info* file_info) {
  MountState& mount = request.mount();
  const FileHandle file{file_info->fh};
  mount.lock_owners.RecordRelease(file);
  mount.page_cache.RecordVisibleRelease(file, [&mount, node, file, flags = file_info->flags] {
    mount.requests.Spawn(CloseFile(mount, node, file, flags));
  });
  co_return {};
}

Task<Status> ReadIntoPageCache(Request& request, KernelNode node, FileHandle file, uint64_t offset,
                               size_t size) {
  MountState& mount = request.mount();
  // The kernel turns any error of a page fault into SIGBUS.
  const auto may_interrupt = [&]() -> Task<bool> {
    if (mount.page_cache.HasHiddenInode(node.inode())) co_return true;
    const auto blocked = co_await ReadBlockedCall(mount.callers, request.thread_id());
    co_return blocked&& IsSpliceCall(blocked->call);
  };
  const auto read_pages = [&] {
    return mount.kernel_sizes.ReadPages(node, file, offset, size, may_interrupt);
  };
  CO_ASSIGN_OR_RETURN(const BytesList data,
                      co_await mount.page_cache.ReadVisiblePages(
                          file, offset, size, read_pages, [&] { return request.is_answered(); }));
  mount.kernel_sizes.RecordPadding(node, offset + GetTotalSize(data));
  ReplyWithData(request, data, /*allows_threaded_reply=*/false);
  co_return {};
}

Task<Result<BytesList>> ReadPartOfCall(Request& request, InodeId inode, FileHandle file,
                                       uint64_t offset, size_t size) {
  MountState& mount = request.mount();
  const auto get_attributes = [&] { return mount.client.GetAttributes(inode); };
  const auto get_last_size = [&] {
    const std::optional<pb::Attributes> attributes = mount.reported_attributes.Find(inode);
    return attributes ? attributes->size() : UINT64_MAX;
  };
  const auto read_range = [&](uint64_t start, uint64_t length) -> Task<Result<BytesList>> {
    CO_RETURN_IF_ERROR(co_await mount.page_cache.WriteBackStores(inode, start, length));
    co_return co_await mount.client.Read(file, start, length);
  };
  co_return co_await mount.split_reads.ReadPart(
      request, {inode, file, get_last_size, get_attributes, read_range}, offset, size);
}

Task<Status> ReadIntoBuffer(Request& request, KernelNode node, FileHandle file, int open_flags,
                            uint64_t offset, size_t size) {
  MountState& mount = request.mount();
  PageCache& page_cache = mount.page_cache;
  RecallReads(mount, file);
  CO_RETURN_IF_ERROR(co_await CheckIoUringTransfer(request, mount.io_uring_tracker, node.inode(),
                                                   {file, open_flags, /*is_write=*/false, offset}));
  CO_ASSIGN_OR_RETURN(BytesList data,
                      co_await ReadPartOfCall(request, node.inode(), file, offset, size));
  if (const size_t read_size = GetTotalSize(data); read_size > 0) {
    const uint64_t last_offset = offset + (read_size == size ? size : read_size - 1);
    CO_RETURN_IF_ERROR(co_await mount.kernel_sizes.PrepareReadReply(node, last_offset));
  }
  CO_RETURN_IF_ERROR(co_await page_cache.PrepareReadReply(node.inode()));
  PublishReads(mount, node, {file, static_cast<uint32_t>(open_flags), offset, size},
               GetTotalSize(data));
  if (!page_cache.MayHaveAnyWritableMapping()) {
    mount.session.reply_writers().RecordReadSize(GetTotalSize(data));
    ReplyWithData(request, std::move(data), /*allows_threaded_reply=*/true);
    co_return {};
  }
  co_return co_await FillReadBuffer(
      request, page_cache, mount.device, node.inode(), offset, data,
      [&] { ReplyWithData(request, data, /*allows_threaded_reply=*/false); });
}

Task<Status> ReadFile(Request& request, KernelNode node, size_t size, uint64_t offset,
                      fuse_file_info* file_info) {
  const FileHandle file{file_info->fh};
  // Only a read into the page cache has no owner.
  if (file_info->lock_owner == 0) return ReadIntoPageCache(request, node, file, offset, size);
  return ReadIntoBuffer(request, node, file, file_info->flags, offset, size);
}

// Every reply to a write follows its durability, so only stores can be left.
Task<Status> SyncFile(Request& request, KernelNode /*node*/, int /*is_data_only*/,
                      fuse_file_info* file_info) {
  const FileHandle file{file_info->fh};
  CO_RETURN_IF_ERROR(co_await request.mount().page_cache.SyncFile(file));
  CO_RETURN_IF_ERROR(request.client().GetInodeId(file));
  co_return {};
}

Task<Status> SeekFile(Request& request, KernelNode node, uint64_t offset, int whence,
                      fuse_file_info* file_info) {
  const FileHandle file{file_info->fh};
  // Dirty pages are data.
  CO_RETURN_IF_ERROR(co_await request.mount().page_cache.WriteBackStores(node.inode(), offset));
  CO_ASSIGN_OR_RETURN(const uint64_t found_offset,
                      co_await request.client().Seek(file, offset, whence));
  request.Reply(fuse_reply_lseek, found_offset);
  co_return {};
}

}  // namespace

void BindFileOperations(fuse_lowlevel_ops& operations) {
  BindHandler<OpenFile>(operations.open, "open");
  BindHandler<CreateFile>(operations.create, "create");
  BindHandler<ReleaseFile>(operations.release, "release");
  BindHandler<ReadFile>(operations.read, "read");
  BindHandler<SyncFile>(operations.fsync, "fsync");
  BindHandler<SeekFile>(operations.lseek, "lseek");
}

}  // namespace epochfs::fuse
