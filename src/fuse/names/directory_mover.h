// Makes `..` follow another client's move of a directory.
//
// The kernel resolves `..` from its own entries, but first sends a getattr for the permission
// check. If that shows another parent, a worker thread looks up the new path and gets the old node,
// which makes the kernel move its entry. Only the worker can then get the ESTALE that
// directory_nodes.h describes. See journal/parent-of-a-moved-directory.md.
#pragma once

#include <atomic>
#include <memory>

#include "fuse/names/directory_nodes.h"
#include "proto/inode.pb.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace epochfs::fuse {

struct MountState;
class Request;

class DirectoryMover {
 public:
  explicit DirectoryMover(MountState& mount) : mount_(mount) {}

  // For a getattr of `node`, whose entry is not in `parent`. Waits a bounded time for its move.
  Task<> MoveEntry(Request& request, KernelNode node, InodeId parent);
  // For each getattr. Fails with kStale if the call has reached `node` as the outdated `..` of an
  // entry that MoveEntry could not move.
  static Task<Status> CheckNotFormerParent(Request& request, KernelNode node);
  // For the lookup of a rename's `target`. The kernel refuses the call by itself if one of its
  // entries is below the other. If that is outdated, this fails with kStale, and the restarted
  // call's first getattr corrects it with MoveOutdatedAncestor.
  static Task<Status> CheckRenameAncestors(Request& request, DirectoryNodes::Location source,
                                           DirectoryNodes::Location target);
  Task<> MoveOutdatedAncestor(Request& request);

  bool has_moves() const { return !moves_.empty(); }
  // Returns false, without a reply, unless this is the lookup by which a worker moves an entry.
  Task<bool> TryReplyToLookup(Request& request, KernelNode parent, const std::string& name);

 private:
  struct Move {
    KernelNode node = 0;
    TimePoint start_time;
    Event finished;
    std::atomic<pid_t> worker_id = -1;
    std::string name;                  // In the new parent.
    bool uses_temporary_name = false;  // Another node of the directory has `name`.
    std::optional<DirectoryNodes::Location> replied_location;  // Of the worker's last lookup.
  };

  std::shared_ptr<Move> FindMoveOfWorker(pid_t thread_id) const;
  Task<> RunMove(std::shared_ptr<Move> move);
  // Returns true if the attempt has met a concurrent change or a lock.
  Task<Result<bool>> AttemptMove(std::shared_ptr<Move> move);
  // Returns the names from the mount's root to `directory`, or none if it is outside the mount.
  Task<Result<std::vector<std::string>>> FindPath(InodeId directory);
  Task<Result<std::string>> FindName(InodeId directory, InodeId parent);

  MountState& mount_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Move>> moves_;  // By node id.
  TaskScope tasks_;
};

}  // namespace epochfs::fuse
