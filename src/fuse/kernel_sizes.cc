#include "fuse/kernel_sizes.h"

#include <fcntl.h>

namespace epochfs::fuse {
namespace {

constexpr Duration kPollInterval = 1s;
// A notification may block on a page that stays locked until the calling request is answered.
constexpr Duration kNotificationTimeout = 200ms;

}  // namespace

void KernelSizes::RecordOpen(KernelNode node, uint64_t size, int open_flags) {
  OpenNode& state = nodes_[node.id];
  ++state.open_count;
  const bool is_truncating = (open_flags & O_TRUNC) != 0;
  state.is_truncated |= is_truncating;
  if (state.open_count == 1 || is_truncating) RecordSize(node, is_truncating ? 0 : size);
  if ((open_flags & O_ACCMODE) != O_WRONLY && state.poller.empty()) {
    state.poller.Spawn(PollSize(node, state));
  }
}

void KernelSizes::RecordClose(KernelNode node) {
  if (--nodes_.at(node.id).open_count == 0) nodes_.erase(node.id);
}

void KernelSizes::BeginTruncation(KernelNode node) {
  OpenNode& state = nodes_[node.id];
  ++state.open_count;
  state.is_size_frozen = true;
  state.size = state.min_size;  // The kernel may already have ignored the last reply.
}

Task<> KernelSizes::EndTruncation(KernelNode node) {
  OpenNode& state = nodes_.at(node.id);
  state.is_size_frozen = false;
  if (state.was_raised) co_await WaitForNotifications();  // A later one would undo the truncation.
  RecordClose(node);
}

void KernelSizes::RecordSize(KernelNode node, uint64_t size) {
  OpenNode* state = FindNode(node);
  if (state == nullptr) return;
  state->size = state->is_size_frozen ? std::min(state->size, size) : size;
  state->size_time = runtime_.GetTime();
  state->min_size = std::min(state->min_size, size);
}

void KernelSizes::RecordShortPageRead(KernelNode node, uint64_t end_offset) {
  if (const OpenNode* state = FindNode(node)) RecordSize(node, std::min(state->size, end_offset));
}

void KernelSizes::RecordWrite(KernelNode node, uint64_t end_offset) {
  OpenNode* state = FindNode(node);
  if (state == nullptr) return;
  state->size = std::max(state->size, end_offset);
  state->min_size = std::max(state->min_size, end_offset);
}

bool KernelSizes::MayBeCachedSize(KernelNode node, uint64_t offset) const {
  const auto entry = nodes_.find(node.id);
  return entry == nodes_.end() || entry->second.is_truncated || offset >= entry->second.min_size;
}

// A notification makes the kernel ignore the reply to a request that started before it, and lseek
// with SEEK_END would then use the notification's size. So a second one repeats the reply's size.
// During a truncation, Linux 7.3 also limits the size that stat returns to the cached one.
Task<> KernelSizes::PrepareAttributesReply(KernelNode node, uint64_t size) {
  if (const OpenNode* state = FindNode(node);
      state != nullptr && (state->was_raised || state->is_size_frozen)) {
    co_await RaiseSize(node, size, /*should_drop_pages=*/true);
    if (OpenNode* remaining_state = FindNode(node)) remaining_state->was_raised = false;
  }
  RecordSize(node, size);
}

// The cached last page has zeros after the old size.
Task<Status> KernelSizes::PrepareCopyReply(KernelNode node) {
  return RaiseToCurrentSize(node, /*should_drop_pages=*/true);
}

// Only a read of the last page can be the end of a call, and it replaces that page's content.
Task<Status> KernelSizes::PreparePageRead(KernelNode node, uint64_t offset, uint64_t length) {
  const OpenNode* state = FindNode(node);
  if (state == nullptr || state->size <= offset || state->size > offset + length) co_return {};
  co_return co_await RaiseToCurrentSize(node, /*should_drop_pages=*/false);
}

Task<> KernelSizes::Stop() {
  is_stopped_ = true;
  co_await notifications_.Join();
}

KernelSizes::OpenNode* KernelSizes::FindNode(KernelNode node) {
  const auto entry = nodes_.find(node.id);
  return entry == nodes_.end() ? nullptr : &entry->second;
}

// Costs no request while the client has a grant on the file.
Task<> KernelSizes::PollSize(KernelNode node, const OpenNode& state) {
  Duration delay = kPollInterval;
  while (true) {
    co_await runtime_.Sleep(delay);
    delay = state.size_time + kPollInterval - runtime_.GetTime();
    if (delay > 0s) continue;
    // An error concerns no caller, and the next poll tries again.
    std::ignore = co_await RaiseToCurrentSize(node, /*should_drop_pages=*/true);
    co_await notifications_.Join();
    delay = kPollInterval;
  }
}

Task<Status> KernelSizes::RaiseToCurrentSize(KernelNode node, bool should_drop_pages) {
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                      co_await client_.GetAttributes(node.inode()));
  co_await RaiseSize(node, attributes.size(), should_drop_pages);
  co_return {};
}

Task<> KernelSizes::RaiseSize(KernelNode node, uint64_t size, bool should_drop_pages) {
  OpenNode* state = FindNode(node);
  if (state == nullptr || is_stopped_) co_return;
  if (size > state->size) {
    state->size = size;
    state->was_raised = true;
    notifications_.Spawn(runtime_.RunOnWorker([this, node, size, should_drop_pages] {
      if (should_drop_pages) session_.InvalidatePages(node.inode());
      session_.RaiseSize(node, size);
    }));
  }
  if (state->was_raised) co_await WaitForNotifications();
}

Task<> KernelSizes::WaitForNotifications() {
  co_await RunUntil(notifications_.Join(), runtime_.Sleep(kNotificationTimeout));
}

}  // namespace epochfs::fuse
