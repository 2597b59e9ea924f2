#include "fuse/times_refresher.h"

namespace epochfs::fuse {
namespace {

// A call to a shard takes as much CPU time as this many getattr requests.
constexpr uint32_t kReplyCountPerCall = 3;
constexpr Duration kSlowRefreshDuration = kDirectoryCacheTimeout / 5;

}  // namespace

// Only the replies of one lease period count, because a refresh saves no others.
void TimesRefresher::RecordPermissionCheck(InodeId directory) {
  const uint32_t call_count = client_.CountTimesRefreshCalls(directory);
  if (call_count == 0) return;
  const TimePoint now = runtime_.GetTime();
  ReplyCount replies = reply_counts_.Extract(directory).value_or(ReplyCount{});
  if (now >= replies.expiry_time) replies = {.expiry_time = now + kDirectoryCacheTimeout};
  if (++replies.count <= kReplyCountPerCall * call_count) {
    reply_counts_.Store(directory, replies);
  } else {
    StartRefresh(directory);
  }
}

Task<bool> TimesRefresher::WaitForRefresh(InodeId directory) {
  StartRefresh(directory);
  const auto refresh = pending_refreshes_.find(directory);
  if (refresh == pending_refreshes_.end()) co_return true;
  co_return co_await runtime_.WaitUntil(refresh->second.finished,
                                        refresh->second.start_time + kSlowRefreshDuration);
}

void TimesRefresher::StartRefresh(InodeId directory) {
  if (!pending_refreshes_.try_emplace(directory, runtime_.GetTime()).second) return;
  refreshes_.Spawn([this, directory]() -> Task<> {
    std::ignore = co_await client_.GetAttributes(directory, Freshness::kRecentDirectoryTimes);
    pending_refreshes_.at(directory).finished.NotifyAll();
    pending_refreshes_.erase(directory);
  });
}

}  // namespace epochfs::fuse
