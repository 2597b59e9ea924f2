#pragma once

#include "shard/journal/journal_manifest.h"

namespace epochfs {

// The active server's side of kFollowJournal. The standby reads the bytes from the storage nodes.
class StandbyTracker {
 public:
  StandbyTracker(Runtime& runtime, JournalManifest& manifest)
      : runtime_(runtime), manifest_(manifest) {}

  Task<Result<pb::ShardImage>> FollowJournal(const pb::JournalPosition& position);
  // Waits briefly for the standby to reach `offset`. Returns how much of the journal before
  // `offset` no live standby still has to read.
  Task<uint64_t> WaitForStandby(uint64_t offset);

 private:
  Runtime& runtime_;
  JournalManifest& manifest_;
  uint64_t standby_offset_ = 0;
  TimePoint standby_expiry_time_ = TimePoint::min();
  Condition standby_advanced_;
};

}  // namespace epochfs
