#include "fuse/session/ring_thread.h"

#include <pthread.h>
#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <cstring>

#include "fuse/session/kernel_session.h"

namespace epochfs::fuse {
namespace {

// A request keeps its entry until the reply, so their number follows that of the callers.
constexpr int kMinFreeEntryCount = 2;
constexpr int kEntryCountIncrement = 4;
// One poll of a ring delivers this many requests, if there are so many.
constexpr size_t kMinPollLimit = 16;
// A marker reads this attribute of the mount's root, which needs no permission check.
constexpr const char* kMarkerXattrName = "system.epochfs_marker";

bool IsMarker(const fuse_in_header& header, std::string_view message) {
  return header.opcode == FUSE_GETXATTR &&
         std::strcmp(&message[sizeof(header) + sizeof(fuse_getxattr_in)], kMarkerXattrName) == 0;
}

}  // namespace

RingThread::RingThread(Context& context, uint16_t cpu)
    : context_(context),
      cpu_(cpu),
      wake_up_event_(eventfd(0, EFD_CLOEXEC)),
      thread_([this] { Run(); }) {}

RingThread::~RingThread() {
  UpdateMailbox([](Mailbox& mailbox) { mailbox.should_stop = true; });
}

template <typename Function>
void RingThread::UpdateMailbox(Function update) {
  std::unique_lock lock(mutex_);
  update(mailbox_);
  if (std::exchange(is_wake_up_pending_, true)) return;
  lock.unlock();
  eventfd_write(wake_up_event_.get(), 1);
}

void RingThread::StartServing() {
  UpdateMailbox([](Mailbox& mailbox) { mailbox.should_start = true; });
}

void RingThread::CommitReply(RingEntry& entry) {
  UpdateMailbox([&](Mailbox& mailbox) { mailbox.replies.push_back(&entry); });
}

void RingThread::ReceiveRequest(RingEntry& entry) {
  UpdateMailbox([&](Mailbox& mailbox) { mailbox.requests.push_back(&entry); });
}

void RingThread::HoldUntilDrained(std::shared_ptr<void> guard) {
  UpdateMailbox([&](Mailbox& mailbox) { mailbox.guards.push_back(std::move(guard)); });
}

void RingThread::Run() {
  pthread_setname_np(pthread_self(), "epochfs-ring");
  cpu_set_t cpus{};
  CPU_SET(cpu_, &cpus);
  is_pinned_ = sched_setaffinity(0, sizeof(cpus), &cpus) == 0;  // False if the CPU is offline.
  const Status status = wake_up_event_.is_valid() ? ring_.Create(context_.device)
                                                  : MakeSystemError(EMFILE, "eventfd");
  setup_status_.set_value(status);
  if (!status) return;
  ring_.SetWorkerAffinity(cpus);
  ReadMailbox();
  while (!mail_.should_stop) {
    SubmitCommands();
    if (!ring_.HasCompletion() && marker_entries_.empty() &&
        (guards_.empty() || pending_marker_count_ > 0))
      ring_.WaitForCompletion();
    is_receiving_ = true;
    ReceiveRequests();
    is_receiving_ = false;
  }
}

void RingThread::SubmitCommands() {
  if (std::exchange(needs_marker_, false) && is_pinned_ && context_.may_block) {
    io_uring_sqe& submission = ring_.AddSubmission();
    io_uring_prep_getxattr(&submission, kMarkerXattrName, /*value=*/nullptr,
                           context_.mount_point.c_str(), /*len=*/0);
    io_uring_sqe_set_data(&submission, &pending_marker_count_);
    ++pending_marker_count_;
  }
  ring_.SubmitAndPoll();
  for (RingEntry* entry : committed_entries_) entry->unsent_guard.reset();
  committed_entries_.clear();
}

void RingThread::ReceiveRequests() {
  bool has_mail = false;
  void* tag = nullptr;
  for (int result = 0; ring_.TakeCompletion(tag, result);) {
    if (tag == nullptr) {
      has_mail = true;
    } else if (tag == &pending_marker_count_) {
      --pending_marker_count_;
    } else if (result == 0) {
      requests_.push_back(static_cast<RingEntry*>(tag));
    } else {
      context_.report_error(-result);
    }
  }
  // A later guard needs another poll.
  const size_t guard_count = requests_.size() < kMinPollLimit ? guards_.size() : 0;
  if (has_mail) ReadMailbox();
  if (!requests_.empty() &&
      (free_entry_count_ -= static_cast<int>(requests_.size())) < kMinFreeEntryCount) {
    AddEntries();
    needs_marker_ = true;
  }
  needs_marker_ |= std::ranges::find_first_of(requests_, marker_entries_) != requests_.end();
  marker_entries_.clear();
  for (RingEntry* request : requests_) HandleRequest(*request);
  requests_.clear();
  for (RingEntry* reply : mail_.replies) AddCommit(*reply);
  mail_.replies.clear();
  if (!needs_marker_ && pending_marker_count_ == 0 && marker_entries_.empty())
    guards_.erase(guards_.begin(), guards_.begin() + guard_count);
}

void RingThread::ReadMailbox() {
  {
    const std::scoped_lock lock(mutex_);
    std::swap(mail_, mailbox_);
    is_wake_up_pending_ = false;
  }
  io_uring_prep_read(&ring_.AddSubmission(), wake_up_event_.get(), &wake_up_count_,
                     sizeof(wake_up_count_), /*offset=*/0);
  if (std::exchange(mail_.should_start, false)) AddEntries();
  // The event loop has received these earlier.
  requests_.insert(requests_.begin(), mail_.requests.begin(), mail_.requests.end());
  mail_.requests.clear();
  std::ranges::move(mail_.guards, std::back_inserter(guards_));
  mail_.guards.clear();
}

void RingThread::HandleRequest(RingEntry& entry) {
  const fuse_in_header header = entry.request_header();
  const std::string_view message = entry.AssembleRequest(context_.root);
  TableReply reply;
  if (IsMarker(header, message)) {
    reply.header = {.len = sizeof(reply.header), .error = -EOPNOTSUPP, .unique = header.unique};
    marker_entries_.push_back(&entry);
  } else if (!TableResponder::IsQuery(message) ||
             !context_.responder->FindReply(message, context_.may_block, reply)) {
    context_.pass_request(entry, Bytes::Copy(message));
    return;
  }
  IoVectors body = ToIoVectors(reply.data);
  if (body.empty()) body.push_back({reply.body.data(), reply.header.len - sizeof(reply.header)});
  entry.SetReply(reply.header, body);
  entry.unsent_guard = std::move(reply.unsent_guard);
  AddCommit(entry);
}

void RingThread::AddCommit(RingEntry& entry) {
  ++free_entry_count_;
  entry.CommitReply(ring_);
  committed_entries_.push_back(&entry);
}

void RingThread::AddEntries() {
  for (int count = 0; count < kEntryCountIncrement; ++count)
    entries_.emplace_back(*this, cpu_).Register(ring_);
  free_entry_count_ += kEntryCountIncrement;
}

}  // namespace epochfs::fuse
