// The requests of the hidden connection. Each of its handles is that of the visible open.
#include "fuse/ops/operations.h"

namespace epochfs::fuse {
namespace {

// This is no Request, because that would end the trace of the thread's previous one.
void OpenHiddenFile(fuse_req_t handle, fuse_ino_t node_id, fuse_file_info* file_info) {
  const std::optional<FileHandle> file =
      GetMountState(handle).page_cache.RecordHiddenOpen(node_id, fuse_req_ctx(handle)->pid);
  file_info->fh = file ? ToInteger(*file) : HiddenConnection::kInternalHandle;
  file_info->keep_cache = 1;
  file_info->noflush = 1;  // The mount's own close would wait for its event loop.
  fuse_reply_open(handle, file_info);
}

void CloseHiddenFile(fuse_req_t handle, fuse_ino_t /*node_id*/, fuse_file_info* file_info) {
  if (file_info->fh != HiddenConnection::kInternalHandle)
    GetMountState(handle).page_cache.RecordHiddenRelease(FileHandle{file_info->fh});
  fuse_reply_err(handle, 0);
}

void ReceiveBarrier(fuse_req_t handle, void* /*cookie*/, fuse_ino_t /*node_id*/, off_t /*offset*/,
                    fuse_bufvec* /*data*/) {
  GetMountState(handle).hidden_connection.RecordBarrier();
  fuse_reply_none(handle);
}

Task<Status> ReadPages(Request& request, KernelNode node, size_t size, uint64_t offset,
                       fuse_file_info* file_info) {
  PageCache& page_cache = request.mount().page_cache;
  if (file_info->fh == HiddenConnection::kInternalHandle) {
    if ((file_info->flags & HiddenConnection::kEndOfFileFlag) != 0) {
      ReplyWithData(request, {}, /*allows_threaded_reply=*/false);
      co_return {};
    }
    request.Reply(fuse_reply_err, ENODATA);
    page_cache.RecordMissingPages(node.id, offset, size);
    co_return {};
  }
  const FileHandle file{file_info->fh};
  CO_ASSIGN_OR_RETURN(const BytesList data,
                      co_await page_cache.ReadHiddenPages(file, offset, size, request.thread(),
                                                          [&] { return request.is_answered(); }));
  if (request.is_answered()) co_return {};
  // The page may become the buffer of a direct read; see FillReadBuffer.
  if (page_cache.MayHaveAnyWritableMapping()) request.mount().reply_table.read_table().SuspendAll();
  ReplyWithData(request, data, /*allows_threaded_reply=*/false);
  page_cache.RecordLoadedPages(file, offset, data);
  co_return {};
}

Task<Status> WritePages(Request& request, KernelNode /*node*/, const char* buffer, size_t size,
                        uint64_t offset, fuse_file_info* file_info) {
  MountState& mount = request.mount();
  const auto reply = [&](const Status& status) {
    if (status) {
      request.Reply(fuse_reply_write, size);
    } else {
      request.Reply(fuse_reply_err, ToErrno(status.error().code));
    }
  };
  co_await mount.page_cache.WriteBack(FileHandle{file_info->fh}, offset,
                                      mount.hidden_connection.ShareRequestData({buffer, size}),
                                      reply);
  co_return {};
}

Task<Status> SyncPages(Request& request, KernelNode /*node*/, int /*is_data_only*/,
                       fuse_file_info* file_info) {
  if (file_info->fh == HiddenConnection::kInternalHandle) co_return {};
  co_return co_await request.mount().page_cache.SyncHiddenFile(FileHandle{file_info->fh});
}

}  // namespace

void BindHiddenOperations(fuse_lowlevel_ops& operations) {
  operations.open = OpenHiddenFile;
  operations.release = CloseHiddenFile;
  operations.retrieve_reply = ReceiveBarrier;
  BindHandler<ReadPages>(operations.read, "read_pages");
  BindHandler<WritePages>(operations.write, "write_pages");
  BindHandler<SyncPages>(operations.fsync, "sync_pages");
}

}  // namespace epochfs::fuse
