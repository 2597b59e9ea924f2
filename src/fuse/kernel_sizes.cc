#include "fuse/kernel_sizes.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>

#include "base/file_descriptor.h"
#include "base/text_file.h"
#include "fuse/caller.h"
#include "fuse/process_mappings.h"

namespace epochfs::fuse {
namespace {

// A notification may block on a page that stays locked until the calling request is answered.
constexpr Duration kNotificationTimeout = 200ms;
// The same, for a notification that another client awaits. The size changes before it blocks.
constexpr Duration kRemoteNotificationTimeout = 1s;
constexpr Duration kMinThreadPollInterval = 50us;
constexpr int kMaxFetchCount = 100;

// A failure leaves the cached size to the reply that follows.
void FetchSizeUntilCached(const std::string& path) {
  const auto get_size_and_owner = [&](int flags) {
    struct statx attributes{};
    statx(AT_FDCWD, path.c_str(), flags, STATX_BASIC_STATS, &attributes);
    return std::tuple(attributes.stx_size, attributes.stx_uid, attributes.stx_gid);
  };
  for (int fetch_count = 0; fetch_count < kMaxFetchCount; ++fetch_count) {
    const auto size_and_owner = get_size_and_owner(AT_STATX_FORCE_SYNC);
    if (get_size_and_owner(AT_STATX_DONT_SYNC) == size_and_owner) return;
  }
}

// Unlike a path in the mount, this needs no lock of a directory. Returns false if the thread has no
// descriptor of the file.
bool TryFetchSizeThroughThread(pid_t thread_id, dev_t device, InodeId inode) {
  const auto is_file = [&](const std::string& path) {
    const Result<FileIdentity> file = ReadFileIdentity(path);
    return file && file->device == device && file->inode_number == ToInteger(inode);
  };
  bool has_descriptor = false;
  // After an eviction, its descriptors can refer to several nodes of the file.
  for (const auto& link : ListProcEntries(fmt::format("/proc/{}/fd", thread_id))) {
    if (!is_file(link)) continue;
    // The thread can replace its descriptor, but not this one.
    const FileDescriptor reference(open(link.c_str(), O_PATH | O_CLOEXEC));
    const std::string path = fmt::format("/proc/self/fd/{}", reference.get());
    if (!is_file(path)) continue;
    FetchSizeUntilCached(path);
    has_descriptor = true;
  }
  return has_descriptor;
}

bool IsBlockedOnPage(pid_t worker_id) {
  return ReadTextFile(fmt::format("/proc/self/task/{}/wchan", worker_id))
      .value_or("")
      .starts_with("folio_");
}

bool IsWritable(int open_flags) { return (open_flags & O_ACCMODE) != O_RDONLY; }

}  // namespace

// Removes the sizes from before another client's writes. Without a writer, no append has taken one.
Task<> KernelSizes::PrepareOpenReply(KernelNode node, uint64_t size, int open_flags,
                                     pid_t thread_id) {
  OpenNode& state = AcquireNode(node);
  state.opening_thread = thread_id;
  if (!IsWritable(open_flags)) co_return;
  const std::optional<pid_t> changing_thread = state.sizes.changing_thread;
  if (state.writer_count == 0 && state.sizes.possible.HasValueBelow(size) &&
      (!changing_thread || (changing_thread == thread_id && thread_id != 0) ||
       IsSleepingOrExited(*changing_thread))) {
    // The kernel drops the pages after the reply.
    const uint64_t min_size = co_await EnforceMinSize(node, size, /*should_drop_pages=*/false);
    if (state.writer_count == 0 && !state.HasPendingNotification()) {
      state.sizes.possible.RaiseTo(min_size);
    }
  }
  ++state.writer_count;
}

void KernelSizes::RecordClose(KernelNode node, int open_flags) {
  if (IsWritable(open_flags)) --open_nodes_.at(node.id).writer_count;
  ReleaseNode(node);
}

void KernelSizes::RecordChangingThread(KernelNode node, pid_t thread_id) {
  OpenNode& state = AcquireNode(node);
  state.sizes.changing_thread = thread_id;
  state.is_changing_thread_busy = false;
  ReleaseNode(node);
}

void KernelSizes::BeginTruncation(KernelNode node) {
  OpenNode& state = AcquireNode(node);
  state.is_size_frozen = true;
  state.sizes.last = state.min_size;  // The kernel may already have ignored the last reply.
}

Task<> KernelSizes::EndTruncation(KernelNode node) {
  open_nodes_.at(node.id).is_size_frozen = false;
  // A later notification would undo the truncation.
  co_await WaitForNotifications(node, kNotificationTimeout);
  ReleaseNode(node);
}

void KernelSizes::RecordSize(KernelNode node, uint64_t size) {
  OpenNode& state = AcquireNode(node);
  if (size < state.raised_size) ++state.decrease_count;
  state.sizes.last = state.is_size_frozen ? std::min(state.sizes.last, size) : size;
  state.sizes.possible.Add(size);
  state.min_size = std::min(state.min_size, size);
  state.ensured_size = std::min(state.ensured_size, size);
  state.inflated_size.reset();
  ReleaseNode(node);
}

// The kernel lowers the cached size to `end_offset`, which can be beyond the file's end. If it
// skips that, it serves the page's zeros as content. So the true size must be cached first. A statx
// stores the size and then blocks on this read's page, in order to drop it.
Task<bool> KernelSizes::PrepareShortPageRead(KernelNode node, uint64_t end_offset,
                                             std::string path) {
  OpenNode& state = AcquireNode(node);
  const absl::Cleanup release_node = [&] { ReleaseNode(node); };
  bool is_end_current = true;
  // Under a page grant, every change of the size has passed through this kernel.
  if (!client_.HasPageGrant(node.inode()) && MayExceedSize(node, end_offset)) {
    const auto worker_id = std::make_shared<std::atomic<pid_t>>(0);
    const auto wait_until_blocked = [&]() -> Task<> {
      for (Duration delay = kMinThreadPollInterval; !IsBlockedOnPage(*worker_id); delay *= 2)
        co_await runtime_.Sleep(delay);
    };
    ++state.held_read_count;
    co_await RunUntil(RefreshSize(node, std::move(path), kRemoteNotificationTimeout, worker_id),
                      wait_until_blocked());
    --state.held_read_count;
    const auto attributes = co_await client_.GetAttributes(node.inode());
    is_end_current = !attributes || attributes->size() <= end_offset;
  }
  state.sizes.possible.Add(end_offset);
  RecordSize(node, std::min(state.sizes.last, end_offset));
  co_return is_end_current;
}

void KernelSizes::RecordWrite(KernelNode node, uint64_t end_offset) {
  OpenNode& state = open_nodes_.at(node.id);
  state.sizes.last = std::max(state.sizes.last, end_offset);
  state.sizes.changing_thread.reset();
  RecordMinSize(node, end_offset);
}

void KernelSizes::RecordTruncation(KernelNode node, uint64_t size) {
  OpenNode& state = AcquireNode(node);
  if (!state.HasPendingNotification()) state.sizes.possible = {};
  RecordMinSize(node, size);
  ReleaseNode(node);
}

bool KernelSizes::IsBelowCachedSize(KernelNode node, uint64_t offset) const {
  return offset < open_nodes_.at(node.id).min_size;
}

bool KernelSizes::MayBeCachedSize(KernelNode node, uint64_t offset) const {
  return !IsBelowCachedSize(node, offset) &&
         open_nodes_.at(node.id).sizes.possible.Contains(offset);
}

Task<Result<uint64_t>> KernelSizes::RaiseBeyondOffset(KernelNode node, uint64_t offset) {
  OpenNode& state = AcquireNode(node);  // A killed caller's file may be closed meanwhile.
  const absl::Cleanup release_node = [&] { ReleaseNode(node); };
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                      co_await client_.GetAttributes(node.inode()));
  if (attributes.size() <= offset) {
    if (state.inflated_size == offset) {
      co_return MakeError(ErrorCode::kStale, "the cached size={} of inode={} exceeds its size={}",
                          offset, node.inode(), attributes.size());
    }
    state.inflated_size = offset + 1;
  }
  co_return co_await EnforceMinSize(node, std::max(attributes.size(), offset + 1),
                                    /*should_drop_pages=*/true);
}

void KernelSizes::RecordMinSize(KernelNode node, uint64_t min_size) {
  OpenNode& state = open_nodes_.at(node.id);
  state.min_size = std::max(state.min_size, min_size);
  if (state.HasPendingNotification()) {
    state.sizes.possible.Add(min_size);
  } else {
    state.sizes.possible.RaiseTo(min_size);
  }
}

// During a truncation, Linux 7.3 limits the size that stat returns to the cached one.
Task<> KernelSizes::PrepareAttributesReply(KernelNode node, uint64_t size) {
  if (const OpenNode* state = FindNode(node); state != nullptr && state->is_size_frozen) {
    co_await FollowGrowth(node, size, /*should_drop_pages=*/true);
  }
  RecordSize(node, size);
}

// stat returns the size in the reply even if the kernel does not cache it.
Task<> KernelSizes::PrepareStatReply(KernelNode node, uint64_t size) {
  const OpenNode* state = FindNode(node);
  if (state == nullptr || !state->sizes.possible.HasValueBelow(size)) co_return;
  if (size > state->ensured_size) StartRaise(node, size, /*should_drop_pages=*/true);
  // A notification can block on the page of a read that waits for this reply.
  if (state->held_read_count == 0) co_await WaitForNotifications(node, kNotificationTimeout);
}

// The kernel may ignore the reply. A notification that changes nothing does not cause that.
Task<> KernelSizes::PrepareSeekReply(KernelNode node, uint64_t size) {
  const OpenNode* state = FindNode(node);
  if (state != nullptr && state->sizes.possible.HasValueBelow(size)) {
    StartRaise(node, size, /*should_drop_pages=*/size > state->sizes.last);
  }
  co_await WaitForNotifications(node, kWorkerDeadlockTimeout);  // lseek locks no page.
}

bool KernelSizes::MayExceedSize(KernelNode node, uint64_t size) {
  const OpenNode* state = FindNode(node);
  return state != nullptr && state->sizes.possible.HasValueAbove(size);
}

Task<> KernelSizes::RefreshSize(KernelNode node, std::string path, Duration timeout,
                                std::shared_ptr<std::atomic<pid_t>> worker_id) {
  if (is_stopped_) co_return;
  const OpenNode* state = FindNode(node);
  const pid_t thread_id = state == nullptr ? 0 : state->opening_thread;
  const auto fetch_size = [node, path = std::move(path), worker_id, thread_id, device = device_] {
    if (worker_id) *worker_id = gettid();
    if (!TryFetchSizeThroughThread(thread_id, device, node.inode())) FetchSizeUntilCached(path);
    if (worker_id) *worker_id = 0;
  };
  const auto refreshed = std::make_shared<Event>();
  notifications_.Spawn([this, fetch_size, refreshed]() -> Task<> {
    co_await refresh_workers_.RunOnWorker(fetch_size);
    refreshed->Set();
  });
  co_await RunUntil(refreshed->Wait(), runtime_.Sleep(timeout));
}

// The cached last page has zeros after the old size.
Task<Status> KernelSizes::PrepareCopyReply(KernelNode node) {
  return FollowCurrentSize(node, /*should_drop_pages=*/true);
}

// Only a read of the last page can be the end of a call, and it replaces that page's content.
Task<Status> KernelSizes::PreparePageRead(KernelNode node, uint64_t offset, uint64_t length) {
  const OpenNode* state = FindNode(node);
  if (state == nullptr || state->sizes.last <= offset || state->sizes.last > offset + length) {
    co_return {};
  }
  co_return co_await FollowCurrentSize(node, /*should_drop_pages=*/false);
}

Task<Status> KernelSizes::PrepareReadReply(KernelNode node, uint64_t end_offset) {
  const OpenNode* state = FindNode(node);
  if (state == nullptr || end_offset < state->sizes.last) co_return {};
  co_return co_await FollowCurrentSize(node, /*should_drop_pages=*/true);
}

Task<> KernelSizes::WaitForChangingThread(KernelNode node) {
  OpenNode& state = AcquireNode(node);
  const absl::Cleanup release_node = [&] { ReleaseNode(node); };
  const pid_t thread_id = state.sizes.changing_thread.value_or(0);
  if (thread_id == 0 || state.is_changing_thread_busy) co_return;
  for (Duration delay = kMinThreadPollInterval; delay < kNotificationTimeout; delay *= 2) {
    if (IsSleepingOrExited(thread_id)) co_return;
    co_await runtime_.Sleep(delay);
  }
  state.is_changing_thread_busy = true;
}

Task<> KernelSizes::EnsureSize(KernelNode node, uint64_t size) {
  const OpenNode* state = FindNode(node);
  if (state == nullptr) co_return;
  if (state->sizes.possible.HasValueBelow(size))
    StartRaise(node, size, /*should_drop_pages=*/false);
  co_await WaitForNotifications(node, kRemoteNotificationTimeout);
}

Task<> KernelSizes::FollowGrowth(KernelNode node, uint64_t size, bool should_drop_pages) {
  if (const OpenNode* state = FindNode(node); state != nullptr && size > state->sizes.last) {
    StartRaise(node, size, should_drop_pages);
    co_await WaitForNotifications(node, kNotificationTimeout);
  }
}

Task<> KernelSizes::Stop() {
  is_stopped_ = true;
  co_await notifications_.Join();
}

KernelSizes::OpenNode& KernelSizes::AcquireNode(KernelNode node) {
  OpenNode& state = open_nodes_[node.id];
  if (++state.open_count == 1) state.sizes = closed_nodes_.Find(node.id).value_or(ReportedSizes{});
  return state;
}

void KernelSizes::ReleaseNode(KernelNode node) {
  const auto entry = open_nodes_.find(node.id);
  if (--entry->second.open_count > 0) return;
  closed_nodes_.Store(node.id, entry->second.sizes);
  open_nodes_.erase(entry);
}

KernelSizes::OpenNode* KernelSizes::FindNode(KernelNode node) {
  const auto entry = open_nodes_.find(node.id);
  return entry == open_nodes_.end() ? nullptr : &entry->second;
}

Task<Status> KernelSizes::FollowCurrentSize(KernelNode node, bool should_drop_pages) {
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                      co_await client_.GetAttributes(node.inode()));
  co_await FollowGrowth(node, attributes.size(), should_drop_pages);
  co_return {};
}

Task<uint64_t> KernelSizes::EnforceMinSize(KernelNode node, uint64_t size, bool should_drop_pages) {
  const OpenNode& state = open_nodes_.at(node.id);
  const uint64_t decrease_count = state.decrease_count;
  session_.InvalidateAttributes(node);  // Makes the kernel ignore the earlier replies.
  StartRaise(node, size, should_drop_pages);
  const bool is_raised = co_await WaitForNotifications(node, kNotificationTimeout) && !is_stopped_;
  co_return (is_raised && state.decrease_count == decrease_count) ? size : 0;
}

void KernelSizes::StartRaise(KernelNode node, uint64_t size, bool should_drop_pages) {
  if (is_stopped_) return;
  OpenNode& state = open_nodes_.at(node.id);
  state.sizes.possible.Add(size);
  state.raised_size = std::max(state.raised_size, size);
  state.ensured_size = size;
  auto earlier_sent = std::exchange(state.notifications_sent, std::make_shared<Event>());
  notifications_.Spawn(
      SendRaise(node, size, should_drop_pages, std::move(earlier_sent), state.notifications_sent));
}

Task<> KernelSizes::SendRaise(KernelNode node, uint64_t size, bool should_drop_pages,
                              std::shared_ptr<Event> earlier_sent, std::shared_ptr<Event> sent) {
  OpenNode& state = AcquireNode(node);
  const uint64_t decrease_count = state.decrease_count;
  co_await runtime_.RunOnWorker([this, node, size, should_drop_pages] {
    if (should_drop_pages) session_.InvalidatePages(node);
    session_.RaiseSize(node, size);
  });
  if (state.decrease_count == decrease_count) state.sizes.last = std::max(state.sizes.last, size);
  ReleaseNode(node);
  if (earlier_sent) co_await earlier_sent->Wait();
  sent->Set();
}

Task<bool> KernelSizes::WaitForNotifications(KernelNode node, Duration timeout) {
  const OpenNode* state = FindNode(node);
  if (state == nullptr || !state->HasPendingNotification()) co_return true;
  const std::shared_ptr<Event> event = state->notifications_sent;
  co_return co_await RunUntil(event->Wait(), runtime_.Sleep(timeout));
}

}  // namespace epochfs::fuse
