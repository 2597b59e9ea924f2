#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "fuse/kernel_node.h"
#include "fuse/reply_receipt.h"
#include "proto/inode.pb.h"

namespace epochfs::fuse {

// A subdirectory's entry that the kernel may use without a lookup.
struct EntryLease {
  static constexpr Duration kTimeout = 250ms;
  // The kernel rounds a timeout up to its clock tick, and accepts the entry for one more tick.
  static constexpr Duration kMaxDuration = kTimeout + 25ms;

  // Replaces the confirmed `receipts` with a later `expiry_time`. Returns whether none is left.
  bool RemoveConfirmedReceipts();

  KernelNode parent = 0;
  std::string name;
  InodeId directory{};
  std::pair<uid_t, gid_t> owner;
  std::vector<std::shared_ptr<ReplyReceipt>> receipts;  // These replies may still start a timeout.
  TimePoint expiry_time;                                // Of KernelClock, for the other replies.

  // For a revoked lease.
  Event verifiable;  // No request of this mount is changing the entry.
  Event ended;
  bool is_invalidation_started = false;
};

// The entry leases of a mount. A lease is valid while grants keep its entry unchanged. It is then
// revoked, until the kernel can no longer use it. Times are of KernelClock.
class EntryLeaseTable {
 public:
  using LeaseList = std::vector<std::shared_ptr<EntryLease>>;

  // Records a reply with EntryLease::kTimeout for the entry of the directory with `attributes`.
  void AddLease(KernelNode parent, const std::string& name, const pb::Attributes& attributes,
                std::shared_ptr<ReplyReceipt> receipt);
  // Revokes the valid leases on `name` in every node of `parent`. Returns the unexpired ones.
  LeaseList RevokeLeases(InodeId parent, const std::string& name, TimePoint now);
  // The kernel renames an entry together with its timeout. Returns revoked copies, for the new
  // location, of the revoked leases on `name`.
  LeaseList CopyRevokedLeases(KernelNode parent, const std::string& name, KernelNode new_parent,
                              const std::string& new_name);
  // Removes a revoked lease. Idempotent.
  void EndLease(const std::shared_ptr<EntryLease>& lease);

  bool HasRevokedLeases(InodeId parent) const { return revoked_leases_.contains(parent); }
  LeaseList ListRevokedLeases(InodeId parent) const;

 private:
  absl::flat_hash_map<std::pair<InodeId, std::string>, LeaseList> valid_leases_;
  absl::flat_hash_map<InodeId, LeaseList> revoked_leases_;  // By parent. No list is empty.
};

}  // namespace epochfs::fuse
