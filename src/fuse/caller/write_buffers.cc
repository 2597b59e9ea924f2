#include "fuse/caller/write_buffers.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/syscall.h>

#include <climits>

#include "fuse/caller/read_buffer.h"
#include "runtime/compute_on_worker.h"

namespace epochfs::fuse {
namespace {

// Another thread of the caller can hold its address space lock while it waits for this write.
constexpr Duration kMemoryReadTimeout = 5s;
// With more, even a small request could be split, and each would have to read its whole batch.
constexpr uint64_t kMaxAioBufferCount = 32;

bool HasOneBuffer(const SystemCall& call) {
  return call.number == SYS_write || call.number == SYS_pwrite64;
}

BufferList SliceBuffers(const BufferList& buffers, size_t offset, size_t size) {
  BufferList slices;
  for (const iovec& buffer : buffers) {
    const size_t skipped_size = std::min(offset, buffer.iov_len);
    const size_t length = std::min(buffer.iov_len - skipped_size, size);
    if (length > 0) slices.push_back({static_cast<char*>(buffer.iov_base) + skipped_size, length});
    offset -= skipped_size;
    size -= length;
  }
  return slices;
}

bool TryCopyBuffers(pid_t thread_id, const BufferList& buffers, iovec target) {
  return std::cmp_equal(process_vm_readv(thread_id, &target, 1, buffers.data(), buffers.size(), 0),
                        target.iov_len);
}

// Returns the writes of an io_submit `call` that may start with `transfer`. An unreadable list of
// buffers is empty.
std::vector<BufferList> ListAioWrites(pid_t thread_id, InodeId inode, const SystemCall& call,
                                      const Transfer& transfer) {
  std::vector<BufferList> writes;
  for (const iocb& write : ReadAioRequests(thread_id, call)) {
    const bool is_vector = write.aio_lio_opcode == IOCB_CMD_PWRITEV;
    // Its first request may have had no inspection, so `transfer` may continue it.
    if (is_vector && write.aio_nbytes > kMaxAioBufferCount) return {};
    const bool may_append =
        (transfer.open_flags & O_APPEND) != 0 || (write.aio_rw_flags & RWF_APPEND) != 0;
    if ((!is_vector && write.aio_lio_opcode != IOCB_CMD_PWRITE) ||
        (!may_append && std::cmp_not_equal(write.aio_offset, transfer.offset)) ||
        !ReadFilePosition(thread_id, static_cast<int>(write.aio_fildes), inode)) {
      continue;
    }
    writes.push_back(is_vector
                         ? ReadIoVectors(thread_id, call, write.aio_buf, write.aio_nbytes)
                         : BufferList{{std::bit_cast<void*>(write.aio_buf), write.aio_nbytes}});
  }
  return writes;
}

// The kernel runs each write of the batch within io_submit, but no request tells which one.
std::optional<BufferList> FindAioBuffers(pid_t thread_id, std::vector<BufferList> writes,
                                         std::string_view data) {
  if (writes.empty() || std::ranges::any_of(writes, &BufferList::empty)) return std::nullopt;
  const auto is_split = [&](const BufferList& buffers) {
    return GetBufferListSize(buffers) > data.size();
  };
  if (std::ranges::none_of(writes, is_split)) return BufferList();
  std::string prefix(data.size(), '\0');
  std::erase_if(writes, [&](const BufferList& buffers) {
    return !TryCopyBuffers(thread_id, SliceBuffers(buffers, 0, prefix.size()),
                           {prefix.data(), prefix.size()}) ||
           prefix != data;
  });
  if (writes.size() != 1) return std::nullopt;
  return writes.front();
}

}  // namespace

uint64_t GetMaxBufferCount(const SystemCall& call) {
  if (call.type == SystemCall::Type::kAio) return kMaxAioBufferCount;
  if (call.number == SYS_writev || call.number == SYS_pwritev || call.number == SYS_pwritev2)
    return std::min<uint64_t>(static_cast<uint32_t>(call.arguments[2]), IOV_MAX);
  return HasOneBuffer(call) ? 1 : 0;
}

uint64_t GetBufferListSize(const BufferList& buffers) {
  uint64_t size = 0;
  for (const iovec& buffer : buffers) size += std::min<uint64_t>(buffer.iov_len, INT_MAX);
  return size;
}

Task<std::optional<BufferList>> FindWriteBuffers(Request& request, InodeId inode, SystemCall call,
                                                 Transfer transfer, Bytes data) {
  if (call.type == SystemCall::Type::kUnknown) co_return std::nullopt;
  if (HasOneBuffer(call))
    co_return BufferList{{std::bit_cast<void*>(call.arguments[1]), call.arguments[2]}};
  const auto find_buffers = [=, thread_id = request.thread_id()]() -> std::optional<BufferList> {
    if (call.type == SystemCall::Type::kAio) {
      return FindAioBuffers(thread_id, ListAioWrites(thread_id, inode, call, transfer),
                            data.view());
    }
    auto buffers = ReadIoVectors(thread_id, call, call.arguments[1], GetMaxBufferCount(call));
    if (buffers.empty()) return std::nullopt;
    return buffers;
  };
  const auto buffers = co_await request.mount().runtime.RunWithTimeout(
      ComputeOnWorker(request.mount().buffer_readers, find_buffers), kMemoryReadTimeout);
  co_return buffers.value_or(std::nullopt);
}

Task<Result<Bytes>> WriteBufferReader::ReadRange(size_t offset, size_t length) {
  const pid_t thread_id = request_.thread_id();
  const MutableBytes data(length);
  for (size_t start = 0; start < length; start += WriteData::kChunkSize) {
    const size_t chunk_size = std::min(WriteData::kChunkSize, length - start);
    const auto copy_chunk = [=, slices = SliceBuffers(buffers_, offset + start, chunk_size)] {
      return TryCopyBuffers(thread_id, slices, {data.data() + start, chunk_size});
    };
    const std::optional<bool> is_copied = co_await request_.mount().runtime.RunWithTimeout(
        ComputeOnWorker(request_.mount().buffer_readers, copy_chunk), kMemoryReadTimeout);
    // After the reply, that memory can belong to another program.
    if (!is_copied.value_or(false) || request_.is_answered()) {
      co_return MakeError(WriteData::kLoadErrorCode,
                          "offset={} in the buffers of thread_id={} is unreadable", offset + start,
                          thread_id);
    }
  }
  if (offset == 0 && !data.Share().view().starts_with(prefix_.view().substr(0, length))) {
    co_return MakeError(WriteData::kLoadErrorCode, "the buffers of thread_id={} have changed",
                        thread_id);
  }
  co_return data.Share();
}

WriteData WriteBufferReader::MakeLazyData(Semaphore& memory) {
  return {size_, std::bind_front(LoadChunk, weak_from_this(), &memory)};
}

// The client's write can outlive the mount, so the read runs as a task of the reader.
Task<Result<Bytes>> WriteBufferReader::LoadChunk(std::weak_ptr<WriteBufferReader> reader,
                                                 Semaphore* memory, size_t offset, size_t length) {
  struct Load {
    Result<Bytes> chunk = MakeError(WriteData::kLoadErrorCode, "the request has ended");
    Event ended;
  };
  const auto load = std::make_shared<Load>();
  if (WriteBufferReader* self = reader.lock().get()) {
    self->loads_.Spawn([=]() -> Task<> {
      const absl::Cleanup notify_writer = [&] { load->ended.Set(); };
      if (!self->memory_)
        self->memory_ = co_await memory->Acquire(std::min(self->size_, WriteData::kMaxLoadedSize));
      load->chunk = co_await self->ReadRange(offset, length);
    });
    co_await load->ended.Wait();
  }
  co_return load->chunk;
}

}  // namespace epochfs::fuse
