#include "fuse/split_writes.h"

#include <absl/strings/numbers.h>
#include <sys/syscall.h>

#include <climits>

#include "base/text_file.h"
#include "fuse/process_mappings.h"
#include "fuse/system_call.h"
#include "runtime/compute_on_worker.h"

namespace epochfs::fuse {
namespace {

constexpr uint64_t kDefaultRequestPageCount = 256;
constexpr size_t kMemoryReadSize = 4 * kMiB;
// Another thread of the caller can hold its address space lock while it waits for this write.
constexpr Duration kMemoryReadTimeout = 5s;
// No request reports the end of an unreadable call, or of its thread.
constexpr size_t kMaxRemainderCount = 4096;

using Buffers = std::vector<iovec>;

uint64_t ReadMaxRequestPageCount() {
  const auto limit = ReadTextFile("/proc/sys/fs/fuse/max_pages_limit");  // Since Linux 6.13.
  return limit ? std::min(std::stoul(*limit), kDefaultRequestPageCount) : kDefaultRequestPageCount;
}

bool HasOneBuffer(const SystemCall& call) {
  return call.number == SYS_write || call.number == SYS_pwrite64;
}

// Returns 0 for a call that writes no buffer of its caller.
uint64_t GetBufferCount(const SystemCall& call) {
  if (call.number == SYS_writev || call.number == SYS_pwritev || call.number == SYS_pwritev2)
    return std::min<uint64_t>(static_cast<uint32_t>(call.arguments[2]), IOV_MAX);
  return HasOneBuffer(call) ? 1 : 0;
}

// The kernel shortens a call at RLIMIT_FSIZE.
std::optional<uint64_t> ReadFileSizeLimit(pid_t thread_id) {
  constexpr std::string_view kName = "Max file size";
  const auto limits = ReadTextFile(fmt::format("/proc/{}/limits", thread_id));
  if (!limits || !limits->contains(kName)) return std::nullopt;
  const size_t start = limits->find_first_not_of(' ', limits->find(kName) + kName.size());
  uint64_t limit = 0;
  const bool is_limited =
      absl::SimpleAtoi(limits->substr(start, limits->find(' ', start) - start), &limit);
  return is_limited ? limit : UINT64_MAX;
}

Buffers SliceBuffers(const Buffers& buffers, size_t offset, size_t size) {
  Buffers slices;
  for (const iovec& buffer : buffers) {
    const size_t skipped_size = std::min(offset, buffer.iov_len);
    const size_t length = std::min(buffer.iov_len - skipped_size, size);
    if (length > 0) slices.push_back({static_cast<char*>(buffer.iov_base) + skipped_size, length});
    offset -= skipped_size;
    size -= length;
  }
  return slices;
}

// Returns no buffer on failure.
Task<Buffers> ReadBuffers(Request& request, WorkerPool& workers, const SystemCall& call) {
  if (HasOneBuffer(call))
    co_return Buffers{{std::bit_cast<void*>(call.arguments[1]), call.arguments[2]}};
  const auto read_array = [thread_id = request.thread_id(), call] {
    return ReadProcessArray<iovec>(thread_id, call.arguments[1], GetBufferCount(call));
  };
  const std::optional<Buffers> buffers = co_await request.mount().runtime.RunWithTimeout(
      ComputeOnWorker(workers, read_array), kMemoryReadTimeout);
  co_return buffers.value_or(Buffers());
}

// Returns the first `size` bytes of `buffers`, of which the kernel has sent `prefix`.
Task<std::optional<Bytes>> ReadCallData(Request& request, WorkerPool& workers,
                                        const Buffers& buffers, Bytes prefix, size_t size) {
  const MutableBytes data(size);
  for (size_t offset = 0; offset < size; offset += kMemoryReadSize) {
    const size_t length = std::min(kMemoryReadSize, size - offset);
    const auto read_slices = [=, thread_id = request.thread_id(),
                              slices = SliceBuffers(buffers, offset, length)] {
      const iovec target{.iov_base = data.data() + offset, .iov_len = length};
      return std::cmp_equal(
          process_vm_readv(thread_id, &target, 1, slices.data(), slices.size(), 0), length);
    };
    const std::optional<bool> is_read = co_await request.mount().runtime.RunWithTimeout(
        ComputeOnWorker(workers, read_slices), kMemoryReadTimeout);
    if (!is_read.value_or(false)) co_return std::nullopt;
  }
  if (!data.Share().view().starts_with(prefix.view())) co_return std::nullopt;
  co_return data.Share();
}

}  // namespace

SplitWrites::SplitWrites(WorkerPool& memory_readers)
    : memory_readers_(memory_readers), max_request_page_count_(ReadMaxRequestPageCount()) {}

Task<Result<SplitWrites::WriteData>> SplitWrites::PrepareWrite(Request& request, InodeId inode,
                                                               FileHandle file, uint64_t offset,
                                                               Bytes data) {
  const pid_t thread_id = request.thread_id();
  if (!MayBeSplit(SystemCall(), data.size()) && !files_[file].remainders.contains(thread_id))
    co_return WriteData{.data = data};
  CO_ASSIGN_OR_RETURN(const SystemCall call, co_await ReadSystemCall(request, inode));
  if (const auto is_applied = ContinueCall(file, thread_id, call, offset, data.size()))
    co_return WriteData{.data = *is_applied ? Bytes() : data};
  if (files_[file].lacks_remainders || !MayBeSplit(call, data.size()))
    co_return WriteData{.data = data};

  const auto record_unknown_call = [&] {
    RecordRemainder(file, thread_id, call, {.offset = offset + data.size()});
    return WriteData{.data = data};
  };
  if (call.type == SystemCall::Type::kUnknown) co_return record_unknown_call();
  const Buffers buffers = co_await ReadBuffers(request, memory_readers_, call);
  if (buffers.empty()) co_return record_unknown_call();
  uint64_t size = 0;
  for (const iovec& buffer : buffers) size += std::min<uint64_t>(buffer.iov_len, INT_MAX);
  if (size <= data.size()) co_return WriteData{.data = data};
  const std::optional<uint64_t> size_limit = ReadFileSizeLimit(thread_id);
  if (!size_limit) co_return record_unknown_call();
  // The kernel also shortens a call to the whole pages below INT_MAX.
  size = std::min({size, std::max(*size_limit, offset) - offset,
                   static_cast<uint64_t>(INT_MAX - (INT_MAX % getpagesize()))});
  if (size <= data.size()) co_return WriteData{.data = data};

  WriteData write{.data = data};
  if (size <= kMaxCallSize) {
    // A stalled large write must not delay a call that is barely above one request.
    if (size > 2 * kMiB) write.memory = co_await memory_.Acquire(size);
    write.data =
        (co_await ReadCallData(request, memory_readers_, buffers, data, size)).value_or(data);
  }
  if (request.is_answered())
    co_return MakeError(ErrorCode::kInterrupted, "thread_id={} was killed", thread_id);
  RecordRemainder(file, thread_id, call,
                  {.offset = offset + data.size(),
                   .size = size - data.size(),
                   .is_applied = write.data.size() == size});
  co_return write;
}

void SplitWrites::RecordFailure(FileHandle file, pid_t thread_id) {
  files_[file].remainders.erase(thread_id);
}

std::optional<bool> SplitWrites::ContinueCall(FileHandle file, pid_t thread_id,
                                              const SystemCall& call, uint64_t offset,
                                              size_t size) {
  const auto entry = files_[file].remainders.extract(thread_id);
  if (!entry) return std::nullopt;
  Remainder remainder = entry.mapped();
  const bool is_other_call = call.type != SystemCall::Type::kUnknown && remainder.call_hash &&
                             call.ComputeHash() != remainder.call_hash;
  if (is_other_call || offset != remainder.offset || size > remainder.size.value_or(size))
    return std::nullopt;
  remainder.offset += size;
  if (remainder.size) *remainder.size -= size;
  if (remainder.size ? *remainder.size > 0 : MayBeSplit(call, size))
    RecordRemainder(file, thread_id, call, remainder);
  return remainder.is_applied;
}

void SplitWrites::RecordRemainder(FileHandle file, pid_t thread_id, const SystemCall& call,
                                  Remainder remainder) {
  FileState& state = files_[file];
  if (call.type != SystemCall::Type::kUnknown) remainder.call_hash = call.ComputeHash();
  if (remainder.size || state.remainders.size() < kMaxRemainderCount) {
    state.remainders[thread_id] = remainder;
  } else {
    state.lacks_remainders = true;
  }
}

// Each page of a request has at least one byte. A buffer can start and end with a part of a page.
bool SplitWrites::MayBeSplit(const SystemCall& call, size_t request_size) const {
  if (request_size < max_request_page_count_) return false;
  if (call.type == SystemCall::Type::kUnknown) return true;
  const uint64_t buffer_count = GetBufferCount(call);
  return call.type == SystemCall::Type::kSynchronous && buffer_count > 0 &&
         (request_size / getpagesize()) + (2 * buffer_count) >= max_request_page_count_;
}

}  // namespace epochfs::fuse
