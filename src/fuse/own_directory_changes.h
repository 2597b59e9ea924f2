// Keeps the kernel's leases from hiding this mount's own change of a directory.
//
// Other clients see a change at its commit, but the kernel updates its cache only after the reply.
// A leased entry cannot be expired meanwhile, because the caller holds its parent's lock. So the
// parent's attributes are invalidated instead: each path walk through it then asks for them, and
// waits until the kernel has applied the change.
#pragma once

#include <memory>
#include <vector>

#include "fuse/directory_nodes.h"
#include "fuse/kernel_session.h"

namespace epochfs::fuse {

class OwnDirectoryChanges {
 public:
  OwnDirectoryChanges(Runtime& runtime, const KernelSession& session, const DirectoryNodes& nodes)
      : runtime_(runtime), session_(session), nodes_(nodes) {}

  // Call before a thread's request changes the attributes of `directory`, or removes or replaces
  // the entry of a subdirectory.
  void BeginChange(InodeId directory, pid_t thread_id);
  // Call after the reply to each request.
  void RecordReply(pid_t thread_id);
  // Call with each request. It proves that the kernel has applied the thread's earlier replies.
  void RecordRequest(pid_t thread_id);

  // The attributes of `directory` must get no lease while this is true.
  bool HasChange(InodeId directory) const;
  // Call before reading the attributes of `directory`. Ignores changes that begin later.
  Task<> WaitUntilApplied(InodeId directory);

 private:
  struct Change {
    InodeId directory{};
    pid_t thread_id = 0;
    TimePoint lease_expiry;  // The change needs no protection afterwards.
    Event answered;
    Event applied;
  };

  Task<> PollUntilApplied(Change& change);
  void RemoveFinishedChanges();

  Runtime& runtime_;
  const KernelSession& session_;
  const DirectoryNodes& nodes_;
  std::vector<std::shared_ptr<Change>> changes_;
};

}  // namespace epochfs::fuse
