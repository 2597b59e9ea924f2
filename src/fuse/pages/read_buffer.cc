#include "fuse/pages/read_buffer.h"

#include "fuse/caller/call_buffers.h"

namespace epochfs::fuse {
namespace {

// Returns whether the buffer's current pages have all of `data`.
Task<Result<bool>> StoreInCurrentPages(CallingThread& request, InodeId inode, uint64_t offset,
                                       Bytes data) {
  CO_ASSIGN_OR_RETURN(SystemCall call, co_await ReadSystemCall(request, inode));
  call = ConfirmSystemCall(request, call);
  const std::optional<uint64_t> call_offset = co_await ReadCallOffset(request, call, inode);
  if (!call_offset || offset < *call_offset) co_return false;
  // The earlier requests of the same call have filled the start of its buffers.
  const auto find_buffers = [call, skipped_size = offset - *call_offset, size = data.size()](
                                CallerInspector& inspector, pid_t thread_id) {
    return SliceBuffers(ReadBufferList(inspector, thread_id, call), skipped_size, size);
  };
  co_return co_await request.StoreInMemory(std::move(data), find_buffers);
}

}  // namespace

Task<Status> FillReadBuffer(CallingThread& request, PageCache& page_cache, InodeId inode,
                            uint64_t offset, const BytesList& data,
                            absl::FunctionRef<void()> reply) {
  PageWatch& watch = page_cache.watch();
  const uint64_t old_version = std::exchange(request.thread().page_watch_version, watch.version());
  bool is_stored = false;
  // Any process can have inherited a mapping. The watch covers its read unless a page is reloaded.
  if (old_version < watch.reloaded_version() ||
      (old_version != watch.version() && page_cache.MayHaveWritableMapping(request.thread_id()))) {
    CO_ASSIGN_OR_RETURN(is_stored,
                        co_await StoreInCurrentPages(request, inode, offset, Concatenate(data)));
  }
  if (is_stored) {
    watch.IgnoreLateStores(old_version, reply);
  } else {
    reply();
  }
  co_return {};
}

}  // namespace epochfs::fuse
