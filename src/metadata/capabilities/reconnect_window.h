#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include "protocol/grant_key.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace epochfs {

struct InodeRange {
  bool Contains(InodeId inode_id) const { return first_id <= inode_id && inode_id <= last_id; }

  InodeId first_id{};
  InodeId last_id{};
};

// The clients that may still use grants of the shard's earlier writers. Each stays from the
// takeover until it reconnects or its lease ends. At first, it may hold any grant.
class ReconnectWindow {
 public:
  void AddHolder(InstanceId instance_id, bool may_be_mount);
  // Does nothing for another instance.
  void RemoveHolder(InstanceId instance_id);

  // Ignores a grant of an instance that is not in the window.
  void AddRecordedGrant(InstanceId instance_id, uint64_t key_hash);
  // See DeclaredRanges.
  void AddDeclaredRange(InstanceId instance_id, InodeRange range);
  void AddSharedFile(InodeId inode_id) { shared_file_ids_.insert(inode_id); }
  void set_first_recent_id(InodeId inode_id) { first_recent_id_ = inode_id; }
  // From now on, the instance holds only the cache grants that were passed to AddRecordedGrant. It
  // has only those files open, and those in the declared ranges.
  void EndUnrecordedGrants(InstanceId instance_id);

  bool is_open() const { return !holders_.empty(); }
  bool has_mounts() const { return mount_count_ > 0; }
  bool MayBeHeld(const GrantKey& key) const;
  bool MayBeOpenOnMount(InodeId file_id) const;

  Task<> WaitUntilClosed();
  Task<> WaitForMounts();
  Task<> WaitForMountsWithFile(InodeId file_id);
  Task<> WaitForRelease(GrantKey key);

 private:
  struct Holder {
    bool may_be_mount = false;
    bool may_hold_any_grant = true;
  };

  absl::flat_hash_map<InstanceId, Holder> holders_;
  size_t mount_count_ = 0;
  size_t unrecorded_holder_count_ = 0;  // With may_hold_any_grant.
  absl::flat_hash_map<uint64_t, absl::InlinedVector<InstanceId, 1>> holders_by_key_hash_;
  absl::flat_hash_map<InstanceId, InodeRange> declared_ranges_;
  absl::flat_hash_set<InodeId> shared_file_ids_;
  InodeId first_recent_id_{};
  Condition changed_;
};

}  // namespace epochfs
