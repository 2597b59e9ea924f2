// After an operator has accepted a loss, a journal may continue from an earlier offset.
#pragma once

#include <algorithm>

#include "proto/journal.pb.h"

namespace epochfs {

// Returns whether a replica at `position` has applied batches that the journal has lost.
inline bool HasRolledBackBatches(
    const pb::JournalPosition& position,
    const google::protobuf::RepeatedField<uint64_t>& rollback_offsets) {
  const int begin_index = std::min<int>(position.rollback_count(), rollback_offsets.size());
  return std::any_of(rollback_offsets.begin() + begin_index, rollback_offsets.end(),
                     [&](uint64_t offset) { return offset < position.offset(); });
}

}  // namespace epochfs
