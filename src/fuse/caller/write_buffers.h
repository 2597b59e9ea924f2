// Finds and reads the buffers of a write call in the memory of its caller.
#pragma once

#include <memory>
#include <optional>

#include "fuse/caller/call_buffers.h"
#include "fuse/caller/calling_thread.h"
#include "fuse/caller/spool_file.h"
#include "stream/write_data.h"

namespace epochfs::fuse {

// The first request of a write call, which the kernel may continue with others.
struct FirstWriteRequest {
  InodeId inode{};
  Transfer transfer;
  Bytes data;
  SystemCall call;
  uint64_t max_page_count = 0;  // Of a request.
};

// Returns whether `size` bytes in `buffer_count` buffers can take all pages of a request. An
// io_uring write with more buffers than the default is found only by its queue entry.
bool MayFillRequest(size_t size, uint64_t max_page_count, uint64_t buffer_count = 32);
// Returns false if a request of `size` bytes certainly ends `call`.
bool MayBeSplit(const SystemCall& call, size_t size, uint64_t max_page_count);

// Returns the buffers of the write that starts with `first`, or nullopt if they are uncertain. May
// return an empty list if that write ends with this request. Fails with kUnsupported for a split
// AIO or io_uring write that it cannot identify; see journal/split-io-uring-writes.md.
Task<Result<std::optional<BufferList>>> FindWriteBuffers(CallingThread& request,
                                                         FirstWriteRequest first);

// Returns false if the caller's `buffers` are unreadable.
Task<bool> StartsWithData(CallingThread& request, BufferList buffers, Bytes data);

// Reads the first `size` bytes of `buffers`, of which the kernel has sent `prefix`. A read fails
// with WriteData::kLoadErrorCode. `request` must outlive the reader.
class WriteBufferReader : public std::enable_shared_from_this<WriteBufferReader> {
 public:
  WriteBufferReader(CallingThread& request, BufferList buffers, Bytes prefix, size_t size)
      : request_(request), buffers_(std::move(buffers)), prefix_(std::move(prefix)), size_(size) {}

  // Copies all bytes, without a timeout. `memory` is null or a permit for that size. While a chunk
  // is stalled, it is released, so that no other write waits for this caller.
  Task<Result<Bytes>> CopyBuffers(Semaphore::Permit& memory);
  // Copies all bytes to a SpoolFile, without a timeout. Later loads read that, and so never stall.
  Task<Status> SpoolBuffers();
  // The result may outlive the reader, and then fails. Its first load takes a part of `memory`, so
  // a write that waits for its file holds none. Nor does one whose buffer stalls.
  WriteData MakeLazyData(Semaphore& memory);

 private:
  using ChunkCopy = std::function<size_t(CallerInspector& inspector, pid_t thread_id)>;
  using ChunkCopyRunner = std::function<Task<std::optional<size_t>>(ChunkCopy copy_chunk)>;

  Task<Result<Bytes>> ReadRange(size_t offset, size_t length, ChunkCopyRunner run_copy);
  // Runs `copy`. If that exceeds `delay`, `memory` is released, and then acquired again for `size`.
  Task<std::optional<size_t>> ReleaseMemoryDuringStall(Task<std::optional<size_t>> copy,
                                                       Semaphore::Permit& memory, size_t size,
                                                       Duration delay);
  static Task<Result<Bytes>> LoadChunk(std::weak_ptr<WriteBufferReader> reader, Semaphore* memory,
                                       size_t offset, size_t length);

  CallingThread& request_;
  const BufferList buffers_;
  const Bytes prefix_;
  const size_t size_;
  std::shared_ptr<SpoolFile> spool_;
  Semaphore::Permit memory_;
  TaskScope loads_;
};

}  // namespace epochfs::fuse
