// Finds and reads the buffers of a write call in the memory of its caller.
#pragma once

#include <sys/uio.h>

#include <memory>
#include <optional>
#include <vector>

#include "fuse/caller/system_call.h"
#include "stream/write_data.h"

namespace epochfs::fuse {

using BufferList = std::vector<iovec>;

// Returns the most buffers of an atomic write in `call`: 0 if it writes none of its caller.
uint64_t GetMaxBufferCount(const SystemCall& call);
uint64_t GetBufferListSize(const BufferList& buffers);

// Returns the buffers of the write that starts with the request's `transfer` and `data`, or nullopt
// if they are uncertain. May return an empty list if that write ends with this request.
Task<std::optional<BufferList>> FindWriteBuffers(Request& request, InodeId inode, SystemCall call,
                                                 Transfer transfer, Bytes data);

// Reads the first `size` bytes of `buffers`, of which the kernel has sent `prefix`. A read fails
// with WriteData::kLoadErrorCode. `request` must outlive the reader.
class WriteBufferReader : public std::enable_shared_from_this<WriteBufferReader> {
 public:
  WriteBufferReader(Request& request, BufferList buffers, Bytes prefix, size_t size)
      : request_(request), buffers_(std::move(buffers)), prefix_(std::move(prefix)), size_(size) {}

  Task<Result<Bytes>> ReadRange(size_t offset, size_t length);
  // The result may outlive the reader, and then fails. Its first load takes a part of `memory`, so
  // a write that waits for its file holds none.
  WriteData MakeLazyData(Semaphore& memory);

 private:
  static Task<Result<Bytes>> LoadChunk(std::weak_ptr<WriteBufferReader> reader, Semaphore* memory,
                                       size_t offset, size_t length);

  Request& request_;
  const BufferList buffers_;
  const Bytes prefix_;
  const size_t size_;
  Semaphore::Permit memory_;
  TaskScope loads_;
};

}  // namespace epochfs::fuse
