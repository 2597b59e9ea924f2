// Events that prove the promises which a client cannot observe.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace epochfs {

enum class AuditEventType : uint8_t {
  kBlocklisted,     // Map leader: `epoch` is the first that blocklists `instance_id`.
  kEpochAdopted,    // Storage node: it is at `epoch` from now on.
  kAppendApplied,   // Storage node at `epoch`: it synced `instance_id`'s append to `object_id`.
  kSegmentDeleted,  // Storage node: the authority of `object_id` has permitted its deletion.
  kGrantIssued,     // Shard at `epoch`: a grant on inode `object_id` with `barrier_epoch`.
  kGrantUsed,       // Client at `epoch`: work under a grant on `object_id` with `barrier_epoch`.
  kStateUsed,       // The same for a reply about `object_id` if none has carried a grant.
  kGrantReleased,   // Shard: a release of inode `object_id` whose last_seen_epoch is `epoch`.
};

struct AuditEvent {
  AuditEventType type;
  Epoch epoch{};
  InstanceId instance_id{};  // The client or writer concerned.
  uint64_t object_id = 0;    // A segment id or an inode id.
  Epoch barrier_epoch{};
  GroupId group_id{};       // Of an append.
  uint64_t end_offset = 0;  // Of an append, in its segment.
};

}  // namespace epochfs
