#pragma once

#include <deque>

#include "fuse/directory_nodes.h"
#include "fuse/kernel_session.h"
#include "protocol/grant_key.h"
#include "runtime/cancellation_group.h"

namespace epochfs::fuse {

// Ends the kernel's leases on a directory before their timeouts, so that a revocation need not wait
// for them. A notification can overtake the reply that carries a lease, so it is sent only after
// each thread that got one has been seen asleep or gone, and has thus stored it.
//
// Each Expire task ends once the earlier leases have ended, which may be never. The caller must
// cancel it when they time out.
class LeaseExpirer {
 public:
  LeaseExpirer(SystemRuntime& runtime, const KernelSession& session, const DirectoryNodes& nodes)
      : runtime_(runtime), session_(session), nodes_(nodes) {}

  // Call with each reply that leases the entry or the attributes of `directory`.
  void RecordLease(InodeId directory, pid_t thread_id);
  // For the leases that depend on a CAPABILITY_LOOKUP or CAPABILITY_PERMISSIONS grant.
  Task<> ExpireGrant(GrantKey key);
  // For the attributes and the subdirectories' entries in the nodes of a directory that has moved.
  Task<> ExpireContent(InodeId directory);
  // Call before the session is destroyed, while it still serves requests. The Expire tasks then no
  // longer use this object.
  Task<> Stop();

 private:
  struct Lease {
    TimePoint time;
    InodeId directory{};
    pid_t thread_id = 0;
  };

  // Returns false if a rename has moved the lease meanwhile.
  Task<bool> TryExpireGrant(GrantKey key);
  Task<> ExpireAttributes(InodeId directory);
  Task<> ExpireLocation(DirectoryNodes::Location location);
  Task<> WaitUntilStored(InodeId directory);

  SystemRuntime& runtime_;
  const KernelSession& session_;
  const DirectoryNodes& nodes_;
  bool is_stopped_ = false;
  std::deque<Lease> leases_;  // The recent ones, oldest first.
  // A notification waits for the parent's lock, and must leave worker threads for other tasks.
  Semaphore worker_slots_{2};
  TaskScope notifications_;
  CancellationGroup expiries_;
};

}  // namespace epochfs::fuse
