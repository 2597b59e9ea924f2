// Answers the lock changes of an owner that makes many, as SQLite does, without a journal commit.
//
// The shard keeps, for up to 100 ms, the ranges that the owner has unlocked or downgraded, and the
// owner can lock them again without a request. Other owners see no such range: the shard asks this
// client before it reports a conflict, and a blocking request only waits longer.
// See journal/retained-locks.md.
//
// Invariant: the shard has at least the locks in HeldLocks::Owner::ranges.
#pragma once

#include <map>

#include "client/files/held_locks.h"
#include "client/sessions/shard_sessions.h"
#include "runtime/task_scope.h"

namespace epochfs {

// Belongs to one instance.
class RetainedLocks {
 public:
  RetainedLocks(InstanceContext& context, ShardSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // The callers of these two hold the owner's file_mutex.
  // Returns true if the shard need not get `lock`. Call it before the owner's ranges change.
  bool TryOmitRequest(const HeldLocks::OwnerPointer& owner, const pb::FileLock& lock);
  // Call with the result of each SetLock request.
  void RecordResponse(const HeldLocks::Owner& owner, const pb::FileLock& lock,
                      const Status& status);

  // For another owner that needs the file. Releases its retained ranges, and retains none for 2 s.
  Task<> ReleaseFile(InodeId inode_id);
  // Call before a blocking wait, which would form a false deadlock with a retained range. Releases
  // all of them, and retains none until the result is destroyed.
  Task<std::shared_ptr<void>> SuspendRetention();
  // Call when the instance ends.
  void Clear();

 private:
  struct File {
    HeldLocks::OwnerPointer owner;   // Set while the shard may have more than its ranges.
    HeldLocks::Ranges shard_ranges;  // What the shard has for `owner`.
    uint32_t change_count = 0;       // Since the last release.
    TimePoint last_change_time;
    TimePoint contention_end_time = TimePoint::min();
    bool is_release_requested = false;
    Condition release_requested;
    Condition release_ended;
  };

  // Only this task releases ranges, so that no caller can cancel a request in flight.
  Task<> RunReleases(InodeId inode_id, File& file);
  Task<> ReleaseRanges(File& file);

  InstanceContext& context_;
  ShardSessions& sessions_;
  std::map<InodeId, File> files_;                               // Those with a recent lock change.
  std::shared_ptr<void> suspension_ = std::make_shared<int>();  // Each suspension has a copy.
  TaskScope releases_;
};

}  // namespace epochfs
