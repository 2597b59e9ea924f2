#pragma once

#include <linux/aio_abi.h>
#include <sys/uio.h>

#include <vector>

#include "fuse/caller/system_call.h"
#include "fuse/session/request.h"

namespace epochfs::fuse {

// Returns whether `call` is read, pread or a vector form.
bool IsReadCall(const SystemCall& call);
bool IsVectorReadCall(const SystemCall& call);
// Returns the offset at which `call` has started, or nullopt unless it is a read of `inode`.
std::optional<uint64_t> ReadCallOffset(pid_t thread_id, const SystemCall& call, InodeId inode);
// Returns none for any other call, or without ptrace access. Can block on a page. Thread-safe.
std::vector<iovec> ReadBufferList(pid_t thread_id, const SystemCall& call);
// The same for the requests of a `call` of type kAio.
std::vector<iocb> ReadAioRequests(pid_t thread_id, const SystemCall& call);
// The same for the `count` buffers at `address` in the caller of `call`.
std::vector<iovec> ReadIoVectors(pid_t thread_id, const SystemCall& call, uint64_t address,
                                 size_t count);

// Answers a read call by calling `reply`, which must send the `data` at `offset` of `inode` at
// once.
//
// If the kernel has dropped the pages of the caller's buffer, the reply is a late store (see
// PageWatch), which ends in SIGBUS if another thread has loaded such a page again. So where ptrace
// access reveals the buffer, this function first stores the data to the buffer's current pages.
Task<Status> FillReadBuffer(Request& request, InodeId inode, uint64_t offset, const BytesList& data,
                            absl::FunctionRef<void()> reply);

}  // namespace epochfs::fuse
