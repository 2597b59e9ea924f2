#include "fuse/pages/read_buffer.h"

#include "fuse/caller/call_buffers.h"
#include "fuse/caller/process_mappings.h"

namespace epochfs::fuse {
namespace {

// A part of a read's buffer that maps a file.
struct MappedRange {
  InodeId inode{};
  uint64_t offset = 0;
  uint64_t size = 0;
};
using MappedRanges = std::vector<MappedRange>;

MappedRanges FindMappedRanges(pid_t thread_id, dev_t device, const BufferList& buffers) {
  MappedRanges ranges;
  for (const SharedMapping& mapping : ReadWritableMappings(thread_id, device)) {
    for (const iovec& buffer : buffers) {
      if (const auto [offset, size] = mapping.FindFileRange(buffer); size > 0)
        ranges.push_back({InodeId{mapping.inode_number}, offset, size});
    }
  }
  return ranges;
}

// Returns the ranges whose current pages have their part of `data`: all of the buffer's, or none.
Task<Result<MappedRanges>> StoreInCurrentPages(CallingThread& request, dev_t device, InodeId inode,
                                               uint64_t offset, const BytesList& data) {
  CO_ASSIGN_OR_RETURN(SystemCall call, co_await ReadSystemCall(request, inode));
  CO_ASSIGN_OR_RETURN(call, co_await ConfirmSystemCall(request, call));
  const std::optional<uint64_t> call_offset = co_await ReadCallOffset(request, call, inode);
  if (!call_offset || offset < *call_offset) co_return MappedRanges();
  // The earlier requests of the same call have filled the start of its buffers.
  const auto find_buffers = [call, device, skipped_size = offset - *call_offset,
                             size = GetTotalSize(data)](CallerInspector& inspector,
                                                        pid_t thread_id) {
    const BufferList buffers =
        SliceBuffers(ReadBufferList(inspector, thread_id, call), skipped_size, size);
    return std::pair(buffers, FindMappedRanges(thread_id, device, buffers));
  };
  const auto found = co_await request.InspectCallMemory(find_buffers);
  if (!found || found->second.empty() ||
      !co_await request.StoreInMemory(Concatenate(data), found->first)) {
    co_return MappedRanges();
  }
  co_return found->second;
}

}  // namespace

Task<Status> FillReadBuffer(CallingThread& request, PageCache& page_cache, dev_t device,
                            InodeId inode, uint64_t offset, const BytesList& data,
                            absl::FunctionRef<void()> reply) {
  PageWatch& watch = page_cache.watch();
  const uint64_t old_version = std::exchange(request.thread().page_watch_version, watch.version());
  MappedRanges stored_ranges;
  // Any process can have inherited a mapping. The watch covers its read unless a page is reloaded.
  if (old_version < watch.reloaded_version() ||
      (old_version != watch.version() && page_cache.MayHaveWritableMapping(request.thread_id()))) {
    CO_ASSIGN_OR_RETURN(stored_ranges,
                        co_await StoreInCurrentPages(request, device, inode, offset, data));
  }
  reply();
  for (const MappedRange& range : stored_ranges)
    watch.IgnoreLateStores(range.inode, range.offset, range.size);
  co_return {};
}

}  // namespace epochfs::fuse
