#include "client/sessions/call_tracker.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr size_t kMinSweepThreshold = 12;

}  // namespace

uint64_t CallTracker::StartCall() {
  call_numbers_.insert(call_numbers_.end(), ++last_call_number_);
  if (tombstones_.size() > sweep_threshold_) {
    absl::erase_if(tombstones_, [oldest_call = GetOldestCall()](const auto& entry) {
      return entry.second.last_affected_call < oldest_call;
    });
    sweep_threshold_ = 2 * tombstones_.size() + kMinSweepThreshold;
    // A sweep costs O(capacity), so a table that a burst has grown must shrink again.
    if (tombstones_.capacity() > 8 * sweep_threshold_) tombstones_.rehash(0);
  }
  return last_call_number_;
}

CallTracker::Tombstone& CallTracker::AddTombstone(const GrantKey& key) {
  Tombstone& tombstone = tombstones_[key];
  tombstone.last_affected_call = last_call_number_;
  return tombstone;
}

void CallTracker::RecordEnd(const GrantKey& key, uint64_t sequence) {
  Tombstone& tombstone = AddTombstone(key);
  tombstone.ended_sequence = std::max(tombstone.ended_sequence, sequence);
}

void CallTracker::RecordChange(const GrantKey& key) {
  AddTombstone(key).last_stale_call = last_call_number_;
}

bool CallTracker::IsCurrent(const GrantKey& key, uint64_t sequence, uint64_t call_number) const {
  const auto iterator = tombstones_.find(key);
  return iterator == tombstones_.end() || (sequence > iterator->second.ended_sequence &&
                                           call_number > iterator->second.last_stale_call);
}

}  // namespace epochfs
