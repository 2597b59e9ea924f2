#pragma once

#include <cstdint>
#include <functional>
#include <tuple>

#include "proto/metadata.pb.h"
#include "runtime/runtime.h"

namespace epochfs::fuse {

// The mode and owner that the kernel was told for one directory node.
//
// The kernel ignores a getattr's reply if it has stored another reply, even an older one, since it
// sent the request. It then checks the call against the mode that the inode has. So the mount makes
// the kernel store changed permissions before it sends them to a caller.
class ReportedPermissions {
 public:
  // Call before each reply with attributes.
  void Record(const pb::Attributes& attributes);
  // Whether the kernel has the recorded permissions, and no reply in flight can replace them.
  bool is_confirmed() const { return confirmed_count_ == change_count_; }
  // Waits until the kernel has the recorded permissions or newer ones. `refresh` makes it store the
  // current attributes, and concurrent callers share one run of it.
  Task<> WaitUntilConfirmed(Runtime& runtime, std::function<Task<>()> refresh);

 private:
  std::tuple<uint32_t, uint32_t, uint32_t> permissions_;  // The mode is 0 before the first record.
  uint64_t change_count_ = 0;
  uint64_t confirmed_count_ = 0;
  bool is_refreshing_ = false;
};

}  // namespace epochfs::fuse
