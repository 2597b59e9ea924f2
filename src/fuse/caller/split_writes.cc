#include "fuse/caller/split_writes.h"

#include <unistd.h>

#include <climits>

#include "base/text_file.h"
#include "fuse/caller/open_flags.h"

namespace epochfs::fuse {
namespace {

constexpr uint64_t kDefaultRequestPageCount = 256;
// No request reports the end of an unreadable call, or of its thread.
constexpr size_t kMaxRemainderCount = 4096;

}  // namespace

uint64_t SplitWrites::ReadMaxRequestPageCount() {
  const auto limit = ReadTextFile("/proc/sys/fs/fuse/max_pages_limit");  // Since Linux 6.13.
  return limit ? std::min(std::stoul(*limit), kDefaultRequestPageCount) : kDefaultRequestPageCount;
}

Task<Result<SplitWrites::PreparedWrite>> SplitWrites::PrepareWrite(CallingThread& request,
                                                                   InodeId inode, Transfer transfer,
                                                                   Bytes data, bool may_be_lazy) {
  const FileHandle file = transfer.file;
  const uint64_t offset = transfer.offset;
  const pid_t thread_id = request.thread_id();
  if (!MayBeSplit(SystemCall(), data.size()) && !files_[file].remainders.contains(thread_id))
    co_return PreparedWrite{.data = data};
  CO_ASSIGN_OR_RETURN(SystemCall call, co_await ReadSystemCall(request, inode));
  if (MayBeSplit(call, data.size()) || MayFillRequest(data.size(), max_request_page_count_)) {
    CO_ASSIGN_OR_RETURN(call, co_await ConfirmSystemCall(request, call));
  }
  if (call.is_type_assumed) {
    constexpr std::string_view kReason = "its kernel stack is unreadable, so it may not be atomic";
    request.LogRefusal(inode, kReason);
    co_return MakeError(ErrorCode::kUnsupported, "{}", kReason);
  }
  if (const auto remainder = ContinueCall(file, thread_id, call, offset, data.size())) {
    if (!remainder->is_applied) co_return PreparedWrite{.data = data};
    // A registered buffer keeps its pages after its address has got other ones.
    if (remainder->unverified_buffers.empty() ||
        co_await StartsWithData(request, remainder->unverified_buffers, data)) {
      co_return PreparedWrite();
    }
    request.MarkAsCorrection();
    co_return PreparedWrite{.data = data};
  }
  if (files_[file].lacks_remainders || !MayBeSplit(call, data.size()))
    co_return PreparedWrite{.data = data};

  const auto record_unknown_call = [&] {
    RecordRemainder(file, thread_id, call, {.offset = offset + data.size()});
    return PreparedWrite{.data = data};
  };
  CO_ASSIGN_OR_RETURN(
      const std::optional<BufferList> buffers,
      co_await FindWriteBuffers(request, {inode, transfer, data, call, max_request_page_count_}));
  if (!buffers) co_return record_unknown_call();
  uint64_t size = GetBufferListSize(*buffers);
  if (size <= data.size()) co_return PreparedWrite{.data = data};
  const std::optional<uint64_t> size_limit = request.inspector().ReadFileSizeLimit(thread_id);
  if (!size_limit) co_return record_unknown_call();
  // The kernel shortens a call at these two limits, and to the whole pages below INT_MAX.
  const uint64_t end_offset =
      std::min(*size_limit, SupportsLargeFiles(transfer.open_flags) ? UINT64_MAX : INT32_MAX);
  size = std::min({size, std::max(end_offset, offset) - offset,
                   static_cast<uint64_t>(INT_MAX - (INT_MAX % getpagesize()))});
  if (size <= data.size()) co_return PreparedWrite{.data = data};

  Result<PreparedWrite> write = co_await PrepareCall(
      request, std::make_shared<WriteBufferReader>(request, *buffers, data, size), data, size,
      may_be_lazy);
  if (request.is_answered())
    co_return MakeError(ErrorCode::kInterrupted, "thread_id={} was killed", thread_id);
  if (!write) {
    request.LogRefusal(inode, write.error().message);
    co_return write;
  }
  RecordRemainder(file, thread_id, call,
                  {.offset = offset + data.size(),
                   .size = size - data.size(),
                   .is_applied = write->data.size() == size,
                   .unverified_buffers = call.type == SystemCall::Type::kIoUring
                                             ? SliceBuffers(*buffers, data.size(), SIZE_MAX)
                                             : BufferList()});
  co_return write;
}

// A copy is preferred: a lazy write blocks its file while it loads, so it cannot load pages of that
// file.
Task<Result<SplitWrites::PreparedWrite>> SplitWrites::PrepareCall(
    CallingThread& request, std::shared_ptr<WriteBufferReader> reader, Bytes data, uint64_t size,
    bool may_be_lazy) {
  Semaphore::Permit memory;
  // A stalled large write must not delay a call that is barely above one request.
  if (size > 2 * kMiB) {
    if (size <= kMaxCopySize) {
      Task<Semaphore::Permit> acquisition = copy_memory_.Acquire(size);
      if (!may_be_lazy) {
        memory = co_await acquisition;
      } else if (auto permit = co_await request.context().runtime.RunWithTimeout(
                     std::move(acquisition), 0s)) {
        memory = *std::move(permit);
      }
    }
    if (!memory) {
      Status status;
      if (!may_be_lazy) status = co_await reader->SpoolBuffers();
      if (HasErrorCode(status, WriteData::kLoadErrorCode)) co_return PreparedWrite{.data = data};
      CO_RETURN_IF_ERROR(status);
      co_return PreparedWrite{.data = reader->MakeLazyData(chunk_memory_), .reader = reader};
    }
  }
  const Result<Bytes> copy = co_await reader->CopyBuffers(memory);
  co_return PreparedWrite{.data = copy.value_or(data), .memory = std::move(memory)};
}

void SplitWrites::RecordFailure(FileHandle file, pid_t thread_id) {
  files_[file].remainders.erase(thread_id);
}

std::optional<SplitWrites::Remainder> SplitWrites::ContinueCall(FileHandle file, pid_t thread_id,
                                                                const SystemCall& call,
                                                                uint64_t offset, size_t size) {
  const auto entry = files_[file].remainders.extract(thread_id);
  if (!entry) return std::nullopt;
  Remainder remainder = entry.mapped();
  const bool is_other_call = call.type != SystemCall::Type::kUnknown && remainder.call_hash &&
                             call.ComputeHash() != remainder.call_hash;
  if (is_other_call || offset != remainder.offset || size > remainder.size.value_or(size))
    return std::nullopt;
  remainder.offset += size;
  remainder.unverified_buffers = SliceBuffers(remainder.unverified_buffers, size, SIZE_MAX);
  if (remainder.size) *remainder.size -= size;
  if (remainder.size ? *remainder.size > 0 : MayBeSplit(call, size))
    RecordRemainder(file, thread_id, call, remainder);
  return entry.mapped();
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

}  // namespace epochfs::fuse
