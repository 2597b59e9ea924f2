#pragma once

#include <cstdint>
#include <functional>

#include "proto/metadata.pb.h"
#include "runtime/runtime.h"

namespace epochfs::fuse {

// The mode and owner that the kernel was told for one node.
//
// The kernel ignores the reply to a getattr or a lookup if it has changed the inode since it sent
// the request: by a write, an invalidation or another reply, even an older one. It then checks the
// call against the permissions that the inode has. So the mount makes the kernel store changed
// permissions before it sends them to a caller. See journal/bugs/check-against-an-old-mode.md.
class ReportedPermissions {
 public:
  // Call before each reply with attributes.
  void Record(const pb::Attributes& attributes);
  // The same for a getattr. Without an earlier record, the kernel may have any permissions.
  void RecordForExistingInode(const pb::Attributes& attributes);
  // Call after Record for a reply that the kernel never ignores; see ChangeReply.
  void RecordChangeReply() { change_reply_count_ = change_count_; }
  // Returns the attributes for such a reply, which must not restore older permissions.
  pb::Attributes KeepNewerPermissions(pb::Attributes attributes) const;

  // Whether the kernel has the recorded permissions, and no reply in flight can replace them.
  bool is_confirmed() const { return confirmed_count_ == change_count_; }
  bool is_owner_confirmed() const { return confirmed_count_ >= owner_change_count_; }
  // Whether the last reply of RecordChangeReply has the recorded permissions.
  bool is_in_change_reply() const { return change_reply_count_ == change_count_; }
  // Returns whether the kernel then has the recorded permissions or newer ones. `refresh` makes it
  // store the current attributes or returns false, and concurrent callers share one run of it.
  Task<bool> TryConfirm(Runtime& runtime, std::function<Task<bool>()> refresh);

 private:
  uint32_t mode_ = 0;  // 0 before the first record.
  uint32_t uid_ = 0;
  uint32_t gid_ = 0;
  bool is_refreshing_ = false;
  uint64_t version_ = 0;
  uint64_t change_count_ = 0;
  // These three are earlier values of `change_count_`.
  uint64_t owner_change_count_ = 0;
  uint64_t change_reply_count_ = 0;
  uint64_t confirmed_count_ = 0;
};

}  // namespace epochfs::fuse
