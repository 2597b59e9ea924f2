#include "fuse/tail_restorer.h"

#include <unistd.h>

#include "base/text_file.h"
#include "fuse/caller.h"

namespace epochfs::fuse {
namespace {

constexpr size_t kMaxReplyCount = 64;
// After its reply or its wait for a page, a thread zeroes it within the first CPU time, and drops
// it within the second.
constexpr Duration kMaxZeroingCpuTime = 200us;
constexpr Duration kMaxDropCpuTime = 100ms;

// Only root can read a stack. A worker of this process waits for a page only to zero or drop it.
bool IsBlockedInZeroing(pid_t thread_id) {
  const Result<std::string> stack = ReadTextFile(fmt::format("/proc/{}/stack", thread_id));
  return stack ? stack->contains("truncate_pagecache+") : IsBlockedOnPage(thread_id);
}

}  // namespace

bool TailRestorer::SizeReply::MayBeZeroing() {
  if (IsBlockedInZeroing(thread_id)) {
    start_cpu_time = ReadCpuTime(thread_id);
    return true;
  }
  // It may not have reached the page yet, or have got no CPU time since an earlier read of it.
  return start_cpu_time && !IsBlockedOrExited(thread_id) &&
         ReadCpuTime(thread_id) - *start_cpu_time < kMaxZeroingCpuTime;
}

bool TailRestorer::SizeReply::HasFinished() const {
  return IsSleepingOrExited(thread_id) ||
         (start_cpu_time && ReadCpuTime(thread_id) - *start_cpu_time > kMaxDropCpuTime);
}

void TailRestorer::RecordSizeReply(pid_t thread_id, uint64_t size) {
  std::erase_if(replies_, [&](const SizeReply& reply) { return reply.thread_id == thread_id; });
  if (thread_id == 0 || size % getpagesize() == 0) return;
  if (replies_.size() == kMaxReplyCount) replies_.pop_front();
  replies_.push_back({.thread_id = thread_id, .size = size});
  if (size < loaded_end_offset_) replies_.back().start_cpu_time = ReadCpuTime(thread_id);
}

void TailRestorer::RecordLoad(uint64_t offset, uint64_t length, const BytesList& data) {
  const uint64_t end_offset = offset + GetTotalSize(data);
  loaded_end_offset_ =
      end_offset < offset + length ? end_offset : std::max(loaded_end_offset_, end_offset);
  const auto is_loaded = [&](const SizeReply& reply) {
    return reply.size >= offset && reply.size < offset + length;
  };
  std::erase_if(replies_,
                [&](const SizeReply& reply) { return is_loaded(reply) && reply.HasFinished(); });
  for (SizeReply& reply : replies_) {
    if (!is_loaded(reply)) continue;
    reply.tail.clear();
    const uint64_t index = reply.size - offset;
    if (reply.MayBeZeroing() && reply.size < end_offset)
      reply.tail = Concatenate(data).view().substr(index, getpagesize() - index % getpagesize());
  }
}

Bytes TailRestorer::RestoreTails(uint64_t offset, Bytes data) {
  for (SizeReply& reply : replies_) {
    if (reply.tail.empty() || reply.size < offset || reply.size >= offset + data.size()) continue;
    if (reply.HasFinished()) {
      reply.tail.clear();
      continue;
    }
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
