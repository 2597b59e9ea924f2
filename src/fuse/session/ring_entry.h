// The buffers and commands of FUSE over io_uring, which Debian 12's headers lack.
#pragma once

#include <liburing.h>
#include <linux/fuse.h>

#include <array>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "base/result.h"
#include "fuse/cache/reply_table.h"

namespace epochfs::fuse {

class RingThread;

// An io_uring instance for the commands of RingEntry. Only the thread that has created it uses it.
class CommandRing {
 public:
  CommandRing() = default;
  CommandRing(const CommandRing&) = delete;
  ~CommandRing();

  Status Create(int device);
  // Binds the threads that run the ring's blocking calls.
  void SetWorkerAffinity(const cpu_set_t& cpus) {
    io_uring_register_iowq_aff(&ring_, sizeof(cpus), &cpus);
  }
  // Returns a zeroed submission.
  io_uring_sqe& AddSubmission();
  // Does not block. The kernel has the submitted replies afterwards.
  void SubmitAndPoll();
  void WaitForCompletion();
  // Returns false if there is no completion. The `tag` of a command is its RingEntry.
  bool TakeCompletion(void*& tag, int& result);
  bool HasCompletion() const { return io_uring_cq_ready(&ring_) > 0; }
  // Thread-safe. Can miss a request for the moment in which the kernel copies it, and can stay true
  // until the next one.
  bool MayHaveRequest() const;
  // Returns an eventfd that is signaled whenever SubmitAndPoll may give a completion.
  Result<FileDescriptor> CreateEvent();

 private:
  io_uring ring_{.ring_fd = -1};
};

// Carries one request of a CPU's queue at a time, and then its reply. The kernel delivers the next
// request to the ring that has submitted the last command.
class RingEntry {
 public:
  RingEntry(RingThread& thread, uint16_t queue_index);
  RingEntry(const RingEntry&) = delete;
  ~RingEntry();

  void Register(CommandRing& ring) { AddCommand(ring, kRegisterCommand); }
  void CommitReply(CommandRing& ring) { AddCommand(ring, kCommitAndFetchCommand); }

  // These two are valid until SetReply.
  const fuse_in_header& request_header() const { return header_.request; }
  // Returns the request in the format of /dev/fuse, with `root` for FUSE_ROOT_ID. Call it once.
  std::string_view AssembleRequest(KernelNode root);
  void SetReply(const fuse_out_header& header, std::span<const iovec> body);

  RingThread& thread() const { return thread_; }

  UnsentReplyGuard unsent_guard;

 private:
  static constexpr uint32_t kRegisterCommand = 1;
  static constexpr uint32_t kCommitAndFetchCommand = 2;

  struct Header {  // fuse_uring_req_header.
    union {
      fuse_in_header request;
      fuse_out_header reply;
      std::array<char, 128> bytes;
    };
    std::array<char, 128> argument;
    uint64_t flags;
    uint64_t commit_id;
    uint32_t payload_size;
    std::array<uint32_t, 3> padding;
  };

  void AddCommand(CommandRing& ring, uint32_t command);
  char* payload() const { return static_cast<char*>(buffers_[1].iov_base); }

  RingThread& thread_;
  const uint16_t queue_index_;
  Header header_{};
  void* mapping_;  // A page for the headers of the assembled request, and then the payload.
  std::array<iovec, 2> buffers_;
};

}  // namespace epochfs::fuse
