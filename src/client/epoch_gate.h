#pragma once

#include <list>

#include "base/ids.h"
#include "base/units.h"
#include "runtime/audit.h"
#include "runtime/task.h"

namespace epochfs {

class MapFollower;

// The one check between a grant and its use: the client's map must have reached the grant's
// barrier_epoch. Held work is a suspended task, so it occupies no thread and delays no other file.
class EpochGate {
 public:
  EpochGate(MapFollower& map_follower, InstanceId instance_id)
      : map_follower_(map_follower), instance_id_(instance_id) {}

  // Returns whether a grant on `inode_id` may be used now, and if so records `use`.
  bool TryPassBarrier(InodeId inode_id, Epoch barrier_epoch,
                      AuditEventType use = AuditEventType::kGrantUsed);
  // Waits until TryPassBarrier succeeds.
  Task<> PassBarrier(InodeId inode_id, Epoch barrier_epoch,
                     AuditEventType use = AuditEventType::kGrantUsed);
  // Returns how many calls of PassBarrier have waited for over a second.
  uint32_t CountLongHeldOperations() const;

 private:
  MapFollower& map_follower_;
  InstanceId instance_id_;
  std::list<TimePoint> wait_start_times_;
};

}  // namespace epochfs
