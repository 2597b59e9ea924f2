// Keeps a path walk from invalidating the entry of a file that is being created.
//
// From the lookup of an `open` with O_CREAT until the reply to its create, the kernel has a
// negative entry for the name. A walk that finds it unhashes it without a request, and /proc then
// shows the new file as deleted. So that lookup waits for the earlier walks, and later walks whose
// path has the name wait in their getattr of the parent, instead of on its lock. This only delays
// replies, for a bounded time. See journal/bugs/create-beside-a-lookup.md.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>
#include <vector>

#include "fuse/names/rename_barrier.h"

namespace epochfs::fuse {

class CreateBarrier {
 public:
  CreateBarrier(CallerContext& callers, RenameBarrier& rename_barrier)
      : callers_(callers), rename_barrier_(rename_barrier) {}

  // Call before a lookup's ENOENT. Destroy the results of these two at the reply.
  Task<RenameBarrier::Guard> PrepareNegativeReply(CallingThread& request, KernelNode parent,
                                                  std::string name);
  RenameBarrier::Guard BeginCreate(CallingThread& request, KernelNode parent, std::string name);
  // Call before the reply to a getattr or an ACL read of `directory`. Includes the wait for the
  // RenameBarrier.
  Task<> PrepareDirectoryReply(CallingThread& request, KernelNode directory);
  // Returns whether PrepareDirectoryReply may wait.
  bool MayDelayReply(KernelNode directory) const {
    const auto entry = creations_.lower_bound({directory.id, 0});
    return (entry != creations_.end() && entry->first.first == directory.id) ||
           rename_barrier_.HasRename(directory);
  }

 private:
  struct Creation {
    std::string name;
    bool has_create_request = false;  // Otherwise `reply` is that of the lookup.
    bool is_answered = false;
    RenameBarrier::Reply reply;
    TimePoint deadline;
  };

  RenameBarrier::Guard RecordCreation(CallingThread& request, KernelNode parent, std::string name,
                                      bool has_create_request);
  bool IsPending(Creation& creation);
  // Ends the creations in `directory` whose threads are blocked in an unrelated call.
  Task<> EndAbandonedCreations(KernelNode directory);
  // Returns the names that other threads may be creating. Removes the finished creations.
  std::vector<std::string> ListPendingNames(KernelNode directory, pid_t thread_id);

  CallerContext& callers_;
  Runtime& runtime_ = callers_.runtime;
  CallerInspector& inspector_ = callers_.inspector;
  RenameBarrier& rename_barrier_;
  // The keys are the parent's node id and the thread id.
  absl::btree_map<std::pair<uint64_t, pid_t>, std::shared_ptr<Creation>> creations_;
  TimePoint next_expiry_time_;
};

}  // namespace epochfs::fuse
