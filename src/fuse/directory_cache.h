// Lets the kernel cache the entries and attributes of directories, without a stale result.
//
// A timeout starts when the calling thread runs, so no timeout bounds a cached value. But a path
// walk checks a directory's attributes before it uses any entry in it, and an invalidation of
// attributes takes effect at once, also on the getattr replies in flight. Hence one rule:
//
//   Before a leased entry can change, by any client, its lease is revoked and the attributes of its
//   parent are invalidated. A getattr of the parent then waits until the kernel cannot use the
//   entry any more, or a lookup has shown that it is unchanged.
//
// So only this mount's calls wait, and never another client. journal/directory-cache.md has the
// alternatives.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "client/client.h"
#include "fuse/directory_nodes.h"
#include "fuse/entry_lease_table.h"
#include "fuse/kernel_acls.h"
#include "fuse/kernel_session.h"
#include "fuse/stored_permissions.h"

namespace epochfs::fuse {

class DirectoryCache final : private DirectoryObserver {
 public:
  using Location = DirectoryNodes::Location;

  DirectoryCache(SystemRuntime& runtime, Client& client, const KernelSession& session,
                 const DirectoryNodes& nodes, KernelAcls& acls);
  DirectoryCache(const DirectoryCache&) = delete;
  ~DirectoryCache() override;

  // Call one of these three for each reply with a directory's `attributes`. No suspension may
  // separate it from the operation that returned them, or from the reply.
  //
  // Returns the entry timeout for a lookup of an entry that the kernel already has.
  Duration LeaseEntry(ThreadRecord& thread, const Location& location, KernelNode node,
                      const pb::Attributes& attributes);
  // Returns the attribute timeout for a getattr. No other reply may have one, because an
  // invalidation that overtakes it can be without effect.
  Duration LeaseAttributes(ThreadRecord& thread, KernelNode node, const pb::Attributes& attributes);
  void RecordUncachedReply(ThreadRecord& thread, KernelNode node, const pb::Attributes& attributes);
  void AddRoot(KernelNode node) { stored_permissions_.AddRoot(node); }
  void ForgetNode(KernelNode node) { stored_permissions_.ForgetNode(node); }

  bool HasRevokedEntries(InodeId directory) const { return leases_.HasRevokedLeases(directory); }
  // Call before the reply to a getattr of `directory`, and after reading its attributes, which
  // detects lost grants. Ignores the leases that are revoked later.
  Task<> WaitForRevokedEntries(InodeId directory);

  // Runs `change`, which removes or replaces `target` and, for a rename, moves `source` there. It
  // returns whether it has delivered a successful reply to `thread`.
  Task<> RunEntryChange(ThreadRecord& thread, std::optional<Location> source, Location target,
                        Task<bool> change);
  // Runs `change`, which sets the attributes of `directory`.
  Task<Result<pb::Attributes>> RunAttributeChange(InodeId directory, bool is_owner_change,
                                                  Task<Result<pb::Attributes>> change);

  // Removes an outdated entry in the background, so that the kernel forgets its node.
  void StartEntryInvalidation(KernelNode parent, std::string name);
  // Call before the session is destroyed, while it still serves requests.
  Task<> Stop();

 private:
  using LeasePointer = std::shared_ptr<EntryLease>;
  struct AttributeLease {
    KernelNode node = 0;
    Timer expiry_timer;
  };

  void HandleGrantRelease(const GrantKey& key) override;
  void HandleTimesChange(InodeId directory) override { InvalidateAttributes(directory); }

  void InvalidateAttributes(InodeId directory);
  void RevokeEntry(InodeId parent, const std::string& name);
  // While the entry of `directory` is valid, the kernel checks chmod and chown against the cached
  // owner, even if the attributes are invalid.
  void RevokeOwner(InodeId directory);
  // Makes the path walks through the parent of a newly revoked `lease` send a getattr.
  void BlockPathWalks(const LeasePointer& lease);
  void StartExpiry(const LeasePointer& lease);
  // Ends `lease` when `condition` ends, unless it has ended before.
  void EndLeaseAfter(LeasePointer lease, Task<> condition);

  Task<> WaitForConfirmation(std::shared_ptr<ReplyReceipt> receipt);
  Task<> WaitUntilStored(LeasePointer lease);
  Task<> WaitForTimeout(LeasePointer lease);
  // These two may never end: a notification needs the parent's lock, whose holder may be waiting in
  // WaitForRevokedEntries.
  Task<> ExpireEntry(LeasePointer lease);
  Task<> NotifyKernel(KernelNode parent, std::string name, bool should_invalidate);
  // Ends only if the entry is unchanged.
  Task<> VerifyEntry(LeasePointer lease);

  SystemRuntime& runtime_;
  Client& client_;
  const KernelSession& session_;
  const DirectoryNodes& nodes_;
  KernelAcls& acls_;
  EntryLeaseTable leases_;
  StoredPermissions stored_permissions_;
  absl::node_hash_map<InodeId, AttributeLease> attribute_leases_;
  // What this mount's requests are changing. It gets no lease.
  absl::btree_multiset<std::pair<InodeId, std::string>> changing_entries_;
  absl::btree_multiset<InodeId> changing_directories_;
  bool is_stopped_ = false;
  Semaphore worker_slots_{2};  // Blocked notifications must leave worker threads for other tasks.
  TaskScope notifications_;
  TaskScope revocations_;
};

}  // namespace epochfs::fuse
