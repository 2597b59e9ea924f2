#include "fuse/pages/read_buffer.h"

#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <string>

#include "fuse/caller/call_buffers.h"

namespace epochfs::fuse {
namespace {

constexpr int kMaxAttemptCount = 100;

// This copy pins the page too, so it counts only once the data can be read back.
bool StoreInPage(pid_t thread_id, char* address, std::string_view data) {
  std::string stored_data(data.size(), '\0');
  const iovec source{.iov_base = const_cast<char*>(data.data()), .iov_len = data.size()};
  const iovec stored{.iov_base = stored_data.data(), .iov_len = data.size()};
  const iovec remote{.iov_base = address, .iov_len = data.size()};
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    if (process_vm_writev(thread_id, &source, 1, &remote, 1, 0) < 0 ||
        process_vm_readv(thread_id, &stored, 1, &remote, 1, 0) < 0) {
      return false;
    }
    if (stored_data == data) return true;
  }
  return false;
}

// `skipped_size` is what the earlier requests of the same call have returned.
bool StoreInBuffers(pid_t thread_id, const SystemCall& call, uint64_t skipped_size,
                    std::string_view data) {
  const size_t page_size = getpagesize();
  const BufferList buffers = ReadBufferList(GetProcInspector(), thread_id, call);
  for (const iovec& buffer : SliceBuffers(buffers, skipped_size, data.size())) {
    for (size_t offset = 0; offset < buffer.iov_len;) {
      char* address = static_cast<char*>(buffer.iov_base) + offset;
      const size_t size = std::min(buffer.iov_len - offset,
                                   page_size - (std::bit_cast<uintptr_t>(address) % page_size));
      if (!StoreInPage(thread_id, address, data.substr(0, size))) return false;
      data.remove_prefix(size);
      offset += size;
    }
  }
  return data.empty();
}

// Returns whether the buffer's current pages have all of `data`.
Task<Result<bool>> StoreInCurrentPages(CallingThread& request, InodeId inode, uint64_t offset,
                                       Bytes data) {
  const pid_t thread_id = request.thread_id();
  CO_ASSIGN_OR_RETURN(const SystemCall call, co_await ReadSystemCall(request, inode));
  const std::optional<uint64_t> call_offset =
      ReadCallOffset(request.inspector(), thread_id, call, inode);
  if (!call_offset || offset < *call_offset) co_return false;
  co_return co_await ComputeOnWorker(request.context().runtime, [=] {
    return StoreInBuffers(thread_id, call, offset - *call_offset, data.view());
  });
}

}  // namespace

Task<Status> FillReadBuffer(CallingThread& request, PageCache& page_cache, InodeId inode,
                            uint64_t offset, const BytesList& data,
                            absl::FunctionRef<void()> reply) {
  PageWatch& watch = page_cache.watch();
  const uint64_t old_version = std::exchange(request.thread().page_watch_version, watch.version());
  bool is_stored = false;
  if (old_version != watch.version() && page_cache.MayHaveWritableMapping(request.thread_id())) {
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
