#include "client/files/retained_locks.h"

#include <ranges>

#include "client/files/file_locks.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

// Bounds the delay of a blocking request, and the time in which the death of this client leaves a
// lock that its owner has released.
constexpr Duration kMaxRetentionDuration = 100ms;
// This many changes after each release go to the shard, which gives a waiting owner its turn.
constexpr uint32_t kMinChangeCount = 16;
constexpr Duration kContentionDuration = 2s;
constexpr size_t kMaxRangeCount = 8;

bool CoversLock(const HeldLocks::Ranges& ranges, const pb::FileLock& lock) {
  if (lock.type() == pb::FileLock::UNLOCK) return true;
  const auto range = HeldLocks::GetRange(lock);
  const HeldLocks::Ranges overlap = ranges & range;
  return boost::icl::contains(overlap, range) &&
         std::ranges::all_of(overlap, [&](const auto& held) { return held.second >= lock.type(); });
}

// Returns the unlocks and downgrades that change `shard_ranges` to the ranges of `owner`.
std::vector<pb::FileLock> ListReleases(const HeldLocks::Owner& owner,
                                       const HeldLocks::Ranges& shard_ranges) {
  HeldLocks::Owner difference{
      .key = owner.key, .process_id = owner.process_id, .ranges = shard_ranges};
  for (const auto& [range, type] : owner.ranges) difference.ranges.erase(range);
  std::vector<pb::FileLock> releases = difference.ListLocks();
  for (pb::FileLock& release : releases) release.set_type(pb::FileLock::UNLOCK);
  difference.ranges = owner.ranges;
  for (const auto& held : shard_ranges) difference.ranges.erase(held);  // If the type is equal.
  std::ranges::move(difference.ListLocks(), std::back_inserter(releases));
  return releases;
}

}  // namespace

bool RetainedLocks::TryOmitRequest(const HeldLocks::OwnerPointer& owner, const pb::FileLock& lock) {
  const InodeId inode_id = owner->key.inode_id;
  const TimePoint now = context_.runtime.GetTime();
  const auto [entry, is_new] = files_.try_emplace(inode_id);
  File& file = entry->second;
  file.last_change_time = now;
  if (is_new) releases_.Spawn(RunReleases(inode_id, file));
  const HeldLocks::Ranges& shard_ranges = file.owner ? file.shard_ranges : owner->ranges;
  // The locks of an evicted instance expire only after its lease.
  if (++file.change_count <= kMinChangeCount || now < file.contention_end_time ||
      suspension_.use_count() > 1 || now >= sessions_.GetSession(inode_id).lease_expiry() ||
      (file.owner && file.owner != owner) || (!lock.is_flock() && lock.begin() >= lock.end()) ||
      std::max(shard_ranges.iterative_size(), owner->ranges.iterative_size()) > kMaxRangeCount ||
      !CoversLock(shard_ranges, lock)) {
    return false;
  }
  if (!file.owner) {
    file.owner = owner;
    file.shard_ranges = owner->ranges;
  }
  context_.runtime.ReachTracePoint("lock.request_omitted");
  return true;
}

void RetainedLocks::RecordResponse(const HeldLocks::Owner& owner, const pb::FileLock& lock,
                                   const Status& status) {
  const auto entry = files_.find(owner.key.inode_id);
  if (entry == files_.end()) return;
  File& file = entry->second;
  if (!status) {
    file.contention_end_time = context_.runtime.GetDeadline(kContentionDuration);
  } else if (file.owner.get() == &owner) {
    file.shard_ranges.erase(HeldLocks::GetRange(lock));
    file.shard_ranges.insert(std::pair(HeldLocks::GetRange(lock), static_cast<int>(lock.type())));
  }
}

Task<> RetainedLocks::ReleaseFile(InodeId inode_id) {
  const auto entry = files_.find(inode_id);
  if (entry == files_.end()) co_return;
  File& file = entry->second;
  file.contention_end_time = context_.runtime.GetDeadline(kContentionDuration);
  if (!file.owner) co_return;
  context_.runtime.ReachTracePoint("lock.retention_ended_early");
  file.is_release_requested = true;
  file.release_requested.NotifyAll();
  co_await file.release_ended.Wait();
}

Task<std::shared_ptr<void>> RetainedLocks::SuspendRetention() {
  const std::shared_ptr<void> suspension = suspension_;
  const auto inode_ids = std::views::keys(files_);
  for (const InodeId inode_id : std::vector(inode_ids.begin(), inode_ids.end()))
    co_await ReleaseFile(inode_id);
  co_return suspension;
}

void RetainedLocks::Clear() {
  releases_.Cancel();
  for (auto& [inode_id, file] : files_) file.release_ended.NotifyAll();
  files_.clear();
}

Task<> RetainedLocks::RunReleases(InodeId inode_id, File& file) {
  Runtime& runtime = context_.runtime;
  do {
    if (!file.is_release_requested)
      co_await runtime.WaitUntil(file.release_requested,
                                 runtime.GetDeadline(kMaxRetentionDuration));
    if (file.owner) co_await ReleaseRanges(file);
    file.is_release_requested = false;
    file.release_ended.NotifyAll();
  } while (file.owner || runtime.GetTime() < file.last_change_time + kMaxRetentionDuration);
  files_.erase(inode_id);
}

// After a refusal, such as kTooManyLocks for a split range, RunReleases calls it again.
Task<> RetainedLocks::ReleaseRanges(File& file) {
  const HeldLocks::OwnerPointer owner = file.owner;
  const Semaphore::Permit permit = co_await owner->file_mutex->Acquire();
  const std::vector<pb::FileLock> releases = ListReleases(*owner, file.shard_ranges);
  const auto send_release = [&](const pb::FileLock& release) -> Task<Status> {
    const Status status = co_await SendLockChange(sessions_, *owner, release);
    RecordResponse(*owner, release, status);
    co_return status;
  };
  if (co_await ForEachConcurrently(releases, releases.size(), send_release)) file.owner = nullptr;
  file.change_count = 0;
}

}  // namespace epochfs
