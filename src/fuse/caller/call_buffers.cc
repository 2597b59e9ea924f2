#include "fuse/caller/call_buffers.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstring>

namespace epochfs::fuse {
namespace {

constexpr std::array kReadOpcodes{IORING_OP_READ, IORING_OP_READ_FIXED, IORING_OP_READV};
constexpr std::array kWriteOpcodes{IORING_OP_WRITE, IORING_OP_WRITE_FIXED, IORING_OP_WRITEV};

bool HasNumber(const SystemCall& call, std::initializer_list<uint64_t> numbers) {
  return std::ranges::count(numbers, call.number) != 0;
}

// Reads `count` pointers or sizes, which have the word size of the caller of `call`.
std::vector<uint64_t> ReadWords(CallerInspector& inspector, pid_t thread_id, const SystemCall& call,
                                uint64_t address, size_t count) {
  if (!call.is_32_bit) return inspector.ReadArray<uint64_t>(thread_id, address, count);
  const std::vector<uint32_t> words = inspector.ReadArray<uint32_t>(thread_id, address, count);
  return {words.begin(), words.end()};
}

}  // namespace

uint64_t GetBufferListSize(const BufferList& buffers) {
  uint64_t size = 0;
  for (const iovec& buffer : buffers) size += std::min<uint64_t>(buffer.iov_len, INT_MAX);
  return size;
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

bool IsReadCall(const SystemCall& call) {
  return HasNumber(call, {SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2});
}

bool IsWriteCall(const SystemCall& call) {
  return HasNumber(call, {SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2});
}

bool IsSpliceCall(const SystemCall& call) { return HasNumber(call, {SYS_sendfile, SYS_splice}); }

bool IsVectorCall(const SystemCall& call) {
  return HasNumber(call,
                   {SYS_readv, SYS_preadv, SYS_preadv2, SYS_writev, SYS_pwritev, SYS_pwritev2});
}

Task<std::optional<uint64_t>> ReadCallOffset(CallingThread& request, SystemCall call,
                                             InodeId inode) {
  if (call.type != SystemCall::Type::kSynchronous || !IsReadCall(call)) co_return std::nullopt;
  if (!HasNumber(call, {SYS_read, SYS_readv}) && call.arguments[3] != UINT64_MAX)
    co_return call.arguments[3];
  const auto read_position = [=](CallerInspector& inspector, pid_t thread_id) {
    return inspector.ReadFilePosition(thread_id, static_cast<int>(call.arguments[0]), inode);
  };
  co_return (co_await request.InspectCallMemory(read_position)).value_or(std::nullopt);
}

BufferList ReadBufferList(CallerInspector& inspector, pid_t thread_id, const SystemCall& call) {
  if (!IsReadCall(call) && !IsWriteCall(call)) return {};
  if (!IsVectorCall(call)) return {{std::bit_cast<void*>(call.arguments[1]), call.arguments[2]}};
  const size_t count = std::min<size_t>(static_cast<uint32_t>(call.arguments[2]), IOV_MAX);
  const auto words = ReadWords(inspector, thread_id, call, call.arguments[1], 2 * count);
  BufferList buffers;
  for (size_t index = 0; index < words.size(); index += 2)
    buffers.push_back({std::bit_cast<void*>(words[index]), words[index + 1]});
  return buffers;
}

std::vector<iocb> ReadAioRequests(CallerInspector& inspector, pid_t thread_id,
                                  const SystemCall& call) {
  constexpr uint64_t kMaxAioRequestCount = 65'536;  // The default of fs.aio-max-nr.
  constexpr uint64_t kMaxRunSize = kMiB;
  std::vector<uint64_t> addresses = ReadWords(inspector, thread_id, call, call.arguments[2],
                                              std::min(call.arguments[1], kMaxAioRequestCount));
  std::ranges::sort(addresses);
  addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
  std::vector<iocb> requests;
  // A read costs far more than its bytes, so one covers each run without a whole page in between.
  for (size_t begin = 0, end = 1; begin < addresses.size(); begin = end++) {
    while (end < addresses.size() && addresses[end] - addresses[begin] < kMaxRunSize &&
           std::cmp_less(addresses[end] - addresses[end - 1], getpagesize()))
      ++end;
    const std::vector<char> memory = inspector.ReadArray<char>(
        thread_id, addresses[begin], addresses[end - 1] - addresses[begin] + sizeof(iocb));
    for (size_t index = begin; index < end && !memory.empty(); ++index)
      std::memcpy(&requests.emplace_back(), &memory[addresses[index] - addresses[begin]],
                  sizeof(iocb));
  }
  return requests;
}

std::vector<IoUringQueues::Submission> FindSubmissions(CallerInspector& inspector, pid_t thread_id,
                                                       IoUringQueues queues, InodeId inode,
                                                       const Transfer& transfer) {
  auto submissions =
      std::move(queues.submissions).value_or(std::vector<IoUringQueues::Submission>());
  absl::flat_hash_map<int, bool> is_inode_by_descriptor;
  std::erase_if(submissions, [&](const IoUringQueues::Submission& submission) {
    const io_uring_sqe& entry = submission.entry;
    if (std::ranges::count(transfer.is_write ? kWriteOpcodes : kReadOpcodes, entry.opcode) == 0 ||
        (entry.off != kFilePositionOffset && !transfer.MayStartAt(entry.off, entry.rw_flags))) {
      return true;
    }
    if ((entry.flags & IOSQE_FIXED_FILE) != 0) return false;
    const auto [known, is_new] = is_inode_by_descriptor.try_emplace(entry.fd);
    if (is_new) known->second = inspector.ReadFilePosition(thread_id, entry.fd, inode).has_value();
    return !known->second;
  });
  return submissions;
}

SystemCall ToSystemCall(const iocb& request, bool is_32_bit) {
  SystemCall call{.type = SystemCall::Type::kSynchronous,
                  .write_flags = request.aio_rw_flags,
                  .arguments = {request.aio_fildes, request.aio_buf, request.aio_nbytes},
                  .is_32_bit = is_32_bit};
  if (request.aio_lio_opcode == IOCB_CMD_PREAD) call.number = SYS_read;
  if (request.aio_lio_opcode == IOCB_CMD_PREADV) call.number = SYS_readv;
  if (request.aio_lio_opcode == IOCB_CMD_PWRITE) call.number = SYS_write;
  if (request.aio_lio_opcode == IOCB_CMD_PWRITEV) call.number = SYS_writev;
  return call;
}

SystemCall ToSystemCall(const io_uring_sqe& write) {
  return {.number = write.opcode == IORING_OP_WRITEV ? uint64_t{SYS_writev} : SYS_write,
          .arguments = {0, write.addr, write.len}};
}

}  // namespace epochfs::fuse
