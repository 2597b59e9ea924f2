#include "fuse/caller/write_buffers.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <algorithm>

namespace epochfs::fuse {
namespace {

using FoundBuffers = Result<std::optional<BufferList>>;

constexpr size_t kComparisonChunkSize = kMiB;
constexpr auto kSubmissionFunctions = std::to_array<std::string_view>({"io_submit_sqes"});
// Each stalled write can delay all later ones for this long, divided by those that run at once.
constexpr Duration kLazyLoadStallDelay = 200ms;

bool IsSplitAfter(const BufferList& buffers, const FirstWriteRequest& first) {
  const size_t page_size = getpagesize();
  uint64_t page_count = 0;
  for (const iovec& buffer : SliceBuffers(buffers, 0, first.data.size())) {
    const size_t page_offset = std::bit_cast<uintptr_t>(buffer.iov_base) % page_size;
    page_count += (page_offset + buffer.iov_len + page_size - 1) / page_size;
  }
  return page_count >= first.max_page_count && GetBufferListSize(buffers) > first.data.size();
}

// The result ends before the first unreadable byte.
std::string ReadBytes(CallerInspector& inspector, pid_t thread_id, const BufferList& buffers,
                      size_t offset, size_t size) {
  std::string data(size, '\0');
  data.resize(
      inspector.ReadMemory(thread_id, SliceBuffers(buffers, offset, size), {data.data(), size}));
  return data;
}

bool HasSameContent(CallerInspector& inspector, pid_t thread_id, const BufferList& first,
                    const BufferList& second) {
  const uint64_t size = GetBufferListSize(first);
  if (size != GetBufferListSize(second)) return false;
  for (uint64_t offset = 0; offset < size; offset += kComparisonChunkSize) {
    if (ReadBytes(inspector, thread_id, first, offset, kComparisonChunkSize) !=
        ReadBytes(inspector, thread_id, second, offset, kComparisonChunkSize)) {
      return false;
    }
  }
  return true;
}

// The kernel is running one of `writes`, but no request tells which one. Returns nullopt if none
// starts with `data`, and fails if different ones do. All their buffer lists could take 1 GiB.
FoundBuffers SelectWrite(CallerInspector& inspector, pid_t thread_id,
                         const std::vector<SystemCall>& writes, std::string_view data) {
  std::optional<BufferList> selected;
  const bool is_unique = std::ranges::all_of(writes, [&](const SystemCall& call) {
    BufferList buffers = ReadBufferList(inspector, thread_id, call);
    if (GetBufferListSize(buffers) < data.size() ||
        ReadBytes(inspector, thread_id, buffers, /*offset=*/0, data.size()) != data) {
      return true;
    }
    if (selected) return HasSameContent(inspector, thread_id, *selected, buffers);
    selected = std::move(buffers);
    return true;
  });
  if (is_unique) return selected;
  return MakeError(ErrorCode::kUnsupported,
                   "different writes of its batch start with the same size={} bytes, so it would "
                   "not be atomic; submit them separately",
                   data.size());
}

// The kernel runs each write of the batch within io_submit.
FoundBuffers FindAioBuffers(CallerInspector& inspector, pid_t thread_id,
                            const FirstWriteRequest& first) {
  std::vector<SystemCall> calls;
  for (const iocb& request : ReadAioRequests(inspector, thread_id, first.call)) {
    const SystemCall call = ToSystemCall(request, first.call.is_32_bit);
    if (IsWriteCall(call) && first.transfer.MayStartAt(request.aio_offset, request.aio_rw_flags))
      calls.push_back(call);
  }
  if (calls.empty()) return std::nullopt;
  // Each request of a batch reads all of it, so the usual ones must not cost more than that.
  if (std::ranges::none_of(calls, [&](const SystemCall& call) {
        return MayBeSplit(call, first.data.size(), first.max_page_count);
      })) {
    return BufferList();
  }
  std::erase_if(calls, [&](const SystemCall& call) {
    return !inspector.ReadFilePosition(thread_id, static_cast<int>(call.arguments[0]), first.inode);
  });
  if (calls.empty()) return std::nullopt;
  bool has_split_write = false;
  for (const SystemCall& call : calls) {
    const BufferList buffers = ReadBufferList(inspector, thread_id, call);
    if (buffers.empty()) return std::nullopt;
    has_split_write |= IsSplitAfter(buffers, first);
  }
  if (!has_split_write) return BufferList();
  return SelectWrite(inspector, thread_id, calls, first.data.view());
}

// Only a write that runs within its submission certainly still has its entry. Any other entry may
// be that of a finished call, so it can justify a refusal, but never a write of its buffers.
FoundBuffers FindIoUringBuffers(CallerInspector& inspector, pid_t thread_id,
                                const FirstWriteRequest& first) {
  const IoUringQueues queues = inspector.ReadIoUringQueues(thread_id).value_or(IoUringQueues());
  const bool is_io_uring = first.call.type == SystemCall::Type::kIoUring;
  if (!is_io_uring && !queues.has_queue) return std::nullopt;
  const size_t size = first.data.size();
  bool has_split_entry = false;
  bool has_complete_entry = false;
  bool has_longer_write = false;
  std::vector<SystemCall> unconsumed_writes;
  for (const auto& [entry, may_be_unconsumed] :
       FindSubmissions(inspector, thread_id, queues, first.inode, first.transfer)) {
    const BufferList buffers = ReadBufferList(inspector, thread_id, ToSystemCall(entry));
    const uint64_t entry_size = GetBufferListSize(buffers);
    has_split_entry |= IsSplitAfter(buffers, first);
    has_complete_entry |= entry_size == size;
    // Shorter writes of the queue are no evidence that this request ends its call.
    if (!may_be_unconsumed || entry_size < size) continue;
    has_longer_write |= entry_size > size;
    unconsumed_writes.push_back(ToSystemCall(entry));
  }
  if (!has_split_entry && (has_complete_entry || !MayFillRequest(size, first.max_page_count))) {
    return BufferList();
  }
  // A linked or repeated write runs later, beside the unconsumed entries of other writes.
  if (!is_io_uring || queues.is_worker ||
      !inspector.IsInKernelFunction(thread_id, kSubmissionFunctions).value_or(false)) {
    unconsumed_writes.clear();
  }
  if (!unconsumed_writes.empty() && !has_longer_write) return BufferList();
  FoundBuffers buffers = SelectWrite(inspector, thread_id, unconsumed_writes, first.data.view());
  if (!buffers || *buffers) return buffers;
  return MakeError(ErrorCode::kUnsupported,
                   "its io_uring write at offset={} may continue after size={}, and would not be "
                   "atomic; use O_DIRECT without IOSQE_ASYNC, or fewer and smaller buffers",
                   first.transfer.offset, size);
}

}  // namespace

// A buffer can start and end with a part of a page.
bool MayFillRequest(size_t size, uint64_t max_page_count, uint64_t buffer_count) {
  return (size / getpagesize()) + (2 * buffer_count) >= max_page_count;
}

// Each page of a request has at least one byte.
bool MayBeSplit(const SystemCall& call, size_t size, uint64_t max_page_count) {
  // A kernel thread has no buffers to read, and block devices and NFS promise no atomic write.
  if (size < max_page_count || call.type == SystemCall::Type::kKernelThread) return false;
  if (call.type != SystemCall::Type::kSynchronous) return true;
  const uint32_t buffer_count = IsVectorCall(call) ? static_cast<uint32_t>(call.arguments[2]) : 1;
  return IsWriteCall(call) && MayFillRequest(size, max_page_count, buffer_count);
}

Task<FoundBuffers> FindWriteBuffers(CallingThread& request, FirstWriteRequest first) {
  using enum SystemCall::Type;
  const auto find_buffers = [first](CallerInspector& inspector, pid_t thread_id) -> FoundBuffers {
    if (first.call.type == kAio) return FindAioBuffers(inspector, thread_id, first);
    if (first.call.type != kSynchronous) return FindIoUringBuffers(inspector, thread_id, first);
    BufferList buffers = ReadBufferList(inspector, thread_id, first.call);
    return buffers.empty() ? std::nullopt : std::optional(std::move(buffers));
  };
  if (first.call.type == kSynchronous && !IsVectorCall(first.call))
    co_return find_buffers(request.inspector(), request.thread_id());
  std::optional<FoundBuffers> buffers =
      co_await (first.call.type == kSynchronous || first.call.type == kAio
                    ? request.InspectCallMemory(find_buffers)
                    : request.InspectMemory(find_buffers));
  if (request.is_answered())
    co_return MakeError(ErrorCode::kInterrupted, "thread_id={} was killed", request.thread_id());
  if (!buffers && first.call.type == kIoUring)
    co_return MakeError(ErrorCode::kInterrupted, "its io_uring queues are unreadable");
  if (buffers && !*buffers) request.LogRefusal(first.inode, buffers->error().message);
  co_return std::move(buffers).value_or(std::nullopt);
}

Task<bool> StartsWithData(CallingThread& request, BufferList buffers, Bytes data) {
  const auto compare_data = [buffers, data](CallerInspector& inspector, pid_t thread_id) {
    return ReadBytes(inspector, thread_id, buffers, /*offset=*/0, data.size()) == data.view();
  };
  co_return (co_await request.InspectMemory(compare_data)).value_or(false);
}

Task<Result<Bytes>> WriteBufferReader::CopyBuffers(Semaphore::Permit& memory) {
  co_return co_await ReadRange(0, size_, [&](ChunkCopy copy_chunk) {
    return ReleaseMemoryDuringStall(request_.InspectCallMemory(std::move(copy_chunk)), memory,
                                    size_, CallingThread::kMemoryReadTimeout);
  });
}

Task<std::optional<size_t>> WriteBufferReader::ReleaseMemoryDuringStall(
    Task<std::optional<size_t>> copy, Semaphore::Permit& memory, size_t size, Duration delay) {
  Semaphore* const semaphore = memory.get();
  TaskScope stall_timer;
  stall_timer.Spawn([&]() -> Task<> {
    co_await request_.context().runtime.Sleep(delay);
    memory.reset();
  });
  const std::optional<size_t> copied_size = co_await copy;
  stall_timer.Cancel();
  if (copied_size && semaphore != nullptr && !memory) memory = co_await semaphore->Acquire(size);
  co_return copied_size;
}

Task<Status> WriteBufferReader::SpoolBuffers() {
  WorkerReference& workers = request_.context().workers;
  CO_ASSIGN_OR_RETURN(const auto spool,
                      co_await ComputeOnWorker(workers, std::bind_front(SpoolFile::Create, size_)));
  const auto run_copy = [this](ChunkCopy copy_chunk) {
    return request_.InspectCallMemory(std::move(copy_chunk));
  };
  for (size_t offset = 0; offset < size_; offset += WriteData::kChunkSize) {
    CO_ASSIGN_OR_RETURN(
        const Bytes chunk,
        co_await ReadRange(offset, std::min(WriteData::kChunkSize, size_ - offset), run_copy));
    CO_RETURN_IF_ERROR(
        co_await ComputeOnWorker(workers, [=] { return spool->WriteRange(offset, chunk); }));
  }
  spool_ = spool;
  co_return {};
}

Task<Result<Bytes>> WriteBufferReader::ReadRange(size_t offset, size_t length,
                                                 ChunkCopyRunner run_copy) {
  const pid_t thread_id = request_.thread_id();
  const MutableBytes data(length);
  for (size_t start = 0; start < length; start += WriteData::kChunkSize) {
    const size_t chunk_size = std::min(WriteData::kChunkSize, length - start);
    const auto copy_chunk = [=, slices = SliceBuffers(buffers_, offset + start, chunk_size)](
                                CallerInspector& inspector, pid_t source_id) {
      return inspector.ReadMemory(source_id, slices, {data.data() + start, chunk_size});
    };
    const std::optional<size_t> copied_size = co_await run_copy(copy_chunk);
    if (copied_size != chunk_size || request_.is_answered()) {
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
      const size_t memory_size = std::min(self->size_, WriteData::kMaxLoadedSize);
      if (!self->memory_) self->memory_ = co_await memory->Acquire(memory_size);
      if (self->spool_) {
        load->chunk = co_await ComputeOnWorker(
            self->request_.context().workers,
            std::bind_front(&SpoolFile::ReadRange, self->spool_, offset, length));
        co_return;
      }
      // A page fault can wait for this write, which blocks its file. So each copy has a timeout.
      load->chunk = co_await self->ReadRange(offset, length, [=](ChunkCopy copy_chunk) {
        return self->ReleaseMemoryDuringStall(self->request_.InspectMemory(std::move(copy_chunk)),
                                              self->memory_, memory_size, kLazyLoadStallDelay);
      });
    });
    co_await load->ended.Wait();
  }
  co_return load->chunk;
}

}  // namespace epochfs::fuse
