#include "fuse/cache/kernel_sizes.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include "fuse/caller/open_flags.h"

namespace epochfs::fuse {
namespace {

// A notification may block on a page that stays locked until the calling request is answered.
constexpr Duration kNotificationTimeout = 200ms;
// Bounds the repeated reads of a page at the end of a file that keeps growing.
constexpr int kMaxPageReadCount = 64;
// For a refresh whose getattr may wait for the page of the calling read.
constexpr Duration kPageReadRefreshTimeout = 1s;

}  // namespace

// Removes the sizes from before another client's writes. Without a writer, no append has taken one.
Task<> KernelSizes::PrepareOpenReply(KernelNode node, FileHandle file, uint64_t size,
                                     int open_flags, pid_t thread_id) {
  OpenNode& state = *AcquireNode(node).release();  // Until RecordClose.
  state.opening_threads[file] = thread_id;
  if (IsReadable(open_flags)) ++state.reader_count;
  if (!IsWritable(open_flags)) co_return;
  if (state.writer_count == 0 && state.sizes.possible.HasValueBelow(size) &&
      HasAppliedChangeReply(node, thread_id)) {
    // The kernel drops the pages after the reply.
    const uint64_t min_size = co_await EnforceMinSize(node, size, /*should_drop_pages=*/false);
    if (state.writer_count == 0 && !state.HasPendingNotification()) {
      state.sizes.possible.RaiseTo(min_size);
    }
  }
  ++state.writer_count;
}

void KernelSizes::RecordClose(KernelNode node, FileHandle file, int open_flags) {
  open_nodes_.at(node.id).opening_threads.erase(file);
  if (IsReadable(open_flags)) --open_nodes_.at(node.id).reader_count;
  if (IsWritable(open_flags) && --open_nodes_.at(node.id).writer_count == 0)
    open_nodes_.at(node.id).overwrite_ends = {};
  ReleaseNode(node);
}

void KernelSizes::SetEvicted(KernelNode node, bool is_evicted, std::shared_ptr<void> guard) {
  OpenNode* state = FindNode(node);
  if (state == nullptr || std::exchange(state->is_evicted, is_evicted) || !is_evicted) return;
  state->sizes.may_have_evicted_size = true;
  if (!is_stopped_) notifications_.Spawn(RaiseToEvictedSize(node, std::move(guard)));
}

bool KernelSizes::NeedsEvictedSize(KernelNode node) {
  const OpenNode* state = FindNode(node);
  return state != nullptr && state->is_evicted && state->reader_count > 0;
}

Task<bool> KernelSizes::MayHaveEvictedSize(KernelNode node) {
  OpenNode& state = open_nodes_.at(node.id);
  if (!state.sizes.may_have_evicted_size) co_return false;
  co_await state.running_raises.WaitForEnd(0, state.operation_count);
  co_return true;
}

void KernelSizes::RecordRestoredSize(KernelNode node) {
  OpenNode& state = open_nodes_.at(node.id);
  state.sizes.may_have_evicted_size = state.is_evicted;
}

void KernelSizes::RecordChangingThread(KernelNode node, pid_t thread_id, bool holds_inode_lock) {
  AcquireNode(node)->sizes.change_reply =
      std::make_shared<ChangeReply>(callers_, thread_id, holds_inode_lock);
}

bool KernelSizes::HasAppliedChangeReply(KernelNode node, pid_t thread_id) {
  const std::shared_ptr<ChangeReply> reply = AcquireNode(node)->sizes.change_reply;
  return !reply || reply->IsFromThread(thread_id) || reply->IsCertainlyApplied();
}

std::shared_ptr<ReportedPermissions> KernelSizes::GetPermissions(KernelNode node) {
  const OpenNode* state = FindNode(node);
  const ReportedSizes* sizes =
      state != nullptr ? &state->sizes : closed_nodes_.FindPointer(node.id);
  if (sizes != nullptr && sizes->permissions) return sizes->permissions;
  return AcquireNode(node)->sizes.permissions = std::make_shared<ReportedPermissions>();
}

void KernelSizes::RecordLockAcquisition(KernelNode node) {
  OpenNode* state = FindNode(node);
  if (state != nullptr && state->sizes.change_reply)
    std::exchange(state->sizes.change_reply, nullptr)->RecordLockAcquisition();
}

void KernelSizes::BeginTruncation(KernelNode node) {
  OpenNode& state = *AcquireNode(node).release();  // Until EndTruncation.
  state.is_size_frozen = true;
  state.sizes.last = state.min_size;  // The kernel may already have ignored the last reply.
}

Task<> KernelSizes::EndTruncation(KernelNode node) {
  open_nodes_.at(node.id).is_size_frozen = false;
  // A later notification would undo the truncation.
  co_await WaitForNotifications(node, kNotificationTimeout);
  ReleaseNode(node);
}

void KernelSizes::RecordSize(CallingThread& request, KernelNode node, uint64_t size) {
  const NodeReference state = AcquireNode(node);
  ReportedSizes& sizes = state->sizes;
  const bool may_change_size =
      size < sizes.max_sent || (size > state->applied_size && sizes.possible.HasValueBelow(size));
  if (may_change_size && size % getpagesize() != 0) {
    if (request.thread_id() == 0) {
      // Nothing would tell when this thread has zeroed the page, so the kernel must ignore the
      // reply.
      kernel_.InvalidateAttributes(node);
    } else {
      sizes.zeroings.AddReply(request, size, /*is_exposed=*/state->HasPendingNotification());
    }
  }
  RecordSize(node, size);
}

void KernelSizes::RecordSize(KernelNode node, uint64_t size) {
  OpenNode& state = open_nodes_.at(node.id);
  state.sizes.RecordSentSize(size);
  state.applied_size = std::min(state.applied_size, size);
  if (HasPaddingBelow(node, size) || state.is_evicted) kernel_.InvalidateAttributes(node);
  if (size < state.raised_size) ++state.decrease_count;
  state.sizes.last = state.is_size_frozen ? std::min(state.sizes.last, size) : size;
  state.sizes.possible.Add(size);
  state.sizes.possible.AddValuesAbove(state.overwrite_ends, size);
  state.min_size = std::min(state.min_size, size);
  state.ensured_size = std::min(state.ensured_size, size);
  state.inflated_size.reset();
}

Task<Result<BytesList>> KernelSizes::ReadPages(KernelNode node, FileHandle file, uint64_t offset,
                                               size_t size,
                                               std::function<Task<bool>()> may_interrupt) {
  const NodeReference state = AcquireNode(node);
  CO_RETURN_IF_ERROR(co_await PreparePageRead(node, file, offset, size));
  bool may_fail = true;
  for (int read_count = 1;; ++read_count) {
    CO_ASSIGN_OR_RETURN(BytesList data, co_await client_.Read(file, offset, size));
    const uint64_t end_offset = offset + GetTotalSize(data);
    PendingZeroings& zeroings = state->sizes.zeroings;
    Result<bool> must_repeat = true;
    if (end_offset == offset + size || co_await PrepareShortPageRead(node, file, end_offset)) {
      must_repeat = false;
      if (may_fail) must_repeat = co_await zeroings.WaitForThreads(callers_, offset, end_offset);
    }
    if (must_repeat.value_or(false)) {
      if (read_count < kMaxPageReadCount) continue;
      must_repeat = MakeError(ErrorCode::kInterrupted, "the size of inode={} changes too often",
                              node.inode());
    }
    if (!must_repeat && std::exchange(may_fail, false)) {
      if (co_await may_interrupt()) co_return std::unexpected(must_repeat.error());
      continue;  // `data` may be outdated after that suspension.
    }
    for (const uint64_t zeroed_offset : zeroings.ListOffsets(offset, end_offset))
      RecordPadding(node, zeroed_offset);
    co_return data;
  }
}

// The kernel lowers the cached size to `end_offset`, which can be beyond the file's end. If it
// skips that, it serves the page's zeros as content. So the true size must be cached first. A statx
// stores the size and then blocks on this read's page, in order to drop it.
Task<bool> KernelSizes::PrepareShortPageRead(KernelNode node, FileHandle file,
                                             uint64_t end_offset) {
  OpenNode& state = open_nodes_.at(node.id);
  bool is_end_current = true;
  if (MayExceedSize(node, end_offset)) {
    ++state.held_read_count;
    co_await RefreshSize(node, /*path=*/"", kPageReadRefreshTimeout);
    --state.held_read_count;
    const auto attributes = co_await client_.GetOpenFileAttributes(file);
    is_end_current = !attributes || attributes->size() <= end_offset;
  }
  state.sizes.possible.Add(end_offset);
  RecordSize(node, std::min(state.sizes.last, end_offset));
  co_return is_end_current;
}

void KernelSizes::RecordWrite(KernelNode node, uint64_t end_offset) {
  OpenNode& state = open_nodes_.at(node.id);
  state.sizes.last = std::max(state.sizes.last, end_offset);
  state.sizes.RecordSentSize(end_offset);
  if (state.sizes.possible.HasValueAbove(end_offset)) state.overwrite_ends.Add(end_offset);
  RecordMinSize(node, end_offset);
}

void KernelSizes::RecordTruncation(KernelNode node, uint64_t size) {
  const NodeReference state = AcquireNode(node);
  state->overwrite_ends = {};  // The truncation holds the inode lock, so each write has returned.
  if (!state->HasPendingNotification()) {
    state->sizes.possible = {};
    state->sizes.max_sent = size;
  }
  RecordMinSize(node, size);
  auto& offsets = state->padding_offsets;
  offsets.erase(offsets.lower_bound(size), offsets.end());
  if (state->has_read_pages) RecordPadding(node, size);
}

bool KernelSizes::IsBelowCachedSize(KernelNode node, uint64_t offset) const {
  return offset < open_nodes_.at(node.id).min_size;
}

bool KernelSizes::MayBeCachedSize(KernelNode node, uint64_t offset) const {
  return !IsBelowCachedSize(node, offset) &&
         open_nodes_.at(node.id).sizes.possible.Contains(offset);
}

bool KernelSizes::MayCacheWriteEnd(KernelNode node, uint64_t end_offset) const {
  const SizeSet& sizes = open_nodes_.at(node.id).sizes.possible;
  return sizes.HasValueBelow(end_offset) && sizes.HasValueAbove(end_offset);
}

Task<Result<uint64_t>> KernelSizes::RaiseBeyondOffset(KernelNode node, uint64_t offset) {
  const NodeReference state = AcquireNode(node);  // A killed caller's file may be closed meanwhile.
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                      co_await client_.GetAttributes(node.inode()));
  if (attributes.size() <= offset) {
    if (state->inflated_size == offset) {
      co_return MakeError(ErrorCode::kStale, "the cached size={} of inode={} exceeds its size={}",
                          offset, node.inode(), attributes.size());
    }
    state->inflated_size = offset + 1;
  }
  co_return co_await EnforceMinSize(node, std::max(attributes.size(), offset + 1),
                                    /*should_drop_pages=*/true);
}

Task<uint64_t> KernelSizes::RaiseToFileSize(KernelNode node) {
  const NodeReference reference = AcquireNode(node);
  const auto attributes = co_await client_.GetAttributes(node.inode());
  if (!attributes) co_return 0;
  co_return co_await EnforceMinSize(node, attributes->size(), /*should_drop_pages=*/true);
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
Task<> KernelSizes::PrepareAttributesReply(CallingThread& request, KernelNode node, uint64_t size) {
  if (const OpenNode* state = FindNode(node); state != nullptr && state->is_size_frozen) {
    co_await FollowGrowth(node, size, /*should_drop_pages=*/true);
  }
  co_await DropPaddedPages(node, size);
  RecordSize(request, node, size);
}

// stat returns the size in the reply even if the kernel does not cache it.
Task<> KernelSizes::PrepareStatReply(KernelNode node, uint64_t size) {
  const OpenNode* state = FindNode(node);
  if (state == nullptr || !state->sizes.possible.HasValueBelow(size)) co_return;
  if (size > state->ensured_size) StartRaise(node, size, /*should_drop_pages=*/true);
  if (!state->HasPendingNotification()) co_return;
  const NodeReference reference = AcquireNode(node);
  co_await WaitForChangingThread(node);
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

void KernelSizes::RecordSeekingThread(KernelNode node, pid_t thread_id) {
  if (OpenNode* state = FindNode(node))
    state->seek_reply =
        std::make_shared<ChangeReply>(callers_, thread_id, /*holds_inode_lock=*/true);
}

// The thread reads the cached size after it has dropped the pages of an outdated one.
Task<> KernelSizes::WaitForSeekingThread(KernelNode node) {
  const OpenNode* state = FindNode(node);
  if (state == nullptr || !state->seek_reply) co_return;
  const std::shared_ptr<ChangeReply> reply = state->seek_reply;
  co_await reply->WaitForStage(runtime_, ChangeReply::Stage::kPagesZeroed,
                               [&] { StartLockProbe(node, reply); });
}

bool KernelSizes::MayExceedSize(KernelNode node, uint64_t size) {
  const OpenNode* state = FindNode(node);
  return state != nullptr && state->sizes.possible.HasValueAbove(size);
}

Task<> KernelSizes::RefreshSize(KernelNode node, std::string path, Duration timeout) {
  co_await RunUntil(kernel_.RefreshSize(node, ListOpeningThreads(node), std::move(path)),
                    runtime_.Sleep(timeout));
}

uint64_t KernelSizes::BeginLowering(KernelNode node) {
  const NodeReference state = AcquireNode(node);
  state->sizes.recent_max_sent = 0;
  return state->sizes.lowering_id = ++lowering_count_;
}

void KernelSizes::ConfirmLowering(KernelNode node, uint64_t lowering_id) {
  const NodeReference state = AcquireNode(node);
  if (state->sizes.lowering_id == lowering_id) state->sizes.max_sent = state->sizes.recent_max_sent;
}

std::vector<pid_t> KernelSizes::ListOpeningThreads(KernelNode node) {
  std::vector<pid_t> thread_ids;
  if (const OpenNode* state = FindNode(node)) {
    for (const auto& [file, thread_id] : state->opening_threads) thread_ids.push_back(thread_id);
  }
  return thread_ids;
}

// The cached last page has zeros after the old size.
Task<Status> KernelSizes::PrepareCopyReply(KernelNode node) { return FollowCurrentSize(node); }

// Only a read of the last page can be the end of a call, and it replaces that page's content.
Task<Status> KernelSizes::PreparePageRead(KernelNode node, FileHandle file, uint64_t offset,
                                          uint64_t length) {
  OpenNode* state = FindNode(node);
  state->has_read_pages = true;
  auto& offsets = state->padding_offsets;  // The kernel reads only pages that it lacks.
  offsets.erase(offsets.lower_bound(offset), offsets.lower_bound(offset + length));
  const uint64_t last_size = state->sizes.last;
  // A raise would make this read fail if a thread waits to zero its page.
  if (last_size <= offset || last_size > offset + length ||
      !state->sizes.zeroings.ListOffsets(last_size, last_size + 1).empty()) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                      co_await client_.GetOpenFileAttributes(file));
  co_await FollowGrowth(node, attributes.size(), /*should_drop_pages=*/false);
  co_return {};
}

Task<Status> KernelSizes::PrepareReadReply(KernelNode node, uint64_t last_offset) {
  const OpenNode* state = FindNode(node);
  if (state == nullptr || last_offset < state->sizes.last) co_return {};
  co_return co_await FollowCurrentSize(node);
}

bool KernelSizes::HasReportedSize(KernelNode node, uint64_t size) {
  const OpenNode* state = FindNode(node);
  return state != nullptr && state->sizes.last == size;
}

Task<> KernelSizes::WaitForChangingThread(KernelNode node, ChangeReply::Stage stage) {
  const NodeReference state = AcquireNode(node);
  co_await state->delayed_replies.WaitForEnd(0, state->operation_count);
  if (const std::shared_ptr<ChangeReply> reply = state->sizes.change_reply)
    co_await reply->WaitForStage(runtime_, stage, [&] { StartLockProbe(node, reply); });
}

void KernelSizes::StartLockProbe(KernelNode node, const std::shared_ptr<ChangeReply>& reply) {
  if (!reply->TryBeginProbe()) return;
  notifications_.Spawn([this, node, reply]() -> Task<> {
    const std::vector<pid_t> thread_ids = ListOpeningThreads(node);  // Only of a regular file.
    if (!thread_ids.empty() && co_await kernel_.ProbeInodeLock(node, thread_ids)) {
      reply->RecordLockAcquisition();
    } else {
      reply->RecordProbeFailure();
    }
  });
}

Task<> KernelSizes::EnsureSize(KernelNode node, uint64_t size) {
  OpenNode* state = FindNode(node);
  if (state == nullptr) co_return;
  LimitDelayedRaises(*state, size);
  if (state->sizes.possible.HasValueBelow(size))
    StartRaise(node, size, /*should_drop_pages=*/false);
  const NodeReference reference = AcquireNode(node);
  co_await state->running_raises.WaitForEnd(0, state->operation_count);
}

Task<> KernelSizes::FollowGrowth(KernelNode node, uint64_t size, bool should_drop_pages) {
  if (const OpenNode* state = FindNode(node); state != nullptr && size > state->sizes.last) {
    StartRaise(node, size, should_drop_pages);
    if (should_drop_pages) {
      co_await WaitForNotifications(node, kNotificationTimeout);
    } else {  // An earlier drop can block on the page of the calling read.
      co_await WaitForRunningRaises(node, kNotificationTimeout);
    }
  }
}

Task<> KernelSizes::Stop() {
  is_stopped_ = true;
  co_await notifications_.Join();
}

KernelSizes::NodeReference KernelSizes::AcquireNode(KernelNode node) {
  table_.InvalidateFile(node.inode());
  OpenNode& state = open_nodes_[node.id];
  if (++state.open_count == 1) state.sizes = closed_nodes_.Find(node.id).value_or(ReportedSizes{});
  return {&state, {this, node}};
}

void KernelSizes::ReleaseNode(KernelNode node) {
  const auto entry = open_nodes_.find(node.id);
  if (--entry->second.open_count > 0) return;
  if (closed_nodes_.is_generation_full()) table_.InvalidateAllRows();
  closed_nodes_.Store(node.id, std::move(entry->second.sizes));
  open_nodes_.erase(entry);
}

KernelSizes::OpenNode* KernelSizes::FindNode(KernelNode node) {
  const auto entry = open_nodes_.find(node.id);
  return entry == open_nodes_.end() ? nullptr : &entry->second;
}

Task<Status> KernelSizes::FollowCurrentSize(KernelNode node) {
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                      co_await client_.GetAttributes(node.inode()));
  co_await FollowGrowth(node, attributes.size(), /*should_drop_pages=*/true);
  co_return {};
}

Task<uint64_t> KernelSizes::EnforceMinSize(KernelNode node, uint64_t size, bool should_drop_pages) {
  const OpenNode& state = open_nodes_.at(node.id);
  const uint64_t decrease_count = state.decrease_count;
  kernel_.InvalidateAttributes(node);  // Makes the kernel ignore the earlier replies.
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
  NodeReference reference = AcquireNode(node);
  OpenNode& state = *reference;
  const uint64_t decrease_count = state.decrease_count;
  if (should_drop_pages) {
    const auto delayed_size = state.delayed_raises.insert(state.delayed_raises.end(), size);
    co_await DropAllPages(node);
    size = *delayed_size;
    state.delayed_raises.erase(delayed_size);
  }
  if (size > 0) co_await RaiseSize(node, size);
  if (state.decrease_count == decrease_count) state.sizes.last = std::max(state.sizes.last, size);
  reference.reset();
  if (earlier_sent) co_await earlier_sent->Wait();
  sent->Set();
}

// The drop waits for the page reads in progress, and no later one succeeds. Neither they nor a seek
// may query the next instance, whose requests can wait for `guard`.
Task<> KernelSizes::RaiseToEvictedSize(KernelNode node, std::shared_ptr<void> guard) {
  const absl::Cleanup release_guard = [&] { guard.reset(); };
  const NodeReference state = AcquireNode(node);
  co_await DropAllPages(node);
  co_await WaitForSeekingThread(node);
  if (!NeedsEvictedSize(node)) co_return;
  state->padding_offsets.clear();
  co_await RaiseSize(node, kEvictedSize);
}

Task<> KernelSizes::DropAllPages(KernelNode node) {
  const Semaphore::Permit permit = co_await open_nodes_.at(node.id).drop_mutex.Acquire();
  co_await kernel_.DropAllPages(node);
}

// The notification changes the size before it locks a page.
Task<> KernelSizes::RaiseSize(KernelNode node, uint64_t size) {
  OpenNode& state = open_nodes_.at(node.id);
  const PendingOperations::Guard raise = state.running_raises.Begin(++state.operation_count);
  // The reply to a setattr or a link would lower the size again.
  co_await WaitForChangingThread(node);
  co_await DropPaddedPagesAndRaise(node, size);
}

// If the reply changed the size, the kernel would later zero the last page after it, even if that
// page has meanwhile been read with newer bytes.
Task<> KernelSizes::PrepareChangeReply(KernelNode node, uint64_t size) {
  const NodeReference state = AcquireNode(node);
  const bool may_get_pages = state->has_read_pages || state->writer_count > 0;
  if (!may_get_pages || !state->sizes.possible.HasValueBelow(size)) co_return;
  const PendingOperations::Guard reply = state->delayed_replies.Begin(++state->operation_count);
  state->sizes.possible.Add(size);
  co_await DropPaddedPagesAndRaise(node, size);
}

Task<> KernelSizes::DropPaddedPagesAndRaise(KernelNode node, uint64_t size) {
  OpenNode& state = open_nodes_.at(node.id);
  state.raised_size = std::max(state.raised_size, size);
  const uint64_t decrease_count = state.decrease_count;
  co_await DropPaddedPages(node, size);
  state.sizes.RecordSentSize(size);
  if (!is_stopped_) co_await kernel_.RaiseSize(node, size);
  if (state.decrease_count == decrease_count)
    state.applied_size = std::max(state.applied_size, size);
}

// A page that stays locked is being read again. PrepareShortPageRead then sees `size`.
Task<> KernelSizes::DropPaddedPages(KernelNode node, uint64_t size) {
  if (!HasPaddingBelow(node, size)) co_return;
  const NodeReference state = AcquireNode(node);
  state->sizes.possible.Add(size);
  state->sizes.zeroings.RecordSize(size);
  while (HasPaddingBelow(node, size)) {
    const uint64_t offset = *state->padding_offsets.begin();
    co_await RunUntil(kernel_.DropPage(node, offset), runtime_.Sleep(kWorkerDeadlockTimeout));
    state->padding_offsets.erase(offset);
  }
}

bool KernelSizes::HasPaddingBelow(KernelNode node, uint64_t size) {
  const OpenNode* state = FindNode(node);
  return state != nullptr && !state->padding_offsets.empty() &&
         *state->padding_offsets.begin() < size;
}

void KernelSizes::RecordPadding(KernelNode node, uint64_t offset) {
  OpenNode* state = FindNode(node);
  if (state != nullptr && offset % getpagesize() != 0) state->padding_offsets.insert(offset);
}

void KernelSizes::LimitDelayedRaises(OpenNode& state, uint64_t max_size) {
  for (uint64_t& size : state.delayed_raises) {
    if (size <= max_size) continue;
    size = max_size;
    state.ensured_size = std::min(state.ensured_size, max_size);
    ++state.decrease_count;
  }
}

Task<> KernelSizes::WaitForRunningRaises(KernelNode node, Duration timeout) {
  const NodeReference state = AcquireNode(node);
  if (state->HasPendingNotification())
    co_await RunUntil(state->running_raises.WaitForEnd(0, state->operation_count),
                      runtime_.Sleep(timeout));
}

Task<bool> KernelSizes::WaitForNotifications(KernelNode node, Duration timeout) {
  const OpenNode* state = FindNode(node);
  if (state == nullptr || !state->HasPendingNotification()) co_return true;
  const std::shared_ptr<Event> event = state->notifications_sent;
  co_return co_await RunUntil(event->Wait(), runtime_.Sleep(timeout));
}

}  // namespace epochfs::fuse
