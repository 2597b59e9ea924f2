#include "fuse/pages/tail_restorer.h"

#include <unistd.h>

#include "base/text_file.h"
#include "fuse/caller/caller.h"

namespace epochfs::fuse {
namespace {

// Only root can read a stack. Otherwise this is also true during the drop that follows the zeroing.
bool IsBlockedInZeroing(pid_t thread_id) {
  const Result<std::string> stack = ReadTextFile(fmt::format("/proc/{}/stack", thread_id));
  if (!stack) return IsBlockedOnPage(thread_id);
  return stack->contains("truncate_pagecache+");
}

}  // namespace

void TailRestorer::RemoveAppliedReplies() {
  std::erase_if(replies_, [this](const SizeReply& reply) {
    return !refresher_.IsRefreshingThread(reply.thread_id, inode_);
  });
}

void TailRestorer::RecordSizeReply(pid_t thread_id, uint64_t size) {
  RemoveAppliedReplies();
  std::erase_if(replies_, [&](const SizeReply& reply) { return reply.thread_id == thread_id; });
  if (size % getpagesize() != 0 && refresher_.IsRefreshingThread(thread_id, inode_))
    replies_.push_back({.thread_id = thread_id, .size = size});
}

void TailRestorer::RecordLoad(uint64_t offset, uint64_t length, const BytesList& data) {
  RemoveAppliedReplies();
  for (SizeReply& reply : replies_) {
    if (reply.size < offset || reply.size >= offset + length) continue;
    reply.tail.clear();
    // A woken worker may get no CPU time until the page has been loaded again.
    const bool is_zeroing = IsBlockedInZeroing(reply.thread_id) ||
                            (reply.was_blocked && !IsBlockedOrExited(reply.thread_id));
    reply.was_blocked = is_zeroing;
    const uint64_t index = reply.size - offset;
    if (is_zeroing && index < GetTotalSize(data))
      reply.tail = Concatenate(data).view().substr(index, getpagesize() - index % getpagesize());
  }
}

Bytes TailRestorer::RestoreTails(uint64_t offset, Bytes data) {
  RemoveAppliedReplies();
  for (SizeReply& reply : replies_) {
    if (reply.tail.empty() || reply.size < offset || reply.size >= offset + data.size()) continue;
    std::string content(data.view());
    const size_t start_index = reply.size - offset;
    for (size_t index = 0; index < std::min(reply.tail.size(), data.size() - start_index);
         ++index) {
      char& byte = content[start_index + index];
      if (byte == 0) byte = reply.tail[index];
      reply.tail[index] = byte;
    }
    data = Bytes::FromString(std::move(content));
  }
  return data;
}

PageSet TailRestorer::GetAffectedPages() const {
  PageSet pages;
  for (const SizeReply& reply : replies_) {
    if (!reply.tail.empty()) pages += GetPageRange(reply.size, /*length=*/1);
  }
  return pages;
}

}  // namespace epochfs::fuse
