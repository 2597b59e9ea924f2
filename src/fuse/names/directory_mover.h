// Makes `..` follow another client's move of a directory.
//
// The kernel resolves `..` from its own entries, but first sends a getattr for the permission
// check. If that shows another parent, a worker thread looks up the new path and gets the old node,
// which makes the kernel move its entry. Only the worker can then get the ESTALE that
// directory_nodes.h describes. See journal/bugs/parent-of-a-moved-directory.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>

#include "client/client.h"
#include "fuse/caller/calling_thread.h"
#include "fuse/names/directory_nodes.h"
#include "runtime/sync.h"

namespace epochfs::fuse {

// The id of the thread that makes a walk's requests, or -1.
using WalkerId = std::shared_ptr<std::atomic<pid_t>>;

// Looks up `names` one after another. Returns 0 or an errno value.
Task<int> WalkPathOnWorker(WorkerReference workers, std::filesystem::path mount_point,
                           std::vector<std::string> names, WalkerId walker_id);

class DirectoryMover {
 public:
  using PathWalker = std::function<Task<int>(std::vector<std::string> names, WalkerId walker_id)>;
  // Returns whether the kernel has received the entry.
  using EntrySender = absl::FunctionRef<bool(KernelNode, const pb::Attributes&)>;

  DirectoryMover(Runtime& runtime, Client& client, DirectoryNodes& nodes, PathWalker walk_path)
      : runtime_(runtime), client_(client), nodes_(nodes), walk_path_(std::move(walk_path)) {}

  void set_root(InodeId root) { root_ = root; }

  // For a getattr of `node`, whose entry is not in `parent`. Waits a bounded time for its move.
  Task<> MoveEntry(CallingThread& request, KernelNode node, InodeId parent);
  // For each request on the attributes of `node`. Fails with kStale if the call has reached `node`
  // as the outdated `..` of an entry that MoveEntry could not move.
  static Task<Status> CheckNotFormerParent(CallingThread& request, KernelNode node);
  // For the lookup of a rename's `target`. The kernel refuses the call by itself if one of its
  // entries is below the other. If that is outdated, this fails with kStale, and the restarted
  // call's first getattr corrects it with MoveOutdatedAncestor.
  Task<Status> CheckRenameAncestors(CallingThread& request, DirectoryNodes::Location source,
                                    DirectoryNodes::Location target);
  Task<> MoveOutdatedAncestor(CallingThread& request);

  bool has_moves() const { return !moves_.empty(); }
  // Returns false, without a reply, unless this is the lookup by which a worker moves an entry.
  Task<bool> TryReplyToLookup(CallingThread& request, KernelNode parent, const std::string& name,
                              EntrySender send_entry);

 private:
  struct Move {
    KernelNode node = 0;
    TimePoint start_time;
    Event finished;
    WalkerId worker_id = std::make_shared<std::atomic<pid_t>>(-1);
    std::string name;                  // In the new parent.
    bool uses_temporary_name = false;  // Another node of the directory has `name`.
    std::optional<DirectoryNodes::Location> replied_location;  // Of the worker's last lookup.
  };

  std::shared_ptr<Move> FindMoveOfWorker(pid_t thread_id) const;
  // Returns the current parent of `node`, unless the kernel's entry is in it.
  Task<std::optional<InodeId>> FindNewParent(KernelNode node);
  Task<> RunMove(std::shared_ptr<Move> move);
  // Returns true if the attempt has met a concurrent change or a lock.
  Task<Result<bool>> AttemptMove(std::shared_ptr<Move> move);
  // Returns the names from the mount's root to `directory`, or none if it is outside the mount.
  Task<Result<std::vector<std::string>>> FindPath(InodeId directory);
  Task<Result<std::string>> FindName(InodeId directory, InodeId parent);

  Runtime& runtime_;
  Client& client_;
  DirectoryNodes& nodes_;
  PathWalker walk_path_;
  InodeId root_ = kRootInodeId;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Move>> moves_;  // By node id.
  TaskScope tasks_;
};

}  // namespace epochfs::fuse
