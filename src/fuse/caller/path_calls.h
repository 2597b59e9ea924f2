// What the system call behind a directory's getattr will do. A permission check and a stat send the
// same request, so this reads the call from /proc.
#pragma once

#include "fuse/caller/calling_thread.h"

namespace epochfs::fuse {

// Returns true only if `call` certainly returns no attributes to its caller.
bool IsPermissionCheck(const SystemCall& call);
// Returns true only if `call` certainly changes attributes through a descriptor.
bool IsChangeByDescriptor(const SystemCall& call);
// Returns true only if `call` is certainly a variant of chown.
bool IsOwnerChange(const SystemCall& call);
// These two are also true if the call could not be read.
bool MayBeRename(const SystemCall& call);
bool MayBeExclusiveRename(const SystemCall& call);
// Returns whether `call` is an open that may have O_CREAT. False if it could not be read.
bool MayCreateFile(const SystemCall& call);

// Returns the components of the paths in `call`, and possibly other strings: none if the call could
// not be read, and nullopt after a timeout.
Task<std::optional<std::vector<std::string>>> ReadPathNames(CallingThread& request,
                                                            SystemCall call);

// The last components of a rename's paths.
struct RenameNames {
  std::string source;
  std::string target;
};
// Returns nullopt unless `call` is a rename whose paths can be read.
Task<std::optional<RenameNames>> ReadRenameNames(CallingThread& request, SystemCall call);

// Returns whether the request's call would create `name` as the last component of a path.
Task<bool> IsCreatingName(CallingThread& request, std::string_view name);

// Returns false only if `call` certainly follows no "..".
Task<bool> MayResolveParentEntry(CallingThread& request, const SystemCall& call);

bool IsStat(const SystemCall& call);
bool IsStatByPath(const SystemCall& call);
// For a thread that is blocked in a getattr request of such a call. Returns whether the request is
// a permission check of its path walk, or nullopt if the thread's kernel stack is unreadable.
std::optional<bool> IsInPermissionCheck(CallerInspector& inspector, pid_t thread_id);
// For a stat by path. Returns that path relative to `mount_point`, or an empty one unless it names
// no other file system, whose symbolic links this mount cannot see. Can block on a page fault.
std::string ReadPathInMount(CallerInspector& inspector, pid_t thread_id, const SystemCall& call,
                            const std::string& mount_point);

struct NameChange {
  bool is_removal = false;  // Otherwise the call may create its first path.
  std::vector<std::filesystem::path> paths;
};
// Returns nullopt if `call` changes no name, or after a timeout.
Task<std::optional<NameChange>> ReadNameChange(CallingThread& request, SystemCall call);

}  // namespace epochfs::fuse
