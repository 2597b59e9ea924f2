#include "shard/server/standby_tracker.h"

#include "shard/journal/journal_rollback.h"
#include "shard/server/shard_methods.h"

namespace epochfs {
namespace {

constexpr Duration kMaxTrimDelay = 300ms;

}  // namespace

Task<Result<pb::ShardImage>> StandbyTracker::FollowJournal(const pb::JournalPosition& position) {
  if (position.journal_id() != manifest_.journal_id() ||
      HasRolledBackBatches(position, manifest_.rollback_offsets()) ||
      HasDivergentBatches(position, manifest_.takeovers(), manifest_.begin_offset())) {
    co_return manifest_.BuildImage();
  }
  standby_offset_ = position.offset();
  standby_expiry_time_ = runtime_.GetDeadline(2 * kMaxFollowDuration);
  standby_advanced_.NotifyAll();
  if (position.offset() == manifest_.end_offset()) {
    co_await runtime_.WaitUntil(manifest_.write_added(), runtime_.GetDeadline(kMaxFollowDuration));
  }
  co_return manifest_.BuildImage(position);
}

Task<uint64_t> StandbyTracker::WaitForStandby(uint64_t offset) {
  if (runtime_.GetTime() >= standby_expiry_time_) co_return offset;
  const TimePoint deadline = runtime_.GetDeadline(kMaxTrimDelay);
  while (standby_offset_ < offset && co_await runtime_.WaitUntil(standby_advanced_, deadline)) {
  }
  co_return std::min(standby_offset_, offset);
}

}  // namespace epochfs
