#include "fuse/cache/kernel_link_counts.h"

#include <unistd.h>

#include "fuse/cache/inode_updater.h"

namespace epochfs::fuse {
namespace {

// The lowest count that is positive after the decrement.
constexpr uint32_t kMinLinkCountBeforeRemoval = 2;
// A thread that is still running this long after its reply has presumably left the call.
constexpr Duration kDecrementTimeout = 100ms;

}  // namespace

Task<bool> KernelLinkCounts::PrepareRemovalReply(pid_t thread_id, KernelNode file) {
  if (client_.HasRemovedLastLink(file.inode())) co_return true;
  const auto removal = std::make_shared<Removal>();
  removal->thread = callers_.threads.GetRecord(thread_id);
  last_removals_.Store(file.inode(), removal);
  table_.InvalidateAttributes(file.inode());
  const uint32_t min_link_count = reported_attributes_.GetMinLinkCount(file.inode());
  if (min_link_count < kMinLinkCountBeforeRemoval) {
    refreshes_.Spawn(RefreshLinkCount(file, removal));
    co_await RunUntil(removal->refreshed.Wait(), runtime_.Sleep(kRootLockTimeout));
  }
  reported_attributes_.SetMinLinkCount(file.inode(),
                                       std::max(min_link_count, kMinLinkCountBeforeRemoval) - 1);
  co_return false;
}

void KernelLinkCounts::RecordRemovalReply(KernelNode file) {
  const std::shared_ptr<Removal> removal = last_removals_.Find(file.inode()).value_or(nullptr);
  if (!removal || removal->reply_time) return;
  removal->request_count = removal->thread->request_count();
  removal->reply_time = runtime_.GetTime();
}

bool KernelLinkCounts::TryPrepareReply(pid_t thread_id, pb::Attributes& attributes) {
  // A `link` sends a request for a directory before it checks the count.
  if (S_ISDIR(attributes.mode())) {
    const auto is_late = [this](const std::shared_ptr<Removal>& removal) {
      return removal->reply_time && runtime_.GetTime() < removal->refresh_deadline;
    };
    return std::ranges::none_of(refreshing_removals_, is_late) ||
           callers_.inspector.ReadProcessId(thread_id) == getpid();
  }
  if (attributes.link_count() != 1) return true;
  const InodeId inode{attributes.inode()};
  const std::shared_ptr<Removal> removal = last_removals_.Find(inode).value_or(nullptr);
  if (!removal) return true;
  if (!IsPending(*removal)) {
    last_removals_.Extract(inode);
    return true;
  }
  if (callers_.inspector.ReadProcessId(thread_id) != getpid()) return false;
  attributes.set_link_count(kMinLinkCountBeforeRemoval);
  return true;
}

bool KernelLinkCounts::MayDelayReply(const pb::Attributes& attributes) const {
  if (S_ISDIR(attributes.mode())) return !refreshing_removals_.empty();
  return attributes.link_count() == 1 &&
         last_removals_.FindPointer(InodeId{attributes.inode()}) != nullptr;
}

bool KernelLinkCounts::IsPending(const Removal& removal) const {
  const TimePoint now = runtime_.GetTime();
  if (!removal.reply_time || now < removal.refresh_deadline) return true;
  return now < *removal.reply_time + kDecrementTimeout &&
         removal.thread->request_count() == removal.request_count &&
         !callers_.inspector.HasStateOrExited(removal.thread->thread_id(), ThreadState::kSleeping);
}

Task<> KernelLinkCounts::RefreshLinkCount(KernelNode file, std::shared_ptr<Removal> removal) {
  removal->refresh_deadline = runtime_.GetDeadline(kRootLockTimeout);
  const auto entry = refreshing_removals_.insert(refreshing_removals_.end(), removal);
  table_.InvalidateAllRows();
  const auto attributes = co_await client_.GetAttributes(file.inode());
  if (attributes && attributes->link_count() > 0)
    co_await raise_count_(file, kMinLinkCountBeforeRemoval);
  refreshing_removals_.erase(entry);
  removal->refresh_deadline = {};
  removal->refreshed.Set();
}

}  // namespace epochfs::fuse
