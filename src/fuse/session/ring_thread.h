#pragma once

#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "fuse/cache/table_responder.h"
#include "fuse/session/ring_entry.h"

namespace epochfs::fuse {

// Serves the io_uring queue of one CPU, on that CPU, so that a hit in the ReplyTable costs two
// local context switches. The public methods are for the event loop.
class RingThread {
 public:
  struct Context {
    int device = -1;
    std::string mount_point;
    KernelNode root = 0;
    TableResponder* responder = nullptr;
    // These two run on the thread. The first gets each request that the table does not answer.
    std::function<void(RingEntry&, Bytes message)> pass_request;
    std::function<void(int error_number)> report_error;
    std::atomic<bool> may_block = true;
  };

  RingThread(Context& context, uint16_t cpu);
  RingThread(const RingThread&) = delete;
  ~RingThread();

  // Waits for the creation of the ring.
  Status GetSetupStatus() { return setup_status_.get_future().get(); }
  // Call once the kernel has the reply to FUSE_INIT.
  void StartServing();
  // `entry` has its reply.
  void CommitReply(RingEntry& entry);
  // Call before the event loop commits an entry itself, and the second with its next request.
  void RecordFreeEntry() { ++free_entry_count_; }
  void ReceiveRequest(RingEntry& entry);
  // Keeps `guard` until all requests that are now in the queue have been answered or passed on.
  void HoldUntilDrained(std::shared_ptr<void> guard);
  bool MayHaveRequest() const { return ring_.MayHaveRequest() || is_receiving_; }
  bool MayBeBlocked() const { return is_receiving_ || pending_marker_count_ > 0; }

 private:
  struct Mailbox {
    bool should_start = false;
    bool should_stop = false;
    std::vector<RingEntry*> replies;
    std::vector<RingEntry*> requests;
    std::vector<std::shared_ptr<void>> guards;
  };

  template <typename Function>
  void UpdateMailbox(Function update);
  void Run();
  void ReadMailbox();
  void SubmitCommands();
  void ReceiveRequests();
  void HandleRequest(RingEntry& entry);
  void AddCommit(RingEntry& entry);
  void AddEntries();

  Context& context_;
  const uint16_t cpu_;
  std::promise<Status> setup_status_;
  std::atomic<int> free_entry_count_ = 0;  // The kernel may already have used them.
  std::atomic<bool> is_receiving_ = false;

  std::mutex mutex_;  // Guards the next two.
  Mailbox mailbox_;
  bool is_wake_up_pending_ = false;
  FileDescriptor wake_up_event_;

  // For the thread.
  Mailbox mail_;
  uint64_t wake_up_count_ = 0;
  std::deque<RingEntry> entries_;
  CommandRing ring_;
  bool is_pinned_ = false;
  std::vector<RingEntry*> requests_;
  std::vector<RingEntry*> committed_entries_;  // Since the last submission.
  std::vector<std::shared_ptr<void>> guards_;
  // The kernel gives a request that found no free entry only to one that is committed. So after
  // new entries, the thread sends itself marker requests until a commit of one fetches nothing.
  bool needs_marker_ = false;
  std::atomic<int> pending_marker_count_ = 0;
  std::vector<RingEntry*> marker_entries_;  // Committed by the last submission.

  std::jthread thread_;
};

}  // namespace epochfs::fuse
