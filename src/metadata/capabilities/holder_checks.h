#pragma once

#include <absl/container/btree_map.h>

#include "metadata/capabilities/grant_holder.h"
#include "runtime/runtime.h"

namespace epochfs {

// Asks clients to bring the shard up to date without releasing anything; see pb::Revocation::Check.
class HolderChecks {
 public:
  explicit HolderChecks(Runtime& runtime) : runtime_(runtime) {}

  // Returns whether `holder` answers before `deadline`. It is not used after the first suspension.
  Task<bool> QueryHolder(GrantHolder& holder, pb::Revocation::Check type, InodeId inode_id,
                         TimePoint deadline);
  // The same for a `check` that is complete except for its sequence.
  Task<bool> QueryHolder(GrantHolder& holder, pb::Revocation check, TimePoint deadline);
  void RecordAnswer(InstanceId holder_id, uint64_t check_id);

 private:
  Runtime& runtime_;
  // By holder and check id.
  absl::btree_map<std::pair<InstanceId, uint64_t>, Condition*> pending_checks_;
};

}  // namespace epochfs
