// Keeps a lookup of a rename's old name from invalidating the renamed entry.
//
// The kernel revalidates an entry without its parent's lock. If it applies the ENOENT for the old
// name after it has moved the entry, it unhashes that under its new name, and getcwd fails. So the
// reply to a rename waits for the path walks that may have reached the entry. Each walk first sends
// a getattr for the parent, which meanwhile waits until the entry has moved. This only delays
// replies, for a bounded time. See journal/bugs/rename-beside-a-lookup.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <span>
#include <vector>

#include "fuse/caller/calling_thread.h"
#include "fuse/names/directory_nodes.h"

namespace epochfs::fuse {

class RenameBarrier {
 public:
  using Guard = std::shared_ptr<void>;
  using ThreadPointer = std::shared_ptr<ThreadRecord>;

  // A reply that its thread may not have applied yet.
  struct Reply {
    bool HasNextRequest() const { return thread->request_count() != request_count; }
    // Also true if the thread is blocked, or has used enough CPU time since the first call.
    bool CheckApplied(CallerInspector& inspector);

    ThreadPointer thread;
    uint64_t request_count = thread->request_count();
    std::optional<Duration> start_cpu_time;
  };

  // `has_queued_requests` tells whether the kernel has requests that the mount has yet to read.
  // After `hold_walks`, each getattr of its directory reaches PrepareDirectoryReply, and all
  // earlier steps are recorded.
  RenameBarrier(CallerContext& callers, std::function<bool()> has_queued_requests,
                std::function<void(KernelNode)> hold_walks)
      : runtime_(callers.runtime),
        inspector_(callers.inspector),
        has_queued_requests_(std::move(has_queued_requests)),
        hold_walks_(std::move(hold_walks)) {}

  // Call before the reply to a getattr of `directory`.
  Task<> PrepareDirectoryReply(ThreadPointer thread, KernelNode directory);
  // Destroy the results of these two after the reply.
  Guard BeginLookup(ThreadPointer thread, DirectoryNodes::Location location);
  Task<Guard> PrepareRenameReply(ThreadPointer thread, DirectoryNodes::Location source);
  // For a directory's rename or an exchange. Holds the walks from before `change`, too: a lookup
  // that showed its result would detach that entry until the reply, and its submounts for good.
  Task<Result<Guard>> RunRename(ThreadPointer thread, std::vector<DirectoryNodes::Location> sources,
                                Task<Status> change);
  // Equals `change` and then PrepareRenameReply, but drains the walks during `change`. That
  // shortens the hold of the parent's lock, and lengthens the wait of the walks.
  Task<Result<Guard>> RunContendedRename(ThreadPointer thread, DirectoryNodes::Location source,
                                         Task<Status> change);
  bool HasRename(KernelNode directory) const {
    return renames_.FindPointer(directory.id) != nullptr;
  }
  void HoldWalks(KernelNode directory) const { hold_walks_(directory); }
  // For a reply that has bypassed this class. The name is empty for a getattr.
  void RecordStep(ThreadPointer thread, DirectoryNodes::Location location, TimePoint time);
  // Waits until the other threads whose last reply is a getattr of `directory` have passed it.
  Task<> WaitForEarlierWalks(pid_t thread_id, KernelNode directory);

 private:
  // A lookup can wait for an unavailable shard.
  static constexpr Duration kBarrierTimeout = 1s;

  struct WalkStep {
    Reply reply;
    DirectoryNodes::Location location;  // The name is empty for a getattr.
    TimePoint expiry_time;
    bool is_applied = false;  // Saves WaitForEarlierWalks from reading /proc again.
  };
  struct Rename {
    Reply reply;
    TimePoint deadline;
    bool is_answered = false;
    int remaining_poll_count = 0;  // Of the request queue. It outlasts a cancelled DrainWalks.
  };
  struct HeldWalk {
    uint64_t directory_id;
    const Rename* rename;
  };

  static Guard MakeReplyGuard(std::shared_ptr<Rename> rename);
  // Holds new walks through the parents of `sources`, and waits for those that lead to them.
  Task<> DrainWalks(std::shared_ptr<Rename> rename,
                    std::span<const DirectoryNodes::Location> sources,
                    Duration timeout = kBarrierTimeout);
  // Returns whether the last reply to another thread leads to `source`. Removes the applied ones.
  bool PollSteps(pid_t thread_id, const DirectoryNodes::Location& source);

  Runtime& runtime_;
  CallerInspector& inspector_;
  std::function<bool()> has_queued_requests_;
  std::function<void(KernelNode)> hold_walks_;
  std::list<DirectoryNodes::Location> running_lookups_;
  std::list<HeldWalk> held_walks_;
  absl::flat_hash_map<pid_t, WalkStep> last_steps_;
  TimePoint next_expiry_time_;
  GenerationalMap<uint64_t, std::shared_ptr<Rename>, 3'500> renames_;  // By the parent's node id.
};

}  // namespace epochfs::fuse
