#include "fuse/session/ring_entry.h"

#include <sys/eventfd.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "base/log.h"
#include "fuse/session/kernel_messages.h"

namespace epochfs::fuse {
namespace {

constexpr unsigned kSubmissionCount = 64;

struct RingCommand {  // fuse_uring_cmd_req.
  uint64_t flags = 0;
  uint64_t commit_id = 0;
  uint16_t queue_index = 0;
  std::array<uint16_t, 3> padding{};
};

size_t GetMappingSize() { return getpagesize() + GetMaxMessageSize(); }

}  // namespace

CommandRing::~CommandRing() {
  if (ring_.ring_fd >= 0) io_uring_queue_exit(&ring_);
}

Status CommandRing::Create(int device) {
  constexpr unsigned kFlags = IORING_SETUP_SQE128 | IORING_SETUP_SINGLE_ISSUER |
                              IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG |
                              IORING_SETUP_SUBMIT_ALL;
  if (const int result = io_uring_queue_init(kSubmissionCount, &ring_, kFlags); result != 0) {
    ring_.ring_fd = -1;
    return MakeSystemError(-result, "io_uring_setup");
  }
  if (const int result = io_uring_register_files(&ring_, &device, 1); result != 0)
    return MakeSystemError(-result, "io_uring_register");
  return {};
}

Result<FileDescriptor> CommandRing::CreateEvent() {
  FileDescriptor event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!event.is_valid()) return MakeSystemError(errno, "eventfd");
  if (const int result = io_uring_register_eventfd(&ring_, event.get()); result != 0)
    return MakeSystemError(-result, "io_uring_register");
  return event;
}

io_uring_sqe& CommandRing::AddSubmission() {
  while (io_uring_sq_space_left(&ring_) == 0) io_uring_submit(&ring_);
  io_uring_sqe* const submission = io_uring_get_sqe(&ring_);
  std::memset(submission, 0, 2 * sizeof(io_uring_sqe));
  return *submission;
}

void CommandRing::SubmitAndPoll() {
  do {
    io_uring_submit_and_get_events(&ring_);
  } while (io_uring_sq_ready(&ring_) > 0);
}

void CommandRing::WaitForCompletion() { io_uring_submit_and_wait(&ring_, 1); }

bool CommandRing::TakeCompletion(void*& tag, int& result) {
  io_uring_cqe* completion = nullptr;
  if (!HasCompletion() || io_uring_peek_cqe(&ring_, &completion) != 0) return false;
  tag = io_uring_cqe_get_data(completion);
  result = completion->res;
  io_uring_cqe_seen(&ring_, completion);
  return true;
}

bool CommandRing::MayHaveRequest() const {
  const auto load = [](unsigned* value) { return std::atomic_ref(*value).load(); };
  return (load(ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0 ||
         load(ring_.cq.ktail) != load(ring_.cq.khead);
}

// Only the pages that a request uses become resident.
RingEntry::RingEntry(RingThread& thread, uint16_t queue_index)
    : thread_(thread),
      queue_index_(queue_index),
      mapping_(mmap(nullptr, GetMappingSize(), PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
  CHECK(mapping_ != MAP_FAILED, "mmap of size={} failed with errno={}", GetMappingSize(), errno);
  madvise(mapping_, GetMappingSize(), MADV_NOHUGEPAGE);
  buffers_ = {iovec{&header_, sizeof(header_)},
              iovec{static_cast<char*>(mapping_) + getpagesize(), GetMaxMessageSize()}};
}

RingEntry::~RingEntry() { munmap(mapping_, GetMappingSize()); }

std::string_view RingEntry::AssembleRequest(KernelNode root) {
  const size_t size = header_.request.len;
  const size_t argument_size = size - sizeof(fuse_in_header) - header_.payload_size;
  CHECK(argument_size <= header_.argument.size(), "opcode={} has size={} and payload_size={}",
        header_.request.opcode, size, header_.payload_size);
  char* const message = payload() - argument_size - sizeof(fuse_in_header);
  std::memcpy(message, &header_.request, sizeof(fuse_in_header));
  std::memcpy(message + sizeof(fuse_in_header), header_.argument.data(), argument_size);
  TranslateRoot(*reinterpret_cast<fuse_in_header*>(message), root);
  return {message, size};
}

void RingEntry::SetReply(const fuse_out_header& header, std::span<const iovec> body) {
  CHECK(header.len - sizeof(header) <= GetMaxMessageSize(), "a reply has size={}", header.len);
  header_.reply = header;
  header_.payload_size = 0;
  for (const iovec& part : body) {
    if (part.iov_len > 0)
      std::memcpy(payload() + header_.payload_size, part.iov_base, part.iov_len);
    header_.payload_size += part.iov_len;
  }
}

void RingEntry::AddCommand(CommandRing& ring, uint32_t command) {
  io_uring_sqe& submission = ring.AddSubmission();
  io_uring_prep_rw(IORING_OP_URING_CMD, &submission, /*fd=*/0, buffers_.data(), buffers_.size(), 0);
  io_uring_sqe_set_flags(&submission, IOSQE_FIXED_FILE);
  io_uring_sqe_set_data(&submission, this);
  submission.cmd_op = command;
  const RingCommand argument{.commit_id = header_.commit_id, .queue_index = queue_index_};
  // The command extends into the second half of the 128-byte submission.
  std::ranges::copy(std::as_bytes(std::span(&argument, 1)),
                    reinterpret_cast<std::byte*>(&submission) + offsetof(io_uring_sqe, cmd));
}

}  // namespace epochfs::fuse
