// Offsets do not identify a journal's content: a clone of the cluster has other batches at the same
// offsets. Each takeover has a random id, so that id and an offset do.
#pragma once

#include <algorithm>

#include "proto/journal.pb.h"

namespace epochfs {

using JournalTakeovers = google::protobuf::RepeatedPtrField<pb::JournalTakeover>;

// Returns the takeover that wrote the byte before `offset`. It is empty if a release before 0.2.0
// wrote that byte.
inline pb::JournalTakeover FindTakeover(const JournalTakeovers& takeovers, uint64_t offset) {
  const auto next =
      std::ranges::lower_bound(takeovers, offset, {}, &pb::JournalTakeover::begin_offset);
  return next == takeovers.begin() ? pb::JournalTakeover() : *std::prev(next);
}

// Returns whether a replica at `position` has other batches than a journal. False before the
// journal's `begin_offset`, where the checkpoint replaces any replica.
inline bool HasDivergentBatches(const pb::JournalPosition& position,
                                const JournalTakeovers& takeovers, uint64_t begin_offset) {
  return position.offset() >= begin_offset &&
         FindTakeover(takeovers, position.offset()).takeover_id() !=
             position.takeover().takeover_id();
}

}  // namespace epochfs
