#include "fuse/caller/read_buffer.h"

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <string>
#include <vector>

#include "fuse/caller/process_mappings.h"
#include "fuse/caller/system_call.h"
#include "runtime/compute_on_worker.h"

namespace epochfs::fuse {
namespace {

constexpr int kMaxAttemptCount = 100;

// Reads `count` pointers or sizes, which have the word size of the caller of `call`.
std::vector<uint64_t> ReadWords(pid_t thread_id, const SystemCall& call, uint64_t address,
                                size_t count) {
  if (!call.is_32_bit) return ReadProcessArray<uint64_t>(thread_id, address, count);
  const std::vector<uint32_t> words = ReadProcessArray<uint32_t>(thread_id, address, count);
  return {words.begin(), words.end()};
}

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
  for (const iovec& buffer : ReadBufferList(thread_id, call)) {
    size_t offset = std::min<uint64_t>(skipped_size, buffer.iov_len);
    skipped_size -= offset;
    while (offset < buffer.iov_len && !data.empty()) {
      char* address = static_cast<char*>(buffer.iov_base) + offset;
      const size_t size = std::min({buffer.iov_len - offset, data.size(),
                                    page_size - (std::bit_cast<uintptr_t>(address) % page_size)});
      if (!StoreInPage(thread_id, address, data.substr(0, size))) return false;
      data.remove_prefix(size);
      offset += size;
    }
  }
  return data.empty();
}

// Returns whether the buffer's current pages have all of `data`.
Task<Result<bool>> StoreInCurrentPages(Request& request, InodeId inode, uint64_t offset,
                                       Bytes data) {
  const pid_t thread_id = request.thread_id();
  CO_ASSIGN_OR_RETURN(const SystemCall call, co_await ReadSystemCall(request, inode));
  const std::optional<uint64_t> call_offset = ReadCallOffset(thread_id, call, inode);
  if (!call_offset || offset < *call_offset) co_return false;
  co_return co_await ComputeOnWorker(request.mount().runtime, [=] {
    return StoreInBuffers(thread_id, call, offset - *call_offset, data.view());
  });
}

}  // namespace

bool IsReadCall(const SystemCall& call) {
  return std::ranges::count(std::array{SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2},
                            call.number) != 0;
}

bool IsVectorReadCall(const SystemCall& call) {
  return IsReadCall(call) && call.number != SYS_read && call.number != SYS_pread64;
}

std::optional<uint64_t> ReadCallOffset(pid_t thread_id, const SystemCall& call, InodeId inode) {
  if (call.type != SystemCall::Type::kSynchronous || !IsReadCall(call)) return std::nullopt;
  const bool uses_position =
      call.number == SYS_read || call.number == SYS_readv || call.arguments[3] == UINT64_MAX;
  const auto position = ReadFilePosition(thread_id, static_cast<int>(call.arguments[0]), inode);
  return position && !uses_position ? call.arguments[3] : position;
}

std::vector<iovec> ReadBufferList(pid_t thread_id, const SystemCall& call) {
  if (!IsReadCall(call)) return {};
  void* address = std::bit_cast<void*>(call.arguments[1]);
  if (!IsVectorReadCall(call)) return {{.iov_base = address, .iov_len = call.arguments[2]}};
  return ReadIoVectors(thread_id, call, call.arguments[1],
                       std::min<uint64_t>(call.arguments[2], IOV_MAX));
}

std::vector<iovec> ReadIoVectors(pid_t thread_id, const SystemCall& call, uint64_t address,
                                 size_t count) {
  const std::vector<uint64_t> words = ReadWords(thread_id, call, address, 2 * count);
  std::vector<iovec> buffers;
  for (size_t index = 0; index < words.size(); index += 2)
    buffers.push_back(
        {.iov_base = std::bit_cast<void*>(words[index]), .iov_len = words[index + 1]});
  return buffers;
}

std::vector<iocb> ReadAioRequests(pid_t thread_id, const SystemCall& call) {
  constexpr uint64_t kMaxAioRequestCount = 65'536;  // The default of fs.aio-max-nr.
  std::vector<iocb> requests;
  for (const uint64_t address : ReadWords(thread_id, call, call.arguments[2],
                                          std::min(call.arguments[1], kMaxAioRequestCount))) {
    std::ranges::copy(ReadProcessArray<iocb>(thread_id, address, /*element_count=*/1),
                      std::back_inserter(requests));
  }
  return requests;
}

Task<Status> FillReadBuffer(Request& request, InodeId inode, uint64_t offset, const BytesList& data,
                            absl::FunctionRef<void()> reply) {
  PageCache& page_cache = request.mount().page_cache;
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
