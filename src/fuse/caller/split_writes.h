#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/bytes.h"
#include "base/result.h"
#include "base/units.h"
#include "client/client_types.h"
#include "fuse/caller/write_buffers.h"
#include "runtime/sync.h"
#include "stream/write_data.h"

namespace epochfs::fuse {

// Makes a call atomic that the kernel splits into several write requests.
//
// The first request applies the data of the whole call, which it reads from the caller's memory,
// and the others are only acknowledged, or compared for io_uring. A call that cannot be read is
// applied request by request, or refused if it is asynchronous and cannot be identified. See
// journal/split-writes.md.
class SplitWrites {
 public:
  struct PreparedWrite {
    WriteData data;                             // Empty if an earlier request has applied it.
    Semaphore::Permit memory;                   // Of a copy.
    std::shared_ptr<WriteBufferReader> reader;  // Of lazy data.
  };

  // Returns the most pages that this kernel puts in one request.
  static uint64_t ReadMaxRequestPageCount();

  explicit SplitWrites(uint64_t max_request_page_count)
      : max_request_page_count_(max_request_page_count) {}

  // Returns what the request with `data` must write. If the result `may_be_lazy`, this never waits
  // for memory. Otherwise it is a copy, in memory or in a SpoolFile.
  Task<Result<PreparedWrite>> PrepareWrite(CallingThread& request, InodeId inode, Transfer transfer,
                                           Bytes data, bool may_be_lazy);
  // After an error, the kernel sends no further request of that call.
  void RecordFailure(FileHandle file, pid_t thread_id);
  void RecordClose(FileHandle file) { files_.erase(file); }

 private:
  static constexpr uint64_t kMaxCopySize = 256 * kMiB;

  // The part of a call that the kernel has yet to send.
  struct Remainder {
    std::optional<size_t> call_hash;  // Unset for an unreadable call.
    uint64_t offset = 0;
    std::optional<uint64_t> size;  // Unset if it is unknown.
    bool is_applied = false;
    BufferList unverified_buffers;  // Of an applied io_uring write, from `offset` on.
  };
  struct FileState {
    absl::flat_hash_map<pid_t, Remainder> remainders;
    bool lacks_remainders = false;  // There were too many, so any request may continue a call.
  };

  // Returns nullopt if the request starts a call, or else the remainder that starts with it.
  std::optional<Remainder> ContinueCall(FileHandle file, pid_t thread_id, const SystemCall& call,
                                        uint64_t offset, size_t size);
  void RecordRemainder(FileHandle file, pid_t thread_id, const SystemCall& call,
                       Remainder remainder);
  // Returns all `size` bytes of a call, or only the first request's `data`.
  Task<Result<PreparedWrite>> PrepareCall(CallingThread& request,
                                          std::shared_ptr<WriteBufferReader> reader, Bytes data,
                                          uint64_t size, bool may_be_lazy);
  bool MayBeSplit(const SystemCall& call, size_t request_size) const {
    return fuse::MayBeSplit(call, request_size, max_request_page_count_);
  }

  uint64_t max_request_page_count_;
  Semaphore copy_memory_{2 * kMaxCopySize};
  Semaphore chunk_memory_{16 * WriteData::kMaxLoadedSize};
  absl::flat_hash_map<FileHandle, FileState> files_;
};

}  // namespace epochfs::fuse
