#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "metadata/capabilities/reconnect_window.h"
#include "shard/shard_context.h"

namespace epochfs {

// Bounds the files that a mount can have open without a grant in the GrantLog. A kernel uses such a
// file's size and pages for the whole lease, so a successor must know of them in advance. See
// journal/dead-client-after-a-failover.md.
//
// Invariant: each unrecorded CAPABILITY_READ or CAPABILITY_OPEN of a mount is on an inode in a
// stored range: the mount's own, or one that all mounts share. The recent files have such a range,
// and so does each file that many clients use. So only a grant on another file waits for the
// journal, if it has to widen the mount's range.
class DeclaredRanges {
 public:
  // `request_write` must lead to a call of WriteChanges.
  DeclaredRanges(const ShardContext& shard, std::function<void()> request_write)
      : shard_(shard), request_write_(std::move(request_write)) {}

  // Passes the ranges of earlier writers to `window`, which must have its holders.
  Task<Status> Load(ReconnectWindow& window);
  // Until this call, no range shrinks. Requires that no client uses those writers' grants any more.
  void ReleaseInheritedRanges();

  // Call both only from feature level 2 on.
  void RecordMountSession();
  // Call it in the transaction that gives the mount such a grant, which `holder_count` others have.
  void CoverGrant(Transaction& transaction, InstanceId mount_id, InodeId inode_id,
                  size_t holder_count = 0);

  void RecordNewFile(InodeId inode_id);

  bool has_changes() const { return has_changes_; }
  // Shrinks the ranges. `transaction` must record every grant that is not recorded yet.
  void WriteChanges(Transaction& transaction);

 private:
  enum class RangeUse : uint8_t { kCurrentInterval, kPreviousInterval, kEarlier };

  void StartAging();
  Task<> AgeRanges();

  const ShardContext& shard_;
  std::function<void()> request_write_;
  // The first recent file: as stored, for the next write, and above every existing file.
  InodeId first_recent_id_{};
  InodeId proposed_first_recent_id_{};
  InodeId next_inode_id_{};
  absl::btree_map<std::string, RangeUse> range_uses_;  // By key; all but the recent files'.
  bool has_mount_ = false;
  bool has_inherited_ranges_ = true;
  bool has_changes_ = false;
  TaskScope aging_;
};

}  // namespace epochfs
