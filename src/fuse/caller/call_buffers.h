// Finds the buffers of a read or a write in the memory of its caller. The functions that take an
// inspector and read memory can block on a page fault, and return nothing for unreadable memory.
#pragma once

#include <linux/aio_abi.h>

#include "fuse/caller/calling_thread.h"
#include "fuse/caller/io_uring_tracker.h"

namespace epochfs::fuse {

using BufferList = std::vector<iovec>;

uint64_t GetBufferListSize(const BufferList& buffers);
BufferList SliceBuffers(const BufferList& buffers, size_t offset, size_t size);

// These cover the calls with an offset, and the vector forms.
bool IsReadCall(const SystemCall& call);
bool IsWriteCall(const SystemCall& call);
bool IsSpliceCall(const SystemCall& call);
bool IsVectorCall(const SystemCall& call);

// Returns the offset at which the request's `call` has started, or nullopt unless it is a read of
// `inode`.
Task<std::optional<uint64_t>> ReadCallOffset(CallingThread& request, SystemCall call,
                                             InodeId inode);
// Returns none unless `call` is a read or a write. Reads memory only for a vector form.
BufferList ReadBufferList(CallerInspector& inspector, pid_t thread_id, const SystemCall& call);

// For a `call` of type kAio. The result is in no particular order, and has no entry twice.
std::vector<iocb> ReadAioRequests(CallerInspector& inspector, pid_t thread_id,
                                  const SystemCall& call);
// Returns the submissions in `queues` that may be the call of `transfer`.
std::vector<IoUringQueues::Submission> FindSubmissions(CallerInspector& inspector, pid_t thread_id,
                                                       IoUringQueues queues, InodeId inode,
                                                       const Transfer& transfer);
// These return the synchronous call with the same buffers.
SystemCall ToSystemCall(const iocb& request, bool is_32_bit);
SystemCall ToSystemCall(const io_uring_sqe& write);

}  // namespace epochfs::fuse
